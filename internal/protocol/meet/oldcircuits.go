package meet

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
)

// This file moves a pair that has met on a circuit to a session, whose path can become direct. The pair is in one of three states:
//
//   - On the circuit. There is no session that both ends have accepted. The end that dialled keeps calling for one.
//   - Draining. Each end sends by the session as soon as it knows that both have it, and still hears the circuit.
//   - Moved. The end that dialled has closed the circuit.

// drainTime is how long the last packets on a circuit have to arrive.
const drainTime = 2 * time.Second

// onCircuit is what Meetings know of a peer for as long as it has a circuit.
type onCircuit struct {
	paths []lane.Path
	// timer leads to the next step of leaving. Only the end that dialled has one.
	timer node.Timer
}

func (c *onCircuit) stop() {
	if c.timer != nil {
		c.timer.Stop()
	}
}

// ForCircuits returns the Tunnel that package circuit must use, since a peer may have paths of both kinds.
func (m *Meetings) ForCircuits() circuit.Tunnel { return sharedTunnel{m.cfg.Tunnel, m} }

type sharedTunnel struct {
	circuit.Tunnel
	meetings *Meetings
}

func (t sharedTunnel) SetPaths(standIn netip.AddrPort, paths []lane.Path) {
	m, slot := t.meetings, uint32(lane.NumberOf(standIn))
	if m.circuits[slot] == nil {
		m.circuits[slot] = new(onCircuit)
	}
	m.circuits[slot].paths = paths
	if len(paths) == 0 {
		m.circuits[slot].stop()
		delete(m.circuits, slot)
		if call := m.calling[slot]; call != nil && call.callee.Keep {
			call.Cancel()
		}
	}
	m.publish(slot)
}

// publish gives the tunnel a peer's paths. The last one carries the traffic.
func (m *Meetings) publish(slot uint32) {
	var paths []lane.Path
	if c := m.circuits[slot]; c != nil {
		paths = c.paths
	}
	if s := m.bySlot[slot]; s != nil && s.accepted {
		paths = slices.Concat(paths, s.paths())
	} else if s != nil {
		paths = slices.Concat(s.paths(), paths)
	}
	m.cfg.Tunnel.SetPaths(lane.StandIn(uint64(slot)), paths)
}

// Carries reports whether the peer in a slot has a session that both ends have accepted. No circuit carries its traffic then.
func (m *Meetings) Carries(slot uint32) bool { return m.Has(slot) && m.bySlot[slot].accepted }

// LeaveCircuit follows a contact that this machine has dialled through a relay. It calls release once the circuit is no longer needed.
func (m *Meetings) LeaveCircuit(slot uint32, release func()) {
	m.calling[slot].Cancel()
	m.leave(slot, 2*longestLead, release)
}

// leave takes the next step. If that is a call, it has some patience before the next replaces it.
func (m *Meetings) leave(slot uint32, patience time.Duration, release func()) {
	c := m.circuits[slot]
	if c == nil {
		return
	}
	c.stop()
	next := func() { m.leave(slot, min(2*patience, circuit.KeepAlive), release) }
	if m.Carries(slot) {
		c.timer = m.After(drainTime, func() {
			if m.Carries(slot) {
				release()
			}
			next()
		})
		return
	}
	c.timer = m.After(patience, next)
	if call := m.calling[slot]; call != nil && !call.callee.Keep {
		return // the circuit has gone silent, and a new contact is under way
	}
	m.calling[slot].Cancel()
	m.Release(slot)
	m.Call(Callee{Slot: slot, Keep: true, Addresses: func() []netip.AddrPort { return nil },
		Claim: func(time.Duration) bool { return !m.Has(slot) }, // the peer's own call may have been quicker
		Done:  func(*Session) { next() },
	})
}
