package relay

import (
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/node"
)

// A Need is something that a machine waits for, and that its standing links may be failing to bring.
// While a need lasts, the search guesses at sources, less and less often.
type Need int

// The needs.
const (
	// answers are those of a survey.
	answers Need = iota
	// entry is the roster's entry for a machine to which traffic waits: see Hurry.
	entry
	// bypass is a way past a parent that does not answer while traffic waits: see bypass.go.
	bypass
	// AnyHead is for a machine that may be far behind.
	AnyHead
	// OwnBlock is the block that holds the machine's own update.
	OwnBlock
	// OwnBlockInCrowd is the same during a burst of updates, when the next wave costs the uplink nothing more.
	OwnBlockInCrowd
	// Signers are wanted by a machine that has lost state.
	Signers
	// Release is news that would end a denial which holds up the machine's traffic.
	Release
	// Verdict is a server's word on a machine that a peer with a newer head will not serve. Only a server can prove its end, or knows its new admission.
	Verdict
	needs
)

// A pursuit says whom the search tries for one need.
type pursuit struct {
	// patience is how long the standing links get first.
	patience time.Duration
	// Each round tries so many machines of the fleet and of the depot, and perhaps every replica.
	anywhere, nearby int
	replicas         bool
}

var pursuits = [needs]pursuit{
	answers:         {anywhere: 2, nearby: 1}, // its own depot may be all that it can reach
	bypass:          {patience: moment},
	AnyHead:         {anywhere: 3},
	OwnBlock:        {patience: hedge, anywhere: 2, replicas: true},
	OwnBlockInCrowd: {patience: crowdedHedge * 3 / 2, anywhere: 2, replicas: true},
	Signers:         {anywhere: 2, replicas: true},
	Release:         {patience: DoubtAfter, anywhere: 1},
	Verdict:         {patience: moment, replicas: true},
}

// An urge is the state of one need.
type urge struct {
	active bool
	// It lasts until an uptime, and then for as long as waits reports true.
	until time.Duration
	waits func() bool
	// since is when it began, and due when its next round is.
	since, due time.Duration
}

// Urge says that the machine has a need now. The caller repeats that at least once a second for as long as it waits.
func (r *Relay) Urge(need Need) {
	r.search.begin(need).until = r.env.Uptime() + pingTime
}

// Seek says that the machine has a need, until waits reports false. The need starts afresh.
func (r *Relay) Seek(need Need, waits func() bool) {
	r.search.urges[need].active = false
	r.search.begin(need).waits = waits
}

func (s *search) begin(need Need) *urge {
	u, now := &s.urges[need], s.relay.env.Uptime()
	if !s.urged(need) {
		*u = urge{active: true, since: now, due: now + pursuits[need].patience}
		s.plan()
	}
	return u
}

func (s *search) urged(need Need) bool {
	u := &s.urges[need]
	return u.active && (s.relay.env.Uptime() < u.until || u.waits != nil && u.waits())
}

// pursue makes a round of guesses for a need, if one is due.
func (s *search) pursue(need Need) {
	r, u, how, now := s.relay, &s.urges[need], pursuits[need], s.relay.env.Uptime()
	u.active = s.urged(need)
	if !u.active || now < u.due {
		return
	}
	if need == entry && r.feed.State().Height() == 0 {
		u.due = now + node.Jitter(r.env, minRest, 2*minRest)
		s.knockAtReplica()
		return
	}
	pause := min(max(moment, how.patience, (now-u.since)/2), longRest/2)
	u.due = now + node.Jitter(r.env, pause, pause*3/2) + r.slack
	if need != answers && r.feed.Supplied() && need != Signers {
		return
	}
	if need == bypass {
		s.passParent()
	}
	if how.replicas {
		s.guessReplicas(Waiting, false)
	}
	for range how.anywhere {
		s.guess(Waiting, 0)
	}
	for range how.nearby {
		s.guess(Waiting, r.depot)
	}
}

// guess lists a random machine to which there is no link yet: of one depot, unless that is 0.
func (s *search) guess(why Origin, depot roster.Depot) {
	r := s.relay
	if slot, found := r.drawUnless(depot, func(e roster.Location) bool { return s.lists(e.Address.String()) }); found {
		entry := r.feed.State().Roster.Entry(slot)
		s.add(candidate{address: entry.Address.String(), permitted: entry.Depot == r.depot}, why, 0, nil)
	}
}

func (s *search) guessReplicas(why Origin, permitted bool) {
	for _, replica := range s.relay.replicas(int(s.relay.depot), 0) {
		if s.relay.find(replica.address) == nil {
			replica.permitted = permitted
			s.add(replica, why, 0, nil)
		}
	}
}

// Hurry is for a machine that has traffic for one that its roster lacks. It tries a stranger that
// claims more. With no roster at all, its depot may be as empty, so it also tries a replica and its neighbours.
func (r *Relay) Hurry() {
	r.Urge(entry)
	r.pings.pingNeighbours()
	r.pings.tryStranger()
}

func (t *tie) triesReplica() bool { return t.use == trial && t.replica() && t.question == nil }

// knockAtReplica lists a replica if it listens. Asking that costs it no handshake, and so needs no budget.
func (s *search) knockAtReplica() {
	r := s.relay
	useful := func() bool { return r.feed.State().Height() == 0 && r.count((*tie).triesReplica) == 0 }
	if !useful() {
		return
	}
	replica := r.anyReplica(0)
	r.env.Knock(replica.address, func(listening bool) {
		if listening {
			s.add(replica, Waiting, 0, useful)
		}
	})
}

// guessWhileStale is a round for a machine whose heads have stopped, where datagrams may be blocked. Roots try another replica. So do a few more
// of each depot if the replicas answer no ping, and a few of the fleet, which is all of one so small that every other machine may be stuck.
func (s *search) guessWhileStale(outside bool) {
	r := s.relay
	leaves := outside && r.among(firstRanks)
	if leaves {
		s.guess(routine, 0)
	}
	if r.head || !leaves {
		s.guess(routine, r.depot) // which may be all that it can reach
	}
	machines := int(r.feed.State().Summary.Machines)
	drawn := r.placing.answered
	if machines > 0 {
		drawn = r.head && r.rootAsks() || r.env.Rand().IntN(machines) < staleAskers
	}
	switch {
	case leaves && (drawn || r.feed.Starved()):
		s.add(r.otherReplica(), routine, 0, nil)
	case outside && machines > 0 && !r.head:
		s.add(r.otherReplica(), routine, pingTime, r.pings.wantsReplica)
	}
}

// otherReplica draws one that the machine does not follow, unless there is only that.
func (r *Relay) otherReplica() candidate {
	list := r.replicas(0, replicaBeat)
	if source := r.source(); source != nil && len(list) > 1 {
		list = slices.DeleteFunc(list, func(c candidate) bool { return c.address == source.address && c.key == source.key })
	}
	return list[r.env.Rand().IntN(len(list))]
}

// rootAsks reports whether a stale root tries another replica this time. Only those of very many small depots take turns.
func (r *Relay) rootAsks() bool {
	abroad := r.chart.abroad()
	return abroad.own >= smallDepot || abroad.depots <= staleDepots || r.env.Rand().IntN(abroad.depots) < staleDepots
}

const (
	// staleDepots is about how many small depots of a stale fleet try a replica each time, at most.
	staleDepots = 512
	// staleAskers is about how many of a stale fleet's other machines try a replica each time.
	staleAskers = 16
)

// among reports whether the machine goes outside its depot this time. Roots and the first n ranks do,
// and later ranks the more seldom the later they are, so that a depot of any size sends few.
func (r *Relay) among(n int) bool { return r.head || r.env.Rand().IntN(r.chart.rank+1) < n }

// firstRanks of a depot are the quickest to look outside it.
const firstRanks = 16

// rankWait is how much longer than those the machine gives the tree. A root that is only slow answers no question about permits either.
func (r *Relay) rankWait() (wait time.Duration) {
	for rank := r.chart.rank; rank >= firstRanks && !r.head && r.Presence() != Mobile; rank /= 8 {
		wait += hedge
	}
	return wait
}
