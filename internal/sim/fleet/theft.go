package fleet

import (
	"time"

	"meshlock/internal/core/proposal"
)

// firstTheftSeed starts the seeds in which every machine needs a re-vouch. Of the
// others, fewer than one in a hundred comes to any.
const firstTheftSeed = 1_000_000_000

// recoverFromTheft removes the first machines' voucher as stolen, and lets them back
// in while they rotate, lose power and come back to jump over what they missed.
func (f *fleet) recoverFromTheft(until time.Duration) {
	f.removed, f.cutOff = f.signers[0], 0
	f.After(500*time.Millisecond, func() {
		f.propose(f.signers[1], proposal.Edit{Remove: []proposal.Removal{{Signer: f.removed.Name, Stolen: true, CutOff: &f.cutOff}}})
	})
	f.repeat(until, 200*time.Millisecond, []action{
		{2, (*fleet).revouch},
		{1, (*fleet).cutPowerInRotation},
		{1, func(f *fleet) { f.cutPower(pick(f, f.machines).Node) }},
	})
}
