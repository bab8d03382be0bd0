package signer

import (
	"testing"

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
