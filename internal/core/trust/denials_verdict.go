package trust

import (
	"cmp"
	"maps"
	"slices"
)

// Refuses returns why a credential that passes the gate is blocked, or nil.
func (set *Denials) Refuses(k *Credential) error {
	if set.Blocks(k.Target()) {
		return ErrDenied
	}
	for _, r := range set.removals {
		if handOver := r.Removes(k.Voucher); !handOver.stolen() || k.Vouched <= handOver.CutOff.Height {
			continue
		}
		// The gate may go by an entry from before the cut-off, since a page cannot tell a rotation from a re-vouch. The removal can.
		at := cmp.Or(set.head.Showing(k), set.head.At(k.Slot))
		if r.shutsOut(k, at) && !set.repeats(r, k.Voucher) && set.countsAt(r, at) {
			return ErrSignerSuspended
		}
	}
	return nil
}

// Blocks reports whether a revocation of a machine is in force.
func (set *Denials) Blocks(t Target) bool {
	return slices.ContainsFunc(set.bySlot[t.Slot], func(n naming) bool {
		return n.MayName(t) && set.inForce(n.by) && set.countsAt(n.by, set.head.At(t.Slot))
	})
}

// BlocksSlot reports whether one is in force for the machine that a slot seems to hold. It is for choosing links, and no verdict.
func (set *Denials) BlocksSlot(slot uint32) bool {
	return slices.ContainsFunc(set.bySlot[slot], func(n naming) bool { return set.inForce(n.by) && n.occupies(set.head.Entry(slot)) })
}

// countsAt reports whether an open denial's signatures count for the slots that are judged by a checkpoint.
func (set *Denials) countsAt(k *known, at *Sight) bool {
	if at == set.whole {
		return true
	}
	_, err := set.signersOf(k.Denial, at)
	return err == nil
}

func (set *Denials) inForce(k *known) bool {
	return k != nil && k.open && (!k.singleSigner() || set.withinBudget(k))
}

// withinBudget reports whether a single-signer denial is among its signer's earliest that fit. A newer summary may
// have charged the budget for these very denials, so only pages can show that one no longer fits.
func (set *Denials) withinBudget(k *known) bool {
	rank, queued := set.rank(k)
	if !queued || set.head == set.whole {
		return queued && rank < set.head.Budget(k.Signer)
	}
	// Of the earlier ones, gone are settled by lastGone, and stillIn are open wherever this one is judged.
	at, lastGone, gone, stillIn := set.head.At(k.Targets[0].Slot), set.whole, 0, 0
	for _, before := range set.queues[k.Signer][:rank] {
		switch proved := set.head.At(before.Targets[0].Slot); {
		case proved.Gone(before.Targets[0]):
			if gone++; proved.Height() > lastGone.Height() {
				lastGone = proved
			}
		case proved.Height() >= at.Height():
			stillIn++
		}
	}
	fitted := rank < set.budgetSince(k.Signer, set.whole) || rank-gone < set.budgetSince(k.Signer, lastGone)
	return fitted && stillIn < set.budgetSince(k.Signer, at)
}

// budgetSince returns the most that a signer has had left, from a checkpoint on. Only a new epoch can raise it.
func (set *Denials) budgetSince(id SignerID, since *Sight) int {
	most := since.Budget(id)
	for i := int(since.Authority().Epoch) + 1; i < len(set.head.Epochs); i++ {
		most = max(most, set.head.Epochs[i].Summary.budget(id))
	}
	return most
}

// Enforces reports whether a denial is in force.
func (set *Denials) Enforces(id Hash) bool { return set.inForce(set.byID[id]) }

// LockOff reports whether a secret that the newest authority lists was presented.
func (set *Denials) LockOff() bool { return set.secrets > 0 }

// InForce counts the denials that are.
func (set *Denials) InForce() int {
	count := set.others
	for id := range set.queues {
		blocked, _ := set.SingleSigner(id)
		count += len(blocked)
	}
	return count
}

// Len counts the denials that are known, open or lapsed.
func (set *Denials) Len() int { return len(set.byID) - len(set.pardons) - set.spent }

// Get returns a known denial, or nil.
func (set *Denials) Get(id Hash) *Denial {
	if k := set.byID[id]; k != nil {
		return k.Denial
	}
	return nil
}

func (set *Denials) list(wanted func(*known) bool) []*Denial {
	var found []*known
	for _, k := range set.byID {
		if wanted(k) {
			found = append(found, k)
		}
	}
	slices.SortFunc(found, earlier)
	var denials []*Denial
	for _, k := range found {
		denials = append(denials, k.Denial)
	}
	return denials
}

// All returns what is to be stored: those that Len counts, and the settled ones that are still counted.
func (set *Denials) All() []*Denial { return set.list(func(*known) bool { return true }) }

// Open returns what is to be passed on: the open ones, the earliest first, and the proof of each overrun account.
func (set *Denials) Open() []*Denial {
	return set.list(func(k *known) bool { return k.proof || k.open && !k.OnlyStored() })
}

// SingleSigner returns the machines that a signer's open single-signer denials block, and those that they would with more budget.
func (set *Denials) SingleSigner(id SignerID) (blocked, beyond []Target) {
	for _, k := range set.queues[id] {
		if set.withinBudget(k) {
			blocked = append(blocked, k.Targets[0])
		} else {
			beyond = append(beyond, k.Targets[0])
		}
	}
	return blocked, beyond
}

// Issue signs a single-signer denial that comes after the signer's open ones, whatever its clock has done.
func (set *Denials) Issue(id SignerID, signingKey PrivateKey, target Target, unixMilli int64) *Denial {
	issued := uint64(max(0, unixMilli))
	if open := set.queues[id]; len(open) > 0 {
		issued = max(issued, open[len(open)-1].Issued+1)
	}
	return NewDenialIn(set.head.Authority().Epoch, set.head.Network, id, signingKey, target, issued)
}

// EndedBy returns, by slot, the machines that a change would let back in if it did not wait for those AtStake. It adds
// those of single-signer denials that are not in force, if asked, since a thief may have displaced them.
func (set *Denials) EndedBy(change *Change, displaced bool) []Target {
	ends := func(k *known) bool {
		if rank, _ := set.rank(k); k.singleSigner() && set.inForce(k) && rank >= set.budgetAfter(change, k.Signer) {
			return true
		}
		return set.checkSigners(k.Denial, set.head.Authority()) == nil && k.CheckSigners(&change.Authority) != nil
	}
	return set.machines(func(k *known, t Target) bool {
		return (set.inForce(k) || displaced) && ends(k) &&
			!slices.ContainsFunc(set.bySlot[t.Slot], func(n naming) bool { return n.Names(t) && set.inForce(n.by) && !ends(n.by) })
	})
}

// machines returns, by slot, those that are still in and that some known denial has the wanted word on.
func (set *Denials) machines(wanted func(*known, Target) bool) []Target {
	found := map[Target]bool{}
	for _, k := range set.byID {
		for _, t := range k.Targets {
			if !k.Pardon() && wanted(k, t) && !set.head.Gone(t) {
				found[t] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), compareTargets)
}

// Trouble is what a node's denials need a person for.
type Trouble struct {
	// Stolen lists the signers whose single-signer denials prove it.
	Stolen []SignerID
	// Overspent lists the signers that have more single-signer denials open than budget left, or too many of other epochs.
	Overspent []SignerID
	// Lapsed lists the machines that are in, though a denial named them: it is displaced, or its signatures no longer count.
	Lapsed []Target
	// Carried lists the machines that only this node's stored notices block.
	Carried []Target
	// Unremoved lists the signers whose approved removal no longer counts.
	Unremoved []SignerID
}

// Trouble reports on the set.
func (set *Denials) Trouble() (t Trouble) {
	t.Lapsed = set.machines(func(k *known, t Target) bool { return !set.Blocks(t) && !set.early(k) })
	t.Carried = set.machines(func(k *known, _ Target) bool { return k.open && k.Kind == DenyCarried })
	for _, id := range set.head.Authority().ActiveIDs() {
		beyond := func(k *known) bool { return !set.withinBudget(k) && !set.head.Gone(k.Targets[0]) && !set.early(k) }
		if set.Stolen(id) {
			t.Stolen = append(t.Stolen, id)
		} else if set.overran(id) || slices.ContainsFunc(set.queues[id], beyond) {
			t.Overspent = append(t.Overspent, id)
		}
	}
	for id := range SignerID(len(set.head.Authority().Signers)) {
		if set.unremoved(id) {
			t.Unremoved = append(t.Unremoved, id)
		}
	}
	return t
}

// early reports whether an open denial is of an epoch that the node has yet to reach. Its signer's budget may have been refilled for it.
func (set *Denials) early(k *known) bool {
	return k.open && k.Kind == DenySingleSigner && k.Epoch > set.head.Authority().Epoch
}

// Any reports whether there is any trouble.
func (t Trouble) Any() bool {
	return len(t.Stolen)+len(t.Overspent)+len(t.Lapsed)+len(t.Carried)+len(t.Unremoved) > 0
}
