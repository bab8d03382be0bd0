package replica

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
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
	// Ready is set if an update submitted here can be sealed and acknowledged now.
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

	// Storing counts the Replicas that it hears and that can store, itself included.
	Storing, Replicas int
	// Override is the replicas that it works with in place of the log's.
	Override []trust.Coordinator
	// Twins are the addresses of hosts that run the key of a replica that is running elsewhere. They are not heard.
	Twins []string

	// Signers are those that it hears and that can vote, Votes is their weight, and Quorum
	// is the weight that a seal needs.
	Signers []trust.SignerID
	Votes   int
	Quorum  int
	// Unable are those that it hears and that cannot vote.
	Unable []trust.SignerID
	// Starting are the signers that wait for machines before they vote.
	Starting []trust.SignerID

	// Releases holds its own and those of the servers that it is linked to, by link key.
	Releases map[trust.PublicKey]wire.Release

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
		Waiting: r.trouble(), Storing: r.storers(), Replicas: len(r.members), Twins: r.links.twins(), Quorum: head.Authority().Quorum(),
		Links: len(r.links.conns), Pending: len(r.pool.byHash), Counts: r.counts, Starting: r.starters(),
	}
	s.Incarnation, s.Term = r.group.Term()
	s.Signers, s.Unable = r.heardSigners()
	s.Votes, s.Ready = r.votesOf(s.Signers), s.Waiting == ""
	s.Releases = map[trust.PublicKey]wire.Release{r.cfg.Key: r.cfg.Release}
	for _, c := range r.links.named {
		if c.running != nil {
			s.Releases[c.key] = c.running.Release
		}
	}
	if r.replacing() {
		s.Override = r.members
	}
	return s
}
