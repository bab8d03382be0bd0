package approve

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/notes"
)

// revokeAdopted adds to the removal of a stolen signer the revocation of the machines that others admitted on its later tokens, unless they are kept.
func (ap *Approver) revokeAdopted(p *proposal.Proposal, removals []proposal.Removal) error {
	spared := map[trust.Target]bool{}
	for _, k := range p.Machines {
		spared[k.Target()] = true
	}
	for _, r := range removals {
		for _, kept := range r.Keep {
			spared[kept] = true
		}
	}
	machines, err := ap.onAdoptedTokens(p)
	for _, m := range machines {
		if !spared[m.Target()] {
			p.Machines = append(p.Machines, *m.Credential)
		}
	}
	return err
}

// proposeLateAdopted follows a change of authority. A removal lists the machines on adopted tokens when it is written, and an adopter
// may admit more before it hears of that. So the successor proposes to revoke those. People approve, since only they know which machines were kept.
func (ap *Approver) proposeLateAdopted(own trust.SignerID) {
	epochs, authority := ap.view.Head().Epochs, ap.view.Head().Authority()
	for _, id := range epochs[authority.Epoch-1].Summary.Authority.NewHandOvers(authority) {
		handOver := authority.Signers[id].HandOver
		if !handOver.Stolen || handOver.Successor != own {
			continue
		}
		machines, err := ap.cfg.AdmittedByAdopters(id, handOver.CutOff.Height)
		if ap.view.Fatal(err) != nil {
			return
		}
		var late []trust.Target
		for _, m := range machines {
			if !slices.Contains(ap.renewals.spared, m.Target()) && !ap.view.Denials().Blocks(m.Target()) {
				late = append(late, m.Target())
			}
		}
		for batch := range slices.Chunk(late, trust.MaxItems) {
			if _, err := ap.proposeRevocation(Draft{Revoke: batch, Motive: notes.Motive{Reason: "admitted on a stolen signer's token"}}); err != nil {
				ap.env.Log().Warn("cannot propose to revoke machines that joined on a stolen signer's tokens", "count", len(batch), "error", err)
			}
		}
	}
}

// OnAdoptedTokens marks the machines that a change would revoke for that reason. It may read many blocks.
func (ap *Approver) OnAdoptedTokens(p *proposal.Proposal) map[trust.Target]bool {
	if p.Change == nil || len(p.Revoked()) == 0 || p.Change.Authority.Epoch != ap.view.Head().Authority().Epoch+1 {
		return nil
	}
	marked := map[trust.Target]bool{}
	machines, _ := ap.onAdoptedTokens(p) // a failed read ends the signer
	for _, m := range machines {
		marked[m.Target()] = true
	}
	return marked
}

func (ap *Approver) onAdoptedTokens(p *proposal.Proposal) (all []ledger.Machine, _ error) {
	for _, id := range ap.view.Head().Authority().NewHandOvers(&p.Change.Authority) {
		handOver := p.HandOver(id)
		if !handOver.Stolen {
			continue
		}
		machines, err := ap.cfg.AdmittedByAdopters(id, handOver.CutOff.Height)
		if ap.view.Fatal(err) != nil {
			return nil, err
		}
		all = append(all, machines...)
	}
	return all, nil
}

// Suspects reports whether an open proposal or a denial would remove a signer as stolen.
func (ap *Approver) Suspects(id trust.SignerID) bool {
	asStolen := func(h *trust.HandOver) bool { return h != nil && h.Stolen }
	return slices.ContainsFunc(ap.proposals, func(h *held) bool { return !h.discarded && asStolen(h.HandOver(id)) }) ||
		slices.ContainsFunc(ap.view.Denials().Removals(), func(d *trust.Denial) bool { return asStolen(d.Removes(id)) })
}
