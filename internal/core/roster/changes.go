package roster

import (
	"bytes"
	"iter"

	"meshlock/internal/core/codec"
)

// A Change is a slot's new entry.
type Change struct {
	Slot uint32
	Entry
}

// Code implements codec.Value. Two bits above the depot say whether a binding and a standing follow.
func (h *Change) Code(c *codec.Coder) {
	const bound, standing = 1 << 24, 1 << 25
	codec.Uint(c, &h.Slot)
	c.Fixed(h.Fingerprint[:])
	c.Fixed(h.Occupant[:])
	depot := h.Depot
	if h.Binding.Bound() {
		depot |= bound
	}
	if h.Standing != (Standing{}) {
		depot |= standing
	}
	codec.Uint(c, &depot)
	if c.Decoding() {
		h.Depot = depot &^ (bound | standing)
	}
	c.Address(&h.Address)
	if depot&bound != 0 {
		h.Binding.Code(c)
	}
	if depot&standing != 0 {
		if h.Standing.Code(c); h.Standing == (Standing{}) {
			c.Reject("an empty standing is left out")
		}
	}
}

// Since returns the changes that lead to r from an earlier roster. It reports false if there are
// more than limit, or if a page has been widened for IPv6, which its entries may no longer show.
func (r Roster) Since(old Roster, limit int) (changes []Change, ok bool) {
	if r.slots < old.slots || int(r.slots-old.slots) > limit {
		return nil, false
	}
	for index := range r.Pages() {
		oldShape := emptyShape
		if index < old.Pages() {
			oldShape = old.shape(index)
		}
		if r.shape(index).base != oldShape.base {
			return nil, false
		}
	}
	for change := range r.Differing(old) {
		if changes = append(changes, change); len(changes) > limit {
			return nil, false
		}
	}
	return changes, true
}

// Differing yields r's entry of each slot that another roster lacks or has other bytes for, lowest slot first. It decodes only those.
func (r Roster) Differing(old Roster) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		room, oldRoom, blank := make([]byte, 0, MaxPageBytes), make([]byte, 0, MaxPageBytes), make([]byte, emptyShape.bytes())
		for index := range r.Pages() {
			before, oldShape := blank, emptyShape
			if index < old.Pages() {
				if r.PageHash(index) == old.PageHash(index) && (index+1)*PageSlots <= old.slots {
					continue
				}
				before, oldShape = old.page(index, oldRoom), old.shape(index)
			}
			page, shape := r.page(index, room), r.shape(index)
			for slot := index * PageSlots; slot < min((index+1)*PageSlots, r.slots); slot++ {
				is, was := shape.cells(page, slot), oldShape.cells(before, slot)
				if (slot >= old.slots || !is.equal(was)) && !yield(Change{slot, is.read()}) {
					return
				}
			}
		}
	}
}

// equal reports whether two slots hold the same entry. It decodes their bindings only if the pages differ in shape.
func (c cells) equal(other cells) bool {
	if len(c.binding) == len(other.binding) {
		return bytes.Equal(c.base, other.base) && bytes.Equal(c.binding, other.binding)
	}
	return bytes.Equal(c.base, other.base) && c.read() == other.read()
}

// Apply sets untrusted changes, all of which must be to slots below limit.
func (d *Draft) Apply(changes []Change, limit uint32) error {
	for _, change := range changes {
		switch {
		case change.Slot > d.Slots() || change.Slot >= min(limit, MaxSlots):
			return ErrBadPage
		case change.Slot == d.Slots() || change.Entry != d.Entry(change.Slot):
			d.Set(change.Slot, change.Entry)
		}
	}
	return nil
}
