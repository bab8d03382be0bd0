package replica

import (
	"fmt"

	"meshlock/internal/core/trust"
)

// Counts are totals since the replica started.
type Counts struct {
	Elections uint64 // leaders that it has seen elected
	Blocks    uint64 // that it had sealed as leader
	Beacons   uint64
	Receipts  uint64
	Refusals  uint64
	Pushbacks uint64
}

// Status is a replica's account of itself.
type Status struct {
	// Ready is set if an update submitted here can be sealed and acknowledged.
	// Otherwise Waiting says what is missing.
	Ready   bool
	Waiting string

	Leader bool
	// LeaderName is the leader's address in the authority, if there is a leader.
	LeaderName  string
	Incarnation uint64
	Term        uint64
	RaftEntries int

	Height uint64
	Head   trust.Hash
	Epoch  uint32
	// Durable is the height that a majority of replicas is known to have on disk.
	Durable uint64

	// Signers are those that it hears, Votes is their weight, and Quorum is the
	// weight that a seal needs.
	Signers []trust.SignerID
	Votes   int
	Quorum  int
	// Starting are the signers that wait for machines before they vote.
	Starting []trust.SignerID

	Links   int
	Pending int // updates without a receipt yet
	Counts
}

// Status reports on the replica.
func (r *Replica) Status() Status {
	head := r.head()
	s := Status{
		Leader: r.group.Leading(), LeaderName: r.leaderAddress(), RaftEntries: r.group.LogLength(),
		Height: head.Height(), Head: head.Head().Hash, Epoch: r.epoch, Durable: r.group.Durable(),
		Signers: r.links.reachableSigners(), Votes: r.links.signerVotes(), Quorum: head.Authority().Quorum(),
		Links: len(r.links.conns), Pending: len(r.pool.byHash), Counts: r.counts, Starting: r.starters(),
	}
	s.Incarnation, s.Term = r.group.Term()
	switch {
	case !r.group.IsMember(r.cfg.Key):
		s.Waiting = fmt.Sprintf("the authority at height %d does not list this replica's key", s.Height)
	case r.loading():
		s.Waiting = "loading the directory"
	case r.feed.Shown() != nil:
		s.Waiting = fmt.Sprintf("height %d is sealed, and it is looking for the blocks above its own, %d", r.feed.Shown().Height(), s.Height)
	case s.LeaderName == "":
		s.Waiting = "no leader: that needs a majority of the replicas"
	case s.Votes < s.Quorum:
		s.Waiting = fmt.Sprintf("signers with %d votes are linked, and a seal needs %d", s.Votes, s.Quorum)
	case s.Votes-r.votesOf(s.Starting) < s.Quorum:
		s.Waiting = "signers have just started, and wait for machines before they vote"
	case r.reign != nil && !r.reign.caughtUp:
		s.Waiting = "catching up with the signers, or waiting for them to catch up"
	case !r.isKept() && r.bridge.AwaitsProof():
		s.Waiting = "another node may have more of the log"
	case r.group.Behind():
		s.Waiting = "catching up with the leader"
	default:
		s.Ready = true
	}
	return s
}
