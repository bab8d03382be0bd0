package denial

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// The log can take an approved denial only while its approvals count. So a change of authority that would end
// those approvals waits until the denial is sealed. No change waits for a single signer's denials: nodes may
// differ in those, and a change lifts none of them.

// A Roll returns the machine that a revocation of a target would be of, or nil if it has gone.
type Roll func(trust.Target) *trust.Credential

// CheckBlock says why a valid block may not follow the head yet. No replica proposes it, and no signer votes for it.
func (set *Set) CheckBlock(p *trust.Proposal, parent *trust.Directory) error {
	roll := func(t trust.Target) *trust.Credential {
		if p.Gone(t) {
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
func (set *Set) CheckUpdate(u *trust.Update, roll Roll) error {
	_, numbered := u.Kind.Sequence()
	switch {
	case numbered && set.Suspends(u.Signer), u.Kind == trust.KindDenial && set.suspendsAsStolen(u.Signer):
		return trust.ErrSignerSuspended
	case u.Kind == trust.KindDenial && set.released(u.Denial):
		return trust.ErrDenialEnded
	case u.RevokesAlone() && set.whole.Authority().HasRecords() && set.released(&trust.OldDenial{Kind: trust.DenySingleSigner, Signer: u.Signer, Epoch: set.whole.Authority().Epoch}):
		return trust.ErrDenialEnded
	case u.Change != nil:
		return set.CheckChange(u.Change, roll)
	}
	return nil
}

// CheckChange says which approved denial a change has to wait for.
func (set *Set) CheckChange(change *trust.Change, roll Roll) error {
	for _, t := range set.Awaited(change) {
		if t.Since() <= set.whole.Height() && roll(t) != nil {
			return fmt.Errorf("%w: the revocation of the machine at %s must be sealed first", trust.ErrEndsDenial, roll(t).MeshAddress())
		}
	}
	for _, r := range set.removals {
		letsIn := func(kept trust.Revouch) bool {
			k := roll(kept.Machine)
			return k != nil && shutsOut(r.OldDenial, k, set.head)
		}
		if slices.ContainsFunc(change.Revouches, letsIn) || set.undoes(change, r) && !set.waitsFor(r, change, map[*entry]bool{}) {
			return fmt.Errorf("%w: the approved removal of a signer must be sealed first", trust.ErrEndsDenial)
		}
	}
	return nil
}

// Awaited returns, by slot, the machines of the approved revocations that must be sealed before a change. Those are the
// ones whose approvals it would end, and the ones that were approved in place of the denials of a signer that it removes.
func (set *Set) Awaited(change *trust.Change) []trust.Target {
	replacesDenial := func(t trust.Target) bool {
		return slices.ContainsFunc(set.namings(t.Slot), func(n naming) bool {
			return n.by.Kind == trust.DenySingleSigner && n.Target == t && change.Authority.Active(n.by.Signer) == nil
		})
	}
	return set.machines(func(e *entry) bool {
		return e.Kind == trust.DenyApproved && e.state == open && (e.CheckSigners(&change.Authority) != nil || slices.ContainsFunc(e.Targets, replacesDenial))
	})
}

// AtStake returns, by slot, the machines whose revocations could no longer be sealed after a change, so that its
// proposer revokes them first. Those are the Awaited ones, and at most one budget for each signer that
// the change removes or leaves too little budget. It leaves out the signers that the proposer releases.
func (set *Set) AtStake(change *trust.Change, released []trust.SignerID) []trust.Target {
	machines := set.Awaited(change)
	for _, id := range set.head.Authority().ActiveIDs() {
		denied, left := set.taken[id], set.head.Budget(id)
		if slices.Contains(released, id) || set.budgetAfter(change, id) >= min(len(denied), left) {
			continue
		}
		for _, e := range denied[:min(len(denied), left)] {
			machines = append(machines, e.Targets[0])
		}
	}
	slices.SortFunc(machines, compareTargets)
	return slices.Compact(machines)
}

func (set *Set) budgetAfter(change *trust.Change, id trust.SignerID) int {
	budget := int(change.Authority.Policy.Budget)
	switch {
	case change.Authority.Active(id) == nil:
		return 0
	case slices.Contains(change.Refill, id):
		return budget
	default:
		return max(0, budget-int(set.head.Summary.Tallies[id].Spent))
	}
}

// undoes reports whether a change ends the approvals of a removal in force and of each as strict, and is not so itself.
// A theft never waits for a retirement, which shuts out nobody.
func (set *Set) undoes(change *trust.Change, r *entry) bool {
	theft := func(_ trust.SignerID, h *trust.HandOver) bool { return h.Stolen }
	if asksFor(&trust.OldDenial{Change: change}, set.head, theft) && !asksFor(r.OldDenial, set.head, theft) {
		return false
	}
	survives := func(twin *entry) bool {
		keepsMore := slices.ContainsFunc(twin.Change.Revouches, func(kept trust.Revouch) bool { return !r.Change.Keeps(kept.Machine) })
		if asksFor(twin.OldDenial, set.head, theft) && set.whole.NeedsDiscarded(twin.Update(), set.discardsAgainst(twin.OldDenial)) {
			return false // it stands for this epoch only
		}
		return twin.CheckSigners(&change.Authority) == nil && (twin == r || set.fulfils(twin.Change, r) && !keepsMore)
	}
	return !set.fulfils(change, r) && !slices.ContainsFunc(set.removals, survives)
}

// Undoes reports whether a change has to wait for a removal, or for approvals of it that will still count.
func (set *Set) Undoes(change *trust.Change, removal *trust.OldDenial) bool {
	r := set.byID[removal.ID()]
	return r.inForce() && set.undoes(change, r)
}

// fulfils reports whether a change gives all that a removal still asks for.
func (set *Set) fulfils(change *trust.Change, r *entry) bool {
	return !asksFor(r.OldDenial, set.head, func(id trust.SignerID, h *trust.HandOver) bool { return !handOver(&change.Authority, id).Covers(h) })
}

// waitsFor reports whether a removal is itself held back, through any others, by one that a change would seal, as when
// two stolen signers have approved each other's removal. One has to go first, and the signers then approve the rest again.
func (set *Set) waitsFor(r *entry, change *trust.Change, seen map[*entry]bool) bool {
	seen[r] = true
	return slices.ContainsFunc(set.removals, func(next *entry) bool {
		return !seen[next] && set.undoes(r.Change, next) && (set.fulfils(change, next) || set.waitsFor(next, change, seen))
	})
}
