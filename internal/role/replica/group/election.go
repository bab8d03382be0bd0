package group

import "time"

// Time is counted in ticks and not read from the clock. A replica that was
// itself frozen or starved has then seen little time pass, and reads its
// leader's waiting heartbeats before it would give up on them.
const (
	tickInterval  = 50 * time.Millisecond
	presenceTicks = 2  // between announcements, and between Raft's heartbeats
	silenceTicks  = 12 // after which a replica is taken for dead
	deferTicks    = 10 // for which a replica gives way to a fitter one
	diskTicks     = 5  // after which a disk that lacks a block is slow
	slowTicks     = 3  // for which a leader with a slow disk must know a quicker one
	quorumTicks   = 20 // after which a leader that hears no majority steps down
	stuckTicks    = 60 // for which a leader that cannot seal is left to hand over by itself; more than any round trip
	maxBallots    = 6  // after which a vote is given no more time than the last, 3 to 10 s
)

// election is the timer that Raft would keep itself. The library draws its
// timeouts from a process-wide random source, which no seed can replay, so only
// a leader is ever ticked.
type election struct {
	ticks    int
	wait     int    // ticks until the next step towards an election
	attempts int    // campaigns since the leader last changed
	ballots  int    // those of them that got as far as a vote
	stood    uint64 // the term of the last
	voting   int    // ticks for which that vote has gone on
	led      int    // Raft's ticks since
	deferred bool   // has given way once
	outdone  int    // ticks for which this leader has known a fitter replica
	stuck    int    // ticks for which the leader that this one follows has said that it cannot seal
}

func (g *Group) tick() {
	g.env.After(tickInterval, g.tick)
	for _, p := range g.peers {
		if p.alive == 1 && p.Leading && g.election.deferred {
			g.expectElection() // the leader that it gave way to has fallen silent
		}
		p.alive = max(p.alive-1, 0)
	}
	copy(g.verified[1:], g.verified[:])
	if g.election.ticks++; g.election.ticks%presenceTicks == 0 {
		g.announce()
	}
	if g.current != nil && g.current.leading() {
		g.tickLeader()
		return
	}
	if leader := g.peer(g.Leader()); leader != nil && !leader.CanSeal {
		g.election.stuck++
	} else {
		g.election.stuck = 0
	}
	if g.current != nil && g.current.candidacy() != 0 {
		g.election.voting++
	}
	if g.election.wait--; g.election.wait <= 0 {
		g.timeOut()
	}
}

// leaderPace is the ticks to each of Raft's. A leader steps down unless a majority answers within quorumTicks
// of those, and the first answers take as long as the votes did. Heartbeats must still beat silenceTicks.
func (e *election) leaderPace() int {
	if e.led >= quorumTicks {
		return 1
	}
	return min(1+2*e.voting/quorumTicks, silenceTicks/presenceTicks-1)
}

func (g *Group) tickLeader() {
	if g.election.ticks%g.election.leaderPace() == 0 {
		g.current.tick()
		g.election.led++
	}
	g.expectLeader()
	g.flushSoon()
	fitter, patience := g.fitterPeer(), deferTicks
	if g.height < g.verified[diskTicks] {
		patience = slowTicks
	}
	if fitter == nil {
		g.election.outdone = 0
	} else if g.election.outdone++; g.election.outdone%patience == 0 {
		g.current.handOver(g.raftID(fitter.key))
	}
}

// fitterPeer returns a running replica that would lead better: its ledger is
// longer, its disk keeps up and this one's does not, or it alone reaches a quorum of signers.
func (g *Group) fitterPeer() *peer {
	due := g.verified[diskTicks]
	for _, p := range g.peers {
		if p.alive == 0 {
			continue
		}
		ahead := p.Height > max(g.height, g.verified[0]) || g.height < due && p.Height >= due
		if p.CanSeal == g.canSeal && ahead || p.CanSeal && !g.canSeal && p.Height >= g.height {
			return p
		}
	}
	return nil
}

// relayLead takes the lead from a replica that cannot seal, to hand it to one that can and does not hear that leader.
// A vote would not do: cut off from the leader, the other lacks Raft's entries. A new incarnation has none.
func (g *Group) relayLead(to *peer) {
	if g.election.stuck >= stuckTicks && to.CanSeal && to.Height >= g.height {
		g.found()
	}
}

func (g *Group) peerLeads() bool {
	for _, p := range g.peers {
		if p.alive > 0 && p.Leading {
			return true
		}
	}
	return false
}

func (g *Group) timeOut() {
	switch {
	case g.current != nil && g.reported != leadership{}:
		g.forgetLeader()
	case !g.election.deferred && (g.fitterPeer() != nil || g.peerLeads()):
		g.election.deferred, g.election.wait = true, deferTicks
	case g.outgrown():
		g.expectElection()
		g.found()
	default:
		g.campaign()
	}
}

// expectLeader puts off any election while a leader or a candidate is heard.
func (g *Group) expectLeader() { g.election.wait, g.election.deferred = silenceTicks, false }

// expectElection lets the running replicas stand in turn, in the authority's
// order, so that they do not split the vote. Only retries wait at random.
func (g *Group) expectElection() {
	g.election.wait = 1
	for _, p := range g.peers {
		if p.alive > presenceTicks && g.raftID(p.key) < g.raftID(g.cfg.Key) {
			g.election.wait += 2
		}
	}
}

// forgetLeader frees this replica to vote for another. It disturbs nobody: a
// pre-vote fails as long as a majority still hears the leader.
func (g *Group) forgetLeader() {
	if g.current != nil {
		g.current.forgetLeader()
		g.expectElection()
		g.flushSoon()
	}
}

// campaign stands for election. It begins with a pre-vote, whose answers still count in a later attempt.
func (g *Group) campaign() {
	g.current.campaign()
	g.election.attempts = min(g.election.attempts+1, silenceTicks)
	g.election.wait = 1 + g.election.attempts + g.env.Rand().IntN(4)
	g.flushSoon()
}

// awaitVotes follows a pre-vote that is won. The next campaign would abandon the vote,
// so each vote is given twice the time of the last, for replicas that are far apart. Most of it is random, to part two that split the vote.
func (g *Group) awaitVotes() {
	if e := &g.election; g.current != nil && g.current.candidacy() > e.stood {
		e.stood, e.ballots = g.current.candidacy(), min(e.ballots+1, maxBallots)
		e.voting, e.led = 0, 0
		e.wait = max(e.wait, 1<<e.ballots+g.env.Rand().IntN(2<<e.ballots))
	}
}
