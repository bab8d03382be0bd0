package blocklist

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
)

// Tickets, epochs and admissions mean other things on a lost branch of the log. So when a node leaves such a branch, a denial that
// the new one cannot seal as it stands is replaced by a leftover: an order of the node's own, without signatures, that names the
// same identities by their new entries. It is stale from the start, so it ends when its machines do, or at the next dismissal.

// noOpening is in the mandate of a leftover, and is no block's hash.
var noOpening trust.Hash

// crossed reports whether a whole head is on another branch than the last.
func crossed(last, next *trust.Sight) bool {
	was, is := &last.Summary.Extension.Lineage, &next.Summary.Extension.Lineage
	return (was.Current() != is.Current() || !slices.Equal(was.Superseded, is.Superseded)) && !last.Precedes(&next.Trail)
}

func (l *List) leaveBranch(change *Change, lost *trust.Sight) {
	if !l.whole.Authority().HasTickets() {
		return
	}
	slots := map[[8]byte]uint32{}
	for slot := range l.whole.Summary.Slots {
		if entry := l.whole.Entry(slot); entry.Occupied() && entry.Binding.Bound() {
			slots[entry.Binding.Identity] = slot
		}
	}
	l.replace(change, lost, l.whole.Summary.Extension.Dismissed, func(e *entry) bool { return !l.carriesOver(e, lost) }, func(machine trust.Ref) (uint32, bool) {
		machine = Identified(machine, lost)
		if machine.In(l.whole.Entry(machine.Slot)) {
			return machine.Slot, true
		}
		slot, found := slots[machine.Identity]
		return slot, found
	})
}

// carriesOver reports whether the new branch could seal a denial with the effect that it would have had on the lost one.
func (l *List) carriesOver(e *entry, lost *trust.Sight) bool {
	switch r := e.rule.(type) {
	case hold:
		theirs, ours := lost.Authority().Signers, l.whole.Authority().Signers
		return int(r.Signer) < min(len(theirs), len(ours)) && theirs[r.Signer].SigningKey == ours[r.Signer].SigningKey &&
			l.whole.Summary.Tickets(r.Signer).Has(r.Ticket) && r.Machine.In(l.whole.Entry(r.Machine.Slot))
	case order:
		for item := range r.count() {
			if !r.done(lost, item) && (r.done(l.whole, item) || !r.ref(item).In(l.whole.Entry(r.ref(item).Slot))) {
				return false
			}
		}
		return r.Of(l.whole.Opened())
	}
	return false
}

// replace makes leftovers of some denials, for the machines that they still blocked at a head. Find says which slot each has now.
// They outlast the dismissals up to dismissed.
func (l *List) replace(change *Change, at *trust.Sight, dismissed uint32, wanted func(*entry) bool, find func(trust.Ref) (slot uint32, found bool)) {
	var leftovers []*trust.Order
	replaced := l.drop(func(e *entry) bool {
		if !e.inForce() || e.count() == 0 || !wanted(e) {
			return false
		}
		slots := map[uint32]bool{}
		for item := range e.count() {
			if slot, found := find(e.ref(item)); found && !e.done(at, item) {
				slots[slot] = true
			}
		}
		if len(slots) > 0 && !l.whole.Summary.Dismisses(dismissed) {
			leftovers = append(leftovers, l.leftoverOf(e, dismissed, slices.Sorted(maps.Keys(slots))))
		}
		return true
	})
	if len(replaced) == 0 {
		return
	}
	for _, leftover := range leftovers {
		l.entries, change.Leftovers = append(l.entries, l.newEntry(leftover)), append(change.Leftovers, leftover)
	}
	change.Replaced = append(change.Replaced, replaced...)
	l.reindex()
}

func (l *List) leftoverOf(e *entry, dismissed uint32, slots []uint32) *trust.Order {
	o := new(trust.Order)
	o.Epoch, o.Opening, o.Root = dismissed, noOpening, e.id
	o.Revocation.Suspend, o.Revocation.Seen = suspends(e.rule), l.whole.Height()
	for _, slot := range slots {
		entry := l.whole.Entry(slot)
		listed := trust.Listed{Slot: slot, Occupant: entry.Occupant}
		if o.Revocation.Suspend {
			listed.Count = uint16(entry.Standing.Ordered)
		}
		o.Revocation.Machines = append(o.Revocation.Machines, listed)
	}
	for _, id := range Signers(e.denial) {
		o.Approvals = append(o.Approvals, trust.Vote{Signer: id})
	}
	return o
}
