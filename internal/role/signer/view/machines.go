package view

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/retry"
)

// StillIn is also true of a machine known only above the head, which is for the log to judge.
func (v *View) StillIn(target trust.Target) bool {
	return target.Since() > v.Head().Height() || v.Ledger.Directory().Holder(target) != nil
}

// Present returns those of some machines that are still in.
func (v *View) Present(targets []trust.Target) []trust.Target {
	return slices.DeleteFunc(slices.Clone(targets), func(t trust.Target) bool { return !v.StillIn(t) })
}

// AsLogged returns what the directory calls a target's machine, whether either is a stand-in or not.
func (v *View) AsLogged(target trust.Target) trust.Target {
	directory, k := v.Ledger.Directory(), v.Ledger.Known(target.Slot)
	// A stand-in may only resemble the target. It is another machine if this signer has seen the target's machine go.
	resembles := directory.Meant(target) != nil && !directory.EverAdmitted(target.Identity) && (k == nil || target.Names(k.Target()))
	if target.Since() <= v.Head().Height() && (directory.Holder(target) != nil || resembles) {
		return directory.Slot(target.Slot).Target()
	}
	return target
}

// Sealable is AsLogged only for a target that the log would refuse: a stand-in's if the lost blocks
// have turned up, or that of a credential which is lost.
func (v *View) Sealable(target trust.Target) trust.Target {
	if directory := v.Ledger.Directory(); directory.Holder(target) != nil && (v.Head().Summary.Recovered() > 0 || directory.AwaitsRecovery()) {
		return target
	}
	return v.AsLogged(target)
}

// AllAsLogged is AsLogged for each of some targets.
func (v *View) AllAsLogged(targets []trust.Target) []trust.Target {
	targets = slices.Clone(targets)
	for i := range targets {
		targets[i] = v.AsLogged(targets[i])
	}
	return targets
}

// Logged returns, once each, the directory's credentials for targets that are sorted by slot.
func (v *View) Logged(targets []trust.Target) (machines []*trust.Credential) {
	for _, target := range targets {
		if k := v.Ledger.Directory().Target(v.AsLogged(target)); k != nil {
			machines = append(machines, k)
		}
	}
	return slices.Compact(machines)
}

// Unlisted explains a target of which the directory has no record. It returns nil for one that went in lost blocks.
func (v *View) Unlisted(target trust.Target) error {
	k := v.Ledger.Directory().Slot(target.Slot)
	switch holds := v.Head().Holds(target); {
	case holds && k.StandsIn():
		return fmt.Errorf("the machine at %s is not revoked: the log lacks its credential, so name it by that address", k.MeshAddress())
	case !holds && target.Since() < v.Head().Summary.Recovered():
		return nil
	}
	return fmt.Errorf("machine %s in slot %d: %w", target.Identity, target.Slot, trust.ErrNoSuchMachine)
}

// Unknown says why the directory lacks a target.
func (v *View) Unknown(target trust.Target) error {
	if target.Since() > v.Head().Height() {
		return retry.ErrBehind
	}
	return fmt.Errorf("machine %s: %w", target.Identity, trust.ErrNoSuchMachine)
}

// DenialEpoch is the epoch in which to deny machines: the newest that the signer knows to have begun, perhaps in lost blocks.
func (v *View) DenialEpoch() uint32 { return v.Feed.Furthest().Authority().Epoch }
