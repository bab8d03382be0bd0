package daemon

import (
	"cmp"
	"context"
	"net/netip"

	"meshlock/internal/operator/control"
)

// close frees the machine's sockets and its device.
func (m *machine) close() {
	if m.forwarder != nil {
		m.forwarder.Close()
	}
	m.mesh.close()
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
	return awaitEnrolled(ctx, d, func(m *machine, done func(*control.Via, error)) {
		via, relayed := m.agent.Via(address)
		if !relayed {
			done(nil, nil)
			return
		}
		done(&control.Via{Name: cmp.Or(via.Name, m.agent.Head().AddressIn(via.Relay.Slot).String()), Address: via.Address, UDP: via.UDP}, nil)
	})
}
