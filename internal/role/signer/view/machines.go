package view

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/retry"
)

// AsLogged returns what the directory calls a target's machine, whether either is a stand-in or not.
func (v *View) AsLogged(target trust.Target) trust.Target {
	directory, k := v.Ledger.Directory(), v.Ledger.Known(target.Slot)
	if target.Since() <= v.Head().Height() && (directory.Holder(target) != nil || directory.Meant(target) != nil && (k == nil || target.Names(k.Target()))) {
		return directory.Slot(target.Slot).Target()
	}
	return target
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

// StillIn is also true of a machine known only above the head, which is for the log to judge.
func (v *View) StillIn(target trust.Target) bool {
	return target.Since() > v.Head().Height() || v.Ledger.Directory().Holder(target) != nil
}

// Present returns those of some machines that are still in.
func (v *View) Present(targets []trust.Target) []trust.Target {
	return slices.DeleteFunc(slices.Clone(targets), func(t trust.Target) bool { return !v.StillIn(t) })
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

// IsRelay reports whether the signer or the machines would refuse one signer's denial of a machine.
func (v *View) IsRelay(machine trust.Target) bool {
	return v.Head().Settings().IsRelay(machine) || v.Feed.FurthestKnown().Settings().IsRelay(machine)
}

// IsCutOff reports whether a machine is out because its voucher was removed as stolen.
func (v *View) IsCutOff(target trust.Target) bool {
	k := v.Ledger.Directory().Target(target)
	return k != nil && !k.StandsIn() && v.Head().Authority().CutsOff(k)
}

// Unknown says why the directory lacks a target.
func (v *View) Unknown(target trust.Target) error {
	if target.Since() > v.Head().Height() {
		return retry.ErrBehind
	}
	return fmt.Errorf("machine %s: %w", target.Identity, trust.ErrNoSuchMachine)
}

// Retargeted returns a copy of some targets, each as a function names it.
func Retargeted(targets []trust.Target, as func(trust.Target) trust.Target) []trust.Target {
	targets = slices.Clone(targets)
	for i := range targets {
		targets[i] = as(targets[i])
	}
	return targets
}

// Spell leaves no machine out of a command, and names only the first few.
func Spell(machines []*trust.Credential) (names, identities string) {
	const maxNamed = 50
	var named, keys []string
	for i, k := range machines {
		keys = append(keys, k.Identity.String())
		if i < maxNamed {
			named = append(named, fmt.Sprintf("%q", k.Name))
		} else if i == maxNamed {
			named = append(named, fmt.Sprintf("and %d more", len(machines)-i))
		}
	}
	return strings.Join(named, ", "), strings.Join(keys, " ")
}
