package signer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

type noTunnel struct{}

func (noTunnel) Port() uint16                           { return 1 }
func (noTunnel) SetEvents(tunnel.Events)                {}
func (noTunnel) SetIdentity([32]byte, netip.Addr) error { return nil }
func (noTunnel) AddPeer(tunnel.Peer) error              { return nil }
func (noTunnel) RemovePeer(netip.Addr)                  {}

func TestNewcomerJoinsThoughEveryReplicaWithholdsTheRoster(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(0, 500) // so that no routine visit finds it
	d := disk.NewMemory()
	c.check(agent.Enrol(d, agent.Enrolment{Token: c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour}), Name: "new", Depot: "north"}))
	identity, address := trusttest.Must(agent.Identity(d, c.net.Entropy)), netip.MustParseAddrPort("127.9.0.1:7400")
	var machine *agent.Agent
	newcomer := c.world.Add("newcomer", address, identity.Public(), func(env node.Env) (err error) {
		machine, err = agent.Start(env, agent.Config{Disk: d, Tunnel: noTunnel{}, Address: address})
		return err
	})
	c.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		_, reply := message.(wire.Reply)
		return reply || to != newcomer || !slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return r.node == from })
	}
	if c.world.Run(2 * time.Second); machine.Status().Standing != agent.StandingMember {
		t.Fatalf("status: %+v", machine.Status())
	}
}
