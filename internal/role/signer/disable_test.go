package signer

import (
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

func (c *cluster) replaceSecrets(with trust.Secret) {
	c.enact(Draft{Edit: proposal.Edit{Disablements: []trust.Hash{with.Hash()}}}, 0, 1)
}

func TestARetiredSignerSpendsNoSecret(t *testing.T) {
	c := newCluster(t, 4)
	c.replaceSecrets(trust.Secret{1})
	c.enact(remove(proposal.Removal{Signer: "signer-3"}), 0, 1)
	c.await("news of the retirement", func() bool { return !c.signers[3].Status().Current })
	c.want(c.signers[3].Disable(trust.Secret{1}), trust.ErrNotSigner)
}

func TestARestoredSignerRefusesASecretThatLostBlocksHaveReplaced(t *testing.T) {
	r := newRack(t, "oslo")
	r.replaceSecrets(trust.Secret{1})
	r.stored(r.signers[0])
	backup := r.signers[0].db.Clone()
	r.replaceSecrets(trust.Secret{2})
	r.run(0, r.grow())
	r.restore(backup)
	r.await("the later head", func() bool { return r.signers[0].feed.Shown() != nil })
	r.want(r.signers[0].Disable(trust.Secret{1}), trust.ErrWrongSecret)
}
