package trust

import (
	"fmt"
	"slices"
)

// What machines enforce stays enforced until its sealed form takes over. A denial cannot outlive the authority
// that signed it, or a retired key could date one back. So a change that would end it has to wait.

// A Roll returns the machine that a revocation of a target would be of, or nil if it has gone.
type Roll func(Target) *Credential

// CheckBlock says why a valid block may not follow the head yet. No replica proposes it, and no signer votes for it.
func (set *Denials) CheckBlock(p *Proposal, parent *Directory) error {
	roll := func(t Target) *Credential {
		if p.next.Gone(t) {
			return nil
		}
		return parent.Meant(t)
	}
	for i := range p.Entries {
		if err := set.CheckUpdate(&p.Entries[i].Update, roll); err != nil {
			return fmt.Errorf("update %d of block %d: %w", i, p.Header.Height, err)
		}
	}
	return nil
}

// CheckUpdate is CheckBlock for one update.
func (set *Denials) CheckUpdate(u *Update, roll Roll) error {
	if _, signed := u.Kind.Sequence(); signed && set.Suspends(u.Signer) {
		return ErrSignerSuspended
	} else if u.Change != nil {
		return set.CheckChange(u.Change, roll)
	}
	return nil
}

// CheckChange says which denial a change has to wait for.
// A thief can hold back only its own retirement or a cut in the budget, and never its removal as stolen.
func (set *Denials) CheckChange(change *Change, roll Roll) error {
	for _, t := range set.machines(func(k *known, _ Target) bool { return set.holdsBack(k, change) }) {
		if t.Since() <= set.whole.Height() && roll(t) != nil {
			return ErrEndsDenial.with("the revocation of the machine in slot %d must be sealed first", t.Slot)
		}
	}
	for _, r := range set.removals {
		letsIn := func(kept Revouch) bool { return roll(kept.Machine) != nil && r.shutsOut(roll(kept.Machine), set.head) }
		if slices.ContainsFunc(change.Revouches, letsIn) || set.undoes(change, r) && !set.waitsFor(r, change, map[*known]bool{}) {
			return ErrEndsDenial.with("the approved removal of a signer must be sealed first")
		}
	}
	return nil
}

// holdsBack leaves out what other nodes cannot know, and what a retiring signer has signed beyond what it is owed.
// If that signer has overspent, nodes may differ in what it is owed, so none of its denials counts, even once some are sealed.
func (set *Denials) holdsBack(k *known, change *Change) bool {
	if k.OnlyStored() || !set.atStake(k, change) {
		return false
	}
	owed, budget := set.owed[k.Signer], set.head.Budget(k.Signer)
	return !k.singleSigner() || !set.Suspends(k.Signer) ||
		max(len(set.queues[k.Signer]), owed.overspent) <= budget && slices.Contains(owed.machines, k.Targets[0])
}

// atStake reports whether a change may end a revocation that is in force. A stolen signer's are meant to end.
// All of a signer's are at stake if not all would fit its budget, since any of them may be sealed first.
func (set *Denials) atStake(k *known, change *Change) bool {
	switch next := &change.Authority; {
	case !set.inForce(k), k.singleSigner() && next.handOver(k.Signer).stolen():
		return false
	case k.Kind == DenyCarried:
		return change.Recovery == nil
	case k.CheckSigners(next) != nil:
		return true
	}
	return k.singleSigner() && set.budgetAfter(change, k.Signer) < min(len(set.queues[k.Signer]), set.head.Budget(k.Signer))
}

func (set *Denials) budgetAfter(change *Change, id SignerID) int {
	if slices.Contains(change.Refill, id) {
		return change.Authority.budget(Tally{})
	}
	return change.Authority.budget(set.head.Summary.Tallies[id])
}

// AtStake returns, by slot, the machines that a change has to revoke first.
func (set *Denials) AtStake(change *Change) []Target {
	return set.machines(func(k *known, _ Target) bool { return set.atStake(k, change) })
}

// undoes reports whether a change ends the approvals of an open removal and of each as strict, and is not so itself.
// A theft never waits for a retirement, which shuts out nobody.
func (set *Denials) undoes(change *Change, r *known) bool {
	theft := func(_ SignerID, h *HandOver) bool { return h.Stolen }
	if (&Denial{Change: change}).asksFor(set.head, theft) && !r.asksFor(set.head, theft) {
		return false
	}
	survives := func(twin *known) bool {
		return twin.CheckSigners(&change.Authority) == nil && (twin == r || set.fulfils(twin.Change, r) &&
			!slices.ContainsFunc(twin.Change.Revouches, func(kept Revouch) bool { return !r.Change.Keeps(kept.Machine) }))
	}
	return !set.fulfils(change, r) && !slices.ContainsFunc(set.removals, survives)
}

// Undoes reports whether a change has to wait for a removal, or for approvals of it that will still count.
func (set *Denials) Undoes(change *Change, removal *Denial) bool {
	r := set.byID[removal.ID()]
	return set.inForce(r) && set.undoes(change, r)
}

func (set *Denials) fulfils(change *Change, r *known) bool {
	return !r.asksFor(set.head, func(id SignerID, h *HandOver) bool { return !change.Authority.handOver(id).Covers(h) })
}

// waitsFor reports whether a removal is itself held back, through any others, by one that a change would seal, as when
// two stolen signers have approved each other's removal. One has to go first, and the signers then approve the rest again.
func (set *Denials) waitsFor(r *known, change *Change, seen map[*known]bool) bool {
	seen[r] = true
	return slices.ContainsFunc(set.removals, func(next *known) bool {
		return !seen[next] && set.undoes(r.Change, next) && (set.fulfils(change, next) || set.waitsFor(next, change, seen))
	})
}

// A debt is what a node has seen of a signer's single-signer denials while its retirement has been out.
type debt struct {
	machines []Target
	// overspent is the most that were open at once while they did not fit its budget, or 0.
	overspent int
}

// Owed returns the machines that a signer's single-signer denials have blocked while its retirement has been out as a
// denial, up to the budget that it has left. It can no longer revoke them, so others must, and for a thief no more.
func (set *Denials) Owed(id SignerID) []Target { return set.owed[id].machines }

func (set *Denials) noteOwed(id SignerID) {
	if !set.Suspends(id) {
		return
	}
	blocked, _ := set.SingleSigner(id)
	owed, budget := set.owed[id], set.head.Budget(id)
	for _, t := range blocked {
		if len(owed.machines) < budget && !slices.Contains(owed.machines, t) {
			owed.machines = append(slices.Clip(owed.machines), t)
		}
	}
	if open := len(set.queues[id]); open > budget {
		owed.overspent = max(owed.overspent, open)
	}
	set.owed[id] = owed
}

// Ended returns the denials that were in force until the last step of the head, and that a change in it has ended unsettled.
// That takes a change on which signers had voted before the denial came. Single-signer ones are listed only if the budget was cut under them.
func (set *Denials) Ended() []*Denial { return set.ended }

func (set *Denials) noteEnded(inForce []*Denial, last *Sight) {
	ranks := map[SignerID]int{}
	for _, d := range inForce {
		rank := ranks[d.Signer]
		if d.singleSigner() {
			ranks[d.Signer]++
		}
		if id := d.ID(); set.Enforces(id) || d.OnlyStored() || set.settled(d) || set.byID[id] == nil {
			continue
		}
		if !d.singleSigner() || set.cutOut(d.Signer, rank, last) {
			set.ended = append(set.ended, d)
		}
	}
}

// cutOut reports whether a cut in the budget has left no room for the denial that had a rank, by no doing of its signer's.
func (set *Denials) cutOut(id SignerID, rank int, last *Sight) bool {
	return set.head.Authority().Active(id) != nil && rank >= set.head.Budget(id) &&
		set.head.Summary.Tallies[id].Sequences[SequenceControl] == last.Summary.Tallies[id].Sequences[SequenceControl]
}
