package signer

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestARemovalThatOutlastsAnotherChangeIsNotCalledRefused(t *testing.T) {
	c := newCluster(t, 6)
	c.settle()
	c.stopReplicas()
	p := c.approve(trusttest.Must(c.signers[1].Draft(remove(proposal.Removal{Signer: "signer-0"}))), 1)
	c.world.Isolate(c.signers[5].node)
	p = c.approve(p, 5)
	waiting := c.submit(5, p)
	other := c.submit(1, c.approve(trusttest.Must(c.signers[1].Draft(setSecret(1))), 1, 2))
	c.startReplicas()
	other.must()
	c.world.Run(time.Minute)
	c.world.Heal()
	if err := waiting.wait(); !errors.Is(err, ErrRenewing) {
		t.Errorf("the waiting approval ends with %v", err)
	}
	if review := trusttest.Must(c.signers[5].Review(p)); review.Problem != nil || review.Done {
		t.Errorf("meanwhile it is done (%v), or has the problem %v", review.Done, review.Problem)
	}
	c.await("the retirement", func() bool { return c.head().Authority().Active(0) == nil })
	c.settle()
	c.submit(5, p).must()
}

func TestTheRestOfAnOvertakenRemovalsChangeIsRefused(t *testing.T) {
	c := newCluster(t, 6)
	c.settle()
	c.stopReplicas()
	both := setSecret(2)
	both.Edit.Remove = []proposal.Removal{{Signer: "signer-0"}}
	p := c.approve(trusttest.Must(c.signers[1].Draft(both)), 1)
	c.world.Isolate(c.signers[5].node)
	p = c.approve(p, 5)
	waiting := c.submit(5, p)
	other := c.submit(1, c.approve(trusttest.Must(c.signers[1].Draft(setSecret(1))), 1, 2))
	c.startReplicas()
	other.must()
	c.world.Heal()
	c.want(waiting.wait(), trust.ErrWrongEpoch)
	c.await("the retirement", func() bool { return c.head().Authority().Active(0) == nil })
	c.settle()
	c.want(c.submit(5, p).wait(), trust.ErrWrongEpoch)
}
