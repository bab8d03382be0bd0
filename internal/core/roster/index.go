package roster

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// An index spares a search from reading a shelf's entries. It describes the shelf's bytes and leaves out its patches,
// so an edit does not copy it. The first search by a field builds that field's column, so a node pays only for what it asks.
type index [fields]atomic.Pointer[column]

// A field is something by which machines are searched.
type field uint8

const (
	byDepot field = iota
	byHost
	byName
	fields
)

// key returns a slot's value in a field, or for a name its first half. Vacant slots have none.
// A machine without a binding has the address and name zero.
func (f field) key(c cells) (key uint32, occupied bool) {
	depot := depotOf(c.base)
	switch {
	case f == byDepot:
		key = uint32(depot)
	case len(c.binding) == 0:
	case f == byHost:
		key = uint32(hostOf(c.binding))
	default:
		key = NameHash(c.binding[nameAt:]).key()
	}
	return key, depot != 0
}

// A column holds a little of each slot's key in one field.
type column struct {
	// low and next have the two lowest bytes of each key. A search scans the first, and reads an entry only if both match.
	low, next [shelfSlots]byte
	// filter has the bit set that each key falls on, so a search reads one column in eight.
	filter [shelfSlots]byte
}

func (c *column) filterBit(key uint32) (at *byte, bit byte) {
	mixed := key * 0x9e3779b1 >> 18
	return &c.filter[mixed/8], 1 << (mixed % 8)
}

func (s *shelf) column(f field) *column {
	if c := s.index[f].Load(); c != nil {
		return c
	}
	c := new(column)
	for page := range uint32(fanout) {
		contents, shape := s.unpatched(page), s.shapes[page]
		for slot := page * PageSlots; slot < (page+1)*PageSlots && len(contents) > 0; slot++ {
			key, occupied := f.key(shape.cells(contents, slot))
			c.low[slot], c.next[slot] = byte(key), byte(key>>8)
			if at, bit := c.filterBit(key); occupied {
				*at |= bit
			}
		}
	}
	s.index[f].Store(c)
	return c
}

// patchMarks has the lowest byte of each patch's keys, so that a search reads few patches.
type patchMarks [fields][maxPatches]byte

// markPatch follows a change to a slot.
func (s *shelf) markPatch(slot uint32) {
	i := s.patches.find(slot)
	for f := field(0); f < fields && i >= 0; f++ {
		key, _ := f.key(s.cells(slot))
		s.marks[f][i] = byte(key)
	}
}

func (s *shelf) searchable() bool { return s != nil && s.held != 0 }

// search appends the shelf's occupied slots that have a key in a field, counted from first, in no order.
func (s *shelf) search(found []uint32, first uint32, f field, key uint32) []uint32 {
	matches := func(c cells) bool {
		its, occupied := f.key(c)
		return occupied && its == key
	}
	for i, mark := range s.marks[f][:s.patches.count] {
		if slot := s.patches.slots[i]; mark == byte(key) && matches(s.patches.at(i, s.shapes[slot/PageSlots])) {
			found = append(found, first+uint32(slot))
		}
	}
	c := s.column(f)
	if at, bit := c.filterBit(key); *at&bit == 0 {
		return found
	}
	for slot := uint32(0); ; slot++ {
		skip := bytes.IndexByte(c.low[slot:], byte(key))
		if skip < 0 {
			return found
		}
		slot += uint32(skip)
		page := slot / PageSlots
		if c.next[slot] == byte(key>>8) && s.held.has(page) && matches(s.shapes[page].cells(s.unpatched(page), slot)) && s.patches.find(slot) < 0 {
			found = append(found, first+slot)
		}
	}
}

// search returns the occupied slots that have a key in a field, lowest first, in the pages that the part holds.
func (p Part) search(f field, key uint32) (found []uint32) {
	for i, b := range p.table.shelves {
		if b.searchable() {
			found = b.search(found, uint32(i)*shelfSlots, f, key)
		}
	}
	slices.Sort(found)
	return found
}
