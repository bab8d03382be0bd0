package view

import "meshlock/internal/core/proposal"

// KeptOut returns the height of the latest request to keep out a machine that a proposal lets in, or 0.
func (v *View) KeptOut(p *proposal.Proposal) (latest uint64, _ error) {
	for _, part := range p.Parts {
		height, err := v.Ledger.KeptOut(part.Action)
		if err != nil {
			return 0, v.Fatal(err)
		}
		latest = max(latest, height)
	}
	return latest, nil
}
