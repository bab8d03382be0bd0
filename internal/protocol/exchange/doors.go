package exchange

import (
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// indexLife is how long a doorIndex is used, so that no call costs a walk over every standing link.
const indexLife = 100 * time.Millisecond

// A doorIndex holds the standing links that machines keep to the relay, by the depot that the roster gives each.
// A door claims nothing, so it can neither attract another depot's calls nor keep a call from the other doors.
type doorIndex struct {
	byDepot map[roster.Depot][]door
	until   time.Duration
}

type door struct {
	slot uint32
	link node.Link
	// root marks one that keeps a spare, and not a quiet link.
	root bool
}

func (x *Exchange) doorsOf(depot roster.Depot) []door {
	if now := x.env.Uptime(); now >= x.doors.until {
		x.doors = doorIndex{map[roster.Depot][]door{}, now + indexLife}
		x.index(x.cfg.Feed.Dependants(), true)
		x.index(x.cfg.Doors(), false)
	}
	return x.doors.byDepot[depot]
}

func (x *Exchange) index(links []node.Link, root bool) {
	for _, link := range links {
		if slot, proved := access.Member(link); proved {
			home := x.cfg.Feed.Sight().Entry(slot).Depot
			x.doors.byDepot[home] = append(x.doors.byDepot[home], door{slot, link, root})
		}
	}
}

// ring tells a callee of a call by way of its depot's roots and tree, which is cheapest. It reports whether there was any way to.
func (x *Exchange) ring(ring wire.Ringer) (sent bool) {
	callee := ring.Route().Callee
	switch {
	case x.cfg.Own() == nil || x.cfg.Feed.Blocklist().BlocksSlot(callee):
		return false
	case !x.cfg.Feed.Sight().Entry(callee).Occupied():
		return true // it may be newer than the head, so the next ring tries again
	}
	return x.send(ring, callee, false) || x.ringAtDoors(ring)
}

// ringAtDoors signs a ring, so that every door can take it straight to the callee.
func (x *Exchange) ringAtDoors(ring wire.Ringer) (sent bool) {
	signed := &wire.SignedRing{Ringer: ring}
	signed.Signature = x.cfg.Identity.Sign(signed.Statement(x.cfg.Feed.Sight().Network))
	return x.send(signed, ring.Route().Callee, true)
}

func (x *Exchange) send(ring wire.Message, callee uint32, toAll bool) (sent bool) {
	depot, frame := x.depotOf(callee), wire.Encode(ring)
	if own := x.cfg.Own(); own != nil && x.depotOf(own.Slot) == depot {
		x.cfg.Rung(ring)
		sent = true
	}
	for _, d := range x.doorsOf(depot) {
		if (d.root || toAll) && !x.cfg.Feed.Blocklist().BlocksSlot(d.slot) {
			d.link.Send(frame)
			sent = true
		}
	}
	return sent
}
