package signer

import (
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

func TestNobodyApprovesAWeakKeyThatAnotherProposed(t *testing.T) {
	c := newCluster(t, 4)
	weak := c.net.NewSigner()
	weak.SealingKey = trust.PublicKey{1}
	p, err := c.signers[0].Draft(Draft{Edit: proposal.Edit{AddSigners: []trust.Signer{weak}}})
	c.check(err)
	c.check(p.Approve(c.net.Signers[0].Signing))
	_, err = c.signers[1].Approve(p)
	c.want(err, trust.ErrBadAuthority)
	c.want(p.Verify(c.net.Verifier, c.net.ID), trust.ErrBadAuthority) // as a cold signer does
}
