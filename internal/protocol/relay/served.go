package relay

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// This file is the outer end of the quiet links that other depots' doors keep to this machine, which is usually a relay.
// They are no part of the feed, so they cost nothing when a head comes. They carry small denials, polls and rings.

// Doors returns those links. The caller must not change the slice.
func (r *Relay) Doors() []node.Link { return r.served }

// Closed forgets a link that another machine had opened.
func (r *Relay) Closed(link node.Link) {
	r.unserve(link)
	r.guests.closed(link)
}

func (r *Relay) unserve(link node.Link) {
	if r.servedTo[link.Peer()] == link {
		delete(r.servedTo, link.Peer())
		r.served = slices.DeleteFunc(r.served, func(other node.Link) bool { return other == link })
	}
}

// serveDoor gives a sign of life. A machine has one such link, so its new one replaces any that it has lost without a word.
func (r *Relay) serveDoor(link node.Link) bool {
	if _, member := access.Member(link); !member || r.mobility.quiet() {
		return false
	}
	if old := r.servedTo[link.Peer()]; old != link {
		if old != nil {
			old.Close()
			r.Closed(old)
		}
		r.served, r.servedTo[link.Peer()] = append(r.served, link), link
		r.showOnward(link)
	}
	node.Send(link, &wire.Door{})
	return true
}

// denyAtDoors follows the feed's own copies. A door has no use for a denial that it cannot shout.
func (r *Relay) denyAtDoors(d trust.Denial) {
	if len(r.served) == 0 || !broadcast.ForDoors(d) {
		return
	}
	frame := wire.Encode(&wire.Door{Denials: []trust.Denial{d}})
	for _, link := range r.served {
		link.SendFirst(frame)
	}
}
