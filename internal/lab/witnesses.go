package lab

import (
	"errors"
	"net/netip"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/history"
	"meshlock/internal/role/agent"
)

// witnessDepots is the most depots that signers wait for after they have started together.
const witnessDepots = 3

// withWitnesses is for a fleet in which too few depots have a machine that starts at the head. The servers
// were running before the others fell behind, so a few of those are agents at the head while f runs.
func (c *conductor) withWitnesses(f func() error) (err error) {
	var hosts []*host.Host
	heard := map[int]bool{}
	for _, m := range c.fleet.members(func(m *machine) bool { return m.behind == 0 }) {
		heard[m.home] = true
	}
	for _, m := range c.fleet.machines[:c.fleet.founders] {
		if len(heard) < witnessDepots && !heard[m.home] && err == nil {
			var h *host.Host
			if h, err = c.startWitness(&c.history.Machines[m.id]); h != nil {
				hosts, heard[m.home] = append(hosts, h), true
			}
		}
	}
	if err == nil {
		err = f()
	}
	return errors.Join(err, c.bounded("the witnesses to stop", func() {
		for _, h := range hosts {
			h.Stop()
		}
	}))
}

func (c *conductor) startWitness(m *history.Machine) (*host.Host, error) {
	d, identity := disktest.NewMemory(), trust.NewKey(m.IdentitySeed)
	keys := agent.Machine{Identity: identity, NodeSecret: m.NodeSecret, Credential: &m.Credential, Genesis: c.history.Genesis}
	if err := errors.Join(agent.ProvisionHead(d, c.history.Head), agent.Provision(d, keys)); err != nil {
		return nil, err
	}
	h, err := host.New(host.Config{Key: identity})
	if err != nil {
		return nil, err
	}
	var refused, stopped error
	start := func() {
		_, refused = agent.Start(h, agent.Config{Disk: d, Tunnel: noTunnel{}, Address: m.Credential.Address, Direct: true})
	}
	if err := c.bounded("a witness to start", func() { stopped = h.Do(start) }); err != nil {
		return nil, err
	}
	return h, errors.Join(refused, stopped)
}

// noTunnel carries nothing.
type noTunnel struct{}

func (noTunnel) Port() uint16                           { return 0 }
func (noTunnel) SetEvents(tunnel.Events)                {}
func (noTunnel) SetIdentity([32]byte, netip.Addr) error { return nil }
func (noTunnel) ChangeTerms([]tunnel.Peer)              {}
func (noTunnel) AddPeer(tunnel.Peer) error              { return errors.ErrUnsupported }
func (noTunnel) RemovePeer(netip.Addr)                  {}
