package store

import (
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// lostFile is the tmpfs copy's snapshot of a lost head.
const lostFile = "lost"

// endedSince returns those machines of the head that a disk has gone back to which a later head, or a denial there, has ended.
// That is final on any branch of the log. A replaced key is not: its machine may have been restored too.
// Only machines that were admitted by a height which the two heads share are named.
func endedSince(stored *trust.State, shared uint64, lost *lostHead) []exclusions {
	between := endedBetween(stored, lost.State)
	e := exclusions{from: shared, to: lost.Height(), gone: between.vacant}
	if lost.Authority().Epoch > stored.Authority().Epoch { // the older one may lack their signers, or the budget for them
		for _, d := range lost.denials.All() {
			for _, t := range d.Targets {
				if lost.denials.Blocks(t) && t.Since() <= e.from {
					e.gone = append(e.gone, t.Slot)
				}
			}
		}
	}
	if stored.Height() >= shared {
		e.gone, between.gone = append(e.gone, between.gone...), nil
	}
	slices.Sort(e.gone)
	// Above a damaged tail, a slot may have had its new machine by that height already.
	return distinct([]exclusions{e, {from: stored.Height(), to: e.to, gone: between.gone}})
}

// endedBetween lists the slots whose machine a later head has replaced, or removed.
func endedBetween(stored, next *trust.State) (e exclusions) {
	for slot := range stored.Roster.Slots() {
		switch was, is := stored.Roster.Entry(slot), next.Roster.Entry(slot); {
		case !was.Occupied():
		case !is.Occupied():
			e.vacant = append(e.vacant, slot)
		case is.Occupant != was.Occupant:
			e.gone = append(e.gone, slot)
		}
	}
	return e
}

// A lostHead is one that the machine had enforced before its disk went back, with the denials as they count there. It never changes.
//
// The servers may have gone back too, so it judges only the very credentials that it holds, and machines from before the backup.
// None of those is a kept machine's old credential, or one that another branch of the log has made. The methods of a nil lostHead find nothing.
type lostHead struct {
	*trust.State
	denials *trust.Denials
	// shared is the height that the disk went back to, if that head is unreadable, so that endedSince cannot list its machines.
	shared uint64
}

func newLostHead(head *trust.State, shared uint64, denials []*trust.Denial) *lostHead {
	l := &lostHead{head, trust.NewDenials(&head.Sight), shared}
	l.denials.Restore(denials)
	return l
}

// readLost returns nil if there is none. The result has no denials yet.
func readLost(d disk.Disk, v *trust.Verifier, network trust.Hash, pool *roster.Pool) *lostHead {
	data, _ := d.Read(lostFile)
	if r := unframe(data); r.kind == kindSnapshot || r.kind == kindBase {
		if head, err := trust.Restore(v, network, r.body, pool); err == nil {
			if r.kind == kindSnapshot { // its height is the head's own
				r.height = 0
			}
			return &lostHead{State: head, shared: r.height}
		}
	}
	return nil
}

func writeLost(d disk.Disk, l *lostHead) error {
	if l == nil {
		return Remove(d, lostFile)
	}
	pieces, _ := frame(kindBase, l.shared, l.SnapshotPieces()...)
	return disk.Replace(d, lostFile, pieces...)
}

// ahead reports whether it has a change of authority that may yet follow from a head. Otherwise
// that head knows as much of signers, or is on another branch, where the change is not to come.
func (l *lostHead) ahead(head *trust.Sight) bool {
	epoch := head.Authority().Epoch
	return l != nil && epoch < l.Authority().Epoch && l.Epochs[epoch].Header == head.Epochs[epoch].Header && head.Height() < l.Epochs[epoch+1].Header.Height
}

// standsIn reports whether it still tells which of the machines from before the backup have ended.
func (l *lostHead) standsIn(head *trust.Sight) bool {
	return l != nil && l.shared > 0 && head.Height() < l.Height()
}

func (l *lostHead) ended(head *trust.Sight, t trust.Target) bool {
	return l.standsIn(head) && t.Since() <= l.shared && l.Gone(t)
}

// refuses returns why it shuts out a credential that a head lets in, or nil.
func (l *lostHead) refuses(head *trust.Sight, k *trust.Credential) error {
	if l.ended(head, k.Target()) {
		return trust.ErrNoSuchMachine
	}
	if !l.ahead(head) || !l.Shows(k) {
		return nil
	}
	return cmp.Or(l.Authority().Honours(k), l.denials.Refuses(k))
}
