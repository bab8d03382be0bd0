package agent

import (
	"errors"
	"net/netip"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/exchange"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/gate"
)

// This file joins the agent to the relays that the log names: as a caller, as a callee, and as a relay.
// With none named, nothing in it sends a message, sets a timer or draws a random number.

// maxFruitless is how many contacts in a row may bring no packet before UDP is given up. One may only have met a slow peer or a bad relay.
const maxFruitless = 2

// wrapCircuits returns an Env that also dials and accepts through relays. It must lie beneath the guard.
func (a *Agent) wrapCircuits() node.Env {
	tunnel, _ := a.cfg.Tunnel.(circuit.Tunnel)
	a.circuits = circuit.New(a.env, circuit.Config{
		Guarded: func() node.Env { return a.guard },
		Feed:    func() *feed.Feed { return a.feed },
		Head:    a.Head,
		Slot:    a.ownSlot,
		Own:     a.credentialIfWhole,
		Tunnel:  tunnel,
		Lost:    meetingGate{a}.Lost,
		Local:   a.cfg.Local,
		Recall:  a.cfg.Recall,
	})
	return a.circuits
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
	if via, relayed := a.circuits.Via(peer.Credential.Slot); relayed {
		return via, true
	}
	return a.meetings.Via(peer.Credential.Slot)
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

// filtered reports whether the last contact with a peer has brought no packet, although neither end was slow then.
func (a *Agent) filtered(slot uint32) bool {
	return a.fruitless(slot) > 0 && a.peers.At(slot).RoundTrip < recontactRest/recontactTrips && !a.meetings.Overloaded()
}

func (a *Agent) releasePaths(slot uint32) {
	a.circuits.Release(slot)
	a.meetings.Release(slot)
}
