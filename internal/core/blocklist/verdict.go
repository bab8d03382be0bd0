package blocklist

import (
	"slices"
	"sort"

	"meshlock/internal/core/trust"
)

// Refuses returns why a credential that passes the gate is blocked, or nil.
func (l *List) Refuses(k *trust.Credential) error {
	if l.Blocks(k.Target()) {
		return trust.ErrDenied
	}
	if slices.ContainsFunc(l.removals, func(r removal) bool { return r.cutsOff(l, k) }) {
		return trust.ErrSignerSuspended
	}
	return nil
}

// Blocks reports whether a revocation or a suspension of an admission is in force.
func (l *List) Blocks(t trust.Target) bool {
	return l.names(t.Slot, func(machine trust.Ref) bool { return machine.Names(t) })
}

// BlocksSlot reports whether the machine that a slot seems to hold is denied or suspended. It is for choosing links, and is no verdict.
func (l *List) BlocksSlot(slot uint32) bool {
	return l.head.Standing(slot).Suspended() || l.deniesSlot(slot)
}

func (l *List) deniesSlot(slot uint32) bool {
	return l.names(slot, func(machine trust.Ref) bool { return machine.In(l.head.Entry(slot)) })
}

// names reports whether a denial in force still asks for a wanted machine in a slot.
func (l *List) names(slot uint32, wanted func(trust.Ref) bool) bool {
	asks := func(e *entry) bool {
		item := sort.Search(e.count(), func(item int) bool { return e.ref(item).Slot >= slot })
		for ; item < e.count() && e.ref(item).Slot == slot; item++ {
			if wanted(e.ref(item)) && !e.done(l.whole, item) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(l.bySlot[slot], asks) || slices.ContainsFunc(l.lists, asks)
}

// Enforces reports whether a denial is in force.
func (l *List) Enforces(id trust.Hash) bool { return l.byID[id] != nil && l.byID[id].inForce() }

// Machines returns those that a denial names.
func Machines(d trust.Denial) (machines []trust.Ref) {
	switch d := d.(type) {
	case *trust.Hold:
		return []trust.Ref{d.Machine}
	case *trust.Order:
		for item := range d.Revocation.Machines {
			machines = append(machines, d.Revocation.Ref(item))
		}
	case *trust.OldDenial:
		for _, t := range d.Targets {
			machines = append(machines, t.Ref())
		}
	}
	return machines
}

// Identified gives a name the start of its machine's identity, if it lacks that and a head has it.
func Identified(machine trust.Ref, head *trust.Sight) trust.Ref {
	if machine.Identity != [8]byte{} {
		return machine
	}
	if entry := head.Entry(machine.Slot); machine.In(entry) {
		machine.Identity = entry.Binding.Identity
	}
	return machine
}

// Signers returns a denial's one signer, or its approvers.
func Signers(d trust.Denial) (ids []trust.SignerID) {
	var approvals []trust.Vote
	switch d := d.(type) {
	case *trust.Hold:
		return []trust.SignerID{d.Signer}
	case *trust.Order:
		approvals = d.Approvals
	case *trust.Removal:
		approvals = d.Approvals
	case *trust.OldDenial:
		if approvals = d.Approvals; len(approvals) == 0 {
			return []trust.SignerID{d.Signer}
		}
	}
	for _, approval := range approvals {
		ids = append(ids, approval.Signer)
	}
	return ids
}
