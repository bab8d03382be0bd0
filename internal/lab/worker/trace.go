package worker

import (
	"bytes"
	"net/netip"
	"time"

	"meshlock/internal/lab/record"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A tracer works out the Hop of each denial that one life takes. It belongs to that life's callbacks.
type tracer struct {
	// tag starts every datagram of denials, and their route follows it.
	tag [4]byte
	// heard is the first such datagram of the latest burst, since later ones are mostly its copies.
	heard   source
	heardAt time.Time
	// handling is the link that the machine has dialled, whose message the agent is being given.
	handling source

	// These describe the taking that is under way, or the last.
	from                      source
	taken, verified, passedOn time.Time
}

const burstSpan = time.Millisecond

type source struct {
	way     record.Way
	address netip.AddrPort
	link    node.Link
}

// probes wraps what an agent hears datagrams with.
func (t *tracer) probes(hear func(netip.AddrPort, []byte)) func(netip.AddrPort, []byte) {
	return func(from netip.AddrPort, datagram []byte) {
		if rest, ofDenials := bytes.CutPrefix(datagram, t.tag[:]); ofDenials && len(rest) > 0 {
			way := record.Shout
			switch wire.Route(rest[0]) {
			case wire.FromSigner:
				way = record.SignerDatagram
			case wire.FromParent:
				way = record.ParentDatagram
			}
			if now := time.Now(); now.Sub(t.heardAt) > burstSpan || t.taken.After(t.heardAt) {
				t.heard, t.heardAt = source{way: way, address: from}, now
			}
		}
		hear(from, datagram)
	}
}

// A tracedHandler is that of a dialled link. A door takes denials from such a link without naming it.
type tracedHandler struct {
	node.Handler
	tracer *tracer
}

func (h tracedHandler) Received(link node.Link, message wire.Message) {
	h.tracer.handling = source{way: record.Link, link: link}
	h.Handler.Received(link, message)
	h.tracer.handling = source{}
}

// note is the agent's broadcast.Tracer.
func (t *tracer) note(stage broadcast.Stage, link node.Link) {
	switch now := time.Now(); stage {
	case broadcast.VerifyingHeard:
		t.from, t.taken, t.passedOn = t.heard, now, time.Time{}
	case broadcast.Verifying:
		if t.from, t.taken, t.passedOn = t.handling, now, (time.Time{}); link != nil {
			t.from = source{way: record.Link, link: link}
		}
	case broadcast.Verified:
		t.verified = now
	case broadcast.PassedOn:
		t.passedOn = now
	}
}

// noteHop follows the first word that a denial is enforced. One that a start has found on the disk has no hop.
func (l *life) noteHop(denial uint32) {
	t := &l.env.tracer
	if t.passedOn.IsZero() {
		return
	}
	hop := record.Hop{
		Denial: denial, Way: t.from.way, Sender: record.SenderAt(t.from.address), Taken: l.worker.clock.At(t.taken),
		Verified: microseconds(t.verified.Sub(t.taken)), PassedOn: microseconds(t.passedOn.Sub(t.taken)),
	}
	from := t.from.address
	if link := t.from.link; link != nil {
		hop.Sender, from = record.SenderWith(link.Peer()), link.Remote()
	}
	if a, far := l.net.LastArrival(from, t.from.link != nil); far && a.Due.Before(t.taken) {
		hop.Entered, hop.Due = microseconds(t.taken.Sub(a.Entered)), microseconds(t.taken.Sub(a.Due))
		hop.Line, hop.Repair = microseconds(a.Line), microseconds(a.Repair)
	}
	l.worker.record.AddHop(l.ID, hop)
}

func microseconds(d time.Duration) uint32 { return uint32(min(max(d, 0), time.Hour).Microseconds()) }
