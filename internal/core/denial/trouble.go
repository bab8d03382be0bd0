package denial

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
)

// A Fate is where a revocation stands that the log does not have.
type Fate uint8

// The fates.
const (
	// Pending blocks its machine, and is sealed as soon as sealing works.
	Pending Fate = iota + 1
	// Unsealed blocks its machine, and cannot be sealed as it is. A person has to revoke or release the machine.
	Unsealed
	// Overtaken blocks nothing, because its signer spent its whole budget on other machines first.
	Overtaken
)

// A Case is one machine that is still in the log, and a revocation that names it.
type Case struct {
	Machine trust.Target
	// Signers has the one signer of the revocation, or its approvers.
	Signers []trust.SignerID
	Fate    Fate
}

// Cases lists them all, in the order of arrival. It leaves out an overtaken one whose machine another denial blocks.
func (set *Set) Cases() (cases []Case) {
	for _, e := range set.entries(func(e *entry) bool { return e.state != waiting }) {
		fate, signers := set.fateOf(e), []trust.SignerID{e.Signer}
		if !bySingleSigner(e.OldDenial) {
			signers = nil
			for _, approval := range e.Approvals {
				signers = append(signers, approval.Signer)
			}
		}
		for _, t := range e.Targets {
			if !set.head.Gone(t) && (fate != Overtaken || !set.Blocks(t)) {
				cases = append(cases, Case{t, signers, fate})
			}
		}
	}
	return cases
}

func (set *Set) fateOf(e *entry) Fate {
	switch {
	case e.state == ended:
		return Overtaken
	case set.aboveHead(e):
		return Pending
	case e.state == leftover, e.Kind == trust.DenySingleSigner && (set.unaffordable(e.OldDenial) || set.awaitsLostRefill(e.OldDenial)):
		return Unsealed
	default:
		return Pending
	}
}

// aboveHead reports whether a stored denial has a signer that the head has yet to add, as after a start on an old disk.
func (set *Set) aboveHead(e *entry) bool {
	unknown := func(v trust.Vote) bool { return int(v.Signer) >= len(set.head.Authority().Signers) }
	return unknown(trust.Vote{Signer: e.Signer}) || slices.ContainsFunc(e.Approvals, unknown)
}

// Trouble is what a node's denials need a person for.
type Trouble struct {
	// Unsealed and Overtaken list the machines whose revocations have those fates, by slot.
	Unsealed, Overtaken []trust.Target
	// Unremoved lists the signers whose approved removal no longer counts.
	Unremoved []trust.SignerID
}

// Any reports whether there is any trouble.
func (t Trouble) Any() bool { return len(t.Unsealed)+len(t.Overtaken)+len(t.Unremoved) > 0 }

// Trouble reports on the set. A machine is not listed as Unsealed while another revocation of it is Pending.
func (set *Set) Trouble() (t Trouble) {
	best := map[trust.Target]Fate{}
	for _, c := range set.Cases() {
		if known, found := best[c.Machine]; !found || c.Fate < known {
			best[c.Machine] = c.Fate
		}
	}
	for _, machine := range slices.SortedFunc(maps.Keys(best), compareTargets) {
		switch best[machine] {
		case Unsealed:
			t.Unsealed = append(t.Unsealed, machine)
		case Overtaken:
			t.Overtaken = append(t.Overtaken, machine)
		case Pending:
		}
	}
	for id := range trust.SignerID(len(set.head.Authority().Signers)) {
		if set.unremoved(id) {
			t.Unremoved = append(t.Unremoved, id)
		}
	}
	return t
}

// Overspent lists the current signers that have denied more machines than their budgets have left at the head.
// That accuses a signer only if the head is known to be the latest, so only such a server may report it.
func (set *Set) Overspent() (ids []trust.SignerID) {
	for _, id := range set.head.Authority().ActiveIDs() {
		beyond := denialsOf(set.taken[id][min(len(set.taken[id]), set.head.Budget(id)):])
		if excess := set.excess[id]; excess != nil {
			beyond = append(beyond, excess)
		}
		for _, e := range set.overtaken {
			if e.Signer == id && set.spentAll(id) {
				beyond = append(beyond, e.OldDenial)
			}
		}
		if slices.ContainsFunc(beyond, func(d *trust.OldDenial) bool { return !set.budgetCutSince(d.Epoch) && !set.awaitsLostRefill(d) }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// budgetCutSince reports whether the budget was larger in an epoch than it is now, so that an honest denial of that epoch may not fit.
func (set *Set) budgetCutSince(epoch uint32) bool {
	return int(epoch) < len(set.head.Epochs) && set.head.Epochs[epoch].Summary.Authority.Policy.Budget > set.head.Authority().Policy.Budget
}
