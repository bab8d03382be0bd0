package agent

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/role/agent/gate"
)

// This file joins the agent to contacts in datagrams. A want makes one call, and keeps it until the two are peers.

var errUnconfirmed = errors.New("it answers, but nothing gets through to its WireGuard port")

// wrapMeetings returns an Env that also answers calls in datagrams.
func (a *Agent) wrapMeetings() node.Env {
	tunnel, _ := a.cfg.Tunnel.(meet.Tunnel)
	a.meetings = meet.New(a.env, meet.Config{
		Identity: a.identity, Verifier: a.verifier, Head: a.Head, Gate: meetingGate{a}, Tunnel: tunnel,
		Toward:    func(callee uint32) []trust.Relay { return a.circuits.Toward(callee) },
		Shun:      func(relay uint32) { a.circuits.ShunRelay(relay) },
		DialRelay: func(r trust.Relay, h circuit.RelayHandler) *circuit.Dial { return a.circuits.DialRelay(r, h) },
		Answered:  a.answered,
		Refused:   a.shownByRelay,
		OnMesh:    a.cfg.OnMesh,
	})
	return a.meetings
}

// takeDatagram is called on the tunnel's goroutines.
func (a *Agent) takeDatagram(from lane.Origin, datagram []byte, done func()) {
	a.meetings.Hand(from, datagram, done)
}

// callFirst makes the want's call, as soon as the view allows one. If the callee's newest page is missing, it comes while the Call is under way.
func (w *want) callFirst() {
	a := w.agent
	if w.call != nil || len(w.waiters) == 0 && !a.hasTurn(w.slot) || w.needsCircuit() {
		return
	}
	lacksPage := !a.knowsLately(w.slot)
	if lacksPage {
		a.catchesUp(w.slot, 0)
	}
	a.circuits.Shun(w.slot)
	w.call = a.meetings.Call(meet.Callee{Slot: w.slot, Addresses: w.undialled, LinksOnly: a.needsTLS(w.slot), Filtered: a.filtered(w.slot), Sought: lacksPage, Claim: w.claim, Hurry: w.plan, Done: a.met})
}

// lastResort reports whether a firewall may be dropping the call's datagrams, so that only a link can make the two peers.
// A callee that is merely slow says so, or else a relay is still ringing it, and then has until the call is nearly late.
func (w *want) lastResort() bool {
	a, age := w.agent, w.agent.env.Uptime()-w.began
	if lost := w.call.LostConfirms(); lost > 1 || lost > 0 && !a.head.Settings().OldAgentsEnded {
		return true
	}
	obstacle, _ := w.call.Obstacle()
	return w.call != nil && obstacle == meet.Silence && (w.lacksRelays() || (w.call.Unrung() || a.lockOff) && age >= 2*searchAfter || age >= wantLimit-time.Second)
}

// lacksRelays reports whether the call has long gone on without a live relay.
// A shorter silence shows nothing, since the machine's other calls may have used up its copies.
func (w *want) lacksRelays() bool {
	return (len(w.agent.head.Settings().Relays) == 0 || w.call.Alone()) && w.agent.env.Uptime()-w.began >= 2*searchAfter
}

// claim reports whether an answer to the want's call is to be confirmed. A Confirm begins
// the session again at both ends, so none goes to a silent peer that has been heard since.
// Nor does one go while that session is too young to have brought a reply, which takes two round trips.
func (w *want) claim(roundTrip time.Duration) bool {
	w.endIfHeard()
	if p := w.agent.peers.At(w.slot); p != nil && w.silentAt > 0 && w.agent.env.Uptime()-p.Contacted < 2*roundTrip+roundTrip/4 {
		return false
	}
	return !w.over && w.hangUpDials()
}

// hangUpDials leaves the want to its call, and reports true, unless a greeting on a link is yet to be answered. An older callee makes a peer for that.
func (w *want) hangUpDials() bool {
	addresses := slices.Sorted(maps.Keys(w.contacts))
	if slices.ContainsFunc(addresses, func(address string) bool { return w.contacts[address].awaitsVerdict() }) {
		return false
	}
	for _, address := range addresses {
		if c := w.contacts[address]; !c.greeted && w.call.LostConfirms() == 0 {
			c.close(errUnconfirmed)
		}
	}
	return true
}

// met follows a contact in datagrams, once this machine knows that both gates have passed.
func (a *Agent) met(s *meet.Session) {
	slot := s.Theirs.Credential.Slot
	a.places.note(&a.view, slot, s.Theirs.Address)
	a.feed.NoteMet(slot)
	a.compare(s)
	a.reached(a.peers.At(slot).Peer)
}

// meetingGate implements meet.Gate.
type meetingGate struct{ agent *Agent }

func (g meetingGate) Greeting() *greeting.Greeting {
	a := g.agent
	if a.ready() != nil || a.denied() != nil {
		return nil
	}
	return &greeting.Greeting{
		Credential: *a.self.credential, Summary: a.feed.SyncSummary(), Denials: uint32(a.denials.Len()),
		Address: a.moving.address(), TunnelPort: a.cfg.Tunnel.Port(),
	}
}

func (g meetingGate) Expects(caller greeting.Caller, waited time.Duration) bool {
	a := g.agent
	if a.contacts.cleared[caller.Fingerprint] > 0 {
		return true
	}
	if a.head.Entry(caller.Slot).Fingerprint != caller.Fingerprint {
		a.CatchUp() // even if the caller has to use a link
	}
	return a.mayJudge(caller.Slot, waited) && a.head.Entry(caller.Slot).Fingerprint == caller.Fingerprint &&
		a.head.Entry(caller.Slot).Occupied() && !a.denials.BlocksSlot(caller.Slot) && a.readyToJudge(trust.PublicKey{}) == nil
}

func (g meetingGate) CatchesUp(slot uint32, height uint64) bool {
	a := g.agent
	if a.ready() != nil || a.denied() != nil || a.lockOff {
		return false
	}
	return a.catchesUp(slot, height) || a.surveying()
}

func (g meetingGate) Stranded(slot uint32) bool {
	return !g.agent.surveying() && g.agent.stranded(slot)
}

// surveying reports whether the machine waits for a survey that will soon end by itself.
func (a *Agent) surveying() bool {
	return !a.relay.Surveyed(trust.PublicKey{}) && (a.relay.SurveyUnderWay() || a.relay.Presence() != relay.Settled)
}

// mayJudge gives a slot's newest page contactLinger to come. After that the machine goes by the entry that it has.
func (a *Agent) mayJudge(slot uint32, waited time.Duration) bool {
	return a.knowsLately(slot) || waited >= contactLinger
}

// catchesUp asks the depot for a slot's entry at a height, if the machine lacks that. It reports whether the entry may come.
func (a *Agent) catchesUp(slot uint32, height uint64) bool {
	if a.denials.BlocksSlot(slot) || a.knowsLately(slot) && a.head.At(slot).Height() >= height || !a.feed.DepotSupplies() {
		return false
	}
	a.noteWaiting()
	a.feed.SeekEntry(slot, max(height, a.head.Height()))
	return true
}

func (g meetingGate) Judge(theirs *trust.Credential, waited time.Duration) func(*meet.Session) error {
	a := g.agent
	if a.readyToJudge(theirs.Identity) != nil || a.denied() != nil || theirs.Slot == a.ownSlot() || !a.mayJudge(theirs.Slot, waited) && a.contacts.cleared[theirs.Fingerprint()] == 0 {
		return nil
	}
	given, err := a.gateView().Judge(theirs)
	if err != nil {
		return nil
	}
	if a.peers.Try(a.gateView(), theirs, given) != nil {
		a.feed.Seek()
		return nil
	}
	return func(s *meet.Session) error { return a.admit(s, given) }
}

func (a *Agent) admit(s *meet.Session, given gate.Pass) error {
	theirs, now := &s.Theirs.Credential, a.env.Uptime()
	if p := a.peers.At(theirs.Slot); !s.Caller && p != nil && !p.InDatagrams && now-p.Contacted < s.RoundTrip {
		return gate.ErrReplaced // by a contact on a link, which overtook this one
	}
	if s.Keep {
		return a.leaveCircuit(s)
	}
	peer := &gate.Live{Peer: Peer{Credential: theirs, Endpoint: s.Endpoint}, Pass: given, Contacted: now, RoundTrip: min(s.RoundTrip, longestRecontactRest), InDatagrams: true}
	if !s.Caller { // the Confirm may have been slow only for a lost datagram
		peer.RoundTrip = min(peer.RoundTrip, longestRecontactRest/recontactTrips)
	}
	peer.Fruitless = a.fruitless(theirs.Slot)
	if err := a.peers.Add(a.gateView(), peer, func() error { a.useSession(s); return nil }); err != nil {
		return err
	}
	if s.Caller {
		a.rotation.rest.dialled(now, 2*s.RoundTrip)
	} else {
		a.rotation.rest.used(now)
		a.met(s)
	}
	return nil
}

func (a *Agent) useSession(s *meet.Session) {
	a.circuits.Release(s.Theirs.Credential.Slot)
	a.meetings.Use(s)
}

func (g meetingGate) LinkWanted(s *meet.Session) { g.agent.linkToCompare(s) }

func (g meetingGate) Lost(slot uint32, cause error) { g.agent.peers.Remove(slot, cause) }

// undialled leaves out the addresses at which a link has taken over from a silent call. On a full line, copies would only queue in front of its handshake.
func (w *want) undialled() []netip.AddrPort {
	obstacle, _ := w.call.Obstacle()
	return slices.DeleteFunc(w.addresses(), func(address netip.AddrPort) bool {
		return obstacle == meet.Silence && w.contacts[address.String()] != nil
	})
}

// addresses lists where the wanted machine may take links.
func (w *want) addresses() (addresses []netip.AddrPort) {
	a := w.agent
	known := a.places.of(&a.view, w.slot)
	candidates := []netip.AddrPort{known.worked, a.head.Entry(w.slot).Address}
	if known.hint != nil {
		candidates = append(candidates, known.hint.Address)
	}
	for _, address := range candidates {
		if address.IsValid() && (a.cfg.OnMesh == nil || !a.cfg.OnMesh(address.Addr())) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
