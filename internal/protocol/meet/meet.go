// Package meet makes two machines peers with three datagrams, and then keeps the best path between them.
//
// A Call leaves from WireGuard's socket. It goes to the callee's roster address, and also to a relay, which rings
// the callee through its depot's doors. A callee that was rung answers to the relay and then straight to the
// caller, which opens its NAT. The caller's Confirm takes both ways back, with WireGuard's handshake right behind it.
//
// The contact waits while the depot of an end that is behind brings it the other's entry. An end without UDP sends the
// same datagrams on a link to the relay. Only for a refusal, or an end whose depot has failed it, does a Call give
// its owner a reason to dial the callee, and even then it goes on. Package greeting has the formats, and package exchange the relay's side.
//
//	call.go         the caller's states, until it knows that it has been let in
//	obstacle.go     what stands in a Call's way
//	route.go        where the copies of a Call go
//	answer.go       the callee, until the Confirm
//	confirm.go      the callee's verdict
//	queue.go        what a busy callee does first
//	waiting.go      the order of its Calls
//	held.go         the Calls that wait at a callee which is behind
//	session.go      the paths to a peer
//	relaylink.go    doing without UDP
package meet

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A Tunnel lends WireGuard's socket to contacts. A *tunnel.Tunnel is one.
type Tunnel interface {
	circuit.Tunnel
	// Listen opens the socket for a few seconds, as SendDatagram does too.
	Listen()
	// SendDatagram keeps the order of its datagrams, and sends each before the handshake of any peer that is added later.
	SendDatagram(to lane.Origin, datagram []byte)
}

// A Gate is the machine's judgement of others. Meetings let nobody in by themselves.
type Gate interface {
	// Greeting returns what the machine says of itself, or nil while it can have no peer.
	Greeting() *greeting.Greeting
	// Expects reports whether a caller is likely to pass, if it is who it claims to be.
	// Waited, here and in Judge, is how long the contact has waited for the machine to catch up.
	Expects(caller greeting.Caller, waited time.Duration) bool
	// CatchesUp asks the machine's depot for the entry that a slot has at a height, or for any that it knows itself to lack if that is zero.
	// It reports false if the machine has no such source, or if waiting would change no verdict.
	CatchesUp(slot uint32, height uint64) bool
	// Stranded, which follows that, reports whether the depot has had its time. Only a link to the other end can then bring the entry.
	Stranded(slot uint32) bool
	// Judge runs the gate on a machine that has proved its identity key. It returns nil if the machine
	// fails. Otherwise admit, which must be called at once, makes it a peer and calls Use.
	Judge(theirs *trust.Credential, waited time.Duration) (admit func(*Session) error)
	// LinkWanted says that the callee of a session has asked for a link.
	LinkWanted(*Session)
	// Lost says that the peer in a slot has no path left.
	Lost(slot uint32, cause error)
}

// Config is what Meetings know of their machine.
type Config struct {
	Identity trust.PrivateKey
	Verifier *trust.Verifier
	Head     func() *trust.Sight
	Gate     Gate
	// Tunnel is nil if the machine's tunnel cannot carry contacts. It then makes and takes no call.
	Tunnel Tunnel
	// Toward returns the relays through which to call a machine, best first. Shun puts the relay in a slot last.
	Toward func(callee uint32) []trust.Relay
	Shun   func(relay uint32)
	// DialRelay opens a link to one.
	DialRelay func(trust.Relay, circuit.RelayHandler) *circuit.Dial
	// Answered, if set, is told that another machine has answered a datagram which left at an uptime.
	Answered func(sentAt time.Duration)
	// Refused, if set, gets a credential that a relay says it has refused a callee for. Nothing has checked it.
	Refused func(*trust.Credential)
	// OnMesh, if set, reports whether the host routes an IP address into the tunnel.
	OnMesh func(netip.Addr) bool
}

// Meetings holds a machine's contacts in datagrams. It is an Env that takes the Calls out of its probes.
type Meetings struct {
	node.Env
	cfg   Config
	party greeting.Party

	// own is the machine's credential. A caller whose roster is a little old knows only its previous fingerprint.
	own                   *trust.Credential
	fingerprint, previous [16]byte
	// since is a height at which the roster has that credential.
	since uint64

	calls   map[greeting.ID]*Call // by their IDs, and those of their requests
	calling map[uint32]*Call      // the same, by the callee's slot
	// roundTrip is how long recent answers took. The copies of the machine's Calls count against it until resentUntil.
	roundTrip, resentUntil time.Duration
	// routed says of each depot whether its last Answer came from the callee's own address, as one with private addresses may.
	routed map[roster.Depot]bool
	// reviewing says that a review of the waiting contacts is posted.
	reviewing bool

	// serving has the relays of the head that was last reviewed.
	reviewed *trust.Sight
	serving  []trust.Relay
	udp      udpRecord
	// links are by the relay's slot, and carried brings them the tunnel's traffic.
	links   map[uint32]*relayLink
	carried circuit.Queue

	answers answers
	queue   queue
	behind  behind

	sessions map[greeting.ID]*Session
	bySlot   map[uint32]*Session
}

// New wraps an Env. The machine must call Review after each head.
func New(env node.Env, cfg Config) *Meetings {
	return &Meetings{
		Env: env, cfg: cfg, party: greeting.Party{Identity: cfg.Identity, Verifier: cfg.Verifier, Entropy: env.Entropy()},
		calls: map[greeting.ID]*Call{}, calling: map[uint32]*Call{}, routed: map[roster.Depot]bool{},
		sessions: map[greeting.ID]*Session{}, bySlot: map[uint32]*Session{}, links: map[uint32]*relayLink{},
	}
}

// AcceptProbes implements node.Env. A Call comes as a probe, because the roster has no other port of the callee's.
func (m *Meetings) AcceptProbes(other func(from netip.AddrPort, probe []byte)) {
	m.Env.AcceptProbes(func(from netip.AddrPort, probe []byte) {
		if len(probe) == greeting.CallSize && lane.TypeOf(probe) == lane.Call && lane.TagOf(probe) == 0 {
			m.called(arrival{call: slices.Clone(probe), at: m.Arrived(), from: from})
		} else {
			other(from, probe)
		}
	})
}

// Hand is Take for the tunnel's goroutines. A Confirm joins the queue at once, or later Calls would pass it while the machine is behind.
func (m *Meetings) Hand(from lane.Origin, datagram []byte, done func()) {
	if lane.TypeOf(datagram) != lane.Confirm {
		m.PostLast(func() { m.Take(from, datagram, done) })
	} else if m.queue.confirms.add(confirm{way{Origin: from}, datagram, done}) == 1 {
		m.PostLast(m.serveWaiting)
	}
}

// Take handles a contact's datagram that came on WireGuard's socket, and calls done. The tunnel bounds how many are not done.
func (m *Meetings) Take(from lane.Origin, datagram []byte, done func()) {
	m.takeInTurn(way{Origin: from}, datagram, done)
}

func (m *Meetings) takeInTurn(from way, datagram []byte, done func()) {
	if lane.TypeOf(datagram) == lane.Confirm {
		m.queue.confirms.add(confirm{from, datagram, done})
	} else {
		m.take(from, datagram)
		done()
	}
	m.serveWaiting()
}

func (m *Meetings) take(from way, datagram []byte) {
	kind := lane.TypeOf(datagram)
	if kind == 0 || from.link != nil && lane.IsSealed(datagram) && lane.TagOf(datagram) == 0 {
		return
	}
	id := greeting.IDOf(datagram)
	switch call, session := m.calls[id], m.sessions[id]; {
	case kind == lane.Note && session != nil:
		session.takeNote(from.Origin, datagram)
	case call != nil:
		call.take(from, datagram)
	}
}

// Show takes up the machine's credential.
func (m *Meetings) Show(own *trust.Credential) {
	m.own, m.party.Network = own, m.cfg.Head().Network
	m.fingerprint, m.previous, m.since = own.Fingerprint(), m.fingerprint, max(1, m.cfg.Head().At(own.Slot).Height())
	m.forCalls(func(c *Call) {
		if c.state == calling || c.state == judging {
			c.begin()
		}
	})
}

// forCalls visits the Calls in the order of their slots.
func (m *Meetings) forCalls(visit func(*Call)) {
	for _, slot := range slices.Sorted(maps.Keys(m.calling)) {
		if c := m.calling[slot]; c != nil {
			visit(c)
		}
	}
}

// Review ends the paths through relays that are no longer named, and lets the contacts go on that have waited for the view to change.
func (m *Meetings) Review() {
	if !m.reviewing && len(m.calling)+len(m.behind.held) > 0 {
		m.reviewing = true
		m.PostLast(func() { // not in the middle of a change of head
			m.reviewing = false
			m.forCalls((*Call).review)
			m.reviewHeld()
		})
	}
	if m.reviewed == m.cfg.Head() {
		return
	}
	m.reviewed = m.cfg.Head()
	serving := slices.DeleteFunc(slices.Clone(m.cfg.Head().Settings().Relays), func(r trust.Relay) bool {
		_, serves := circuit.Named(m.cfg.Head(), r.Machine.Slot)
		return !serves
	})
	if slices.EqualFunc(serving, m.serving, func(a, b trust.Relay) bool { return a.Machine == b.Machine }) {
		return
	}
	m.serving = serving
	lost := map[uint32]bool{}
	for slot, s := range m.bySlot {
		if via, relayed := s.via(); relayed {
			if relay, _ := circuit.Named(m.cfg.Head(), via.Relay.Slot); relay.Machine != via.Relay {
				lost[slot] = true
			}
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(lost)) {
		m.cfg.Gate.Lost(slot, &wire.Declined{Reason: wire.NotRelaying})
	}
}

// Use makes a session's paths those of its peer.
func (m *Meetings) Use(s *Session) {
	m.Release(s.slot())
	m.sessions[s.channel.ID], m.bySlot[s.slot()] = s, s
	s.start()
}

// Release ends the session with the peer in a slot, if there is one.
func (m *Meetings) Release(slot uint32) {
	s := m.bySlot[slot]
	if s == nil {
		return
	}
	delete(m.sessions, s.channel.ID)
	delete(m.bySlot, slot)
	if l := s.relay.link; l != nil {
		delete(l.sessions, s.relay.tag)
	}
	if s.relayed() {
		s.timer.Stop()
		m.cfg.Tunnel.SetPaths(s.Endpoint, nil)
	}
	if c := m.calling[slot]; c != nil && c.session == s && c.state == confirming {
		c.retry()
	}
}

// Via returns the path to the peer in a slot, if its session sends through a relay.
func (m *Meetings) Via(slot uint32) (via circuit.Via, relayed bool) {
	if s := m.bySlot[slot]; s != nil {
		return s.via()
	}
	return circuit.Via{}, false
}

// seal returns a Request's datagram, or nil.
func (m *Meetings) seal(relay trust.Relay, r *greeting.Request) []byte {
	r.Credential = *m.own
	return m.party.SealRequest(r, relay.Machine.Identity)
}

// request sends that on a link to the relay, or without one to each of its addresses that takes datagrams.
func (m *Meetings) request(relay trust.Relay, datagram []byte, link *relayLink) {
	if datagram == nil {
		return
	}
	if link != nil {
		link.request(datagram)
		return
	}
	for _, address := range relay.Addresses {
		if address.Port() == relay.Addresses[0].Port() && m.usable(address) {
			m.cfg.Tunnel.SendDatagram(lane.Origin{From: address}, datagram)
		}
	}
}

// pathThrough has the relay's word for its name only if the roster bears that out.
func (m *Meetings) pathThrough(relay trust.Relay, name string, by way, tag lane.Tag) relayPath {
	if m.cfg.Head().Entry(relay.Machine.Slot).Binding.Name != trust.NameHashOf(name) {
		name = ""
	}
	return relayPath{circuit.Via{Relay: relay.Machine, Name: name, Address: by.From, UDP: by.link == nil}, tag, by.link}
}

// usable reports whether datagrams may be sent to an address that another machine has named.
func (m *Meetings) usable(address netip.AddrPort) bool {
	return trust.CheckAddress(address) == nil && !lane.IsStandIn(address) && (m.cfg.OnMesh == nil || !m.cfg.OnMesh(address.Addr()))
}

// judge runs the gate on a machine that has answered a datagram which left at an uptime.
func (m *Meetings) judge(theirs *greeting.Greeting, sentAt, waited time.Duration) (admit func(*Session) error) {
	if m.cfg.Answered != nil {
		m.cfg.Answered(sentAt)
	}
	return m.cfg.Gate.Judge(&theirs.Credential, waited)
}
