package signer

import (
	"fmt"
	"testing"
	"time"
)

func TestAReleaseThatIsCompletedOutOfReachOutrunsItsDenial(t *testing.T) {
	for _, last := range []int{3, 1} {
		t.Run(fmt.Sprint(last), func(t *testing.T) {
			c := newCluster(t, 4)
			target := c.enrol(0, 1)[0]
			c.stop(last)
			for _, s := range c.signers {
				c.world.Isolate(s.node)
			}
			c.signers[last].node.Restart()
			c.revoke(3, target)
			c.approve(c.propose(0, Draft{Release: "signer-3"}).must(), last)
			c.world.Run(5 * time.Second)
			c.world.Heal()
			c.world.Run(time.Minute)
			c.check(c.gate(target))
		})
	}
}
