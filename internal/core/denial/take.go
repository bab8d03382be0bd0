package denial

import (
	"errors"
	"slices"

	"meshlock/internal/core/trust"
)

// ErrNoRoom refuses a single signer's denial that the node would take from a signer with more budget.
// It is no fault of the node that sent the denial.
var ErrNoRoom = errors.New("this node takes no more denials from that signer")

// waitingBudgets bounds, in budgets, how many of one signer's denials begin to wait in one epoch. Without it a
// thief could make news for the whole fleet at each block, by naming machines that the block shows not to exist.
const waitingBudgets = 2

// Add verifies a denial and reports whether it was news. A denial that is known, settled, or of a kind that only
// a node's own disk holds is no error. Those and all but one of the refused denials cost no signature check.
func (set *Set) Add(v *trust.Verifier, d *trust.OldDenial) (news bool, err error) {
	return set.add(v, d, d.ID(), false)
}

// Lacks reports whether a denial is neither known nor settled. It checks no signature.
func (set *Set) Lacks(d *trust.OldDenial) bool { return set.byID[d.ID()] == nil && !set.settled(d) }

// An Outcome is what Add would have returned for one of the denials of AddAll.
type Outcome struct {
	News bool
	Err  error
}

// AddAll is Add for each of some denials in turn, but checks the signatures of single signers as one batch.
// If that has a bad one, each is checked again by itself.
func (set *Set) AddAll(v *trust.Verifier, denials []*trust.OldDenial) []Outcome {
	outcomes, ids := make([]Outcome, len(denials)), make([]trust.Hash, len(denials))
	var batch []*trust.OldDenial
	for i, d := range denials {
		ids[i] = d.ID()
		if len(denials) > 1 && !slices.Contains(ids[:i], ids[i]) && set.wants(d, ids[i]) {
			batch = append(batch, d)
		}
	}
	if len(batch) < 2 || !trust.VerifyDenials(v, set.head.Network, set.head.Authority(), batch) {
		batch = nil
	}
	for i, d := range denials {
		outcomes[i].News, outcomes[i].Err = set.add(v, d, ids[i], slices.Contains(batch, d))
	}
	return outcomes
}

// wants reports whether a denial is a single signer's that needs only a good signature to be taken.
func (set *Set) wants(d *trust.OldDenial, id trust.Hash) bool {
	if d.Kind != trust.DenySingleSigner || set.settled(d) {
		return false
	}
	fresh, _ := set.isFresh(d, id)
	if !fresh {
		return false
	}
	_, room := set.roomFor(d)
	return room
}

// add is Add. Verified says that the signature of a single signer's denial is known to be good.
func (set *Set) add(v *trust.Verifier, d *trust.OldDenial, id trust.Hash, verified bool) (news bool, err error) {
	switch {
	case d.OnlyStored(), d.Kind != trust.DenyDisable && set.settled(d):
		return false, nil
	case d.Kind == trust.DenySingleSigner:
		return set.addSingleSigner(v, d, id, verified)
	}
	signers, err := set.signersOf(d, set.whole)
	if known := set.byID[id]; err != nil || known != nil && !known.void {
		return false, err
	}
	if err := d.Verify(v, set.head.Network, signers); err != nil {
		return false, err
	}
	if set.Void(d) {
		return false, trust.ErrDiscarded
	}
	e := set.enter(d, id, open)
	if d.Kind == trust.DenyRemoval || d.Kind == trust.DenyRelease {
		set.review()
	} else {
		set.place(e)
	}
	return true, nil
}

// isFresh reports whether a single signer's denial says something new that may count.
func (set *Set) isFresh(d *trust.OldDenial, id trust.Hash) (bool, error) {
	switch {
	case set.byID[id] != nil:
		return false, nil
	case set.head.Authority().Active(d.Signer) == nil:
		return false, trust.ErrNotSigner
	case set.Suspends(d.Signer):
		return false, trust.ErrSignerSuspended
	case set.namesRelay(d):
		return false, trust.ErrRelay
	case set.released(d):
		return false, ErrNoRoom
	case set.hasTwin(d):
		return false, nil
	}
	return true, nil
}

// roomFor returns the state in which a single signer's denial would be held, and whether there is room for it.
func (set *Set) roomFor(d *trust.OldDenial) (next state, room bool) {
	if d.Targets[0].Since() > set.head.Height() {
		return waiting, set.mayWait(d)
	}
	return open, set.hasRoom(d)
}

func (set *Set) addSingleSigner(v *trust.Verifier, d *trust.OldDenial, id trust.Hash, verified bool) (news bool, err error) {
	if fresh, err := set.isFresh(d, id); !fresh {
		return false, err
	}
	next, room := set.roomFor(d)
	if !room && (next == waiting || set.excess[d.Signer] != nil || !set.showsExcess(d)) {
		return false, ErrNoRoom
	}
	if !verified {
		if err := d.Verify(v, set.head.Network, set.head.Authority()); err != nil {
			return false, err
		}
	}
	if !room {
		set.excess[d.Signer] = d
		return false, ErrNoRoom
	}
	if next == waiting {
		set.waited[d.Signer]++
	}
	set.place(set.enter(d, id, next))
	return true, nil
}

// budget is one budget. A node does not go by what a signer has left of it, because the node may have missed
// a refill, or the end of a machine that cost the signer nothing.
func (set *Set) budget() int {
	return int(max(set.head.Authority().Policy.Budget, set.whole.Authority().Policy.Budget))
}

// showsExcess reports whether a denial for which there is no room shows that its signer has overspent. One that a sealed release has ended does not.
func (set *Set) showsExcess(d *trust.OldDenial) bool {
	return !set.endedByLog(d) || set.spentAll(d.Signer)
}

// hasRoom reports whether a single signer's denial may come into force.
func (set *Set) hasRoom(d *trust.OldDenial) bool {
	if set.endedByLog(d) || set.unaffordable(d) {
		return false
	}
	held, affordable := 0, set.head.Budget(d.Signer) > 0 && d.Epoch <= set.head.Authority().Epoch && !set.head.Summary.Ends(d)
	for _, e := range set.taken[d.Signer] {
		// A page above the whole head may show that the machine has gone, or a checkpoint that the denial was of an earlier budget.
		if set.head == set.whole || !set.head.Gone(e.Targets[0]) && (!affordable || !set.head.Summary.Ends(e.OldDenial)) {
			held++
		}
	}
	return held < set.budget()
}

// unaffordable reports whether the whole head leaves a denial's signer no budget, and no refill can have come before the denial.
func (set *Set) unaffordable(d *trust.OldDenial) bool {
	return d.Epoch <= set.whole.Authority().Epoch && set.whole.Authority().Active(d.Signer) != nil && set.whole.Budget(d.Signer) == 0
}

func (set *Set) mayWait(d *trust.OldDenial) bool {
	return !set.endedByLog(d) && len(set.queued[d.Signer]) < set.budget() && set.waited[d.Signer] < waitingBudgets*set.budget()
}

// hasTwin reports whether the signer has already denied the machine, in a denial that lasts at least as long.
func (set *Set) hasTwin(d *trust.OldDenial) bool {
	twin := func(e *entry) bool { return e.Targets[0] == d.Targets[0] && e.Epoch >= d.Epoch }
	return slices.ContainsFunc(set.taken[d.Signer], twin) || slices.ContainsFunc(set.queued[d.Signer], twin)
}

// Restore puts back denials that this node had stored. It may have enforced them, so they need no room, and they are
// in force even if the disk's head is too old to know their signers.
func (set *Set) Restore(denials []*trust.OldDenial) {
	for _, d := range denials {
		id := d.ID()
		if set.byID[id] != nil {
			set.byID[id].restored = true
			continue
		}
		e := set.enter(d, id, open)
		e.restored = true
		if d.Kind == trust.DenySingleSigner && d.Targets[0].Since() > set.head.Height() {
			e.state = waiting
		}
		// A store may keep a released denial for a while. That is told from an overtaken one only by the tally.
		if bySingleSigner(d) && set.endedByLog(d) && !set.spentAll(d.Signer) && !set.foreign(e) {
			set.forget(e)
		}
	}
	set.review()
}

func (set *Set) spentAll(id trust.SignerID) bool {
	tallies := set.whole.Summary.Tallies
	return int(id) < len(tallies) && tallies[id].Spent >= set.whole.Authority().Policy.Budget
}

// bySingleSigner reports whether a denial rests on one signer's word, now or in a release that stored it.
func bySingleSigner(d *trust.OldDenial) bool {
	return d.Kind == trust.DenySingleSigner || d.Kind == trust.DenyUndated || d.Kind == trust.DenyCarried
}

// signersOf returns the newest authority under which an approved denial's signatures count, of those since a
// checkpoint. A secret and a release, which let machines in, have only the newest authority of all.
func (set *Set) signersOf(d *trust.OldDenial, since *trust.Sight) (*trust.Authority, error) {
	newest := set.head.Authority()
	err := d.CheckSigners(newest)
	if err == nil || d.Kind == trust.DenyDisable || d.Kind == trust.DenyRelease {
		return newest, err
	}
	for epoch := newest.Epoch; epoch > since.Authority().Epoch; epoch-- {
		if a := &set.head.Epochs[epoch-1].Summary.Authority; d.CheckSigners(a) == nil {
			return a, nil
		}
	}
	return newest, err
}

// Issue signs a single signer's denial in an epoch. It is dated after the signer's other denials whatever
// its clock has done, because agents of 0.8.0 rank them by that date.
func (set *Set) Issue(id trust.SignerID, signingKey trust.PrivateKey, target trust.Target, epoch uint32, unixMilli int64) *trust.OldDenial {
	issued := uint64(max(0, unixMilli))
	for _, e := range slices.Concat(set.taken[id], set.queued[id]) {
		issued = max(issued, e.Issued+1)
	}
	return trust.NewDenialIn(epoch, set.head.Network, id, signingKey, target, issued)
}
