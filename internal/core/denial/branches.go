package denial

import (
	"slices"

	"meshlock/internal/core/trust"
)

// A denial names its signers and its epoch by number. On a branch that the log has superseded, those numbers may have meant other keys and other changes.

// foreign reports whether a denial's signatures are not those of the keys that the head has under their numbers.
// It checks them once for each set of keys, and only in a log that has superseded a branch.
func (set *Set) foreign(e *entry) bool {
	if len(set.head.Summary.Extension.Lineage.Superseded) == 0 || e.OnlyStored() {
		return false
	}
	votes, signers := e.Approvals, set.head.Authority().Signers
	if e.Kind == trust.DenySingleSigner {
		votes = []trust.Vote{{Signer: e.Signer, Signature: e.Signature}}
	}
	var keys []trust.PublicKey
	for _, vote := range votes {
		if int(vote.Signer) >= len(signers) {
			return false
		}
		keys = append(keys, signers[vote.Signer].SigningKey)
	}
	if !slices.Equal(keys, e.checkedBy) {
		e.checkedBy, e.failedCheck = keys, false
		statement := e.Statement(set.head.Network)
		for i, vote := range votes {
			e.failedCheck = e.failedCheck || !new(trust.Verifier).Verify(keys[i], statement, vote.Signature)
		}
	}
	return e.failedCheck
}

// refillMayBeLost reports whether a checkpoint shows a signer's budget spent, and the log has superseded a branch since the
// epoch in which that happened began. That branch may have refilled the budget, so a later denial is no sign of theft.
func (set *Set) refillMayBeLost(d *trust.OldDenial, at *trust.Summary) bool {
	from := at.DenialsFrom(d.Signer)
	if from == 0 || from > at.Authority.Epoch+1 || d.Epoch < from || at.Tallies[d.Signer].Spent < at.Authority.Policy.Budget {
		return false
	}
	return !slices.Equal(set.whole.Epochs[from-1].Summary.Extension.Lineage.Superseded, set.whole.Summary.Extension.Lineage.Superseded)
}

// awaitsLostRefill reports whether a single signer's denial may be honest, though the whole head leaves no budget for it.
func (set *Set) awaitsLostRefill(d *trust.OldDenial) bool {
	return set.refillMayBeLost(d, &set.whole.Summary)
}
