package signer

import (
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

func TestAnAdditionWaitsUntilAQuorumWouldBeRunning(t *testing.T) {
	c := newCluster(t, 4)
	cards := []trust.Signer{c.net.NewSigner(), c.net.NewSigner(), c.net.NewSigner()}
	added := c.submit(1, c.approve(c.propose(0, Draft{Edit: proposal.Edit{AddSigners: cards}}).must(), 1))
	c.world.Run(3 * holdingsInterval)
	if open := c.signers[2].Proposals(); len(open) != 1 || open[0].Problem == nil {
		t.Fatalf("in epoch %d the open proposals are %+v", c.head().Authority().Epoch, open)
	}
	c.enrol(0, 1)
	c.addSigner(4, kvtest.NewMemory())
	added.must()
	c.enrol(0, 1)
}
