package denial_test

import (
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// The node has a later checkpoint, and none of its pages.
func TestReplayedDenialsTakeNoRoomOnceACheckpointShowsTheRefill(t *testing.T) {
	for refilled, want := range map[bool]error{true: nil, false: denial.ErrNoRoom} {
		b := newBoard(t, 1, 4)
		behind := &b.State.Sight
		set := denial.NewSet(behind)
		b.offer(set, []*trust.Denial{b.singleSigner(1, 0, 0), b.singleSigner(1, 1, 0), b.singleSigner(1, 2, 0)})
		b.seal(1, 0, 1, 2)
		b.commit(b.Change(func(c *trust.Change) {
			if refilled {
				c.Refill = []trust.SignerID{1}
			}
		}))
		set.Follow(trusttest.Must(behind.Learn(b.Verifier, &trust.Evidence{Checkpoints: b.State.Proof(), Proof: b.State.Known.Prove(nil)})), nil)
		_, err := set.Add(b.Verifier, trust.NewDenialIn(1, b.ID, 1, b.Signers[1].Signing, b.machines[3].Target(), 0))
		expect(t, "a new denial", err, want)
	}
}
