package feed

import (
	"bytes"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A large denial is not flooded. Its manifest is, and nodes fetch it as they do any object.

// A link may have offered maxDenialOffers that have yet to come, and a stranger's link strangersDenialOffers.
const maxDenialOffers, strangersDenialOffers = 256, 32

// An announced denial is kept for a while, since its block may settle it here before it is asked for.
type announced struct {
	object *fetch.Object
	expiry node.Timer
}

// announce returns what is flooded in place of a denial's frame, or nil if the denial is small.
func (sv *server) announce(d trust.Denial, whole wire.Frame) wire.Frame {
	if len(whole) <= bulkBytes && !broadcast.IsBulk(d) {
		return nil
	}
	id := d.ID()
	a, found := sv.announced[id]
	if found {
		a.expiry.Stop()
	} else {
		a = announced{object: fetch.OfDenial(id, whole)}
	}
	a.expiry = sv.env.After(fetch.Limit, func() { delete(sv.announced, id) })
	if sv.announced == nil {
		sv.announced = map[trust.Hash]announced{}
	}
	sv.announced[id] = a
	return sv.offer(a.object)
}

func (f *Feed) onAnnouncement(p *peer, m *wire.Announcement) {
	switch m.Stage {
	case wire.AnnouncementTaken:
		f.board.Confirm(m.Denial)
	case wire.AnnouncementHeld:
		f.askForDenial(p, m.Denial)
	case wire.AnnouncementListWanted:
		f.serveDenial(p, m)
	}
}

func (sv *server) serveDenial(p *peer, m *wire.Announcement) {
	if _, found := sv.announced[m.Denial]; !found {
		for _, form := range blocklist.Forms(sv.denials.Get(m.Denial)) {
			if form != nil && form.ID() == m.Denial {
				sv.announce(form, wire.Encode(wire.Deny(form)))
			}
		}
	}
	switch a, found := sv.announced[m.Denial]; {
	case !found:
	case p.Link.Backlog() > maxUnread: // it asks again when it has read that far
		sv.send(p, wire.Encode(&wire.Announcement{Denial: m.Denial, Stage: wire.AnnouncementHeld}))
	default:
		p.Link.SendFirst(sv.offer(a.object))
	}
}

func (pl *puller) askForDenial(p *peer, id trust.Hash) {
	if p.Attached() && pl.board.Wants(&p.Peer, id) {
		p.Link.SendFirst(wire.Encode(&wire.Announcement{Denial: id, Stage: wire.AnnouncementListWanted}))
	}
}

func (pl *puller) checkDenial(o *offer) error {
	p, room := o.Source, strangersDenialOffers
	if o.Preferred || p.Standing() {
		room = maxDenialOffers
	}
	for _, other := range pl.plan.Offers() {
		if other.Source == p && other.Shared == o.Shared && other.Denial == o.Denial {
			return errUnwanted
		}
		if other.Source == p {
			room--
		}
	}
	if room <= 0 || p.offeredFalsely || !pl.board.Wants(&p.Peer, o.Denial) {
		return errUnwanted
	}
	if o.Way == fetch.Standby {
		o.NotBefore = o.Since + standbyGrace(p, pl.drawLuck(), pl.hasParent)
	}
	return nil
}

// takeDenial leaves a shared denial alone. Its sender has not verified it, and announces it once that is done.
func (pl *puller) takeDenial(o *offer) {
	if o.Shared {
		return
	}
	message, err := wire.Read(bytes.NewReader(o.Bytes(0, len(o.Chunks))))
	if d := wire.DenialIn(message); !o.Preferred && (d == nil || d.ID() != o.Denial) {
		o.Source.offeredFalsely = true
	}
	if err == nil {
		pl.board.Handle(&o.Source.Peer, message)
	}
}

// denialArrived ends the offers of a denial, also of one that was no news.
func (pl *puller) denialArrived(d trust.Denial) {
	if len(pl.plan.Offers()) == 0 {
		return
	}
	id := d.ID()
	for _, o := range pl.plan.Offers() {
		if o.Denial == id {
			pl.dropOffer(o)
		}
	}
}
