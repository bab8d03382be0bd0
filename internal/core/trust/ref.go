package trust

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A Ref names one admission of a machine by its roster entry, so every node can judge it without a credential.
// It names whoever held the slot at a height, through any rotation or suspension, and never a later occupant.
type Ref struct {
	Slot     uint32
	Occupant [2]byte
	// Identity is the start of the machine's identity key, or zero where that is unknown or left out.
	Identity [8]byte
	// Seen is a height by which the machine had been admitted.
	Seen uint64
}

// Code implements codec.Value.
func (r *Ref) Code(c *codec.Coder) {
	codec.Uint(c, &r.Slot)
	c.Fixed(r.Occupant[:])
	c.Fixed(r.Identity[:])
	codec.Uint(c, &r.Seen)
}

// Ref returns how statements name the target's admission.
func (t Target) Ref() Ref {
	r := Ref{Slot: t.Slot, Occupant: t.occupant(), Seen: t.Since()}
	if t.HasIdentity() {
		r.Identity = [8]byte(t.Identity[:])
	}
	return r
}

// RefAt names the machine that holds a slot's entry at a height.
func RefAt(slot uint32, entry roster.Entry, height uint64) Ref {
	return Ref{Slot: slot, Occupant: entry.Occupant, Identity: entry.Binding.Identity, Seen: height}
}

// Names reports whether an admission is the one that r names.
func (r Ref) Names(t Target) bool {
	return t.Slot == r.Slot && t.Admitted <= r.Seen && r.fits(t.Ref())
}

// In reports whether the entry of r's slot seems to be its machine's. False is certain. Without both
// identities, true is wrong for 1 in 65,536 of the slot's other occupants, which only Names tells apart.
func (r Ref) In(entry roster.Entry) bool {
	return entry.Occupied() && r.fits(RefAt(r.Slot, entry, 0))
}

func (r Ref) fits(other Ref) bool {
	unknown := [8]byte{}
	return r.Occupant == other.Occupant && (r.Identity == unknown || other.Identity == unknown || r.Identity == other.Identity)
}

// Ended reports whether the head proves that an admission has ended. A suspended machine's has not.
func (s *Sight) Ended(r Ref) bool {
	at := s.At(r.Slot)
	entry, known := at.Known.Entry(r.Slot)
	return known && r.Seen <= at.Height() && !r.In(entry)
}

// A List names many machines in about three bytes each.
type List struct {
	// Seen is that of every Ref.
	Seen uint64
	// Machines are in rising order of their slots.
	Machines []Listed
}

// A Listed is one machine of a List.
type Listed struct {
	Slot     uint32
	Occupant [2]byte
	// Count is what the machine's roster.Standing must show: its Ordered for a suspension, and its Times for a resumption.
	Count uint16
}

func newList(machines []Target, seen uint64, count func(slot uint32) uint16) List {
	l := List{Seen: seen}
	for _, t := range machines {
		l.Seen, l.Machines = max(l.Seen, t.Since()), append(l.Machines, Listed{t.Slot, t.occupant(), count(t.Slot)})
	}
	return l
}

// Ref returns the name of one of the machines.
func (l *List) Ref(item int) Ref {
	return Ref{Slot: l.Machines[item].Slot, Occupant: l.Machines[item].Occupant, Seen: l.Seen}
}

// code writes each slot as its distance from the one before.
func (l *List) code(c *codec.Coder, counted bool) {
	codec.Uint(c, &l.Seen)
	var next uint32
	codec.ListOf(c, &l.Machines, MaxItems, func(c *codec.Coder, m *Listed) {
		gap := m.Slot - next
		if codec.Uint(c, &gap); uint64(next)+uint64(gap) >= roster.MaxSlots {
			c.Reject("no such slot")
		} else if c.Decoding() {
			m.Slot = next + gap
		}
		next = m.Slot + 1
		if c.Fixed(m.Occupant[:]); counted {
			codec.Uint(c, &m.Count)
		}
	})
	if len(l.Machines) == 0 {
		c.Reject("a list of no machines")
	}
}
