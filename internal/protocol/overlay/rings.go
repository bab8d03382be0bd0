package overlay

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A ring tells a machine that a call waits for it at a relay. It goes from the relay to the depot's roots, and then down the tree.
// The tree may be broken on the way, and an idle callee takes longer to notice that than a call may wait.
// So a machine that has the ring from the relay dials the callee itself if the tree seems not to deliver it.

const (
	// A machine passes a ring on once in ringLife, although it may come from both parents. It is shorter than a relay's pause between rings.
	ringLife = hedge / 2
	// One link may bring ringRate rings a second, after the first ringBurst.
	ringRate, ringBurst = 1000, 2000
	// maxShortcuts bounds the links that a machine has dialled to callees.
	maxShortcuts = 64
)

// rings is what a machine keeps for passing rings on.
type rings struct {
	// recent and older hold those of the last trialTime at least. Recent was begun at since.
	recent, older map[ringTopic]ringTimes
	since         time.Duration
	// shortcuts are by the callee's slot.
	shortcuts map[uint32]node.Link
	// byShortcut limits the rings that come on other machines' shortcuts.
	byShortcut *rate.Limiter
}

// A ringTopic is what all the rings for one call have in common, whichever relays they come from.
type ringTopic struct {
	callee uint32
	// call is zero for a call on links.
	call greeting.ID
}

func topicOf(message wire.Ringer) ringTopic {
	topic := ringTopic{callee: message.Route().Callee}
	if m, is := message.(*wire.DatagramRing); is && lane.TypeOf(m.Call) != 0 {
		topic.call = greeting.IDOf(m.Call)
	}
	return topic
}

// note reports whether a ring is new, and whether its call has been rung before.
func (s *rings) note(message wire.Ringer, now time.Duration) (isNew, again bool) {
	if age := now - s.since; s.recent == nil || age >= trialTime {
		s.older, s.recent, s.since = s.recent, map[ringTopic]ringTimes{}, now
		if age >= 2*trialTime {
			s.older = nil
		}
	}
	ring, topic := message.Route(), topicOf(message)
	recent, older := s.recent[topic], s.older[topic]
	if now < max(recent[ring], older[ring]) {
		return false, true
	}
	if recent == nil {
		s.recent[topic] = ringTimes{}
	}
	s.recent[topic][ring] = now + ringLife
	return true, recent != nil || older != nil
}

// ringTimes holds the uptime until which each ring counts as a copy.
type ringTimes map[wire.Ring]time.Duration

// allowRing takes one ring from a limiter, which it makes at the first use.
func (r *Member) allowRing(limiter **rate.Limiter) bool {
	if *limiter == nil {
		*limiter = rate.NewLimiter(ringRate, ringBurst)
	}
	return (*limiter).AllowN(r.clock().Add(time.Hour), 1)
}

// rung takes a ring from a link that this machine has dialled.
func (r *Member) rung(from *tie, ring wire.Ringer) {
	if _, member := access.Member(from.link); member && r.allowRing(&from.rings) {
		r.passRing(ring, from.relays)
	}
}

// RungDirectly takes a ring for this machine from a link that another machine of the depot has dialled.
func (r *Member) RungDirectly(link node.Link, ring wire.Ringer) {
	slot, member := access.Member(link)
	if member && r.feed.Sight().Entry(slot).Depot == r.depot && r.is(ring.Route().Callee) && r.allowRing(&r.rings.byShortcut) {
		r.passRing(ring, false)
	}
}

// Ring takes a ring from a relay that is this machine itself.
func (r *Member) Ring(message wire.Ringer) { r.passRing(message, true) }

// passRing takes a ring for this machine, or passes it down the tree: to the callee if that has a link
// here, and otherwise to the machines that have others below them. So no other leaf hears of it.
func (r *Member) passRing(message wire.Ringer, fromRelay bool) {
	head, ring := r.feed.Sight(), message.Route()
	if _, named := circuit.Named(head, ring.Relay); !named || r.stopped {
		return
	}
	isNew, again := r.rings.note(message, r.env.Uptime())
	if isNew && r.is(ring.Callee) && r.config.Rung != nil {
		r.config.Rung(message)
	}
	if !isNew || r.is(ring.Callee) || head.Entry(ring.Callee).Depot != r.depot {
		return
	}
	var direct, between []node.Link
	for _, link := range r.feed.Dependants() {
		switch slot, member := access.Member(link); {
		case member && slot == ring.Callee:
			direct = append(direct, link)
		case member && slot > r.config.Slot && slot < ring.Callee && head.Entry(slot).Depot == r.depot && r.hasBrood(slot):
			between = append(between, link)
		}
	}
	if len(direct) == 0 {
		direct = between
		isParent := r.count(func(t *tie) bool { return t.leadsUp() && t.slot == ring.Callee }) > 0 // and so has links to the relays too
		if fromRelay && (again || len(between) == 0 && !isParent) {
			r.sendByShortcut(ring.Callee, message)
		}
	}
	for _, link := range direct {
		node.Send(link, message)
	}
}

// hasBrood reports whether a machine of the depot has others below it in the tree.
func (r *Member) hasBrood(slot uint32) bool {
	mates := r.chart.members()
	rank, _ := slices.BinarySearch(mates, slot)
	first, end := feed.Brood(rank)
	return first < min(end, len(mates))
}

// sendByShortcut sends a ring on a link to the callee's own address. The link lasts for one trialTime.
func (r *Member) sendByShortcut(callee uint32, ring wire.Ringer) {
	s := &r.rings
	if s.shortcuts == nil {
		s.shortcuts = map[uint32]node.Link{}
	}
	if s.shortcuts[callee] == nil {
		if len(s.shortcuts) >= maxShortcuts {
			return
		}
		end := shortcut{s, callee}
		link := r.env.Dial(r.feed.Sight().Entry(callee).Address.String(), trust.PublicKey{}, end)
		s.shortcuts[callee] = link
		r.env.After(trialTime, func() {
			link.Close()
			end.Closed(link, nil)
		})
	}
	node.Send(s.shortcuts[callee], ring)
}

// A shortcut handles the events of such a link.
type shortcut struct {
	rings  *rings
	callee uint32
}

func (shortcut) Opened(node.Link)                 {}
func (shortcut) Received(node.Link, wire.Message) {}

func (s shortcut) Closed(link node.Link, _ error) {
	if s.rings.shortcuts[s.callee] == link {
		delete(s.rings.shortcuts, s.callee)
	}
}
