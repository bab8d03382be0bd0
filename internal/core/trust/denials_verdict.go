package trust

import (
	"maps"
	"slices"
)

// Refuses returns why a credential that passes the gate is blocked, or nil.
func (set *Denials) Refuses(k *Credential) error {
	if set.Blocks(k.Target()) {
		return ErrDenied
	}
	for _, r := range set.removals {
		handOver := r.Removes(k.Voucher)
		if handOver != nil && handOver.Stolen && k.Vouched > handOver.CutOff.Height && set.head.Authority().Active(k.Voucher) != nil &&
			!slices.ContainsFunc(r.Change.Revouches, func(kept Revouch) bool { return kept.Machine == k.Target() }) {
			return ErrSignerSuspended
		}
	}
	return nil
}

// Blocks reports whether a revocation of a machine is in force.
func (set *Denials) Blocks(t Target) bool {
	return slices.ContainsFunc(set.bySlot[t.Slot], func(n naming) bool { return n.Names(t) && set.inForce(n.by) })
}

func (set *Denials) inForce(k *known) bool {
	return k != nil && k.open && (k.Kind != DenyLone || set.rank(k) < set.head.Budget(k.Signer))
}

// Enforces reports whether a denial is in force.
func (set *Denials) Enforces(id Hash) bool { return set.inForce(set.byID[id]) }

// Suspends reports whether a denial removes a signer that the log still trusts.
func (set *Denials) Suspends(id SignerID) bool {
	return set.head.Authority().Active(id) != nil && slices.ContainsFunc(set.removals, func(r *known) bool { return r.Removes(id) != nil })
}

// Removals returns the known denials that remove a signer, open or lapsed.
func (set *Denials) Removals() []*Denial { return set.anyRemovals }

// LockOff reports whether a secret that the head still lists was presented.
func (set *Denials) LockOff() bool { return set.secrets > 0 }

// InForce counts the denials that are.
func (set *Denials) InForce() int {
	count := set.others
	for id, queue := range set.queues {
		count += min(len(queue), set.head.Budget(id))
	}
	return count
}

// Len counts the denials that are known, open or lapsed.
func (set *Denials) Len() int { return len(set.byID) - len(set.pardons) }

// Get returns a known denial, or nil.
func (set *Denials) Get(id Hash) *Denial {
	if k := set.byID[id]; k != nil {
		return k.Denial
	}
	return nil
}

// Slots lists those whose roster entries decide whether a denial is settled.
func (set *Denials) Slots() []uint32 { return slices.Sorted(maps.Keys(set.bySlot)) }

func (set *Denials) list(wanted func(*known) bool) (denials []*Denial) {
	for _, k := range slices.SortedFunc(maps.Values(set.byID), earlier) {
		if wanted(k) {
			denials = append(denials, k.Denial)
		}
	}
	return denials
}

// All returns what is known, to store.
func (set *Denials) All() []*Denial { return set.list(func(*known) bool { return true }) }

// Open returns what is to be passed on. Any start of the list is in force as it is in the whole.
func (set *Denials) Open() []*Denial {
	return set.list(func(k *known) bool { return k.open && k.Kind != DenyCarried })
}

// Clone returns a set that later changes to this one leave alone.
func (set *Denials) Clone() *Denials {
	clone := &Denials{head: set.head, byID: set.byID}
	clone.Restore(nil)
	return clone
}

// Lone returns the machines that a signer's open lone denials block, and those that they would with more budget.
func (set *Denials) Lone(id SignerID) (blocked, beyond []Target) {
	for i, k := range set.queues[id] {
		if i < set.head.Budget(id) {
			blocked = append(blocked, k.Targets[0])
		} else {
			beyond = append(beyond, k.Targets[0])
		}
	}
	return blocked, beyond
}

// Issue signs a lone denial that comes after the signer's open ones, whatever its clock has done.
func (set *Denials) Issue(id SignerID, signingKey PrivateKey, target Target, unixMilli int64) *Denial {
	issued := uint64(max(0, unixMilli))
	if open := set.queues[id]; len(open) > 0 {
		issued = max(issued, open[len(open)-1].Issued+1)
	}
	return NewDenial(set.head.Network, id, signingKey, target, issued)
}

// EndedBy returns the machines that would be let back in under the next authority, by slot. It adds
// those of lone denials that are not in force, if asked, since a thief may have displaced them.
func (set *Denials) EndedBy(next *Authority, displaced bool) []Target {
	current := set.head.Authority()
	survives := func(n naming) bool { return set.inForce(n.by) && n.by.CheckSigners(next) == nil }
	return set.machines(func(k *known, t Target) bool {
		return (set.inForce(k) || displaced) && k.CheckSigners(current) == nil && k.CheckSigners(next) != nil &&
			!slices.ContainsFunc(set.bySlot[t.Slot], func(n naming) bool { return n.Names(t) && survives(n) })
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
	// Overspent lists the signers that have more lone denials open than budget left.
	Overspent []SignerID
	// Lapsed lists the machines that are in, though a denial named them: it is displaced, or its signatures no longer count.
	Lapsed []Target
	// Carried lists the machines that only this node's stored notices block.
	Carried []Target
	// Unremoved lists the signers that are trusted again, since their approved removal no longer counts.
	Unremoved []SignerID
}

// Trouble reports on the set.
func (set *Denials) Trouble() (t Trouble) {
	for _, id := range slices.Sorted(maps.Keys(set.queues)) {
		if len(set.queues[id]) > set.head.Budget(id) {
			t.Overspent = append(t.Overspent, id)
		}
	}
	t.Lapsed = set.machines(func(k *known, t Target) bool { return !set.inForce(k) && !set.Blocks(t) })
	t.Carried = set.machines(func(k *known, _ Target) bool { return k.open && k.Kind == DenyCarried })
	for _, id := range set.head.Authority().ActiveIDs() {
		if !set.Suspends(id) && slices.ContainsFunc(set.anyRemovals, func(d *Denial) bool { return d.Removes(id) != nil }) {
			t.Unremoved = append(t.Unremoved, id)
		}
	}
	return t
}

// Any reports whether there is any trouble.
func (t Trouble) Any() bool {
	return len(t.Overspent)+len(t.Lapsed)+len(t.Carried)+len(t.Unremoved) > 0
}
