package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// A server counts only if it can vote or store now, and a replica is healthy only if a change can be
// sealed now. Each server says whether it can. Whatever that word misses shows as work that stands still.
const (
	// stallTicks is how long a block may wait for its seal, or then for a majority's disks.
	stallTicks = 10 * ticksPerSecond
	// restTicks is how long a replica that failed to get a block sealed leaves that to the others.
	restTicks = 3 * stallTicks
	// carryTicks is how long frames on the signers' lines excuse their silence, since a liar can drip one for ever.
	carryTicks, mostDoublings = 6 * stallTicks, 6

	lagTicks    = int(wire.HealthyLag / tickInterval)
	healthTicks = int(wire.HealthInterval / tickInterval)
	probeTicks  = int(ledger.ProbeInterval / tickInterval)
)

// health is what the replica has seen of the work's progress.
type health struct {
	// unsealed counts the ticks for which the next block has been under way. A follower takes its leader's count, so the next leader goes on from it.
	unsealed int
	// resting counts down after a reign that the signers would not follow.
	resting int
	// gaveUp counts such reigns at this height. Each doubles carryTicks, so any honest transfer comes to fit.
	gaveUp int
	// unsaved counts the ticks for which a majority has not been known to hold the height owed.
	unsaved int
	owed    uint64
	// lagging counts the ticks for which its disk has lacked the height chased, which it knows to be sealed.
	lagging int
	chased  uint64
	well    bool // at the last tick
}

func (r *Replica) tickHealth() {
	h := &r.health
	if r.ticks%probeTicks == 0 {
		r.ledger.Probe()
	}
	if h.unsaved++; r.group.Durable() >= h.owed {
		h.unsaved, h.owed = 0, r.head().Height()
	}
	sealed := r.group.Committed()
	if shown := r.feed.Shown(); shown != nil {
		sealed = max(sealed, shown.Height())
	}
	ofAnotherBranch := h.chased > max(sealed, r.head().Height())
	if h.lagging++; r.ledger.Stored() >= h.chased || ofAnotherBranch {
		h.lagging, h.chased = 0, sealed
	}
	switch g, leader := r.reign, r.links.linkTo(r.group.Leader()); {
	case g != nil && g.driver.Busy():
		h.unsealed++
	case g != nil && g.caughtUp && !g.posted:
		h.unsealed = 0
	case g == nil && leader != nil:
		h.unsealed = int(leader.health.Unsealed) * ticksPerSecond
	}
	if h.resting = max(h.resting-1, 0); r.reign != nil && r.reign.ignored >= stallTicks {
		if h.resting == 0 {
			h.gaveUp = min(h.gaveUp+1, mostDoublings)
		}
		h.resting = restTicks
	}
	r.group.SetCanSeal(r.hasQuorum() && r.ledger.Hung() == nil && h.resting == 0 && !r.lacksStorers())
	h.well = r.trouble() == ""
	r.tellHealth(r.links.named...)
}

// tellHealth tells each server that has not had this word, and now and then all. The first word comes with the replica's release.
func (r *Replica) tellHealth(to ...*conn) {
	voters, idlers := r.heardSigners()
	frame := wire.Encode(&wire.Health{Unable: r.ledger.Hung() != nil, Trouble: clipped(r.trouble()), Leaderless: r.leaderAddress() == "",
		Unsealed: uint8(min(r.health.unsealed, restTicks) / ticksPerSecond), Voters: voters, Idlers: idlers})
	standby := wire.Encode(r.links.standbyKeys())
	for _, c := range to {
		if c.role == roleSigner && !bytes.Equal(c.toldStandby, standby) {
			c.toldStandby = standby
			c.link.SendFirst(standby)
		}
		if c.told == nil {
			c.link.SendFirst(wire.Encode(&wire.Running{Release: r.cfg.Release, Rules: trust.Rules, Signature: wire.HeedsSuspects}))
		}
		if r.ticks%healthTicks == 0 || !bytes.Equal(c.told, frame) {
			c.told = frame
			c.link.SendFirst(frame)
		}
	}
}

func (r *Replica) heardHealth(from *conn, m *wire.Health) {
	recovered := from.health.Unable && !m.Unable
	from.health, from.healthAt = *m, r.env.Uptime()
	if from.role == roleSigner && !m.Unable {
		r.joins.noteWell(from.signer, from.healthAt)
	}
	if from.role == roleStranger {
		r.links.noteStandby(from)
	}
	if recovered && from.role == roleSigner && r.reign != nil {
		r.reign.signerLinked(from.signer)
	}
}

// heardSigners lists, in order, the signers that were heard lately and can vote, and those that cannot.
func (r *Replica) heardSigners() (voters, idlers []trust.SignerID) {
	starting := r.starters()
	for _, c := range r.links.named {
		switch {
		case c.role != roleSigner || !r.links.hears(c) || c != r.links.linkTo(c.key):
		case c.health.Unable || r.outdated(c) || slices.Contains(starting, c.signer):
			idlers = append(idlers, c.signer)
		default:
			voters = append(voters, c.signer)
		}
	}
	slices.Sort(voters)
	slices.Sort(idlers)
	return voters, idlers
}

func (r *Replica) hasQuorum() bool {
	voters, _ := r.heardSigners()
	return r.votesOf(voters) >= r.head().Authority().Quorum()
}

func (r *Replica) votesOf(ids []trust.SignerID) (votes int) {
	for _, id := range ids {
		votes += r.head().Authority().Weight(id)
	}
	return votes
}

// storers counts the replicas that were heard lately and can store, this one included.
func (r *Replica) storers() (count int) {
	for _, member := range r.members {
		c := r.links.linkTo(member.Key)
		if member.Key == r.cfg.Key && r.ledger.Hung() == nil || c != nil && r.links.hears(c) && !c.health.Unable && !r.parted(c) && !r.outdated(c) {
			count++
		}
	}
	return count
}

// lacksStorers reports whether a replica that says that it cannot store is needed for a majority. Such a one still
// answers a leader's heartbeats, so Raft would never depose that.
func (r *Replica) lacksStorers() bool {
	unable := func(c *conn) bool { return c.role == roleReplica && c.health.Unable }
	return 2*r.storers() <= len(r.members) && slices.ContainsFunc(r.links.named, unable)
}

// trouble says why an update submitted here cannot be sealed and acknowledged now, if so.
func (r *Replica) trouble() string {
	height, leader := r.head().Height(), r.links.linkTo(r.group.Leader())
	keepsUp := r.health.well && r.health.lagging < lagTicks
	switch {
	case !r.group.IsMember(r.cfg.Key):
		return fmt.Sprintf("the authority at height %d does not list this replica's key", height)
	case r.loading():
		return "loading the directory"
	case r.ledger.Hung() != nil:
		return "its disk hangs: " + r.ledger.Hung().Error()
	case r.feed.Shown() != nil && !keepsUp:
		return fmt.Sprintf("height %d is sealed, and it is looking for the blocks above its own, %d", r.feed.Shown().Height(), height)
	case r.leaderAddress() == "":
		return "no leader: that needs a majority of the replicas" + r.otherBranches()
	case !r.hasQuorum():
		return r.lackOfVotes()
	case r.reign != nil && 2*r.storers() <= len(r.members):
		return fmt.Sprintf("%d of the %d replicas can store a block, and a receipt needs a majority", r.storers(), len(r.members))
	case r.reign != nil && !r.reign.caughtUp && r.reign.roll.Parted(r.head()):
		return "its log is on another branch than the signers'"
	case r.reign != nil && !r.reign.caughtUp:
		return "catching up with the signers, or waiting for them to catch up"
	case !r.isKept() && r.bridge.AwaitsProof():
		return "another node may have more of the log"
	case leader != nil && leader.health.Trouble != "":
		return "at the leader: " + leader.health.Trouble
	case r.group.Behind() && !keepsUp:
		return "catching up with the leader"
	case r.health.unsealed >= stallTicks:
		return fmt.Sprintf("block %d has waited over %v for its seal", height+1, time.Duration(stallTicks)*tickInterval)
	case r.health.unsaved >= stallTicks:
		return fmt.Sprintf("block %d has waited over %v for the disks of a majority of the replicas", r.health.owed, time.Duration(stallTicks)*tickInterval)
	}
	return ""
}

func (r *Replica) lackOfVotes() string {
	voters, idlers := r.heardSigners()
	votes, linked, quorum := r.votesOf(voters), r.votesOf(voters)+r.votesOf(idlers), r.head().Authority().Quorum()
	switch {
	case linked < quorum:
		return fmt.Sprintf("signers with %d votes are linked, and a seal needs %d", linked, quorum)
	case votes+r.votesOf(r.starters()) >= quorum:
		return "signers have just started, and wait for machines before they vote"
	}
	return fmt.Sprintf("signers with %d votes can vote, and a seal needs %d; the others that are linked are catching up, or their disks take no writes", votes, quorum)
}
