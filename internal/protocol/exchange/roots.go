package exchange

import (
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// indexLife is how long a rootIndex is used, so that no call costs a walk over every standing link.
const indexLife = 100 * time.Millisecond

// A rootIndex holds the standing links that machines keep to the relay, by the depot that the roster gives each.
// A root claims nothing, so it can neither attract another depot's calls nor keep a call from the other root.
type rootIndex struct {
	byDepot map[roster.Depot][]root
	until   time.Duration
}

type root struct {
	slot uint32
	link node.Link
}

func (x *Exchange) rootsOf(depot roster.Depot) []root {
	if now := x.env.Uptime(); now >= x.roots.until {
		x.roots = rootIndex{map[roster.Depot][]root{}, now + indexLife}
		for _, link := range x.cfg.Feed.Dependants() {
			if slot, proved := access.Member(link); proved {
				home := x.cfg.Feed.Sight().Entry(slot).Depot
				x.roots.byDepot[home] = append(x.roots.byDepot[home], root{slot, link})
			}
		}
	}
	return x.roots.byDepot[depot]
}

// ring tells a callee of a call, and reports whether there was any way to.
func (x *Exchange) ring(ring wire.Ringer) (sent bool) {
	head, own, denials := x.cfg.Feed.Sight(), x.cfg.Own(), x.cfg.Feed.Blocklist()
	callee := ring.Route().Callee
	entry := head.Entry(callee)
	if own == nil || denials.BlocksSlot(callee) {
		return false
	}
	if !entry.Occupied() {
		return true // it may be newer than the head, so the next ring tries again
	}
	if head.Entry(own.Slot).Depot == entry.Depot {
		x.cfg.Rung(ring)
		sent = true
	}
	for _, r := range x.rootsOf(entry.Depot) {
		if !denials.BlocksSlot(r.slot) {
			node.Send(r.link, ring)
			sent = true
		}
	}
	return sent
}
