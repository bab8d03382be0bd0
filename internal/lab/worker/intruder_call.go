package worker

import (
	"crypto/rand"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/record"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// A callStage is how far an intruder's contact in datagrams has got. It only rises.
type callStage int

const (
	callUnheard callStage = iota
	callDeclined
	callAnswered
	callRefused
	callAdmitted
)

func (s callStage) String() string {
	return [...]string{"unheard", "declined", "answered", "refused", "admitted"}[s]
}

// An intruderCall is an intruder's contact in datagrams, at the target's own address.
type intruderCall struct {
	end    *endpoint
	target Target
	shown  greeting.Greeting

	mu         sync.Mutex
	handshakes []*handshake
	stage      callStage
	admittedAt record.Time
}

// A handshake is one Call. It has a channel and a Confirm once it has been answered.
type handshake struct {
	*greeting.Outgoing
	channel *greeting.Channel
	confirm []byte
}

// call begins the contact. A target declines a caller that its roster does not list, before the gate is asked.
// So the intruder also calls as the holder of its slot, whose fingerprint is no secret, and then shows its own credential.
func (w *Worker) call(end *endpoint, identity trust.PrivateKey, attempt Intrusion) *intruderCall {
	c := &intruderCall{end: end, target: attempt.Target, shown: greeting.Greeting{
		Credential: attempt.Credential, Address: attempt.Address, TunnelPort: layout.Second(attempt.Address).Port(),
	}}
	slot, claims := attempt.Credential.Slot, [][16]byte{attempt.Credential.Fingerprint()}
	if state := w.anyState(); state != nil && slot < state.Roster.Slots() {
		if holder := state.Roster.Entry(slot); holder.Occupied() && holder.Fingerprint != claims[0] {
			claims = append(claims, holder.Fingerprint)
		}
	}
	party := &greeting.Party{Network: w.network, Identity: identity, Verifier: new(trust.Verifier), Entropy: rand.Reader}
	for _, claim := range claims {
		c.handshakes = append(c.handshakes, &handshake{Outgoing: party.Call(greeting.Caller{Slot: slot, Fingerprint: claim}, attempt.Target.Fingerprint)})
	}
	end.SetEvents(tunnel.Events{Datagram: c.receive})
	c.repeat()
	return c
}

// repeat sends each handshake's latest datagram, since any may be lost.
func (c *intruderCall) repeat() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range c.handshakes {
		if h.confirm == nil {
			c.end.SendDatagram(lane.Origin{From: c.target.Address}, h.Call)
		} else {
			c.end.SendDatagram(lane.Origin{From: layout.Second(c.target.Address)}, h.confirm)
		}
	}
}

// receive is called by the tunnel, which it must not block.
func (c *intruderCall) receive(_ lane.Origin, datagram []byte, done func()) {
	go func() {
		defer done()
		if answered := c.read(datagram); answered {
			c.repeat()
		}
	}()
}

// read reports whether the datagram is the first Answer to one of the Calls.
func (c *intruderCall) read(datagram []byte) (answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range c.handshakes {
		switch {
		case greeting.IDOf(datagram) != greeting.IDOf(h.Call):
		case h.channel != nil:
			c.readVerdict(h, datagram)
		case h.ReadDecline(datagram) != 0:
			c.stage = max(c.stage, callDeclined)
		default:
			if _, channel := h.ReadAnswer(datagram); channel != nil {
				h.channel, h.confirm = channel, channel.Confirm(&c.shown)
				c.stage, answered = max(c.stage, callAnswered), true
			}
		}
	}
	return answered
}

func (c *intruderCall) readVerdict(h *handshake, datagram []byte) {
	switch note, _, fresh := h.channel.ReadNote(datagram); {
	case !fresh || c.stage == callAdmitted:
	case note.Kind == greeting.Refused:
		c.stage = callRefused
	default:
		c.stage, c.admittedAt = callAdmitted, c.end.now()
	}
}

// report adds the contact to an outcome. Being admitted counts as an answer, whether or not WireGuard followed.
func (c *intruderCall) report(outcome *record.Intrusion) {
	c.mu.Lock()
	defer c.mu.Unlock()
	outcome.Call = c.stage.String()
	if outcome.Answered == 0 {
		outcome.Answered = c.admittedAt
	}
}
