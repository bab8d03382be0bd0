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

// stealAgain has the successor re-vouch, and then removes it as stolen too, so that
// machines need a second re-vouch.
func (f *fleet) stealAgain() {
	successor, next := f.signers[1], f.signers[2]
	if successor.removed || !running(next.Node) {
		return
	}
	vouched := func(o occupant) bool { return o.voucher == successor.id }
	if t := f.newest(); slices.Contains(t.signers, f.signers[0].id) || !slices.ContainsFunc(slices.Collect(maps.Values(t.slots)), vouched) {
		f.revouchBy(successor)
		return
	}
	f.note("second theft", "%s", successor.Name)
	successor.removed = true
	f.removeAsStolen(successor, next)
}

func (f *fleet) removeAsStolen(stolen, successor *server) {
	f.propose(successor, proposal.Edit{Remove: []proposal.Removal{{Signer: stolen.Name, Stolen: true, CutOff: &stolen.cutOff}}})
}
