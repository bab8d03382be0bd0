package meet

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

var errRelaySilent = errors.New("the relay does not answer")

// A way is how a datagram came, or is to go: by UDP, or on a link to the relay at that address.
type way struct {
	lane.Origin
	link *relayLink
}

func (m *Meetings) send(to way, datagram []byte) {
	if to.link != nil {
		to.link.send([][]byte{datagram})
	} else {
		m.cfg.Tunnel.SendDatagram(to.Origin, datagram)
	}
}

// udpRecord is what the machine knows of whether its datagrams reach the relays.
type udpRecord struct {
	// worksUntil follows the last that did. lacksUntil follows a contact that only a link got through.
	worksUntil, lacksUntil time.Duration
	// dials counts the relays that have been dialled since then in mere doubt, and nextDialAt is when another may be.
	dials      int
	nextDialAt time.Duration
}

func (m *Meetings) noteUDP() { m.udp = udpRecord{worksUntil: m.Uptime() + circuit.UDPProofLife} }

func (m *Meetings) hadUDPSince(uptime time.Duration) bool {
	return m.udp.worksUntil >= uptime+circuit.UDPProofLife
}

// noteNoUDP follows a contact that began at an uptime, and that a link has carried.
func (m *Meetings) noteNoUDP(began time.Duration) {
	if !m.hadUDPSince(began) {
		m.udp = udpRecord{lacksUntil: m.Uptime() + circuit.UDPProofLife}
	}
}

// LacksUDP reports whether only a link got the machine's last contact through a relay.
func (m *Meetings) LacksUDP() bool { return m.Uptime() < m.udp.lacksUntil }

// doubtsUDP reports whether so many datagrams have left in vain since an uptime that the next is to go on a link too.
// It counts, since a starved machine's clock runs on without it. If UDP has worked lately, the relays are more likely slow, and a link would slow them further.
func (m *Meetings) doubtsUDP(unanswered int, since time.Duration) bool {
	if now := m.Uptime(); now < m.udp.worksUntil {
		return unanswered >= circuit.PerDepot && now-since >= shortestLead && !m.hadUDPSince(since)
	}
	return unanswered >= circuit.PerDepot-1
}

// mayDialInDoubt counts a dial that only silence has prompted. A relay that has stood still would spend all its time on a handshake for each waiting call.
// So a machine dials one relay, or each once if it has had no UDP lately, and after that less and less often until something gets through.
func (m *Meetings) mayDialInDoubt() bool {
	u, now, free := &m.udp, m.Uptime(), 1
	if now < u.nextDialAt {
		return false
	}
	if now >= u.worksUntil {
		free = len(m.cfg.Head().Settings().Relays)
	}
	if u.dials++; u.dials >= free {
		u.nextDialAt = now + min(2*shortestLead<<min(u.dials-free, maxDoublings), circuit.KeepAlive)
	}
	return true
}

// A relayLink carries to one relay what UDP does not. The datagrams are the same, and all contacts and peers share the link.
// It is in Meetings.links from its dial until it fails, or has had no session and no request for circuit.KeepAlive.
type relayLink struct {
	m     *Meetings
	relay trust.Relay
	dial  *circuit.Dial
	// link, address and openedAt are unset until it opens. Early holds what was sent before that.
	link     node.Link
	address  netip.AddrPort
	openedAt time.Duration
	early    [][]byte

	sessions map[lane.Tag]*Session
	// The relay acknowledges each request. owedSince is when the oldest without that left, and owed says that there is one.
	owed            bool
	owedSince       time.Duration
	requested, over bool
	timer           node.Timer
}

// linkTo returns the link to a relay. It replaces one on which the relay has gone silent.
func (m *Meetings) linkTo(relay trust.Relay) *relayLink {
	slot := relay.Machine.Slot
	if l := m.links[slot]; l != nil && l.silent() {
		l.Closed(nil, errRelaySilent)
	}
	if m.links[slot] == nil {
		l := &relayLink{m: m, relay: relay, sessions: map[lane.Tag]*Session{}}
		l.dial, l.timer, m.links[slot] = m.cfg.DialRelay(relay, l), m.After(circuit.KeepAlive, l.closeIfIdle), l
	}
	return m.links[slot]
}

func (l *relayLink) silent() bool {
	return l.owed && l.link.Silence() >= shortestLead && l.m.Uptime()-l.owedSince >= shortestLead
}

// linkInTurn is linkTo for one contact, which is sure or only suspects that it needs a link.
// It dials nothing while that contact's last link may yet bring the answer, and may then return nil.
func (m *Meetings) linkInTurn(relay trust.Relay, nextDialAt *time.Duration, sure bool) *relayLink {
	l := m.links[relay.Machine.Slot]
	if l == nil && m.Uptime() < *nextDialAt || (l == nil || l.silent()) && !sure && !m.mayDialInDoubt() {
		return l
	}
	*nextDialAt = m.Uptime() + m.pause()*3/2
	return m.linkTo(relay)
}

func (l *relayLink) request(datagram []byte) {
	if l.requested = true; l.link == nil {
		l.early = append(l.early[max(0, len(l.early)+1-maxQueued):], datagram)
		return
	}
	if !l.owed {
		l.owed, l.owedSince = true, l.m.Uptime()
	}
	l.send([][]byte{datagram})
}

func (l *relayLink) send(datagrams [][]byte) {
	if !l.over {
		circuit.Carry(l.link, datagrams)
	}
}

// path returns the tunnel's way to a session's peer.
func (l *relayLink) path(s *Session) lane.Path {
	tag := s.relay.tag
	l.sessions[tag] = s
	return lane.Path{Carry: func(datagrams [][]byte) {
		l.m.carried.Post(l.m.Env, datagrams, func(copies [][]byte) {
			if l.sessions[tag] == s {
				tag.Mark(copies...)
				l.send(copies)
			}
		})
	}}
}

// Reached implements circuit.RelayHandler.
func (l *relayLink) Reached(link node.Link, address netip.AddrPort) {
	l.link, l.address, l.openedAt = link, address, l.m.Uptime()
	for _, datagram := range l.early {
		l.request(datagram)
	}
	l.early = nil
}

// Opened implements node.Handler.
func (*relayLink) Opened(node.Link) {}

// Received implements node.Handler.
func (l *relayLink) Received(_ node.Link, message wire.Message) {
	carried, is := message.(*wire.Carried)
	if !is {
		return
	}
	l.owed = false
	for tag, run := range lane.Runs(carried.Datagrams) {
		if s := l.sessions[tag]; s != nil && lane.IsWireGuard(run[0]) {
			lane.Tag(0).Mark(run...)
			l.m.cfg.Tunnel.Deliver(s.Endpoint, run)
		} else if l.m.queue.confirms.len() < maxQueued {
			l.m.takeInTurn(way{lane.Origin{From: l.address}, l}, run[0], func() {})
		}
	}
}

func (l *relayLink) closeIfIdle() {
	if len(l.sessions) == 0 && !l.requested {
		l.close()
		return
	}
	l.requested, l.timer = false, l.m.After(circuit.KeepAlive, l.closeIfIdle)
}

func (l *relayLink) close() {
	l.over = true
	l.timer.Stop()
	l.dial.Cancel()
	if l.link != nil {
		l.link.Close()
	}
	delete(l.m.links, l.relay.Machine.Slot)
}

// Closed implements node.Handler. The peers that have no other path are removed, so their next packets call again.
func (l *relayLink) Closed(_ node.Link, cause error) {
	m := l.m
	l.close()
	m.cfg.Shun(l.relay.Machine.Slot)
	m.After(0, func() { // one of those may be in the middle of a step
		for _, tag := range slices.Sorted(maps.Keys(l.sessions)) {
			if s := l.sessions[tag]; s != nil && !s.direct.From.IsValid() {
				m.cfg.Gate.Lost(s.slot(), fmt.Errorf("through a relay: %w", cause))
			}
		}
		m.forCalls(func(c *Call) { c.linkFailed(l) })
	})
}
