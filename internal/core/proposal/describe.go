package proposal

import (
	"cmp"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// Describe says in plain words everything that a verified proposal would do.
func (p *Proposal) Describe() []string {
	var d description
	if p.Outdated() {
		return p.describeOutdated()
	}
	if change := p.Change(); change != nil {
		d = DescribeChange(p.Summary(), change)
		for i, k := range p.Machines(Keep) {
			d.add("Keep %s in, on the word of %q.", describeMachine(&k), change.Authority.Signers[change.Revouches[i].Voucher].Name)
		}
	}
	for act := Revoke; act <= Reinstate; act++ {
		machines := p.Machines(act)
		for i := range machines {
			d.add("%s %s.", [...]string{Revoke: "Revoke", Suspend: "Suspend", Resume: "Resume", Reinstate: "Reinstate"}[act], describeMachine(&machines[i]))
		}
		if act == Reinstate && len(machines) > 0 {
			d.add("Whoever has a copy of a reinstated machine's disk could return in its place.")
		}
	}
	d.amendments(p)
	if p.Reason != nil && p.Reason.Text != "" {
		d.add("The reason given is %q.", p.Reason.Text)
	}
	if p.Reason != nil && p.Reason.Actor != "" {
		d.add("It is said to be asked for by %q.", p.Reason.Actor)
	}
	return d
}

func describeMachine(k *trust.Credential) string {
	switch {
	case k.Name == "":
		return fmt.Sprintf("the machine in slot %d, known only by its identity %.16s", k.Slot, k.Identity)
	case k.StandsIn():
		return fmt.Sprintf("the machine at %s, known only by its roster entry %.16s", k.MeshAddress(), k.Identity)
	case k.Relabelled > 0: // only that is vouched for
		return fmt.Sprintf("machine %q of depot %q (%s, identity %.16s, admitted as %q of %q)", k.Name, k.Depot, k.MeshAddress(), k.Identity, k.First.Name, k.First.Depot)
	default:
		return fmt.Sprintf("machine %q of depot %q (%s, identity %.16s)", k.Name, k.Depot, k.MeshAddress(), k.Identity)
	}
}

// DescribeRelease says what a sealed release of version 3 of the rules did.
func DescribeRelease(a *trust.Authority, r *trust.Release) string {
	return fmt.Sprintf(releaseWords, a.Signers[r.Signer].Name)
}

const releaseWords = "RELEASE every machine that an unsealed revocation by %q blocks."

const stopWaiting = "Stop waiting for machines. A higher head that one of them holds would become a fork."

// DescribeChange says how a valid change differs from the authority and the settings before it.
// It leaves out the re-vouches.
func DescribeChange(before *trust.Summary, change *trust.Change) []string {
	old, next := &before.Authority, &change.Authority
	var d description
	if r := change.Recovery; r != nil {
		d.add("RECOVER the log from the sealed head at height %d, without the blocks that the servers lack.", r.From)
		d.add(stopWaiting)
		d.add("End every join token and permit.")
	} else if ChangesNothing(old, change) {
		d.add(stopWaiting)
		d.add("Keep every join token and permit, and the same signers and settings.")
	}
	for id := range next.Signers {
		d.signer(old, next, id)
	}
	d.policy(old.Policy, next.Policy)
	if !old.HasTickets() && next.HasTickets() {
		d.add("Signers and replicas of 0.9.1 and older stop working until they are upgraded. Agents of 0.9.1 go on. This cannot be undone.")
	}
	if change.Settings != nil {
		d.settings(before.NextSettings(), change.Settings, next)
	}
	d.orphanedTags(cmp.Or(change.Settings, &before.Extension.Settings), old, next)
	if len(old.Disablements) > 0 && !slices.ContainsFunc(old.Disablements, func(h trust.Hash) bool { return slices.Contains(next.Disablements, h) }) {
		d.add("SWITCH THE LOCK ON, if it is off, by ending every disablement secret so far.")
	}
	differences(old.Disablements, next.Disablements,
		func(h trust.Hash) { d.add("Stop accepting the disablement secret with hash %s.", h) },
		func(h trust.Hash) { d.add("Let the secret with hash %s SWITCH THE LOCK OFF.", h) })
	differences(old.Coordinators, next.Coordinators,
		func(k trust.Coordinator) { d.add("Stop using the replica at %q (key %s).", k.Address, k.Key) },
		func(k trust.Coordinator) { d.add("Use a replica at %q (key %s).", k.Address, k.Key) })
	for _, id := range change.Burn {
		d.add(releaseWords+" Burn its tickets, so that it blocks no machine alone until it is refilled.", next.Signers[id].Name)
	}
	if change.Dismiss {
		d.add("DISMISS every approved revocation, suspension or removal that an earlier change has kept from its seal. The machines that those block are let back in.")
	}
	for _, id := range change.Refill {
		d.add("Refill the revocation budget of %q.", next.Signers[id].Name)
	}
	if was, now := Thresholds(old), Thresholds(next); was != now {
		d.add("Before: %s", was)
		d.add("After: %s", now)
	}
	if len(d) == 0 {
		d.add("Start a new epoch with the same signers and settings.")
	}
	return d
}

// Thresholds says what it takes to seal and to approve under an authority.
func Thresholds(a *trust.Authority) string {
	return fmt.Sprintf("a seal takes %d of %d votes (%d may lie, %d may be down), and a change takes %d of %d signers.",
		a.Quorum(), a.TotalVotes(), a.Tolerance(), a.TotalVotes()-a.Quorum(), a.Approvals(), len(a.ActiveIDs()))
}

type description []string

func (d *description) add(format string, args ...any) { *d = append(*d, fmt.Sprintf(format, args...)) }

func (d *description) signer(old, next *trust.Authority, id int) {
	now := next.Signers[id]
	if id >= len(old.Signers) {
		d.add("Add signer %q with votes: %d, signing key %s and sealing key %s.", now.Name, now.Votes, now.SigningKey, now.SealingKey)
		return
	}
	was := old.Signers[id]
	if was.Name != now.Name {
		d.add("Rename signer %q to %q.", was.Name, now.Name)
	}
	if was.Votes != now.Votes {
		d.add("Change the votes of %q from %d to %d.", was.Name, was.Votes, now.Votes)
	}
	h := now.HandOver
	if h == nil || was.HandOver != nil && *was.HandOver == *h {
		return
	}
	switch {
	case was.HandOver != nil:
		d.add("Correct the removal of %q, whose cut-off was height %d.", was.Name, was.HandOver.CutOff.Height)
	case h.Stolen:
		d.add("Remove signer %q (key %s) as STOLEN.", was.Name, was.SigningKey)
	default:
		d.add("Retire signer %q (key %s).", was.Name, was.SigningKey)
	}
	head := fmt.Sprintf("head %.16s", h.CutOff.Hash)
	if h.CutOff.Hash == (trust.Hash{}) {
		head = "before a recovery"
	}
	d.add("%q adopts the machines that %q vouched for up to height %d (%s).", next.Signers[h.Successor].Name, was.Name, h.CutOff.Height, head)
	if h.Stolen {
		d.add("Machines that %q vouched for after that are shut out.", was.Name)
	}
}

func (d *description) policy(old, next trust.Policy) {
	setting := func(name, was, now string) {
		if was != now {
			d.add("Change %s from %s to %s.", name, was, now)
		}
	}
	number := func(n uint32, fixed bool) string {
		if !fixed && n == 0 {
			return "the default"
		} else if !fixed {
			return fmt.Sprintf("the default (with %d unused)", n)
		}
		return fmt.Sprint(n)
	}
	setting("the version of the rules", number(old.Rules, true), number(next.Rules, true))
	setting("the votes that may lie", number(old.Tolerance, old.FixedTolerance), number(next.Tolerance, next.FixedTolerance))
	setting("the approvals that a change needs", number(uint32(old.Approvals), old.Approvals > 0), number(uint32(next.Approvals), next.Approvals > 0))
	setting("the machines that a signer may revoke alone", number(old.Budget, true), number(next.Budget, true))
	setting("the admissions for which a freed mesh address rests", number(old.Rest, true), number(next.Rest, true))
}

func differences[T comparable](old, next []T, removed, added func(T)) {
	for _, item := range old {
		if !slices.Contains(next, item) {
			removed(item)
		}
	}
	for _, item := range next {
		if !slices.Contains(old, item) {
			added(item)
		}
	}
}
