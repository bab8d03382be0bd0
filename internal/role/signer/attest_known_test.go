package signer

import (
	"testing"
	"time"

	"meshlock/internal/sim/simtest"
)

// This is an expected failure. The machine had a denial from a signer that no other has heard since.
func TestAWaitDoesNotEndWithoutADenialThatOnlyAnAbsentSignerHolds(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.settle()
	c.world.Isolate(c.signers[3].node)
	c.revoke(3, target)
	c.world.Run(time.Minute)
	c.signers = c.signers[:3]
	simtest.ExpectFault(t, c.endsWait()(c.head()) && c.gate(target) == nil, "the answers end a wait, and lack the denial")
}
