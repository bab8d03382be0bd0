package fleet

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
)

// firstTheftSeed starts the seeds in which every machine needs a re-vouch. Of the
// others, fewer than one in a hundred comes to any.
const firstTheftSeed = 1_000_000_000

// recoverFromTheft removes the first machines' voucher as stolen, and lets them back
// in while they rotate, lose power and come back to jump over what they missed.
func (f *fleet) recoverFromTheft(until time.Duration) {
	f.signers[0].removed = true
	f.After(500*time.Millisecond, func() { f.removeAsStolen(f.signers[0], f.signers[1]) })
	f.repeat(until, 200*time.Millisecond, []action{
		{2, (*fleet).revouch},
		{1, (*fleet).cutPowerInRotation},
		{1, func(f *fleet) { f.cutPower(pick(f, f.machines).Node) }},
	})
}

// stealAgain has the heir re-vouch, and then removes it as stolen too, so that
// machines need a second re-vouch.
func (f *fleet) stealAgain() {
	heir, next := f.signers[1], f.signers[2]
	if heir.removed || !running(next.Node) {
		return
	}
	vouched := func(o occupant) bool { return o.voucher == heir.id }
	if t := f.newest(); slices.Contains(t.signers, f.signers[0].id) || !slices.ContainsFunc(slices.Collect(maps.Values(t.slots)), vouched) {
		f.revouchBy(heir)
		return
	}
	f.note("second theft", "%s", heir.Name)
	heir.removed = true
	f.removeAsStolen(heir, next)
}

func (f *fleet) removeAsStolen(stolen, heir *server) {
	f.propose(heir, proposal.Edit{Remove: []proposal.Removal{{Signer: stolen.Name, Stolen: true, CutOff: &stolen.cutOff}}})
}
