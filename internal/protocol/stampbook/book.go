// Package stampbook makes, passes on and stores the signers' stamps, which package stamp explains. It holds no key.
//
// A signer's Stamper notes when the signer reaches a head and when it votes to leave that head, and sends the stamps to the
// replicas. A replica passes them to the other signers. Every server keeps them in a Book, and asks each new link for
// those that it has missed.
//
// Nothing waits for a stamp. A lost stamp can only make a question by time be refused.
package stampbook

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
)

// A tier says that heights which are age blocks below the head share one row for each width of them.
type tier struct{ age, width uint64 }

// tiers bound the store by heights, so no clock decides what is kept. A row takes about 240 bytes. With 12 signers and 8,000 blocks
// a day, the last two days are kept whole, a month to three minutes, and the rest to three hours: 135 MB after five years.
// Each width divides the next.
var tiers = []tier{{1 << 14, 16}, {1 << 18, 1024}}

// below returns the height under which the tier applies.
func (t tier) below(head uint64) uint64 { return (max(head, t.age) - t.age) / t.width * t.width }

const (
	rowPrefix = "T"
	// reachedRow holds Book.reached. A store without it asks for all stamps.
	reachedRow = rowPrefix
	// maxAhead is how far above the server's own head a stamp may be, which bounds what a lying signer can have stored.
	maxAhead = 1024
	// maxUnwritten is how many rows may wait for the next block's write.
	maxUnwritten = 1024
)

// A place is the key of a row: a signer, and the first of the heights that share the row.
type place struct {
	height uint64
	signer trust.SignerID
}

func heightKey(height uint64) []byte { return binary.BigEndian.AppendUint64([]byte(rowPrefix), height) }

func (p place) key() []byte {
	return binary.BigEndian.AppendUint64(heightKey(p.height), uint64(p.signer))
}

// A row holds the first and the last stamp of its place, which are the ones that bound most. They may be the same.
type row struct{ first, last stamp.Stamp }

func (r *row) Code(c *codec.Coder) {
	r.first.Code(c)
	r.last.Code(c)
}

// with returns the row as it is with one more stamp. A nil row is empty.
func (r *row) with(s stamp.Stamp) row {
	if r == nil {
		return row{s, s}
	}
	all := []stamp.Stamp{r.first, r.last, s}
	return row{slices.MinFunc(all, stamp.Compare), slices.MaxFunc(all, stamp.Compare)}
}

// A Book is one server's store of stamps. Call its methods only from the server's Env.
type Book struct {
	ledger   *ledger.Live
	verifier *trust.Verifier
	// unwritten rows go to the disk with the next block, so on a busy log stamps cost no sync.
	unwritten map[place]row
	// keptAt is the last head for which Keep was called.
	keptAt uint64
	// thinnedAt is the head for which the rows were last thinned.
	thinnedAt uint64
	// reached is the height below which stamps have come without a hole.
	reached uint64
	// fetches say how far the stamps have come on the newest link to each server.
	fetches map[trust.PublicKey]*fetch
	// postponed are the requests to repeat at the next head, by the server that is asked.
	postponed map[trust.PublicKey]request
}

// Open returns the book that is beside a ledger.
func Open(l *ledger.Live, v *trust.Verifier) *Book {
	head := l.State().Height()
	b := &Book{ledger: l, verifier: v, unwritten: map[place]row{}, thinnedAt: head, fetches: map[trust.PublicKey]*fetch{}, postponed: map[trust.PublicKey]request{}}
	if value, err := l.Disk.Get([]byte(reachedRow)); err == nil && len(value) == 8 {
		b.reached = min(binary.BigEndian.Uint64(value), head)
	}
	return b
}

func (b *Book) placeOf(s *stamp.Stamp) place {
	at := place{s.Head.Height, s.Signer}
	for _, t := range tiers {
		if s.Head.Height < t.below(b.thinnedAt) {
			at.height -= at.height % t.width
		}
	}
	return at
}

// row returns nil for a row that is missing or cannot be decoded. A disk that fails a read ends the server, as for any other row.
func (b *Book) row(at place) *row {
	r, found := b.unwritten[at]
	if found {
		return &r
	}
	value, err := b.ledger.Disk.Get(at.key())
	if !errors.Is(err, kv.ErrNotFound) {
		b.ledger.Failed(err)
	}
	if err != nil || codec.Decode(value, &r) != nil {
		return nil
	}
	return &r
}

// tooEarly reports whether the server is too far behind to judge a stamp.
func (b *Book) tooEarly(s stamp.Stamp) bool {
	head := b.ledger.State()
	return s.Head.Height > head.Height()+maxAhead || int(s.Signer) >= len(head.Authority().Signers)
}

// Add keeps the genuine stamps that tell the book something, and returns them.
func (b *Book) Add(stamps []stamp.Stamp) (news []stamp.Stamp) {
	head := b.ledger.State()
	for _, s := range stamps {
		at := b.placeOf(&s)
		old := b.row(at)
		merged := old.with(s)
		if b.tooEarly(s) || old != nil && merged == *old || !s.Genuine(b.verifier, &head.Trail) {
			continue
		}
		b.unwritten[at], news = merged, append(news, s)
	}
	if len(b.unwritten) > maxUnwritten {
		b.write()
	}
	return news
}

func (b *Book) write() {
	var batch kv.Batch
	for at, r := range b.unwritten {
		batch.Set(at.key(), codec.Encode(&r))
	}
	if len(b.unwritten) > 0 {
		batch.Set([]byte(reachedRow), binary.BigEndian.AppendUint64(nil, b.reached))
	}
	b.ledger.Disk.Put(&batch)
	clear(b.unwritten)
}

// Keep writes the head's stamps once if no block follows soon. They alone show when it was sealed.
func (b *Book) Keep(env node.Env) {
	head := b.ledger.State().Height()
	if head == b.keptAt {
		return
	}
	b.keptAt = head
	env.After(Every, func() {
		if b.ledger.State().Height() == head {
			b.write()
		}
	})
}

// Advanced follows each new head. It thins the rows that have grown old, and writes those that wait.
func (b *Book) Advanced() {
	b.write()
	b.askAgain()
	before := b.thinnedAt
	b.thinnedAt = b.ledger.State().Height()
	for _, t := range tiers {
		if from, to := t.below(before), t.below(b.thinnedAt); from < to {
			b.thin(from, to)
		}
	}
}

// thin moves the stamps of some heights into the places that they have now.
func (b *Book) thin(from, to uint64) {
	var stale kv.Batch
	b.scan(from, heightKey(to), func(at place, r row) bool {
		stale.Delete(at.key())
		for _, s := range []stamp.Stamp{r.first, r.last} {
			var old *row
			if kept, found := b.unwritten[b.placeOf(&s)]; found {
				old = &kept
			}
			b.unwritten[b.placeOf(&s)] = old.with(s)
		}
		return true
	})
	b.ledger.Disk.Put(&stale)
	b.write()
}

// scan visits the readable rows on the disk, from a height up to a key.
func (b *Book) scan(from uint64, to []byte, visit func(place, row) bool) {
	err := b.ledger.Disk.Scan(heightKey(from), to, func(key, value []byte) bool {
		var r row
		if len(key) != len(place{}.key()) || codec.Decode(value, &r) != nil {
			return true
		}
		return visit(place{binary.BigEndian.Uint64(key[len(rowPrefix):]), r.first.Signer}, r)
	})
	b.ledger.Failed(err)
}

// Page returns the stamps of about so many rows from a height upward, and the height at which the rest begin, or 0.
func (b *Book) Page(from uint64, rows int) (stamps stamp.List, next uint64) {
	found, last := map[place]row{}, from
	b.scan(from, kv.PrefixEnd([]byte(rowPrefix)), func(at place, r row) bool {
		if len(found) >= rows && at.height > last {
			next = at.height
			return false
		}
		found[at], last = r, at.height
		return true
	})
	for at, r := range b.unwritten {
		if at.height >= from && (next == 0 || at.height < next) {
			found[at] = r
		}
	}
	for _, at := range slices.SortedFunc(maps.Keys(found), func(x, y place) int { return bytes.Compare(x.key(), y.key()) }) {
		stamps = append(stamps, slices.Compact([]stamp.Stamp{found[at].first, found[at].last})...)
	}
	return stamps, next
}
