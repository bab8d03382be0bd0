package meet

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
)

const (
	// The pause between a session's notes grows from resendAfter to circuit.KeepAlive by this factor.
	backOff = 4
	// A direct path that has lasted for steadyAfter is forgiven its earlier failures.
	steadyAfter = 4 * circuit.KeepAlive
	// maxDoublings bounds how long a direct path that keeps failing is left alone: 16 times circuit.KeepAlive.
	maxDoublings = 4
)

// A Session is what a contact in datagrams leaves at each end. One that was made at the callee's own address has a single
// path, and sends nothing more. One that was rung through a relay chooses between the relay and a direct path:
//
//   - It sends through the relay until a probe of its own has been echoed from the address to which that went.
//   - It then stays direct. If that path falls silent, a new contact replaces the session.
//
// Each end chooses for itself, and hears the other on either path.
type Session struct {
	Theirs *greeting.Greeting
	// Endpoint is what WireGuard is to know the peer by. That is a stand-in if there is a choice of paths.
	Endpoint  netip.AddrPort
	RoundTrip time.Duration
	// Caller says that this end called, and Keep that a caller of 0.10.0 is moving a live peer off a circuit.
	Caller, Keep bool

	m       *Meetings
	channel *greeting.Channel
	// began is when the Answer was made or taken.
	began time.Duration
	// accepted says that both ends are known to have let the other in.
	accepted bool
	// called is the caller's, if the callee answered there. Rings is the callee's.
	called netip.AddrPort
	rings  []ring

	relay     relayPath
	direct    lane.Origin
	candidate candidate
	// directSince is when direct was first set.
	directSince time.Duration
	record      record

	pause time.Duration
	timer node.Timer
}

// A relayPath is unset while its tag is zero.
type relayPath struct {
	circuit.Via
	tag lane.Tag
	// link is nil if the path is by UDP.
	link *relayLink
}

// A candidate is an address that may be a direct path.
type candidate struct {
	lane.Origin
	// heard says that the peer's own datagram has come from there, and trial that WireGuard's handshake is to be copied there.
	heard, trial bool
	// firstProbe is the number of the first probe that went there. Any later one went there too.
	firstProbe uint64
}

// A record is how the direct path to a peer has fared. It passes from each session to the next, so that a pair does not flap.
type record struct {
	failures  int
	heldUntil time.Duration
}

func (r record) holds(now time.Duration) bool { return now < r.heldUntil }

func (m *Meetings) newSession(theirs *greeting.Greeting, channel *greeting.Channel, roundTrip time.Duration) *Session {
	now := m.Uptime()
	return &Session{Theirs: theirs, Endpoint: lane.StandIn(uint64(theirs.Credential.Slot)), RoundTrip: roundTrip, m: m, channel: channel, began: now, directSince: now}
}

func (s *Session) slot() uint32  { return s.Theirs.Credential.Slot }
func (s *Session) relayed() bool { return lane.IsStandIn(s.Endpoint) }
func (s *Session) held() bool    { return s.record.holds(s.m.Uptime()) }

func (s *Session) via() (via circuit.Via, relayed bool) {
	return s.relay.Via, s.relay.tag != 0 && !s.direct.From.IsValid()
}

// failed returns the record that follows the session's silence. One failure of a direct path is
// free, since a NAT may only have forgotten it. Each further one doubles the time for which the pair stays relayed.
func (s *Session) failed() record {
	next, now := s.record, s.m.Uptime()
	if _, relayed := s.via(); relayed {
		return next
	}
	if now-s.directSince >= steadyAfter {
		next.failures = 0
	}
	if next.failures > 0 {
		next.heldUntil = now + circuit.KeepAlive<<min(next.failures-1, maxDoublings)
	}
	next.failures++
	return next
}

// LinkAddress returns what the caller can dial to reach the callee, or nothing.
func (s *Session) LinkAddress() string {
	if s.called.IsValid() {
		return s.called.String()
	}
	if s.relay.tag != 0 {
		return circuit.Address(s.relay.Relay.Slot, s.slot())
	}
	if relays := s.m.cfg.Toward(s.slot()); len(relays) > 0 {
		return circuit.Address(relays[0].Machine.Slot, s.slot())
	}
	return ""
}

// AskForLink asks the caller to dial, since the callee may have no way to.
func (s *Session) AskForLink() { s.send(greeting.WantLink) }

func (s *Session) start() {
	if s.relayed() {
		s.publish()
		s.pause = max(resendAfter, 2*s.RoundTrip)
		s.timer = s.m.After(s.pause, s.tick)
	}
}

// tick keeps the path in use open. A relayed session also probes, which opens this end's NAT to the other's probes.
func (s *Session) tick() {
	settled := s.direct.From.IsValid()
	if s.pause >= circuit.KeepAlive {
		s.send(greeting.Alive)
	}
	if !settled && !s.held() {
		s.probe()
	}
	if s.candidate.trial {
		s.candidate.trial = false
		s.publish()
	}
	s.pause = min(backOff*s.pause, circuit.KeepAlive)
	if settled || s.pause > circuit.KeepAlive/2 {
		s.pause = circuit.KeepAlive
	}
	s.timer = s.m.After(s.pause, s.tick)
}

// publish gives the tunnel the session's paths. The last one carries the traffic.
func (s *Session) publish() {
	var paths []lane.Path
	if c := s.candidate; c.From.IsValid() {
		paths = append(paths, lane.Path{To: c.From, At: c.At, Bound: true, Trial: c.trial, Unproved: !c.heard})
	}
	if s.relay.link != nil {
		paths = append(paths, s.relay.link.path(s))
	} else if s.relay.tag != 0 {
		paths = append(paths, lane.Path{To: s.relay.Address, Tag: s.relay.tag, Bound: true})
	}
	if s.direct.From.IsValid() {
		paths = append(paths, lane.Path{To: s.direct.From, At: s.direct.At, Bound: true})
	}
	s.m.cfg.Tunnel.SetPaths(s.Endpoint, paths)
}

// send sends a note on the path that carries the traffic.
func (s *Session) send(kind greeting.NoteKind) {
	datagram := s.channel.Note(greeting.Note{Kind: kind})
	if s.direct.From.IsValid() {
		s.m.cfg.Tunnel.SendDatagram(s.direct, datagram)
	} else {
		s.sendEverywhere(datagram)
	}
}

func (s *Session) sendEverywhere(datagram []byte) {
	s.sendByRelay(datagram)
	if !s.relayed() {
		s.m.cfg.Tunnel.SendDatagram(lane.Origin{From: s.Endpoint}, datagram)
	} else if s.candidate.From.IsValid() && !s.held() {
		s.m.cfg.Tunnel.SendDatagram(s.candidate.Origin, datagram)
	}
}

func (s *Session) sendByRelay(datagram []byte) {
	if s.relay.tag != 0 {
		datagram = slices.Clone(datagram)
		s.relay.tag.Mark(datagram)
		s.m.send(way{lane.Origin{From: s.relay.Address}, s.relay.link}, datagram)
	}
}

func (s *Session) sendNote(to lane.Origin, note greeting.Note) {
	datagram := s.channel.Note(note)
	s.m.cfg.Tunnel.SendDatagram(to, datagram)
}

func (s *Session) probe() {
	if s.candidate.From.IsValid() {
		s.sendNote(s.candidate.Origin, greeting.Note{Kind: greeting.Probe})
	}
}

func ringFrom(rings []ring, address netip.AddrPort) (ring, bool) {
	for _, r := range rings {
		if slices.Contains(r.relay.Addresses, address) {
			return r, true
		}
	}
	return ring{}, false
}

// learn notes the path on which a copy of the Confirm has come. Only the first copy on each kind of path counts,
// so a replay changes nothing. A direct one counts only while the contact is young, since no honest copy comes later.
func (s *Session) learn(from way, tag lane.Tag) {
	switch r, rang := ringFrom(s.rings, from.From); {
	case !s.relayed():
	case tag != 0 && rang && s.relay.tag == 0:
		s.relay = s.m.pathThrough(r.relay, r.name, from, tag)
	case tag == 0 && !s.candidate.heard && !s.direct.From.IsValid() && s.m.Uptime()-s.began < s.RoundTrip+longestLead:
		s.candidate = candidate{Origin: from.Origin, heard: true, trial: true, firstProbe: s.channel.Next()}
	}
}

// acknowledge answers a copy of the Confirm on the path on which it came, if that is one of the session's.
func (s *Session) acknowledge(from way, tag lane.Tag) {
	if s.relayed() {
		s.learn(from, tag)
		s.publish()
	}
	switch {
	case tag != 0 && from.From == s.relay.Address:
		datagram := s.channel.Note(greeting.Note{Kind: greeting.Alive})
		s.sendByRelay(datagram)
	case from.From == s.Endpoint, from.From == s.direct.From, from.From == s.candidate.From:
		s.echo(from.Origin, greeting.ConfirmNumber)
	}
}

// echo answers a probe, and sends one back if the path is not yet this end's choice too.
func (s *Session) echo(to lane.Origin, number uint64) {
	s.sendNote(to, greeting.Note{Kind: greeting.Echo, Echoed: number})
	if to.From == s.candidate.From {
		s.probe()
	}
}

func (s *Session) takeNote(from lane.Origin, datagram []byte) {
	note, number, fresh := s.channel.ReadNote(datagram)
	if !fresh {
		return
	}
	switch direct := s.relayed() && lane.TagOf(datagram) == 0 && !s.held(); {
	case note.Kind == greeting.Probe && direct:
		s.probed(from, number)
	case note.Kind == greeting.Echo && direct && from.From == s.candidate.From && note.Echoed >= s.candidate.firstProbe:
		s.direct, s.directSince, s.candidate = from, s.m.Uptime(), candidate{}
		s.publish()
	case note.Kind == greeting.WantLink && s.Caller:
		s.m.cfg.Gate.LinkWanted(s)
	}
	if c := s.m.calling[s.slot()]; c != nil && c.session == s {
		c.settle(note.Kind != greeting.Refused)
	}
}

func (s *Session) probed(from lane.Origin, number uint64) {
	switch from.From {
	case s.direct.From:
	case s.candidate.From:
		s.candidate.heard = true
	default:
		s.candidate = candidate{Origin: from, heard: true, firstProbe: s.channel.Next()}
	}
	s.publish()
	s.echo(from, number)
}
