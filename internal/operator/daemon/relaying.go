package daemon

import (
	"cmp"
	"context"
	"errors"
	"net/netip"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/role/agent"
)

// close frees the machine's sockets and its device.
func (d *agentDaemon) releaseMachine(m *machine) {
	if m.forwarder != nil {
		m.forwarder.Close()
	}
	if !m.leftOpen.Load() {
		m.mesh.close()
		return
	}
	for address := range m.mesh.admitted { // in case the role failed while it was closing
		m.mesh.RemovePeer(address)
	}
	d.last.Store(m)
}

func (m *machine) reportRelaying(status *control.Status) {
	work := m.agent.Relaying()
	if work.Relaying {
		status.Agent.Relaying = &control.Relaying{Circuits: work.Circuits, Calls: work.Calls, CallsOverLimit: work.CallsOverLimit, Bytes: work.Bytes, BytesOverLimit: work.BytesOverLimit}
	}
	if trouble := work.Trouble; trouble != nil {
		status.Agent.Troubles = append(status.Agent.Troubles, control.Trouble{Check: "relay", Detail: "this machine is a relay, but cannot open " + trouble.Error(),
			Next: "free the port, or name another with `meshlock relay add --address`; a port below 1024 needs CAP_NET_BIND_SERVICE"})
	}
}

// via returns the relay through which a peer is reached, or nil.
func (d *agentDaemon) via(ctx context.Context, address netip.Addr) (*control.Via, error) {
	return awaitEnrolled(ctx, d, func(m *machine, done func(*control.Via, error)) { done(pathTo(m.agent, address)) })
}

// errPeerGone reports a machine that is no longer a peer, as after either end has rotated. It then has no path.
var errPeerGone = errors.New("the peer has gone")

// peerPaths is what an agent knows of the paths to its peers.
type peerPaths interface {
	PeerAt(netip.Addr) (agent.Peer, bool)
	Via(netip.Addr) (circuit.Via, bool)
	Head() *trust.Sight
}

func pathTo(a peerPaths, address netip.Addr) (path *control.Via, err error) {
	if _, live := a.PeerAt(address); !live {
		return nil, errPeerGone
	}
	if via, relayed := a.Via(address); relayed {
		path = &control.Via{Name: cmp.Or(via.Name, a.Head().AddressIn(via.Relay.Slot).String()), Address: via.Address, UDP: via.UDP}
	}
	return path, nil
}

// localAddress returns an IP address at which a host reaches the ports that it has opened at another.
func localAddress(listening netip.Addr) netip.Addr {
	if !listening.IsValid() || listening.IsUnspecified() {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return listening
}
