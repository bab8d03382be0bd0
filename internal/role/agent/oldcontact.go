package agent

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/role/agent/gate"
)

// This file makes peers on links and circuits. Agents of 0.9.1 and 0.10.0 do so whenever a call is late or declined, and one of 0.9.1 has no other way without UDP.
// Two newer agents do so only where datagrams cannot: on a direct link if the lock is off or as a last resort, and on a circuit if the relays may run 0.9.1.

// relaysFirst is how many rounds of dials go only through relays, when the direct path has been seen to carry no datagrams.
const relaysFirst = 3

// makesPeers reports whether a link that this machine has dialled is to let the callee in, since no datagrams will.
func (c *contact) makesPeers() bool {
	a, w := c.agent, c.want
	_, calls := a.cfg.Tunnel.(meet.Tunnel)
	obstacle, _ := w.call.Obstacle()
	unanswered := w.call != nil && obstacle == meet.Silence && !w.call.ReachesRelay()
	if c.relayed {
		return !calls || w.needsCircuit() || (unanswered || w.call.LostConfirms() > 0) && !a.head.Settings().OldAgentsEnded
	}
	return !calls || unanswered || w.lastResort() || a.lockOff
}

// needsCircuit reports whether the callee has ignored the wish that both ends reach the relay on links, as an agent of 0.9.1 does.
func (w *want) needsCircuit() bool {
	a := w.agent
	return !a.head.Settings().OldAgentsEnded && a.needsTLS(w.slot) && a.fruitless(w.slot) > maxFruitless
}

// letsIn reports whether the other end of a link is to be a peer, once it has passed the gate. A dialler follows the answerer,
// but leaves an old one's circuit to close if its call can do better.
func (c *contact) letsIn() bool {
	if c.want == nil {
		return !c.consults || c.agent.lockOff && !circuit.IsNested(c.link)
	}
	obstacle, _ := c.want.call.Obstacle()
	return c.theirs.TunnelPort != 0 && (!c.relayed || !c.consults || obstacle == meet.Silence && !c.want.met)
}

// admit lets in the other end of a link. That replaces its old paths.
func (c *contact) admit(given gate.Pass) (Peer, error) {
	a, link, slot := c.agent, c.link, c.theirs.Credential.Slot
	p := &gate.Live{Peer: Peer{Credential: &c.theirs.Credential, Endpoint: netip.AddrPortFrom(link.Remote().Addr(), c.theirs.TunnelPort)}, Pass: given,
		Contacted: a.env.Uptime(), RoundTrip: max(c.dialTrip, min(link.RoundTrip(), longestRecontactRest/recontactTrips)), Fruitless: a.fruitless(slot)}
	if circuit.IsNested(link) { // its handshake has also waited for the circuit
		p.Endpoint, p.RoundTrip = lane.StandIn(uint64(slot)), min(p.RoundTrip, c.dialTrip/2)
	}
	err := a.peers.Add(a.gateView(), p, func() error {
		if a.meetings.Release(slot); circuit.IsNested(link) {
			return a.circuits.Use(slot, link.Local())
		}
		a.circuits.Release(slot)
		return nil
	})
	return p.Peer, err
}

// leaveCircuit gives a peer the paths of a session, and keeps WireGuard's keys. A caller of 0.10.0 asks for that.
func (a *Agent) leaveCircuit(s *meet.Session) error {
	theirs := &s.Theirs.Credential
	if p := a.peers.At(theirs.Slot); p == nil || *p.Credential != *theirs || p.Endpoint != s.Endpoint {
		return errors.New("the two are not peers through a relay")
	}
	a.useSession(s)
	return nil
}

// blind reports whether the want is to dial without a word from the callee. It has no call, or the callee may run 0.9.1 and be silent for want of UDP.
func (w *want) blind() bool {
	head := w.agent.head
	return w.call == nil || !head.Entry(w.slot).Occupied() || !head.Settings().OldAgentsEnded
}

// A detour is the relays that blind dials go through in turn.
type detour struct {
	untried []trust.Relay
	tried   int
}

// dialCircuit dials through one more relay in each round of blind dials. It reports whether that round is to dial directly too.
func (w *want) dialCircuit() (direct bool) {
	if !w.blind() || w.doubting || w.agent.ready() != nil || slices.ContainsFunc(slices.Collect(maps.Values(w.contacts)), (*contact).reachedMachine) {
		return true
	}
	dialled := w.dialNextRelay()
	return !dialled || w.detour.tried > relaysFirst || !w.lacksDirectUDP()
}

// dialNextRelay reports false if there is none.
func (w *want) dialNextRelay() bool {
	d := &w.detour
	if len(d.untried) == 0 {
		d.untried = w.agent.circuits.Toward(w.slot)
	}
	if len(d.untried) == 0 {
		return false
	}
	w.dialOnce(circuit.Address(d.untried[0].Machine.Slot, w.slot))
	d.untried, d.tried = d.untried[1:], d.tried+1
	return true
}

// lacksDirectUDP reports whether the direct path seems to carry no datagrams. A contact on a link could succeed there again and again.
func (w *want) lacksDirectUDP() bool {
	a, p := w.agent, w.agent.peers.At(w.slot)
	if p != nil && (a.unheard(p) || lane.IsStandIn(p.Endpoint)) {
		return true
	}
	return (w.call.Unheard() && !w.lacksRelays() || p == nil && a.meetings.LacksUDP()) && a.head.Entry(w.slot).Depot != a.head.Entry(a.ownSlot()).Depot
}

// reachedMachine reports whether the other end has proved that it is the one that is wanted, and not a relay that poses as it.
func (c *contact) reachedMachine() bool {
	if c.theirs == nil {
		return false
	}
	k := &c.theirs.Credential
	return k.Slot == c.want.slot && k.Identity == c.link.Peer() && c.agent.head.Showing(k) != nil
}
