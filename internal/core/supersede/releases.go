package supersede

import "meshlock/internal/core/trust"

// Unreleased returns the releases that the rival has sealed and the live log has yet to repeat, by the live log's numbers for the signers.
func Unreleased(live, rival *trust.Trail) (releases []trust.Release) {
	authority, proof := live.Authority(), rival.Proof()[sharedEpochs(live, rival)-1:]
	for theirs, signer := range rival.Authority().Signers {
		id, found := authority.Find(signer.SigningKey)
		if !found {
			continue
		}
		before := releasedBefore(proof, trust.SignerID(theirs))
		wanted := before
		if authority.Active(id) != nil {
			wanted = min(before, authority.Epoch+1) // approvers can release no more
		}
		if live.Summary.DenialsFrom(id) < wanted {
			releases = append(releases, trust.Release{Signer: id, Before: before})
		}
	}
	return releases
}

// releasedBefore returns the Before of a signer's last release after the first of some checkpoints, or 0.
// A budget that was spent, and refilled by the next change, leaves the same checkpoints as a release, and counts as one.
func releasedBefore(proof []trust.Checkpoint, id trust.SignerID) (before uint32) {
	for i := 1; i < len(proof); i++ {
		opening, closing := &proof[i-1].Summary, &proof[i].Summary
		from, budget := closing.DenialsFrom(id), opening.Authority.Policy.Budget
		spent := func(s *trust.Summary) bool { return int(id) < len(s.Tallies) && s.Tallies[id].Spent >= budget }
		byBudget := from == opening.Authority.Epoch+1 && !spent(opening) && spent(closing)
		if from > opening.DenialsFrom(id) && !byBudget {
			before = from
		}
	}
	return before
}
