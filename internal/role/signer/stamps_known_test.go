package signer

import (
	"testing"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// This is an expected failure. Only one replica answers the returning signer, and its page is empty.
func TestASignerFetchesTheStampsThatItsFirstPeerLacked(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	s.node.Crash()
	c.enrol(3, 1)
	theft := c.theft()
	c.enrol(3, 1)
	c.rest()
	c.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		stamps, is := m.(*wire.Stamps)
		if !is || to != s.node || stamps.Page == nil {
			return true
		}
		stamps.List = nil
		return from == c.replicas[0].node
	}
	s.node.Restart()
	c.rest()
	c.enrol(3, 1)
	c.rest()
	c.stop(0)
	c.world.Intercept = nil
	s.node.Restart()
	c.rest()
	_, err := c.cutOffAt(theft)
	simtest.ExpectFault(t, err != nil, "it refuses a time for which every replica has the stamps")
}
