package roster

import (
	"bytes"
	"iter"
	"slices"
	"sync/atomic"
)

// An index spares a search from reading a shelf's entries. It describes the shelf's
// bytes and leaves out its patches, so an edit does not copy it.
type index struct {
	// These columns hold the lowest byte of each slot's depot and mesh address. So a search reads one entry in 256.
	depots, hosts [shelfSlots]byte
	// filter has the bit set that each of the shelf's addresses falls on. So a search for one address reads one column in eight.
	filter [shelfSlots]byte
	names  atomic.Pointer[nameIndex]
}

func (x *index) filterBit(host Host) (at *byte, bit byte) {
	return &x.filter[host/8%shelfSlots], 1 << (host % 8)
}

// reindex gives a shelf an index, unless it still has one. Whatever changes the shelf's bytes drops the index.
func (s *shelf) reindex() {
	if s.index != nil {
		return
	}
	x := new(index)
	for page := range uint32(fanout) {
		contents, shape := s.unpatched(page), s.shapes[page]
		bases, bindings := contents[:shape.baseBytes()], contents[shape.baseBytes():]
		for slot := page * PageSlots; len(bases) > 0; slot, bases = slot+1, bases[shape.base:] {
			x.depots[slot] = byte(depotOf(bases))
		}
		for slot := page * PageSlots; len(bindings) > 0; slot, bindings = slot+1, bindings[shape.binding:] {
			host := hostOf(bindings)
			at, bit := x.filterBit(host)
			x.hosts[slot], *at = byte(host), *at|bit
		}
	}
	s.index = x
}

// candidates yields the slots at which a column has some value, with their current cells.
func (s *shelf) candidates(column *[shelfSlots]byte, value byte) iter.Seq2[uint32, cells] {
	return func(yield func(uint32, cells) bool) {
		for slot := uint32(0); ; slot++ {
			skip := bytes.IndexByte(column[slot:], value)
			if skip < 0 {
				return
			}
			slot += uint32(skip)
			if s.held.has(slot/PageSlots) && !yield(slot, s.cells(slot)) {
				return
			}
		}
	}
}

// members appends a depot's slots to an empty list, lowest first.
func (s *shelf) members(list []uint32, depot Depot) []uint32 {
	for slot, c := range s.candidates(&s.index.depots, byte(depot)) {
		if depotOf(c.base) == depot {
			list = append(list, slot)
		}
	}
	for i := range s.patches {
		if depotOf(s.patches[i].base[:]) == depot {
			list = append(list, uint32(s.patched[i]))
		}
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func (s *shelf) find(host Host) (slot uint32, found bool) {
	for i := range s.patches {
		if slot := uint32(s.patched[i]); s.patches[i].cells(s.shapes[slot/PageSlots]).has(host) {
			return slot, true
		}
	}
	if at, bit := s.index.filterBit(host); *at&bit == 0 {
		return 0, false
	}
	for slot, c := range s.candidates(&s.index.hosts, byte(host)) {
		if c.has(host) {
			return slot, true
		}
	}
	return 0, false
}

// has reports whether the cells are those of a machine with some address.
func (c cells) has(host Host) bool {
	return len(c.binding) > 0 && hostOf(c.binding) == host && depotOf(c.base) != 0
}
