package relay

import (
	"maps"
	"math"
	"slices"
	"time"

	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// doors decides whether the machine is one of its depot's doors: the lowest wire.MaxDoors machines that run and reach the outside.
// Any one door is enough for a denial or a call, so nothing waits while the others are replaced.
//
// Each machine tells its parents of the doors at and below it, and the heads send the whole list down again whenever it changes.
// The first ranks need no word to be doors. Any other machine tries when it hears of too few, and stops when it hears of enough below it.
// A depot that has all its doors sends an idle machine nothing.
type doors struct {
	*Relay
	// below has the last report of each child that has made one, and told the last list that each child was sent.
	below map[node.Link]doorReport
	told  map[node.Link]wire.Doors
	// list is what the machine knows of the depot's doors. It is nil if it has no word, or the depot wants none.
	list *wire.Doors

	// linked says that the machine is a door. One of a high rank tries to be until dutyUntil.
	linked    bool
	dutyUntil time.Duration
	// tryAt is when such a machine next begins to try, at the pace that it last heard of.
	pace  pace
	tryAt time.Duration
	// leadsFrom is when one of the first two doors takes over the work of roots that have no way out, or 0.
	leadsFrom time.Duration
}

type doorReport struct {
	slots []uint32
	at    time.Duration
}

// A pace is how quickly the machines of a depot take their turns at becoming doors.
type pace uint8

const (
	// paceNone is for a depot that has enough.
	paceNone pace = iota
	// paceSlow is for one that has none, although its roots get out. The relays are probably down or overloaded.
	paceSlow
	// paceRefill is for one that has some, which shows that the relays and the line work.
	paceRefill
	// paceUrgent is for one that is shut in. Perhaps only one of its machines has a way out.
	paceUrgent
)

func paceOf(list *wire.Doors) pace {
	switch {
	case list == nil || len(list.Slots) == wire.MaxDoors:
		return paceNone
	case len(list.Slots) > 0:
		return paceRefill
	case list.ShutIn:
		return paceUrgent
	}
	return paceSlow
}

// review is a part of the repair loop.
func (d *doors) review() {
	relays := len(d.feed.Sight().Settings().Relays) > 0
	d.forget()
	d.gather(relays)
	root := d.head && (d.config.Direct || d.chart.rank < smallDepot || d.reached(d.headSince+detourTime))
	links, passesRings := circuit.PerRoot, d.passesRings()
	if passesRings {
		links = math.MaxInt
	}
	switch {
	case relays && (root || d.leads() || d.deputed()):
		ranked := d.rankedRelays()
		if d.linked = d.keepRelays(ranked, links, circuit.PerDepot, spare); !passesRings {
			d.keepStrays(ranked)
		}
		lower, listed := d.place()
		d.watchRelays(listed && lower == 0)
	case passesRings:
		d.linked = d.keepRelays(d.rankedRelays(), math.MaxInt, 0, quiet) && d.onDuty()
	case d.head && !relays:
		d.linked = d.list != nil
	case !relays && d.list == nil || !d.onDuty():
		d.linked = false
	case relays:
		d.linked = d.keepRelays(d.rankedRelays(), circuit.PerDepot, 0, quiet)
	default:
		d.linked = len(d.roam(1, quiet, func() { d.pings.seekFar(d.chart.abroad()) })) > 0
	}
	if d.linked {
		d.dutyUntil = d.now + doorTenure
	}
	d.gather(relays)
	d.reportUp()
	d.tellChildren()
	d.tellOnward()
}

func newDoors(r *Relay) doors {
	return doors{Relay: r, below: map[node.Link]doorReport{}, told: map[node.Link]wire.Doors{}}
}

// forget drops what is known of links that have ended, and the reports that have not been renewed.
func (d *doors) forget() {
	if len(d.below)+len(d.told) == 0 {
		return
	}
	dependants := d.feed.SettledDependants()
	maps.DeleteFunc(d.told, func(link node.Link, _ wire.Doors) bool { return !slices.Contains(dependants, link) })
	maps.DeleteFunc(d.below, func(link node.Link, r doorReport) bool {
		return !slices.Contains(dependants, link) || d.reached(r.at+doorReportLife)
	})
}

// subtree returns the doors among this machine and those below it.
func (d *doors) subtree() (slots []uint32) {
	if d.linked {
		slots = append(slots, d.config.Slot)
	}
	for _, report := range d.below {
		slots = append(slots, report.slots...)
	}
	return d.lowest(slots)
}

func (d *doors) lowest(slots []uint32) []uint32 {
	slices.Sort(slots)
	slots = slices.DeleteFunc(slices.Compact(slots), d.chart.denied)
	return slots[:min(len(slots), wire.MaxDoors)]
}

// gather makes the list. Without relays, only a depot that nobody can dial wants doors: a signer's datagrams reach any other.
func (d *doors) gather(relays bool) {
	list, wanted := wire.Doors{Slots: d.subtree(), ShutIn: true}, false
	if d.head && !d.config.Direct {
		// A child that was left with a short list would never hear that it may stop trying.
		wanted = relays || d.reach == DialsOutOnly && len(d.far(true)) > 0 || len(d.told) > 0
		list.ShutIn = d.shutIn() && d.count(func(t *tie) bool { return (t.relays || t.replica()) && !t.untouched() && !t.held() }) == 0
	}
	for _, t := range d.ties {
		if t.doors != nil && t.wanted && t.live() {
			list.Slots, list.ShutIn, wanted = append(list.Slots, t.doors.Slots...), list.ShutIn && t.doors.ShutIn, true
		}
	}
	list.Slots = d.lowest(list.Slots)
	list.ShutIn = list.ShutIn && len(list.Slots) == 0
	if d.list = nil; wanted {
		d.list = &list
	}
}

// place counts the doors in lower slots, and reports whether the machine is on the list.
func (d *doors) place() (lower int, listed bool) {
	if d.list == nil {
		return 0, false
	}
	return slices.BinarySearch(d.list.Slots, d.config.Slot)
}

// leads reports whether the machine has been one of the first two doors for a while. Those must bring the depot its heads too.
func (d *doors) leads() bool {
	if lower, listed := d.place(); !listed || lower >= feed.Roots {
		d.leadsFrom = 0
	} else if d.leadsFrom == 0 {
		d.leadsFrom = d.now + detourTime + d.slack
	}
	return d.leadsFrom != 0 && d.reached(d.leadsFrom)
}

// onDuty reports whether the machine is to be a door if it can. It first catches up, so that a depot's start needs no more dials.
func (d *doors) onDuty() bool {
	lower, listed := d.place()
	switch {
	case !d.wasLevel || d.chart.height == 0 || lower == wire.MaxDoors || !d.listed():
		d.pace, d.dutyUntil = paceNone, 0
		return false
	case listed || d.chart.rank < wire.MaxDoors:
		return true
	}
	if next := paceOf(d.list); next != d.pace {
		d.pace, d.tryAt = next, d.now+d.turn(next)
	}
	if d.pace != paceNone && d.reached(d.tryAt) {
		d.dutyUntil = max(d.dutyUntil, d.now+doorTrial)
		d.tryAt = d.dutyUntil + d.turn(paceSlow)
	}
	return !d.reached(d.dutyUntil)
}

// turn returns how long a machine of a high rank waits. At the quicker paces each step doubles
// the ranks that have tried, so the wait is short even if most of them are off.
func (d *doors) turn(at pace) time.Duration {
	steps := math.Log2(float64(d.chart.rank) / wire.MaxDoors)
	switch at {
	case paceUrgent:
		return time.Duration(steps * float64(urgentStep))
	case paceRefill:
		return answerTime + d.slack + time.Duration(steps*float64(refillStep))
	default:
		return node.Jitter(d.env, doorTrial, 2*doorTrial*time.Duration(d.chart.rank))
	}
}

// reportUp repeats a report that names any door, since a parent would not notice that the machine has died.
func (d *doors) reportUp() {
	slots := d.subtree()
	for _, t := range d.ties {
		if t.below > 0 && t.answered && (!slices.Equal(slots, t.doorsBelow.slots) || len(slots) > 0 && d.reached(t.doorsBelow.at+doorReportEvery)) {
			t.doorsBelow = doorReport{slots, d.now}
			node.Send(t.link, &wire.DoorsBelow{Slots: slots})
			d.reached(d.now + doorReportEvery)
		}
	}
}

// tellChildren sends a full list only to those that are on it, or have had a shorter one.
func (d *doors) tellChildren() {
	if d.list == nil {
		return
	}
	for _, link := range d.feed.SettledDependants() {
		last, told := d.told[link]
		due := told || len(d.list.Slots) < wire.MaxDoors || len(d.below[link].slots) > 0
		if due && (!told || last.ShutIn != d.list.ShutIn || !slices.Equal(last.Slots, d.list.Slots)) && d.isChild(link) {
			d.told[link] = *d.list
			node.Send(link, d.list)
		}
	}
}

// isChild reports whether a standing link is from a higher machine of the depot.
func (r *Relay) isChild(link node.Link) bool {
	slot, member := access.Member(link)
	return member && slot > r.config.Slot && r.feed.Sight().Location(slot).Depot == r.depot
}

// reported takes a child's word.
func (d *doors) reported(child node.Link, m *wire.DoorsBelow) {
	if !slices.Contains(d.feed.SettledDependants(), child) || !d.isChild(child) {
		return
	}
	if !slices.Equal(d.below[child].slots, m.Slots) {
		d.repairIn(0)
	}
	d.below[child] = doorReport{m.Slots, d.env.Uptime()}
}

// heard takes a parent's word. Whatever has closed another door may have ended this one's links too, so it tests them.
func (d *doors) heard(parent *tie, m *wire.Doors) {
	if parent.below == 0 {
		return
	}
	closed := parent.doors != nil && len(m.Slots) < len(parent.doors.Slots)
	parent.doors = m
	for _, t := range d.ties {
		if closed && t.use == quiet {
			t.ping()
		}
	}
	d.repairIn(0)
}
