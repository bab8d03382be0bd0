package denial_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim/simtest"
)

// The node has a later checkpoint, and none of its pages.
func TestReplayedDenialsTakeNoRoomOnceACheckpointShowsTheRefill(t *testing.T) {
	for refilled, want := range map[bool]error{true: nil, false: denial.ErrNoRoom} {
		b := newBoard(t, 1, 4)
		behind := &b.State.Sight
		set := denial.NewSet(behind)
		b.offer(set, []*trust.OldDenial{b.singleSigner(1, 0, 0), b.singleSigner(1, 1, 0), b.singleSigner(1, 2, 0)})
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

// This is an expected failure. Without a later checkpoint, the new denial looks like a thief's second budget.
func TestReplayedDenialsTakeNoRoomOnAMachineThatIsARefillBehind(t *testing.T) {
	b := newBoard(t, 1, 4)
	set := denial.NewSet(&b.State.Sight)
	b.offer(set, []*trust.OldDenial{b.singleSigner(1, 0, 0), b.singleSigner(1, 1, 0), b.singleSigner(1, 2, 0)})
	b.seal(1, 0, 1, 2)
	b.commit(b.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
	_, err := set.Add(b.Verifier, trust.NewDenialIn(1, b.ID, 1, b.Signers[1].Signing, b.machines[3].Target(), 0))
	simtest.ExpectFault(t, errors.Is(err, denial.ErrNoRoom), "the signer's new denial is refused")
}
