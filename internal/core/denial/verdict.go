package denial

import (
	"cmp"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
)

// Refuses returns why a credential that passes the gate is blocked, or nil.
func (set *Set) Refuses(k *trust.Credential) error {
	if set.Blocks(k.Target()) {
		return trust.ErrDenied
	}
	if slices.ContainsFunc(set.removals, func(r *entry) bool { return set.cutsOff(r, k) }) {
		return trust.ErrSignerSuspended
	}
	return nil
}

// Blocks reports whether a revocation of a machine is in force, or will be once the head has that machine.
func (set *Set) Blocks(t trust.Target) bool {
	if t.Since() > set.head.Height() {
		for _, queue := range set.queued {
			if slices.ContainsFunc(queue, func(e *entry) bool { return e.Targets[0].MayName(t) }) {
				return true
			}
		}
	}
	return slices.ContainsFunc(set.namings(t.Slot), func(n naming) bool { return n.MayName(t) })
}

// BlocksSlot reports whether one is in force for the machine that a slot seems to hold. It is for choosing links, and no verdict.
func (set *Set) BlocksSlot(slot uint32) bool {
	return slices.ContainsFunc(set.namings(slot), func(n naming) bool { return !set.head.Gone(n.Target) })
}

// Enforces reports whether a denial is in force.
func (set *Set) Enforces(id trust.Hash) bool { return set.byID[id].inForce() }

// LockOff reports whether a secret that the newest authority lists was presented.
func (set *Set) LockOff() bool { return set.secrets > 0 }

// InForce counts the revocations and removals that are in force, and await a seal.
func (set *Set) InForce() int { return set.enforced }

// DeniedBy returns the machines that a signer's own denials name, in the order of arrival. It includes those that wait.
func (set *Set) DeniedBy(id trust.SignerID) (machines []trust.Target) {
	for _, e := range slices.Concat(set.taken[id], set.queued[id]) {
		if !slices.Contains(machines, e.Targets[0]) {
			machines = append(machines, e.Targets[0])
		}
	}
	return machines
}

// Sealable returns the updates by which any server can log the node's denials: the releases, and then the
// current signers' own revocations, in the order of arrival. The log's rules may still refuse some.
func (set *Set) Sealable() (updates []trust.Update) {
	if set.Len() == 0 || !set.whole.Authority().HasRecords() {
		return nil
	}
	for _, r := range set.releases {
		if r.state == open {
			updates = append(updates, *r.Update())
		}
	}
	var revocations []*entry
	for _, taken := range set.taken {
		revocations = append(revocations, taken...)
	}
	slices.SortFunc(revocations, byArrival)
	for _, e := range revocations {
		if e.state == open && !set.unaffordable(e.OldDenial) && !set.awaitsLostRefill(e.OldDenial) {
			updates = append(updates, trust.NewSealedDenial(e.OldDenial))
		}
	}
	return updates
}

// machines returns, by slot, those that are still in and that a wanted denial names.
func (set *Set) machines(wanted func(*entry) bool) []trust.Target {
	found := map[trust.Target]bool{}
	for _, e := range set.byID {
		if !wanted(e) {
			continue
		}
		for _, t := range e.Targets {
			if !set.head.Gone(t) {
				found[t] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), compareTargets)
}

func compareTargets(a, b trust.Target) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Admitted, b.Admitted), slices.Compare(a.Identity[:], b.Identity[:]))
}

// ReleasedBy returns, by slot, the machines that a release would let back in.
func (set *Set) ReleasedBy(r *trust.Release) []trust.Target {
	ends := func(e *entry) bool { return bySingleSigner(e.OldDenial) && r.Ends(e.OldDenial) }
	return slices.DeleteFunc(set.machines(func(e *entry) bool { return e.inForce() && ends(e) }), func(t trust.Target) bool {
		return slices.ContainsFunc(set.namings(t.Slot), func(n naming) bool { return n.MayName(t) && !ends(n.by) })
	})
}
