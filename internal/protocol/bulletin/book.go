// Package bulletin brings what machines say of themselves to every server: their sites, and their clone alarms.
//
// A machine's Teller signs a bulletin when such a fact changes, and repeats it until one replica has stored it. Every server
// keeps each machine's latest on each topic in a Book, and an Exchange passes it between them. Bulletins are not in the log,
// and decide nothing about who is trusted.
package bulletin

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

const rowPrefix = "B"

// A subject is what one row is about.
type subject struct {
	identity trust.PublicKey
	topic    wire.Topic
}

func subjectOf(b *wire.Bulletin) subject { return subject{b.Identity, b.Topic} }

func (s subject) key() []byte {
	return slices.Concat([]byte(rowPrefix), s.identity[:], []byte{byte(s.topic)})
}

func (s subject) compare(other subject) int {
	return cmp.Or(bytes.Compare(s.identity[:], other.identity[:]), cmp.Compare(s.topic, other.topic))
}

// A group is the rows of the identities that share a first byte. No step of the exchange reads more than a few, so none holds up a vote.
type group struct {
	rows map[subject]wire.Bulletin
	// sum digests the rows, and swept is how many the last sweep left.
	sum   uint64
	swept int
}

// digestOf takes a signature for its bulletin's hash. It is 0 for no bulletin.
func digestOf(row wire.Bulletin) uint64 { return binary.BigEndian.Uint64(row.Signature[:]) }

func (g *group) set(row wire.Bulletin) {
	g.sum += digestOf(row) - digestOf(g.rows[subjectOf(&row)])
	g.rows[subjectOf(&row)] = row
}

// A Book is one server's store of bulletins. It has the sites of members, and the clone alarms of all that ever were members.
// Call its methods only from the server's Env.
type Book struct {
	ledger   *ledger.Live
	verifier *trust.Verifier
	groups   [wire.BulletinGroups]group
}

// openBook leaves out a row that cannot be decoded. Another server has it.
func openBook(l *ledger.Live, v *trust.Verifier) (*Book, error) {
	b := &Book{ledger: l, verifier: v}
	for i := range b.groups {
		b.groups[i].rows = map[subject]wire.Bulletin{}
	}
	err := l.Disk.Scan([]byte(rowPrefix), kv.PrefixEnd([]byte(rowPrefix)), func(key, value []byte) bool {
		var row wire.Bulletin
		if codec.Decode(value, &row) == nil && bytes.Equal(key, subjectOf(&row).key()) {
			b.groupOf(subjectOf(&row)).set(row)
		}
		return true
	})
	return b, err
}

func (b *Book) groupOf(s subject) *group { return &b.groups[s.identity[0]] }

func (b *Book) row(s subject) (row wire.Bulletin, has bool) {
	row, has = b.groupOf(s).rows[s]
	return row, has
}

// Sites returns a copy of the machines' sites, by identity.
func (b *Book) Sites() map[trust.PublicKey]wire.Site {
	sites := make(map[trust.PublicKey]wire.Site, b.ledger.State().Roster.Slots())
	for i := range b.groups {
		for s, row := range b.groups[i].rows {
			if s.topic == wire.TopicSite {
				sites[s.identity] = row.Site
			}
		}
	}
	return sites
}

// Site returns one machine's, if it has told any.
func (b *Book) Site(identity trust.PublicKey) (_ wire.Site, told bool) {
	row, told := b.row(subject{identity, wire.TopicSite})
	return row.Site, told
}

// CloneAlarm reports whether a machine has raised one that it has not cleared.
func (b *Book) CloneAlarm(identity trust.PublicKey) bool {
	row, _ := b.row(subject{identity, wire.TopicClone})
	return row.Alarm
}

func (b *Book) isMember(identity trust.PublicKey) bool {
	_, is := b.ledger.Member(identity)
	return is
}

func (b *Book) isFormer(identity trust.PublicKey) bool {
	if b.isMember(identity) {
		return false
	}
	_, was := b.ledger.Former(identity)
	return was
}

// A verdict is what became of a bulletin that a book was given.
type verdict uint8

const (
	added verdict = iota
	// outdated says that the book has the same one, or a later.
	outdated
	// unknown says that the head gives its author no place in the book. A later head may.
	unknown
	forged
)

func (b *Book) add(news wire.Bulletin) verdict {
	about := subjectOf(&news)
	switch old, has := b.row(about); {
	case has && !news.Replaces(&old):
		return outdated
	case !b.isMember(news.Identity) && (news.Topic == wire.TopicSite || !b.isFormer(news.Identity)):
		return unknown
	case !news.Genuine(b.verifier, b.ledger.State().Network):
		return forged
	}
	g := b.groupOf(about)
	g.set(news)
	var batch kv.Batch
	batch.Set(about.key(), codec.Encode(&news))
	b.ledger.Disk.Put(&batch)
	if len(g.rows) > 2*g.swept {
		b.sweep(g)
	}
	return added
}

// sweep drops a group's sites of machines that have gone, and returns the subjects that are left, in order.
func (b *Book) sweep(g *group) (left []subject) {
	var batch kv.Batch
	for _, s := range slices.SortedFunc(maps.Keys(g.rows), subject.compare) {
		if s.topic == wire.TopicSite && b.isFormer(s.identity) {
			g.sum -= digestOf(g.rows[s])
			delete(g.rows, s)
			batch.Delete(s.key())
		} else {
			left = append(left, s)
		}
	}
	if g.swept = len(left); batch.Len() > 0 {
		b.ledger.Disk.Put(&batch)
	}
	return left
}

func (b *Book) sums() (sums [wire.BulletinGroups]uint64) {
	for i := range sums {
		sums[i] = b.groups[i].sum
	}
	return sums
}
