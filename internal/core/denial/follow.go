package denial

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// ReportFor is how long, by the log's dates, a denial that has ended without effect is still reported.
const ReportFor = 24 * time.Hour

// Follow moves the set to the next sight. Applied is nil after a jump, or when only evidence has come.
func (set *Set) Follow(next *trust.Sight, applied []trust.Applied) {
	last, lastWhole := set.head, set.whole
	set.head, set.whole, set.stranded = next, next.Whole(), nil
	newEpoch := set.whole.Authority().Epoch != lastWhole.Authority().Epoch
	if newEpoch {
		clear(set.waited)
		set.noteSealedIn(applied)
	}
	mayVoid := set.noteDiscards(applied) && len(set.releases)+len(set.removals) > 0
	if len(set.byID)+len(set.excess) == 0 {
		return
	}
	jumped := applied == nil && set.whole.Head() != lastWhole.Head()
	moreEnded := !slices.Equal(set.whole.Summary.Extension.DenialsFrom, lastWhole.Summary.Extension.DenialsFrom)
	if moreEnded {
		set.forgetReleasedIn(applied)
	}
	superseded := !slices.Equal(set.whole.Summary.Extension.Lineage.Superseded, lastWhole.Summary.Extension.Lineage.Superseded)
	if newEpoch || jumped || superseded || moreEnded || mayVoid || next.Authority().Epoch != last.Authority().Epoch || set.reportsDue(lastWhole) {
		set.review()
		return
	}
	for i := range applied {
		set.settleBlock(&applied[i])
	}
	set.settleLarge()
	set.promote()
	set.dropExcess()
}

// reportsDue reports whether an ended denial has stopped being worth a report since an earlier head.
func (set *Set) reportsDue(last *trust.Sight) bool {
	return recent(epochBegan(last), last) && !recent(epochBegan(set.whole), set.whole) ||
		slices.ContainsFunc(set.overtaken, func(e *entry) bool { return !recent(e.endedAt, set.whole) || set.settled(e.OldDenial) })
}

func epochBegan(s *trust.Sight) uint64 { return s.Epochs[len(s.Epochs)-1].Header.Time }

func recent(date uint64, s *trust.Sight) bool {
	return s.Header.Time < date+uint64(ReportFor.Milliseconds())
}

// forgetReleasedIn keeps what a sealed release has ended from being reported as overtaken.
func (set *Set) forgetReleasedIn(applied []trust.Applied) {
	for i := range applied {
		for j := range applied[i].Entries {
			release := applied[i].Entries[j].Update.Release
			if release == nil {
				continue
			}
			for _, e := range set.entries(func(e *entry) bool { return bySingleSigner(e.OldDenial) && release.Ends(e.OldDenial) }) {
				set.forget(e)
			}
			delete(set.excess, release.Signer)
		}
	}
}

// review gives each denial its state at the head, and builds the index again.
func (set *Set) review() {
	set.index = index{
		bySlot: map[uint32][]naming{}, unseen: map[uint64][]naming{},
		taken: map[trust.SignerID][]*entry{}, queued: map[trust.SignerID][]*entry{},
	}
	back := set.dropVoidReleases()
	// A release ends revocations even if this very head has settled it, and a removal makes leftovers of them.
	set.releases = set.entries(func(e *entry) bool { return e.Kind == trust.DenyRelease })
	for _, e := range set.entries(func(e *entry) bool { return len(e.Targets) > 0 && set.released(e.OldDenial) }) {
		set.lift(e)
	}
	maps.DeleteFunc(set.excess, func(_ trust.SignerID, d *trust.OldDenial) bool { return set.released(d) })
	set.releases = nil
	for _, revocations := range []bool{false, true} {
		for _, e := range set.entries(func(e *entry) bool { return (len(e.Targets) > 0) == revocations }) {
			set.reviewOne(e)
		}
	}
	set.promoted = append(set.promoted, denialsOf(slices.DeleteFunc(back, func(e *entry) bool { return set.byID[e.id] != e }))...)
	set.promote()
	set.dropExcess()
}

func (set *Set) reviewOne(e *entry) {
	e.void = e.void || set.Void(e.OldDenial)
	next, keep := set.stateOf(e)
	if !keep {
		set.forget(e)
		return
	}
	if e.state == open && next != open && (e.Kind == trust.DenyApproved || e.Kind == trust.DenyRemoval) {
		set.stranded = append(set.stranded, e.OldDenial)
	}
	if e.state != ended && next == ended {
		e.endedAt = set.whole.Header.Time
	}
	if e.state == ended && next != ended && bySingleSigner(e.OldDenial) {
		set.promoted = append(set.promoted, e.OldDenial)
	}
	e.state = next
	set.place(e)
}

// stateOf returns the state that a denial has at the head, or false if the node has no more use for the denial.
func (set *Set) stateOf(e *entry) (next state, keep bool) {
	if set.settled(e.OldDenial) {
		return 0, false
	}
	if e.void {
		return ended, set.logged != nil && !set.stale(e) // a machine that stored it would start without the discard
	}
	if !bySingleSigner(e.OldDenial) {
		_, err := set.signersOf(e.OldDenial, set.whole)
		switch {
		case err == nil && !set.foreign(e):
			return open, true
		case e.Kind == trust.DenyRemoval:
			return ended, !set.stale(e)
		case e.Kind == trust.DenyRelease:
			// No leader can be given a release whose approvals have stopped counting. A signer that kept it would
			// refuse every block with one of its denials. It stays only while the head may yet show it sealed.
			return leftover, set.aboveHead(e) || e.CheckSigners(set.whole.Authority()) == nil && !set.foreign(e)
		default:
			return leftover, true
		}
	}
	removed := handOver(set.head.Authority(), e.Signer) != nil
	switch {
	case e.state == waiting && (removed || set.foreign(e) || set.namesRelay(e.OldDenial)):
		// The node has not taken it yet, and takes nothing from a removed key or against a relay. No leader can seal
		// such a denial, so it would block its machine for good on every node that was catching up.
		return 0, false
	case e.state == waiting && e.Targets[0].Since() > set.head.Height():
		// A signer cannot have denied a machine that joined after its budget was spent.
		return waiting, !set.endedByLog(e.OldDenial)
	case e.state == waiting && !set.endedByLog(e.OldDenial):
		return waiting, true
	case e.state == ended && (set.endedByLog(e.OldDenial) || !set.awaitsLostRefill(e.OldDenial)):
		return ended, recent(e.endedAt, set.whole)
	case set.foreign(e):
		return leftover, true
	case set.endedByLog(e.OldDenial):
		return ended, true
	}
	return set.stateInForce(e), true
}

// stateInForce is the state of a single signer's denial that the node has taken. A retiring signer's denials go on
// spreading, so that they can be sealed before the retirement is.
func (set *Set) stateInForce(e *entry) state {
	if e.OnlyStored() || set.head.Authority().Active(e.Signer) == nil || set.suspendsAsStolen(e.Signer) || set.namesRelay(e.OldDenial) {
		return leftover
	}
	return open
}

// namesRelay reports whether a single signer's denial is of a machine that only approvers can revoke.
func (set *Set) namesRelay(d *trust.OldDenial) bool {
	return d.Kind == trust.DenySingleSigner && set.head.Settings().IsRelay(d.Targets[0])
}

// settled reports whether the log has all that a denial asks for. A secret is settled when the newest authority stops listing it.
func (set *Set) settled(d *trust.OldDenial) bool {
	switch d.Kind {
	case trust.DenyDisable:
		return d.CheckSigners(set.head.Authority()) != nil
	case trust.DenyRemoval:
		return !asksFor(d, set.whole, anyHandOver)
	case trust.DenyRelease:
		return set.whole.Summary.DenialsFrom(d.Signer) >= d.Release().Before
	default:
		return !slices.ContainsFunc(d.Targets, func(t trust.Target) bool { return !set.whole.Gone(t) })
	}
}

// endedByLog reports whether the whole head shows a single signer's denial released, or its signer's budget spent on other machines.
// A node that was behind may have taken a denial on the chance of a refill. If the denial's epoch began with the budget spent, there was none on this branch.
func (set *Set) endedByLog(d *trust.OldDenial) bool {
	if d.Kind == trust.DenySingleSigner && int(d.Epoch) < len(set.whole.Epochs) {
		opening := &set.whole.Epochs[d.Epoch].Summary
		if opening.DenialsFrom(d.Signer) > 0 && opening.Tallies[d.Signer].Spent >= opening.Authority.Policy.Budget && !set.refillMayBeLost(d, opening) {
			return true
		}
	}
	return set.whole.Summary.Ends(d)
}

// released reports whether approvers have released a revocation, by a release that the log may have yet to seal.
// An approved revocation is released only if all its approvers are removed, and released for good.
func (set *Set) released(d *trust.OldDenial) bool {
	if bySingleSigner(d) {
		return slices.ContainsFunc(set.releases, func(r *entry) bool { return r.Release().Ends(d) })
	}
	return !slices.ContainsFunc(d.Approvals, func(v trust.Vote) bool {
		return handOver(set.head.Authority(), v.Signer) == nil || set.From(v.Signer) != trust.AllEpochs
	})
}

// From returns the first epoch whose denials by a signer can still count, by the log and by unsealed releases.
func (set *Set) From(id trust.SignerID) uint32 {
	from := set.head.Summary.DenialsFrom(id)
	for _, r := range set.releases {
		if r.Signer == id {
			from = max(from, r.Release().Before)
		}
	}
	return from
}

// settleBlock ends the revocations of the machines that a block has removed, or has shown never to have joined.
func (set *Set) settleBlock(block *trust.Applied) {
	for _, e := range block.Effects {
		if e.Old != nil && e.New == nil {
			set.settleSlot(e.Old.Slot)
		}
	}
	for _, n := range set.unseen[block.Header.Height] {
		set.settleSlot(n.Slot)
	}
	delete(set.unseen, block.Header.Height)
}

func (set *Set) settleSlot(slot uint32) {
	var stay []naming
	for _, n := range set.bySlot[slot] {
		if !set.whole.Gone(n.Target) {
			stay = append(stay, n)
			continue
		}
		n.by.left--
		if n.by.left == 0 {
			set.weigh(n.by, -1)
			set.forget(n.by)
			set.taken[n.by.Signer] = slices.DeleteFunc(set.taken[n.by.Signer], func(e *entry) bool { return e == n.by })
		}
	}
	set.bySlot[slot] = stay
	if len(stay) == 0 {
		delete(set.bySlot, slot)
	}
}

// promote ends the wait of each denial whose machine the head has reached. The denial arrived before any
// unsealed removal of its signer that the node has learnt of since, so it needs only room.
func (set *Set) promote() {
	for _, id := range slices.Sorted(maps.Keys(set.queued)) {
		queue := set.queued[id]
		delete(set.queued, id)
		for _, e := range queue {
			if e.Targets[0].Since() > set.head.Height() {
				set.queued[id] = append(set.queued[id], e)
				continue
			}
			set.weigh(e, -1)
			if set.settled(e.OldDenial) {
				set.forget(e)
				continue
			}
			if !e.restored && !set.hasRoom(e.OldDenial) {
				set.forget(e)
				set.crowdedOut = append(set.crowdedOut, e.id)
				continue
			}
			e.state = set.stateInForce(e)
			set.place(e)
			set.promoted = append(set.promoted, e.OldDenial)
		}
	}
}

// dropExcess forgets a refused denial once it no longer shows that its signer has overspent.
func (set *Set) dropExcess() {
	maps.DeleteFunc(set.excess, func(id trust.SignerID, d *trust.OldDenial) bool {
		return set.settled(d) || set.head.Authority().Active(id) == nil || set.hasRoom(d) || !set.showsExcess(d)
	})
}

// Stranded returns the approved revocations and removals whose approvals stopped counting at the last step of the
// head, before they were sealed. That takes a change on which signers had voted before the denial came.
func (set *Set) Stranded() []*trust.OldDenial { return set.stranded }
