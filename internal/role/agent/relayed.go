package agent

import (
	"errors"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/exchange"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/gate"
)

// This file joins the agent to the relays that the log names: as a caller, as a callee, and as a relay.
// With none named, nothing in it sends a message, sets a timer or draws a random number.

const (
	// directLead is how long a direct dial may go unanswered before a relay is tried too.
	directLead = 200 * time.Millisecond
	// nextRelayAfter is how long a relay, or an address at which something answers, has before the next relay is tried too.
	nextRelayAfter = time.Second
	// relayLead is how long relays have alone, when the direct path has been seen to carry no datagrams.
	relayLead = 2 * time.Second
	// maxFruitless is how many contacts in a row may bring no packet before UDP is given up. One may only have met a slow peer or a bad relay.
	maxFruitless = 2
)

// wrapCircuits returns an Env that also dials and accepts through relays. It must lie beneath the guard.
func (a *Agent) wrapCircuits() node.Env {
	tunnel, _ := a.cfg.Tunnel.(circuit.Tunnel)
	if _, meets := a.cfg.Tunnel.(meet.Tunnel); meets {
		tunnel = a.meetings.ForCircuits()
	}
	a.circuits = circuit.New(a.env, circuit.Config{
		Guarded: func() node.Env { return a.guard },
		Feed:    func() *feed.Feed { return a.feed },
		Head:    a.Head,
		Slot:    a.ownSlot,
		Own:     a.credentialIfWhole,
		Tunnel:  tunnel,
		Lost:    a.lostCircuit,
		Refused: a.shownByRelay,
		Local:   a.cfg.Local,
		Recall:  a.cfg.Recall,
	})
	return a.circuits
}

// lostCircuit removes a peer that has no other path. Its next packet calls again.
func (a *Agent) lostCircuit(slot uint32, cause error) {
	if !a.meetings.Has(slot) {
		a.peers.Remove(slot, cause)
	}
}

// credentialIfIn returns nil if the machine is out.
func (a *Agent) credentialIfIn() *trust.Credential {
	if a.self.gone || a.keys.departed {
		return nil
	}
	return a.self.credential
}

// credentialIfHonoured also returns nil if the machine is cut off, which only its credential shows.
func (a *Agent) credentialIfHonoured() *trust.Credential {
	if own := a.credentialIfIn(); own != nil && (a.head == nil || !a.head.Authority().CutsOff(own)) {
		return own
	}
	return nil
}

// credentialIfWhole also returns nil if the machine knows that its view lacks something that it once had.
func (a *Agent) credentialIfWhole() *trust.Credential {
	if a.behind() || a.kept.awaited {
		return nil
	}
	return a.credentialIfIn()
}

// startExchange lets even a machine that has lost state relay. The signers and the hidden depots, from which it must
// catch up, reach it at a relay's ports. Relaying admits nobody, since the ends of a call judge each other.
func (a *Agent) startExchange() {
	a.exchange = exchange.New(a.env, exchange.Config{
		Forwarder: a.cfg.Forwarder,
		Limit:     a.cfg.RelayLimit,
		Feed:      a.feed,
		Identity:  a.identity,
		Own:       a.credentialIfHonoured,
		Gate: func(k *trust.Credential) func() error {
			var last gate.Pass
			return func() (err error) {
				view := a.gateView()
				view.Sealed = true
				last, err = view.Rejudge(k, last)
				return err
			}
		},
		Rung:      func(ring wire.Message) { a.relay.Ring(ring) },
		CatchesUp: a.catchesUp,
		Doors:     func() []node.Link { return a.relay.Doors() },
		Ports:     func(named []uint16) []uint16 { return a.relayPorts.review(named, a.feed.Sight().Height()) },
	})
}

// rung takes a ring for this machine's slot. A copy that has given the slot up leaves the ring to the holder.
func (a *Agent) rung(message wire.Ringer) {
	if errors.Is(a.ready(), ErrCloned) {
		return
	}
	switch ring := message.(type) {
	case *wire.Ring:
		a.circuits.Answer(ring)
	case *wire.DatagramRing:
		if relay, named := a.circuits.Named(ring.Relay); named {
			a.meetings.Rung(ring, relay)
		}
	}
}

// reviewRelaying follows whatever may have changed a gate's answer, or the list of relays.
func (a *Agent) reviewRelaying() {
	if a.exchange != nil {
		a.exchange.Review()
		a.circuits.Review()
		a.meetings.Review()
	}
}

// Relaying describes the machine's work as a relay.
func (a *Agent) Relaying() exchange.Status {
	if a.exchange == nil {
		return exchange.Status{}
	}
	return a.exchange.Status()
}

// Via returns the relay through which the peer at a mesh address is reached. It reports false for a direct peer.
func (a *Agent) Via(address netip.Addr) (via circuit.Via, relayed bool) {
	peer, live := a.PeerAt(address)
	if !live {
		return circuit.Via{}, false
	}
	if via, relayed := a.circuits.Via(peer.Credential.Slot); relayed && !a.meetings.Carries(peer.Credential.Slot) {
		return via, true
	}
	return a.meetings.Via(peer.Credential.Slot)
}

// admitByLink lets in a peer that has passed the gate on a link, which may lead through a relay. That replaces its old paths.
// The end that has dialled a circuit goes on to look for a better path.
func (a *Agent) admitByLink(p *gate.Live, link node.Link, dialled bool) error {
	slot, relayed := p.Credential.Slot, circuit.IsNested(link)
	if relayed {
		p.Endpoint = lane.StandIn(uint64(slot))
	}
	tryUDP := !a.needsTLS(slot)
	p.Fruitless = a.fruitless(slot)
	err := a.peers.Add(a.gateView(), p, func() error {
		a.meetings.Release(slot)
		if relayed {
			return a.circuits.Use(slot, link.Local())
		}
		a.circuits.Release(slot)
		return nil
	})
	if err == nil && relayed && dialled && tryUDP {
		a.meetings.LeaveCircuit(slot, func() { a.circuits.Release(slot) })
	}
	return err
}

// admitBySession is admitByLink for a peer that has passed the gate in datagrams.
func (a *Agent) admitBySession(p *gate.Live, session *meet.Session) error {
	p.Fruitless = a.fruitless(p.Credential.Slot)
	return a.peers.Add(a.gateView(), p, func() error {
		a.meetings.Use(session)
		a.circuits.Release(p.Credential.Slot)
		return nil
	})
}

// unheard reports whether no packet has come from a peer since its last contact.
func (a *Agent) unheard(p *gate.Live) bool {
	tunnel, can := a.cfg.Tunnel.(hearer)
	return can && !tunnel.HeardWithin(p.Address(), a.env.Uptime()-p.Contacted)
}

// fruitless counts the latest contacts with the machine in a slot that have had time to bring a packet, and have brought none.
func (a *Agent) fruitless(slot uint32) int {
	switch p := a.peers.At(slot); {
	case p == nil || !a.unheard(p):
		return 0
	case a.env.Uptime()-p.Contacted < recontactRest:
		return p.Fruitless
	default:
		return p.Fruitless + 1
	}
}

// needsTLS reports whether contacts with a peer succeed, but WireGuard does not get through even by way of a relay. Some firewalls drop
// just that, so no probe shows it. Both ends come to the same answer, since neither hears the other without a handshake.
func (a *Agent) needsTLS(slot uint32) bool {
	if a.fruitless(slot) < maxFruitless {
		return false
	}
	_, relayed := a.Via(a.peers.At(slot).Address())
	return relayed
}

func (a *Agent) releasePaths(slot uint32) {
	a.circuits.Release(slot)
	a.meetings.Release(slot)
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
