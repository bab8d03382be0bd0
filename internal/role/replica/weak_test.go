package replica_test

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestNoWeakKeyGetsIntoABlock(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	m, weak := c.nextMachine(), c.network.NewSigner()
	k := c.network.Credential(m)
	weak.SigningKey = trust.PublicKey{1}
	for want, update := range map[trust.Refusal]trust.Update{
		trust.ErrMalformed:    trust.NewRotation(c.network.ID, m.Identity, k.Target(), 1, trust.NodeKey{1}, k.Address),
		trust.ErrBadAuthority: c.network.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, weak) }),
	} {
		request := c.submit(update)
		if c.await(3*time.Second, "a refusal", request.answered); !errors.Is(request.err, want) {
			t.Errorf("got %v, want %v", request.err, want)
		}
	}
}
