package census

import (
	"iter"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// maxInquiries bounds those whose answers are kept. A wait that outlives its inquiry goes by the machines' heights.
const maxInquiries = 32

// refusals are the machines that have signed that they refuse all those of one inquiry.
type refusals struct {
	Poll
	bySlot []bool
	// repeatedFor has the machines that the last repeat named, if any. Their depot-mates then called them.
	repeatedFor wire.SlotSet
}

// has is false for a machine that took its slot after the inquiry. The refusals may be nil.
func (r *refusals) has(k *trust.Credential) bool {
	return r != nil && k.Admitted <= r.Height && int(k.Slot) < len(r.bySlot) && r.bySlot[k.Slot]
}

// hasCalled reports whether a machine was asked to call its depot-mates. The refusals may be nil.
func (r *refusals) hasCalled(k *trust.Credential) bool {
	return r.has(k) && len(r.repeatedFor) > 0 && !r.repeatedFor.Has(k.Slot)
}

func (r *refusals) add(k *trust.Credential) {
	if r != nil && int(k.Slot) < len(r.bySlot) {
		r.bySlot[k.Slot] = true
	}
}

// refusalsOf returns nil unless a stamp is an inquiry's. It is called with the lock held.
func (c *Census) refusalsOf(asked time.Time) *refusals {
	if i := slices.IndexFunc(c.inquiries, func(r *refusals) bool { return r.Asked.Equal(asked) }); i >= 0 {
		return c.inquiries[i]
	}
	return nil
}

// Inquired notes that a poll of a roster with so many slots is an inquiry. Its repeats must bear the same stamp.
func (c *Census) Inquired(poll Poll, slots uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inquiries = append(c.inquiries, &refusals{Poll: poll, bySlot: make([]bool, slots)})
	c.inquiries = slices.Delete(c.inquiries, 0, max(0, len(c.inquiries)-maxInquiries))
}

// Repeated notes that the inquiry with a stamp has gone out again, for only some machines.
func (c *Census) Repeated(asked time.Time, only wire.SlotSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.refusalsOf(asked); r != nil {
		r.repeatedFor = only
	}
}

// Unconfirmed returns the slots of those machines that have yet to say yes to the inquiry with a stamp.
func (c *Census) Unconfirmed(asked time.Time, machines iter.Seq[*trust.Credential]) (slots []uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	confirmed := c.refusalsOf(asked)
	for k := range machines {
		if !confirmed.has(k) {
			slots = append(slots, k.Slot)
		}
	}
	return slots
}
