package roster

import (
	"crypto/sha256"
	"math/bits"
	"slices"
)

// A Part is as much of one roster as has been proved against its root. It never changes.
// It is no Roster, and cannot be walked: all it answers is one slot, with whether that is known.
type Part struct {
	// Every branch of table has its hash. A shelf that is there has the hashes of all its pages, and holds some of them.
	table   Roster
	partial bool
}

// Part returns the Part that lacks nothing.
func (r Roster) Part() Part { return Part{table: r} }

// Whole reports whether the part was made from a Roster.
func (p Part) Whole() bool { return !p.partial }

// Entry returns a slot's entry. Unless it is known, the slot may be vacant or hold any machine.
func (p Part) Entry(slot uint32) (e Entry, known bool) {
	if !p.Knows(slot) {
		return Entry{}, false
	}
	return p.table.Entry(slot), true
}

// Location returns that part of a slot's entry, or zero unless it is known.
func (p Part) Location(slot uint32) Location {
	if !p.Knows(slot) {
		return Location{}
	}
	return p.table.Location(slot)
}

// Standing returns that part of a slot's entry, or zero unless it is known.
func (p Part) Standing(slot uint32) Standing {
	if !p.Knows(slot) {
		return Standing{}
	}
	return p.table.Standing(slot)
}

// Knows reports whether a slot's entry is proved. The slots that were never used always are.
func (p Part) Knows(slot uint32) bool {
	if _, is := UnlocatedHost(slot); is {
		return p.Whole()
	}
	return slot >= p.table.slots || p.holds(slot/PageSlots)
}

func (p Part) holds(page uint32) bool {
	s := p.shelf(page / fanout)
	return s != nil && s.held.has(page%fanout)
}

func (p Part) shelf(index uint32) *shelf {
	if int(index) >= len(p.table.shelves) {
		return nil
	}
	return p.table.shelves[index].shelf
}

// Beyond returns the first slot of each page that the part holds, and none of some others does.
func (p Part) Beyond(others ...Part) []uint32 {
	return p.without(others, func(_, theirs *shelf) pageSet { return theirs.held })
}

// Unlike is Beyond, but for the others' pages that differ from this part's.
func (p Part) Unlike(others ...Part) []uint32 {
	return p.without(others, func(ours, theirs *shelf) (same pageSet) {
		for page := range uint32(fanout) {
			if theirs.held.has(page) && ours.hashes[page] == theirs.hashes[page] {
				same |= 1 << page
			}
		}
		return same
	})
}

func (p Part) without(others []Part, covered func(ours, theirs *shelf) pageSet) (slots []uint32) {
	for i, b := range p.table.shelves {
		if b.shelf == nil {
			continue
		}
		only := b.held
		for _, other := range others {
			if s := other.shelf(uint32(i)); s != nil && only != 0 {
				only &^= covered(b.shelf, s)
			}
		}
		for ; only != 0; only &= only - 1 {
			slots = append(slots, uint32(i)*shelfSlots+uint32(bits.TrailingZeros16(uint16(only)))*PageSlots)
		}
	}
	return slots
}

// Outline returns the part of the same roster that knows no page.
func (p Part) Outline() Part {
	shelves := make([]branch, len(p.table.shelves))
	for i := range shelves {
		shelves[i].hash = p.table.shelves[i].hash
	}
	return Part{Roster{shelves: shelves, root: p.table.root, slots: p.table.slots}, true}
}

// Outlined returns the part that knows no page, if a proof's outline is that of the roster with this root and size.
func Outlined(root [32]byte, slots uint32, proof *Proof) (Part, error) {
	count := int(PagesFor(slots)+fanout-1) / fanout
	if slots == 0 || slots > MaxSlots || len(proof.Outline) != count*sha256.Size {
		return Part{}, ErrBadPage
	}
	shelves := make([]branch, count)
	for i := range shelves {
		shelves[i].hash = [32]byte(proof.Outline[i*sha256.Size:])
	}
	if hashAbove(shelves, depth-1) != root {
		return Part{}, ErrBadPage
	}
	return Part{Roster{shelves: shelves, root: root, slots: slots}, true}, nil
}

// With adds the pages of a proof, which may be nil, and of other parts. They may be of any
// head or of none: a page is taken only if its hash leads to this root. It keeps no bytes of the proof.
func (p Part) With(proof *Proof, others ...Part) Part {
	if !p.partial {
		return p
	}
	offer := proof.byHash()
	p.table.shelves = slices.Clone(p.table.shelves)
	for i := range p.table.shelves {
		b, count := &p.table.shelves[i], min(fanout, p.table.Pages()-uint32(i)*fanout)
		var donors []*shelf
		for _, other := range others {
			if s := other.shelf(uint32(i)); s != nil && s != b.shelf {
				if donors = append(donors, s); other.table.shelves[i].hash == b.hash && (b.shelf == nil || b.held&^s.held == 0) {
					b.shelf = s
				}
			}
		}
		if hashes := offer.branches[b.hash]; b.shelf == nil && len(hashes) == int(count)*sha256.Size {
			b.shelf = new(shelf)
			for page := range count {
				b.hashes[page] = [32]byte(hashes[page*sha256.Size:])
			}
		}
		if b.shelf != nil {
			b.shelf = b.filled(count, offer, donors)
		}
	}
	return p
}

// filled returns a shelf of count pages with those that it lacks and that are at hand.
func (s *shelf) filled(count uint32, offer offered, donors []*shelf) *shelf {
	var found [fanout][]byte
	size := len(s.bytes)
	for page := range count {
		if s.held.has(page) {
			continue
		}
		found[page] = offer.pages[s.hashes[page]]
		for _, donor := range donors {
			switch {
			case found[page] != nil || !donor.held.has(page):
			case donor.hashes[page] == s.hashes[page]:
				found[page] = donor.page(page, nil)
			case len(offer.bases) > 0 && donor.shapes[page].binding > 0:
				found[page] = offer.completed(s.hashes[page], donor.bindingsOf(page))
			}
		}
		size += len(found[page])
	}
	if size == len(s.bytes) {
		return s
	}
	own := s.editable()
	for page, contents := range found {
		if contents != nil {
			own.setPage(uint32(page), contents, size)
		}
	}
	own.stale, own.ownsBytes = 0, false
	return own
}
