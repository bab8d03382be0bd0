package signer

import (
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

func TestADiscardThatIsTooLateLeavesAnApproverWaitingForTheSeal(t *testing.T) {
	c := newCluster(t, 4)
	cards := []trust.Signer{c.net.NewSigner(), c.net.NewSigner(), c.net.NewSigner()}
	p := c.approve(c.propose(0, Draft{Edit: proposal.Edit{AddSigners: cards}}).must(), 1)
	added := c.submit(1, p)
	c.wantHeld(cards[0].Name)
	c.check(c.signers[1].Discard(p))
	c.addSigner(4, kvtest.NewMemory())
	added.must()
}
