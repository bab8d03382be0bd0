package exchange

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
)

// indexLife is how long a doorIndex is used, so that no call costs a walk over every standing link.
// One of many links lasts lifePerLink for each, which keeps the walks to a small share of the relay's time.
const indexLife, lifePerLink = 100 * time.Millisecond, 250 * time.Microsecond

// A link that has left a ring unacknowledged is tried again after owedLife, unless it has closed.
const owedLife = time.Minute

// A doorIndex holds the standing links that machines keep to the relay, by the depot that the roster gives each.
// A door claims nothing, so it can neither attract another depot's calls nor keep a call from the other doors.
type doorIndex struct {
	byDepot map[roster.Depot][]door
	// relays has those of the other relays, which are also doors of their own depots.
	relays map[uint32]node.Link
	until  time.Duration
	// owed has, for a link that has been rung, when it was first rung after its last word.
	owed map[node.Link]time.Duration
}

type door struct {
	slot uint32
	link node.Link
	// root marks one that keeps a spare, and not a quiet link.
	root bool
}

func (x *Exchange) doorsOf(depot roster.Depot) []door {
	if now := x.env.Uptime(); now >= x.doors.until {
		owed, dependants, doors := x.doors.owed, x.cfg.Feed.SettledDependants(), x.cfg.Doors()
		life := max(indexLife, time.Duration(len(dependants)+len(doors))*lifePerLink)
		x.doors = doorIndex{map[roster.Depot][]door{}, map[uint32]node.Link{}, now + life, owed}
		for _, relay := range x.cfg.Feed.Sight().Settings().Relays {
			x.doors.relays[relay.Machine.Slot] = nil
		}
		x.index(dependants, true)
		x.index(doors, false)
		maps.DeleteFunc(owed, func(link node.Link, since time.Duration) bool {
			return x.heardSince(link, since) || now-since > owedLife
		})
	}
	return x.doors.byDepot[depot]
}

func (x *Exchange) index(links []node.Link, root bool) {
	for _, link := range links {
		if slot, proved := access.Member(link); proved {
			home := x.cfg.Feed.Sight().Location(slot).Depot
			x.doors.byDepot[home] = append(x.doors.byDepot[home], door{slot, link, root})
			if other, relays := x.doors.relays[slot]; relays && (other == nil || link.Silence() < other.Silence()) {
				x.doors.relays[slot] = link
			}
		}
	}
}

// Roaming gives the link of the mobile machine in a slot, or nil once that has closed.
func (x *Exchange) Roaming(slot uint32, link node.Link) {
	if x.mobile[slot] = link; link == nil {
		delete(x.mobile, slot)
	}
}

// doorsTo returns the doors of a callee's depot that no denial names, and the callee's own link if it is mobile.
func (x *Exchange) doorsTo(callee uint32) []door {
	doors := those(x.doorsOf(x.depotOf(callee)), func(d door) bool { return !x.cfg.Feed.Blocklist().BlocksSlot(d.slot) })
	if link := x.mobile[callee]; link != nil {
		doors = append(doors, door{slot: callee, link: link})
	}
	return doors
}

// firstDoors returns where a ring enters a callee's depot, and whether it needs a signature there. That is the callee's own link,
// or else one door. The roots share the rings, since they also have the tree, and the other doors do while no root answers.
func (x *Exchange) firstDoors(callee uint32) (doors []door, signed bool) {
	all, wait := x.doorsTo(callee), x.answerTime(callee, 1)+x.allowance(callee)
	live := x.speaking(all, wait)
	if own := those(live, func(d door) bool { return d.slot == callee }); len(own) > 0 {
		return own, false
	}
	isRoot := func(d door) bool { return d.root }
	if roots := those(all, isRoot); len(roots) > 0 && !x.cfg.Feed.Sight().Settings().OldAgentsEnded {
		return roots, false // agents of 0.9.1 skip a signed ring
	}
	if roots := those(live, isRoot); len(roots) > 0 {
		live = roots
	}
	if len(live) == 0 {
		live = all
	}
	return x.oneOf(live), true
}

// oneOf draws a door, if there is any. It prefers one that has acknowledged its rings.
func (x *Exchange) oneOf(doors []door) []door {
	if live := x.speaking(doors, longestAnswer); len(live) > 0 {
		doors = live
	}
	if len(doors) == 0 {
		return nil
	}
	return doors[x.env.Rand().IntN(len(doors)):][:1:1]
}

func those(doors []door, fits func(door) bool) []door {
	return slices.DeleteFunc(slices.Clone(doors), func(d door) bool { return !fits(d) })
}

func (x *Exchange) heardSince(link node.Link, uptime time.Duration) bool {
	return link.Silence() < x.env.Uptime()-uptime
}

// expectWord comes before a ring is sent on a link.
func (x *Exchange) expectWord(link node.Link) {
	if since, owes := x.doors.owed[link]; !owes || x.heardSince(link, since) {
		x.doors.owed[link] = x.env.Uptime()
	}
}

// speaking leaves out the doors that have left a ring unacknowledged for some time.
func (x *Exchange) speaking(doors []door, wait time.Duration) []door {
	return those(doors, func(d door) bool {
		since, owes := x.doors.owed[d.link]
		return !owes || x.env.Uptime()-since < wait || x.heardSince(d.link, since)
	})
}
