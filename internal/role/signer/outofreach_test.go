package signer

import (
	"testing"
	"time"
)

func TestAReleaseThatIsCompletedOutOfReachOutrunsItsDenial(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.stop(3)
	c.world.Isolate(c.signers[3].node)
	c.signers[3].node.Restart()
	c.revoke(3, target)
	c.approve(c.propose(0, Draft{Release: "signer-3"}).must(), 3)
	c.world.Run(5 * time.Second)
	c.world.Heal()
	c.world.Run(time.Minute)
	c.check(c.gate(target))
}
