package replica_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
)

// restartWithPeers names replicas to every server, as --coordinator does.
func (c *cluster) restartWithPeers(peers ...trust.Coordinator) {
	c.peers = peers
	for _, r := range c.replicas {
		r.Restart()
	}
	for _, s := range c.signers {
		s.Restart()
	}
	c.client.SetCoordinators(peers)
}

func TestReplicasThatKeepTheirKeysAreFoundAtTheAddressesGiven(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 3})
	var moved []trust.Coordinator
	for i, r := range c.replicas {
		r.PowerOff()
		moved = append(moved, trust.Coordinator{Address: fmt.Sprintf("127.0.8.%d:7400", i+1), Key: coordinator(i).Key})
		r.Move(netip.MustParseAddrPort(moved[i].Address))
	}
	c.restartWithPeers(moved...)
	c.save(5*time.Second, c.revocation(0))
}

func TestFormerReplicasCanTakeOverFromOnesThatDiedAtOnce(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 3})
	first := c.head().Authority().Coordinators
	lost := c.addReplica(c.leader().memory().Clone())
	mistake := &trust.Change{Authority: c.head().Authority().Next()}
	mistake.Authority.Coordinators = []trust.Coordinator{coordinator(3)}
	c.client.Submit(new(c.approved(mistake)), func(client.Receipt, error) {})
	c.await(time.Second, "the change", func() bool { return c.head().Authority().Epoch == 1 })
	lost.PowerOff()
	c.replicas = c.replicas[:3]
	c.Run(time.Second)
	c.restartWithPeers(first...)
	c.save(5*time.Second, c.revocation(0))
}
