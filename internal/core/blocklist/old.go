package blocklist

import (
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
)

// This file has the denials in the form of 0.9.1. They are all that there is before the switch to version 4 of the rules. After
// it they are all that an agent of 0.9.1 passes on, so a node takes them for as long as the network supports those agents.

// Forms returns a denial, and after it any twin for agents of 0.9.1.
func Forms(d trust.Denial) []trust.Denial {
	if twin := trust.TwinOf(d); twin != nil {
		return []trust.Denial{d, twin}
	}
	return []trust.Denial{d}
}

// OldForms returns as much of some denials as an agent of 0.9.1 can read.
func OldForms(denials []trust.Denial) (old []trust.Denial) {
	for _, d := range denials {
		switch d.(type) {
		case *trust.OldDenial, *trust.Disablement:
			old = append(old, d)
		default:
			old = append(old, Forms(d)[1:]...)
		}
	}
	return old
}

// Name returns the ID under which nodes compare a denial. It is that of any twin, so a node that has only the twin agrees.
func Name(d trust.Denial) trust.Hash {
	forms := Forms(d)
	return forms[len(forms)-1].ID()
}

// WithTwin returns a copy of an order or a removal with another twin, or with none. It returns nil for any other denial.
func WithTwin(d trust.Denial, twin *trust.OldDenial) trust.Denial {
	switch d := d.(type) {
	case *trust.Order:
		copied := *d
		copied.Twin = twin
		return &copied
	case *trust.Removal:
		copied := *d
		copied.Twin = twin
		return &copied
	}
	return nil
}

// paired joins an order or a removal to its twin, if the list has one and the other has come alone. Large ones travel apart.
func (l *List) paired(d trust.Denial) trust.Denial {
	if _, isHold := d.(*trust.Hold); isHold || trust.TwinOf(d) != nil || l.whole.Settings().OldAgentsEnded {
		return d
	}
	for _, e := range l.entries {
		for _, pair := range [][2]trust.Denial{{d, e.denial}, {e.denial, d}} {
			if twin, isOld := pair[1].(*trust.OldDenial); isOld && e.id == e.name && e.now == Pending {
				if both := WithTwin(pair[0], twin); trust.TwinOf(both) != nil {
					return both
				}
			}
		}
	}
	return d
}

// checkTwin refuses a twin that says something else. No signature covers the pairing, so anyone could have added it.
func checkTwin(d trust.Denial) error {
	var twin *trust.OldDenial
	switch d := d.(type) {
	case *trust.Hold:
		twin = d.Twin
	case *trust.Order:
		twin = d.Twin
	case *trust.Removal:
		twin = d.Twin
	}
	if twin != trust.TwinOf(d) {
		return trust.ErrMalformed
	}
	return nil
}

func oldRule(d *trust.OldDenial) rule {
	byOne := d.Kind == trust.DenySingleSigner || d.Kind == trust.DenyUndated || d.Kind == trust.DenyCarried
	targets := oldTargets(slices.SortedFunc(slices.Values(d.Targets), func(a, b trust.Target) int { return cmp.Compare(a.Slot, b.Slot) }))
	switch {
	case byOne:
		return oldHold{targets, d}
	case d.Kind == trust.DenyApproved:
		return oldOrder{targets, d}
	case d.Kind == trust.DenyRemoval:
		return removal{change: d.Change}
	default: // a release lets machines in, and so can wait for its seal
		return oldOrder{nil, d}
	}
}

type oldTargets []trust.Target

func (t oldTargets) count() int                            { return len(t) }
func (t oldTargets) ref(item int) trust.Ref                { return t[item].Ref() }
func (t oldTargets) done(head *trust.Sight, item int) bool { return head.Gone(t[item]) }

// An oldHold has no ticket. A node keeps one budget of each signer's, and the log ends them all once it has spent that budget.
type oldHold struct {
	oldTargets
	*trust.OldDenial
}

func (h oldHold) refusal(l *List) error {
	switch err := l.refusesKey(h.Signer); {
	case err != nil:
		return err
	case h.OnlyStored(), l.head.Settings().OldAgentsEnded:
		return trust.ErrDenialEnded
	case l.head.Settings().IsRelay(h.Targets[0]):
		return trust.ErrRelay
	case h.unaffordable(l.whole):
		return ErrNoRoom
	}
	// Those of machines above the head may name nobody, so they have room of their own.
	room, above := int(l.head.Authority().Policy.Budget), h.Targets[0].Since() > l.head.Height()
	for _, e := range l.entries {
		other, is := e.rule.(oldHold)
		if !is || other.Signer != h.Signer || e.now == Lapsed || l.head.Gone(other.Targets[0]) {
			continue
		}
		if other.Targets[0] == h.Targets[0] && other.Epoch >= h.Epoch && !other.OnlyStored() {
			return ErrNoRoom
		}
		if above == (other.Targets[0].Since() > l.head.Height()) {
			room--
		}
	}
	if room <= 0 {
		return ErrNoRoom
	}
	return nil
}

// unaffordable reports whether a head leaves the signer no budget, and no refill can have come before the denial.
func (h oldHold) unaffordable(head *trust.Sight) bool {
	return h.Epoch <= head.Authority().Epoch && head.Authority().Active(h.Signer) != nil && head.Budget(h.Signer) == 0
}

func (h oldHold) fate(l *List) Fate {
	summary := &l.whole.Summary
	switch {
	case allDone(h, l.whole), h.Kind == trust.DenySingleSigner && l.signedAfterRemoval(h.Signer, h.Targets[0].Since()):
		return ended
	case !summary.Ends(h.OldDenial):
	case int(h.Signer) < len(summary.Tallies) && summary.Tallies[h.Signer].Spent >= summary.Authority.Policy.Budget && !summary.Tickets(h.Signer).Halted:
		return Lapsed
	default:
		return ended
	}
	unsealable := h.OnlyStored() || l.head.Authority().HandOver(h.Signer) != nil || l.head.Settings().IsRelay(h.Targets[0]) || h.unaffordable(l.whole)
	return l.fateOfHold(h.Signer, !unsealable, false)
}

// An oldOrder has no epoch, and counts for as long as its approvers do.
type oldOrder struct {
	oldTargets
	*trust.OldDenial
}

func (o oldOrder) refusal(l *List) error {
	left := slices.ContainsFunc(l.entries, func(e *entry) bool {
		leftover, is := e.rule.(order)
		return is && leftover.Opening == noOpening && leftover.Root == o.ID()
	})
	if left || l.head.Settings().OldAgentsEnded {
		return trust.ErrDenialEnded
	}
	return o.CheckSigners(l.head.Authority())
}

func (o oldOrder) fate(l *List) Fate {
	known := len(l.whole.Authority().Signers)
	switch {
	case allDone(o, l.whole):
		return ended
	case o.CheckSigners(l.whole.Authority()) == nil, slices.ContainsFunc(o.Approvals, func(v trust.Vote) bool { return int(v.Signer) >= known }):
		return Pending
	default:
		return Stale
	}
}

// leaveOldOnes makes leftovers of the old denials that only a dismissal could still end: the approved ones that may
// have outlived their epoch under version 4, and all once the network has ended its support for agents of 0.9.1.
func (l *List) leaveOldOnes(change *Change, newEpoch bool) {
	if !newEpoch || !l.whole.Authority().HasTickets() {
		return
	}
	l.review(change)
	wanted := func(e *entry) bool {
		switch e.rule.(type) {
		case oldOrder:
		case oldHold:
			if !l.whole.Settings().OldAgentsEnded {
				return false
			}
		default:
			return false
		}
		for item := range e.count() {
			if e.ref(item).Seen > l.whole.Height() {
				return false // the head has yet to show that machine
			}
		}
		return true
	}
	// Every dismissal follows the end of old agents, and so these denials, although a node that was away may pass both at once.
	l.replace(change, l.whole, 0, wanted, func(machine trust.Ref) (uint32, bool) { return machine.Slot, true })
}
