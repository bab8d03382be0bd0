package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim/simtest"
)

// This is an expected failure. Signers name a locked block only if it ends a machine, and a rotation ends only a key.
func TestSignersThatHoldASealedRotationOnlyAsALockEndNoWaitBelowIt(t *testing.T) {
	network := trusttest.New(1, 4)
	m := network.Enrol(0, "north", 1)[0]
	c := startCluster(t, network, 1)
	before := c.head()
	if c.lockOn(network.Rotate(m)); c.endsWait()(before) {
		simtest.ExpectedFailure(t)("the answers end a wait at a head that still has the old key")
	}
}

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
