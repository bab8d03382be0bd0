package signer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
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
func (noTunnel) ChangeTerms([]tunnel.Peer)              {}
func (noTunnel) AddPeer(tunnel.Peer) error              { return nil }
func (noTunnel) RemovePeer(netip.Addr)                  {}

func TestNewcomerJoinsThoughItsSourcesServeNoRoster(t *testing.T) {
	for _, depot := range []string{"frozen", "withheld"} {
		c := newCluster(t, 4)
		var admissions []*result[Admitted]
		for range 500 { // so that no routine visit finds it
			m := c.net.NewMachine("frozen")
			c.world.AddStopped(m.Application.Name, m.Application.Address, m.Identity.Public(), nil).PowerOff()
			admissions = append(admissions, c.admit(0, m))
		}
		for _, admission := range admissions {
			admission.must()
		}
		c.settle()
		machine, newcomer := c.startNewcomer(depot)
		c.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
			_, reply := message.(wire.Reply)
			return depot == "frozen" || reply || to != newcomer || !slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return r.node == from })
		}
		if c.world.Run(1200 * time.Millisecond); machine.Status().Standing != agent.StandingMember {
			t.Errorf("%s: %+v", depot, machine.Status())
		}
	}
}

func (c *cluster) startNewcomer(depot string) (machine *agent.Agent, at *sim.Node) {
	d := disktest.NewMemory()
	c.check(agent.Enrol(d, agent.Enrolment{Token: c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour}), Name: "new", Depot: depot}))
	identity, address := trusttest.Must(agent.Identity(d, c.net.Entropy)), netip.MustParseAddrPort("127.9.0.1:7400")
	at = c.world.Add("newcomer", address, identity.Public(), func(env node.Env) (err error) {
		machine, err = agent.Start(env, agent.Config{Disk: d, Tunnel: noTunnel{}, Address: address})
		return err
	})
	return machine, at
}
