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

func (s subject) group() byte { return s.identity[0] }

func (s subject) compare(other subject) int {
	return cmp.Or(bytes.Compare(s.identity[:], other.identity[:]), cmp.Compare(s.topic, other.topic))
}

// A Book is one server's store of bulletins. It has the sites of members, and the clone alarms of all that ever were members.
// Call its methods only from the server's Env.
type Book struct {
	ledger   *ledger.Live
	verifier *trust.Verifier
	rows     map[subject]wire.Bulletin
	// swept is how many rows the last sweep left.
	swept int
}

// openBook leaves out a row that cannot be decoded. Another server has it.
func openBook(l *ledger.Live, v *trust.Verifier) (*Book, error) {
	b := &Book{ledger: l, verifier: v, rows: map[subject]wire.Bulletin{}}
	err := l.Disk.Scan([]byte(rowPrefix), kv.PrefixEnd([]byte(rowPrefix)), func(key, value []byte) bool {
		var row wire.Bulletin
		if codec.Decode(value, &row) == nil && bytes.Equal(key, subjectOf(&row).key()) {
			b.rows[subjectOf(&row)] = row
		}
		return true
	})
	b.swept = len(b.rows)
	return b, err
}

// Sites returns a copy of the machines' sites, by identity.
func (b *Book) Sites() map[trust.PublicKey]wire.Site {
	sites := make(map[trust.PublicKey]wire.Site, len(b.rows))
	for s, row := range b.rows {
		if s.topic == wire.TopicSite {
			sites[s.identity] = row.Site
		}
	}
	return sites
}

// CloneAlarm reports whether a machine has raised one that it has not cleared.
func (b *Book) CloneAlarm(identity trust.PublicKey) bool {
	return b.rows[subject{identity, wire.TopicClone}].Alarm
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
	switch old, has := b.rows[about]; {
	case has && !news.Replaces(&old):
		return outdated
	case !b.isMember(news.Identity) && (news.Topic == wire.TopicSite || !b.isFormer(news.Identity)):
		return unknown
	case !news.Genuine(b.verifier, b.ledger.State().Network):
		return forged
	}
	b.rows[about] = news
	var batch kv.Batch
	batch.Set(about.key(), codec.Encode(&news))
	b.ledger.Disk.Put(&batch)
	if len(b.rows) > 2*b.swept {
		b.sweep()
	}
	return added
}

// sweep drops the sites of machines that have gone.
func (b *Book) sweep() {
	var batch kv.Batch
	for _, s := range b.subjects(func(s subject) bool { return s.topic == wire.TopicSite && b.isFormer(s.identity) }) {
		delete(b.rows, s)
		batch.Delete(s.key())
	}
	if b.swept = len(b.rows); batch.Len() > 0 {
		b.ledger.Disk.Put(&batch)
	}
}

// subjects returns those of the chosen rows, in order.
func (b *Book) subjects(chosen func(subject) bool) (found []subject) {
	for s := range b.rows {
		if chosen(s) {
			found = append(found, s)
		}
	}
	slices.SortFunc(found, subject.compare)
	return found
}

// sums digests each group. A signature serves as its bulletin's hash. It sweeps first, or servers would differ by the machines that have gone.
func (b *Book) sums() (sums [wire.BulletinGroups]uint64) {
	b.sweep()
	for s, row := range b.rows {
		sums[s.group()] += binary.BigEndian.Uint64(row.Signature[:])
	}
	return sums
}
