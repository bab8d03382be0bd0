package agent

import (
	"errors"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/role/agent/gate"
)

// This file makes peers on links and circuits. Agents of 0.9.1 and 0.10.0 do so whenever a call is late or declined, and one of 0.9.1 has no other way without UDP.
// Two newer agents do so only on a direct link, and only if the lock is off, or if neither the callee nor any relay has answered a call.

const (
	// directLead is how long a direct dial may go unanswered before a relay is tried too.
	directLead = 200 * time.Millisecond
	// nextRelayAfter is how long a relay, or an address at which something answers, has before the next relay is tried too.
	nextRelayAfter = time.Second
	// relayLead is how long relays have alone, when the direct path has been seen to carry no datagrams.
	relayLead = 2 * time.Second
)

// makesPeers reports whether a link that the want has dialled is to let the callee in, since no datagrams will.
func (w *want) makesPeers() bool {
	_, calls := w.agent.cfg.Tunnel.(meet.Tunnel)
	obstacle, _ := w.call.Obstacle()
	return !calls || w.agent.lockOff || w.needsCircuit() || w.call != nil && obstacle == meet.Silence && !w.call.ReachesRelay()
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
		return !c.consults || c.agent.lockOff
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

// A detour is a want's way through the relays. They are tried in turn, each while the earlier ones
// go on, so a relay that stalls or lies costs nextRelayAfter and no more.
type detour struct {
	planned bool
	// relays are those of this round that have not been tried.
	relays []trust.Relay
	// The next relay is due at dueAt, or at soonAt if no contact shows signs of life. None is dialled directly before directAt.
	dueAt, soonAt, directAt time.Duration
}

// planDetour decides, when a want first dials, whether the direct path or the relays go first.
func (w *want) planDetour() {
	a, d, now := w.agent, &w.detour, w.agent.env.Uptime()
	if d.planned || len(a.head.Settings().Relays) == 0 {
		return
	}
	d.planned, d.soonAt, d.dueAt = true, now+directLead, now+nextRelayAfter
	if w.lacksDirectUDP() {
		a.circuits.Shun(w.slot)
		d.soonAt, d.dueAt, d.directAt = now, now, now+relayLead
	}
}

// lacksDirectUDP reports whether the direct path seems to carry no datagrams. A contact on a link could succeed there again and again.
func (w *want) lacksDirectUDP() bool {
	a, p := w.agent, w.agent.peers.At(w.slot)
	if p != nil && (a.unheard(p) || lane.IsStandIn(p.Endpoint)) {
		return true
	}
	return (w.call.Unheard() && !w.lacksRelays() || p == nil && a.meetings.LacksUDP()) && a.head.Entry(w.slot).Depot != a.head.Entry(a.ownSlot()).Depot
}

// pursueDetour calls through the next relay if that is due, and returns the time until it is to look again.
func (w *want) pursueDetour() time.Duration {
	a, d, now := w.agent, &w.detour, w.agent.env.Uptime()
	if !d.planned {
		return nextRelayAfter
	}
	lively := false
	for _, c := range w.contacts {
		if c.reachedMachine() {
			return nextRelayAfter // the gate decides the rest
		}
		lively = lively || c.relayed || c.answered()
	}
	if now < d.dueAt && (lively || now < d.soonAt) {
		return min(d.dueAt-now, directLead)
	}
	if len(d.relays) == 0 {
		d.relays = a.circuits.Toward(w.slot)
	}
	d.soonAt, d.dueAt = now+directLead, now+nextRelayAfter
	if len(d.relays) == 0 {
		return nextRelayAfter
	}
	relay := d.relays[0]
	if d.relays = d.relays[1:]; len(d.relays) == 0 {
		d.soonAt = now + max(nextRelayAfter, w.pause) // between rounds, it backs off as direct dials do
		d.dueAt = d.soonAt
	}
	w.dialOnce(circuit.Address(relay.Machine.Slot, w.slot))
	return directLead
}

// reachedMachine reports whether the other end has proved that it is the one that is wanted, and not a relay that poses as it.
func (c *contact) reachedMachine() bool {
	if c.theirs == nil {
		return false
	}
	k := &c.theirs.Credential
	return k.Slot == c.want.slot && k.Identity == c.link.Peer() && c.agent.head.Showing(k) != nil
}

// decidesDetour reports whether a contact through a relay speaks for the want, although other dials are under way.
func (w *want) decidesDetour(c *contact) bool {
	for _, other := range w.contacts {
		if other != c && other.answered() {
			return false
		}
	}
	return c.relayed && (c.reachedMachine() || len(w.detour.relays) == 0)
}
