package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// ProposedAs gives each act's name in a proposal.
var ProposedAs = [...]proposal.Act{control.Revoke: proposal.Revoke, control.Suspend: proposal.Suspend, control.Resume: proposal.Resume, control.Reinstate: proposal.Reinstate}

// Summarize describes a verified proposal from its own content.
func Summarize(p *proposal.Proposal) control.Review {
	review := control.Review{ID: p.ID(), Proposal: p.Text(), Summary: summaryOf(p), Does: p.Describe(), Approved: []string{}, Missing: p.Missing(),
		ChangesAccess: ChangesAccess(p)}
	for _, approval := range p.Approvals {
		review.Approved = append(review.Approved, SignerName(p.Authority(), approval.Signer))
	}
	if change := p.Change(); change != nil {
		for _, id := range p.Authority().NewHandOvers(&change.Authority) {
			review.CutOff = new(change.Authority.Signers[id].HandOver.CutOff.Height)
		}
	}
	return review
}

// Concerned describes the machines to which a proposal does something, by its own word.
func Concerned(p *proposal.Proposal, act control.Act) (machines []control.Machine) {
	for _, k := range p.Machines(ProposedAs[act]) {
		machines = append(machines, control.Machine{Name: k.Name, Depot: k.Depot, Identity: k.Identity, Slot: k.Slot, Admitted: k.Admitted})
	}
	return machines
}

// summaryOf says in counts what a proposal does to machines, as in "Revoke 40 machines in hull". It is empty if that is nothing.
func summaryOf(p *proposal.Proposal) string {
	var clauses []string
	for _, act := range append(ProposedAs[:], proposal.Amend) {
		var depots []string
		for _, k := range p.Machines(act) {
			depots = append(depots, cmp.Or(k.Depot, "an unknown depot"))
		}
		if len(depots) > 0 {
			clauses = append(clauses, act.String()+" "+CountByDepot(depots))
		}
	}
	if len(clauses) == 0 {
		return ""
	} else if p.Change() != nil {
		clauses = append(clauses, "change the signers or settings")
	}
	return terminal.Capital(strings.Join(clauses, ", and "))
}

// CountByDepot takes the depot of each of some machines, and says how many there are and where, the largest depots first.
func CountByDepot(depots []string) string {
	const named = 4
	counts, names := map[string]int{}, map[string]string{}
	for _, depot := range depots {
		counts[trust.FoldName(depot)]++
		names[trust.FoldName(depot)] = depot
	}
	total := terminal.Count(len(depots), "machine")
	if len(counts) == 1 {
		return total + " in " + depots[0]
	}
	largest := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	var parts []string
	rest := len(depots)
	for _, depot := range largest[:min(len(largest), named)] {
		parts, rest = append(parts, fmt.Sprintf("%d in %s", counts[depot], names[depot])), rest-counts[depot]
	}
	if rest > 0 {
		parts = append(parts, fmt.Sprintf("%d elsewhere", rest))
	}
	return fmt.Sprintf("%s in %d depots (%s)", total, len(counts), strings.Join(parts, ", "))
}

// NoteOnProposal returns the motive that a proposal signs, or nil.
func (v View) NoteOnProposal(p *proposal.Proposal) *control.Note {
	if len(p.Parts) == 0 || len(p.Approvals) == 0 {
		return nil
	}
	motive := control.Motive{Permit: p.Parts[0].Motive().Permit}
	if p.Reason != nil {
		motive.Reason, motive.Actor = p.Reason.Text, p.Reason.Actor
	}
	if motive == (control.Motive{}) {
		return nil
	}
	return v.scribe().labelled(&control.Note{Motive: motive, Signer: SignerName(p.Authority(), p.Approvals[0].Signer)})
}

// SuspensionsEnded has a sentence for each machine that a proposal would reinstate, and that was suspended when it was revoked.
func (v View) SuspensionsEnded(p *proposal.Proposal) (lines []string) {
	for _, k := range p.Machines(proposal.Reinstate) {
		m, err := v.Ledger.Machine(k.Identity)
		if err != nil || m.End == nil { // the review reports a row that cannot be read
			continue
		}
		if e, height, _ := v.Ledger.Suspension(m.Slot, m.End.Height); e != nil && height >= m.Admitted {
			lines = append(lines, fmt.Sprintf("This ENDS the suspension that %q had when it was revoked: %s.", m.Name, v.scribe().Who(control.Suspend, &e.Update, height)))
		}
	}
	return lines
}
