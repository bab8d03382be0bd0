package exchange

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// A request whose credential may be newer than the relay's head waits for holdFor at most. Up to maxHeld wait at once.
const holdFor, maxHeld = time.Second, 1024

// requests remembers the requests of the last bridgeLife at least, so that a copy is not opened and spends nobody's allowance.
// A caller's leads to the ticket of its bridge.
type requests struct {
	recent, older map[greeting.ID]uint64
	since         time.Duration
}

func (r *requests) ticketOf(id greeting.ID) uint64 { return cmp.Or(r.recent[id], r.older[id]) }

func (r *requests) has(id greeting.ID) bool {
	_, recent := r.recent[id]
	_, older := r.older[id]
	return recent || older
}

func (r *requests) add(id greeting.ID, ticket uint64, now time.Duration) {
	if r.recent == nil || now-r.since >= bridgeLife {
		r.older, r.recent, r.since = r.recent, map[greeting.ID]uint64{}, now
	}
	r.recent[id] = ticket
}

// A heldRequest waits for the relay to catch up with its sender.
type heldRequest struct {
	id      greeting.ID
	end     bridgeEnd
	request *greeting.Request
}

// take reports whether a request that has been opened has counted against some member's allowance.
func (x *Exchange) take(sealed *sealedRequest) bool {
	r, by := sealed.opened, sealed.way
	if r == nil || lane.TypeOf(r.Datagram) == 0 || by.carrier != nil && r.Credential.Identity != by.carrier.link.Peer() {
		return false
	}
	h := &heldRequest{greeting.IDOf(sealed.datagram), bridgeEnd{credential: &r.Credential, gate: x.cfg.Gate(&r.Credential), way: by}, r}
	return !x.hold(h) && x.serve(h)
}

// serve reports whether a request has counted against some member's allowance.
func (x *Exchange) serve(h *heldRequest) bool {
	r := h.request
	if len(x.ports) == 0 || x.cfg.Own() == nil || x.requests.has(h.id) || h.end.way.carrier != nil && h.end.way.carrier.over {
		return false
	}
	var ticket uint64
	switch b := x.bridges[r.Ticket&^ringAgain]; {
	case r.Ticket == 0:
		if ticket = x.takeCall(h.end, r); ticket == 0 {
			return false
		}
	case b != nil && !b.joined() && b.request.Callee == r.Credential.Slot:
		b.answered(h.end, r.Datagram)
	default:
		return false
	}
	x.requests.add(h.id, ticket, x.env.Uptime())
	return true
}

// hold keeps a request that a newer head may let pass, and reports whether it has. A caller learns that its datagrams get through.
func (x *Exchange) hold(h *heldRequest) bool {
	k, head := h.end.credential, x.cfg.Feed.Sight()
	err, height := h.end.gate(), head.At(k.Slot).Height()
	newer := errors.Is(err, trust.ErrUnproved) || err != nil && k.Revised() > height || errors.Is(err, trust.ErrNotCurrent) && k.Owns(head.Entry(k.Slot))
	if !newer || len(x.held) >= maxHeld || !x.cfg.CatchesUp(k.Slot, max(height+1, k.Revised())) {
		return false
	}
	if slices.ContainsFunc(x.held, func(other *heldRequest) bool { return other.id == h.id }) {
		return true
	}
	if x.held = append(x.held, h); h.request.Ticket == 0 {
		x.reply(h.end.way, h.request, greeting.Ringing())
	}
	x.env.After(holdFor, func() {
		if i := slices.Index(x.held, h); i >= 0 {
			x.held = slices.Delete(x.held, i, i+1)
			x.serve(h)
		}
	})
	return true
}

func (x *Exchange) reviewHeld() {
	held := x.held
	x.held = nil
	for _, h := range held {
		if h.end.gate() != nil {
			x.held = append(x.held, h)
		} else {
			x.serve(h)
		}
	}
}

func (x *Exchange) reply(to way, r *greeting.Request, reply *greeting.Reply) {
	x.sendBy(to, [][]byte{x.party.SealReply(reply, greeting.IDOf(r.Datagram), &r.ReplyKey)})
}
