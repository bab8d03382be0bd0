package roster

import (
	"encoding/binary"
	"slices"
)

// A nameIndex is the part of a shelf's index that finds names. The first search builds it, so a node that resolves no names pays nothing.
type nameIndex struct {
	// column holds the first byte of each slot's name, and filter has the bit set that the next two bytes of each name fall on.
	column, filter [shelfSlots]byte
	// check holds a fourth byte, which spares a search nearly every read of another machine's entry.
	check [shelfSlots]byte
	// unbound lists the machines without a binding.
	unbound []uint16
}

func (x *nameIndex) filterBit(name NameHash) (at *byte, bit byte) {
	n := binary.BigEndian.Uint16(name[1:])
	return &x.filter[n/8%shelfSlots], 1 << (n % 8)
}

func (s *shelf) nameIndex() *nameIndex {
	if x := s.index.names.Load(); x != nil {
		return x
	}
	x := new(nameIndex)
	for page := range uint32(fanout) {
		contents, shape := s.unpatched(page), s.shapes[page]
		for slot := page * PageSlots; slot < (page+1)*PageSlots && len(contents) > 0; slot++ {
			c := shape.cells(contents, slot)
			if c.unbound() {
				x.unbound = append(x.unbound, uint16(slot))
			} else if depotOf(c.base) != 0 {
				at, bit := x.filterBit(NameHash(c.binding[nameAt:]))
				x.column[slot], x.check[slot], *at = c.binding[nameAt], c.binding[nameAt+3], *at|bit
			}
		}
	}
	s.index.names.Store(x)
	return x
}

// unbound reports whether the cells are those of a machine without a binding.
func (c cells) unbound() bool {
	return (len(c.binding) == 0 || hostOf(c.binding) == 0) && depotOf(c.base) != 0
}

func (c cells) named(name NameHash) bool {
	return len(c.binding) > 0 && NameHash(c.binding[nameAt:]) == name && hostOf(c.binding) != 0 && depotOf(c.base) != 0
}

// Named returns the slots of the machines that are bound to a name, in the pages that the part holds.
// Unbound says that those pages also have a machine without a binding, whose name they do not tell.
func (p Part) Named(name NameHash) (slots []uint32, unbound bool) {
	for i, b := range p.table.shelves {
		if b.shelf == nil || b.held == 0 {
			continue
		}
		x, first := b.nameIndex(), uint32(i)*shelfSlots
		unbound = unbound || slices.ContainsFunc(x.unbound, func(slot uint16) bool { return b.cells(uint32(slot)).unbound() })
		for j := range b.patches {
			patch, slot := &b.patches[j], uint32(b.patched[j])
			if NameHash(patch.binding[nameAt:]) != name && hostOf(patch.binding[:]) != 0 {
				continue // nearly every patch ends here, before its cells are worked out
			}
			c := patch.cells(b.shapes[slot/PageSlots])
			unbound = unbound || c.unbound()
			if c.named(name) {
				slots = append(slots, first+slot)
			}
		}
		if at, bit := x.filterBit(name); *at&bit == 0 {
			continue
		}
		for slot, c := range b.candidates(&x.column, name[0]) {
			if x.check[slot] == name[3] && c.named(name) && b.patchOf(slot) == nil {
				slots = append(slots, first+slot)
			}
		}
	}
	return slots, unbound
}
