package relay

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A candidate is somewhere to dial.
type candidate struct {
	address string
	// key is a replica's, and zero for a machine.
	key trust.PublicKey
	// beat is what is asked of it when it is followed. A trial without one only evens out heads and denials.
	beat uint8
	// near marks a parent in the depot, and far a machine that was drawn from outside it. Slot is theirs.
	near, far bool
	slot      uint32
	// relays marks one that the log names as a relay. Slot is its own.
	relays bool
	// below, if set, is the slot that a parent's must be lower than, or the tree could close into a ring.
	below uint32
	// newcomer marks a machine that a signer welcomes.
	newcomer bool
	// hail is set for a peer that is visited because of one.
	hail *hail
	// patient marks one that is known to be running, perhaps at a long round trip. Each step of its handshake has longestRoundTrip.
	// Quick says that it has answered a ping within pingTime.
	patient, quick bool
	// origin is set for a lead of the search.
	origin Origin
	// permitted marks a lead that needs no permit of the uplink's owner.
	permitted bool
	// question, if set, is sent in place of starting the feed.
	question wire.Message
}

func (c candidate) replica() bool { return c.key != trust.PublicKey{} }

type failure struct {
	at    time.Duration
	count int
	// luck, from a half to one, scales the rest that follows.
	luck float64
	// busy says that the dial was shed. Even a depot without a replica then rests for up to orphanRest.
	busy bool
}

// Links are the links that a node has dialled for its feed. One loop repairs them: it asks which
// are wanted, dials those that are missing, and closes those that are dead or of no use.
type Links struct {
	env   node.Env
	feed  *feed.Feed
	owner owner

	ties []*tie
	// bringing is the one whose message the feed is being given.
	bringing *tie
	failures map[string]failure
	// resolved is where each replica's address has last led, for pinging one that goes by a name.
	resolved map[string]netip.AddrPort
	// slowness is how long the replicas took to name the parents of a machine without a roster.
	slowness time.Duration
	// searchBegan and roundAt pace the search for far machines.
	searchBegan, roundAt time.Duration
	farAlive             int
	// urgent, if set, reports whether that search is not to thin out.
	urgent func() bool
	// pulse asks a tie that roams for a sign of life.
	pulse func(*tie)
	// hostHas is Config.HostHas.
	hostHas func(netip.Addr) bool

	// slack is added to every wait for another node while this one's own timers are late.
	slack, slackUntil time.Duration

	started, askLinksAt time.Duration
	now, due            time.Duration // of the current pass, and of the next
	timer               node.Timer
	stopped             bool
}

// An owner decides what Links are for.
type owner interface {
	// choose calls keep and roam for the links that are wanted now.
	choose()
	received(*tie, wire.Message)
	// is reports whether a slot is the node's own.
	is(slot uint32) bool
}

// repair is the loop's one pass. It runs when something has changed, or a time that it waits for has come.
func (l *Links) repair() {
	if l.stopped {
		return
	}
	l.now = l.env.Uptime()
	l.due = l.now + longRest
	for _, t := range slices.Clone(l.ties) {
		t.wanted = false
		t.watch()
	}
	l.owner.choose()
	for _, t := range slices.Clone(l.ties) {
		t.judge()
	}
	maps.DeleteFunc(l.failures, func(_ string, f failure) bool { return l.now-f.at > 4*longRest })
	l.repairIn(l.due - l.now)
}

func (l *Links) repairIn(d time.Duration) {
	if l.timer != nil {
		l.timer.Stop()
	}
	due := l.env.Uptime() + d
	l.timer = l.env.After(d, func() {
		now := l.env.Uptime()
		if slack := min(lateFactor*(now-due), crowdedHedge); slack > l.slack || now > l.slackUntil {
			l.slack, l.slackUntil = slack, now+crowdedHedge
		}
		l.repair()
	})
}

// reached reports whether a time has come. If not, there will be a pass when it has.
func (l *Links) reached(at time.Duration) bool {
	if at > l.now {
		l.due = min(l.due, at)
	}
	return at <= l.now
}

// keep wants the first n candidates that are alive, and follows the first of those if told to.
// While the host is crowded, a node that has a source dials no more. It dials one at a time, and keeps a worse link until a better one has answered.
func (l *Links) keep(list []candidate, n int, first use, maxRest time.Duration) (live []*tie, dialling bool) {
	for _, c := range list {
		if len(live) == n {
			break
		}
		t := l.find(c.address)
		if t == nil && !dialling && l.rested(c.address, maxRest) {
			if dialling = l.slack > crowdedSlack && l.count((*tie).supplies) > 0 && !l.reached(l.slackUntil); !dialling {
				t = l.dial(c)
			}
		}
		if t == nil || slices.Contains(live, t) || !t.becomes(c) { // two sites of a depot may use the same addresses
			continue
		}
		if first == quiet && t.inFeed() && !t.wanted && !t.neverQuiet {
			t.close()
			t = l.dial(c)
		}
		t.wanted = true
		if first == followed && l.feed.Outdated(t.link) {
			t.put(spare, false) // it brings denials, and no blocks
			continue
		}
		switch {
		case first == quiet && t.inFeed(): // it does as it is
		case len(live) == 0:
			t.put(first, false)
		default:
			t.put(spare, first == followed)
		}
		if t.live() {
			live = append(live, t)
		} else if !t.answered && !t.stillAway() && !l.reached(t.overdue()+l.slack) {
			dialling = true
		} else if t.answered && t.near && l.count((*tie).leadsUp) > 0 {
			dialling = true // the other parent covers until this one speaks again or is closed
		}
	}
	return live, dialling
}

// roam is keep for machines that are drawn at random, of which most may be off or behind NAT.
// While too few are alive it calls search now and then, which is to dial more.
func (l *Links) roam(n int, first use, search func()) (live []*tie) {
	for _, t := range l.ties { // a link to one that has gone may last as a trial, but takes no other's place
		t.far = t.far && l.feed.Furthest().Roster.Entry(t.slot).Occupied()
	}
	had := l.farAlive
	if l.farAlive = len(l.far(true)); l.farAlive >= n || l.farAlive < had {
		l.searchBegan = l.now
	}
	if l.farAlive < n && l.reached(l.nextRound()) {
		l.roundAt = max(l.now, 1)
		if l.reached(l.nextRound()); l.count(func(t *tie) bool { return t.far && t.slow() }) == 0 {
			search()
		}
	}
	live, _ = l.keep(slices.Concat(l.far(true), l.far(false)), n, first, longRest)
	return live
}

func (l *Links) nextRound() time.Duration {
	if l.roundAt == 0 {
		return 0
	}
	if l.urgent != nil && l.urgent() {
		return l.roundAt + searchRound + l.slack
	}
	return l.roundAt + min(max(searchRound, (l.roundAt-l.searchBegan)/4), longRest) + l.slack
}

// far lists the far machines that are still in the roster, and are alive or not.
func (l *Links) far(live bool) (list []candidate) {
	for _, t := range l.ties {
		if t.far && t.live() == live && l.feed.Furthest().Roster.Entry(t.slot).Occupied() {
			list = append(list, t.candidate)
		}
	}
	return list
}

// dialFar adds a candidate for roam.
func (l *Links) dialFar(slot uint32) {
	if entry := l.feed.Furthest().Roster.Entry(slot); entry.Occupied() && l.rested(entry.Address.String(), longRest) {
		t := l.find(entry.Address.String())
		if t == nil {
			t = l.dial(candidate{address: entry.Address.String()})
		}
		t.far, t.slot, t.beat = true, slot, machineBeat
	}
}

func (l *Links) find(address string) *tie {
	if i := slices.IndexFunc(l.ties, func(t *tie) bool {
		return t.address == address && t.health < suspect && (t.question == nil || t.trialEnd == 0)
	}); i >= 0 {
		return l.ties[i]
	}
	return nil
}

func (l *Links) count(match func(*tie) bool) (n int) {
	for _, t := range l.ties {
		if match(t) {
			n++
		}
	}
	return n
}

func (l *Links) rested(address string, maxRest time.Duration) bool {
	f, failed := l.failures[address]
	if f.busy {
		maxRest = max(maxRest, orphanRest)
	}
	return !failed || l.reached(f.at+time.Duration(f.luck*float64(min(minRest<<min(f.count-1, 10), maxRest))))
}

func (l *Links) dial(to candidate) *tie {
	wait := hedge
	if l.feed.State().Height() == 0 {
		if to.replica() {
			wait *= 2
		}
		wait = max(wait, l.slowness)
	}
	wait = min(wait*time.Duration(1+l.count((*tie).slow)), crowdedHedge)
	now := l.env.Uptime()
	t := &tie{candidate: to, links: l, since: now, usefulAt: now, hedge: node.Jitter(l.env, wait, 2*wait)}
	dial := func() { t.link, l.ties = l.env.Dial(to.address, to.key, t), append(l.ties, t) }
	if to.patient {
		l.env.Patiently(dial)
	} else {
		dial()
	}
	if to.question != nil {
		node.Send(t.link, to.question)
	}
	return t
}

// Patience is how much longer than usual the standing links get to bring news, because this node or one of them is slow.
func (l *Links) Patience() time.Duration {
	if l.count(func(t *tie) bool { return t.wanted && t.live() && t.heard() < t.slowUntil }) > 0 {
		return crowdedHedge
	}
	return l.slack
}

// doubt asks every link for a sign of life, because news has come another way.
func (l *Links) doubt() {
	for _, t := range l.ties {
		t.challenge()
	}
	l.repairIn(0)
}

// AskLinks asks the links that the node keeps whether they have a head or a denial that it lacks.
func (l *Links) AskLinks() {
	if now := l.env.Uptime(); now >= l.askLinksAt {
		l.askLinksAt = now + pingTime
		for _, t := range l.ties {
			if t.answered {
				l.feed.Compare(t.link)
			}
		}
		l.doubt()
	}
}

// Stop closes the links.
func (l *Links) Stop() {
	l.stopped = true
	l.closeAll()
}

func (l *Links) closeAll() {
	for len(l.ties) > 0 {
		l.ties[0].close()
	}
}

// Source returns the link that the node follows, or nil.
func (l *Links) Source() node.Link {
	if t := l.source(); t != nil {
		return t.link
	}
	return nil
}

// source prefers a replica, which a head follows beside its parent.
func (l *Links) source() (found *tie) {
	for _, t := range l.ties {
		if t.use == followed && t.wanted && t.live() && (found == nil || t.replica()) {
			found = t
		}
	}
	return found
}

// try dials a link that nobody wants yet.
func (l *Links) try(to candidate) {
	if l.stopped {
		return
	}
	t := l.dial(to)
	if t.trialEnd = t.since + trialTime; to.question == nil {
		l.feed.Far(t.link)
		l.feed.Follow(t.link, to.beat)
	}
	l.repairIn(0)
}

// Try has a signer even out heads and denials with the machine at an address.
func (l *Links) Try(address netip.AddrPort) { l.try(candidate{address: address.String()}) }

// draw returns a random machine that has not been dialled: of one depot, unless that is 0.
func (l *Links) draw(depot roster.Depot) (slot uint32, found bool) {
	return l.drawUnless(depot, func(roster.Location) bool { return false })
}

func (l *Links) drawUnless(depot roster.Depot, unfit func(roster.Location) bool) (slot uint32, found bool) {
	table := l.feed.Furthest().Roster
	// A few draws nearly always do. The walk is for one depot, or a roster that is mostly vacant.
	const draws = 8
	for try := uint32(0); table.Slots() > 0 && try < draws+table.Slots(); try++ {
		if slot = (slot + 1) % table.Slots(); try < draws {
			slot = l.env.Rand().Uint32N(table.Slots())
		}
		entry := table.Location(slot)
		if entry.Occupied() && (depot == 0 || entry.Depot == depot) && !l.owner.is(slot) && !unfit(entry) && l.find(entry.Address.String()) == nil {
			return slot, true
		}
	}
	return 0, false
}
