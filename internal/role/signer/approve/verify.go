package approve

import (
	"cmp"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/shelf"
)

// verify checks a proposal against the signer's own log, and not the proof that it carries.
// It returns a copy with all the known approvals that count, and the one on the shelf, if any.
func (a *Approver) verify(p *proposal.Proposal) (merged, known *shelf.Held, err error) {
	switch {
	case p == nil || len(p.Proof) == 0:
		return nil, nil, trust.ErrMalformed
	case p.Network() != a.view.Head().Network:
		return nil, nil, fmt.Errorf("the proposal %w", trust.ErrWrongNetwork)
	case p.Outdated():
		return nil, nil, proposal.ErrOutdated
	}
	if merged, err = shelf.New(p, a.view); err != nil {
		return nil, nil, err
	}
	known = a.shelf.Get(merged.Hash)
	switch {
	case known != nil:
		offered := merged
		merged = &shelf.Held{Proposal: *known.Copy(), Hash: known.Hash, Discarded: known.Discarded}
		err = merged.MergeUnverified(a.view.Verifier, &offered.Proposal)
	case p.Recovers():
		err = a.verifyRecovery(p)
	default:
		a.followAmendments(&merged.Proposal)
		err = cmp.Or(a.checkNames(&merged.Proposal), merged.VerifyContent(a.view.Verifier))
	}
	if err != nil {
		return nil, nil, err
	}
	a.discount(merged)
	return merged, known, nil
}

// followAmendments shows the machines of a list by their present names, where the log has amended them in the proposal's epoch. No approval signs a name.
func (a *Approver) followAmendments(p *proposal.Proposal) {
	p.Parts = slices.Clone(p.Parts)
	for i := range p.Parts {
		part := &p.Parts[i]
		if act := part.Act(); act != proposal.Revoke && act != proposal.Suspend && act != proposal.Resume {
			continue
		}
		part.Machines = slices.Clone(part.Machines)
		for j, shown := range part.Machines {
			k := a.view.Ledger.Directory().Target(shown.Target())
			if k != nil && k.Subject != shown.Subject && a.view.Head().Entry(k.Slot).Binding.Amended > p.Opening().Header.Height {
				part.Machines[j] = *k
			}
		}
	}
}

// checkNames compares the names and addresses that approvers will read with the log's. A stolen signer can sign any name for any machine.
func (a *Approver) checkNames(p *proposal.Proposal) error {
	directory := a.view.Ledger.Directory()
	for _, part := range p.Parts {
		u := trust.NewApproved(trust.Warrant{}, part.Action, nil)
		for i := range part.Machines[:min(len(part.Machines), u.Items())] {
			if u.Amendment != nil && a.overtakes(u.Amendment.Machines[i]) {
				continue // it can no longer act, and may itself have renamed the machine
			}
			shown := &part.Machines[i]
			if k := directory.ByIdentity(shown.Identity); k != nil && k.Subject != shown.Subject && !k.StandsIn() {
				return fmt.Errorf("the proposal calls machine %q of depot %q by another name", k.Name, k.Depot)
			}
			if k := directory.Meant(shown.Target()); k != nil && shown.Name != "" && k.Host() != shown.Host() {
				return fmt.Errorf("the proposal gives the machine at %s another mesh address", k.MeshAddress())
			}
			// A list signs only a slot and two bytes, so a credential that is made up could stand for another machine.
			if ref, listed := u.Ref(i); listed {
				if k := directory.Ref(ref); k != nil && !k.StandsIn() && !shown.Target().MayName(k.Target()) {
					return fmt.Errorf("the proposal shows another machine in the place of %q of depot %q", k.Name, k.Depot)
				}
			}
		}
	}
	return nil
}

// hasNews reports whether a copy of a proposal has an approval or a reason that another copy lacks.
func hasNews(merged, known *shelf.Held) bool {
	return known == nil || merged.Reason != nil && known.Reason == nil ||
		slices.ContainsFunc(merged.Approvers(), func(id trust.SignerID) bool { return !known.ApprovedBy(id) })
}
