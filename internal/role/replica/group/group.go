// Package group runs Raft among a coordinator's replicas. It answers three
// questions: who leads, which block the leader means to have sealed next, and
// up to what height the sealed log is on the disks of a majority.
//
// Raft assumes that a member never forgets, and a replica cannot tell an old
// disk from a good one. So this package keeps nothing on disk, and lets no
// replica come back. Each start draws a fresh boot number. An incarnation of
// the group is founded with a list of boot numbers, and only those runs may
// join it. When a replica starts again, or the set of replicas changes, the
// others found a higher incarnation with an empty log. Within one incarnation
// members only ever stop, which is a fault that Raft handles.
//
// Nothing is lost with the old log, because sealed blocks are not in it. They
// prove themselves, travel by the feed and live in each replica's ledger. A
// Raft entry only names a height, and a follower holds back its acknowledgement
// of the entry until its own ledger has that height on disk. One that is elected
// before then founds a new incarnation. A committed entry therefore means that a
// majority has stored the log up to there. Each replica also announces its height
// as soon as it has stored a block, so a follower counts that majority by itself,
// a round trip before the leader could tell it.
//
// Heights compare only within one branch of the log. The caller keeps replicas on different branches from hearing each other.
package group

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Config connects a Group to its replica. The callbacks may call the Group.
type Config struct {
	Key trust.PublicKey
	// Send sends a message to another replica, or drops it.
	Send func(to trust.PublicKey, message wire.Message)
	// LeaderChanged follows each change of Leader, and each new term.
	LeaderChanged func()
	// Committed follows each entry that a majority has acknowledged.
	Committed func(Entry)
	// Shared, if set, returns the height up to which another replica is known to have the same blocks.
	Shared func(trust.PublicKey) uint64
}

// A Group is one replica's part in the Raft group.
type Group struct {
	env  node.Env
	cfg  Config
	boot uint64

	keys   []trust.PublicKey // the replicas, in the authority's order
	peers  []*peer           // the others among them
	height uint64            // on this replica's disk
	// verified is the height of its head, now and at each of the last ticks.
	verified [diskTicks + 1]uint64
	canSeal  bool

	current  *incarnation       // nil while in none
	highest  wire.IncarnationID // the highest ever joined; none is joined twice
	election election
	reported leadership
	flushing bool // a flush is posted
	durable  uint64
}

// A peer is another replica, as it last described itself.
type peer struct {
	key trust.PublicKey
	wire.Presence
	alive int // ticks for which it still counts as running
}

// leadership tells one reign from another. It is zero while nobody leads.
type leadership struct {
	leader      trust.PublicKey
	incarnation wire.IncarnationID
	term        uint64
}

// New starts a replica's part. It joins nothing before SetMembers.
func New(env node.Env, cfg Config) *Group {
	g := &Group{env: env, cfg: cfg, boot: nonce(env)}
	g.expectElection()
	env.After(tickInterval, g.tick)
	return g
}

// SetMembers names the replicas. This one need not be among them.
func (g *Group) SetMembers(keys []trust.PublicKey) {
	if slices.Equal(keys, g.keys) {
		return
	}
	var peers []*peer
	for _, key := range keys {
		if known := g.peer(key); known != nil {
			peers = append(peers, known)
		} else if key != g.cfg.Key {
			peers = append(peers, &peer{key: key})
		}
	}
	g.keys, g.peers = keys, peers
	g.startOver()
}

// SetHeight says that this replica's ledger is on disk up to height.
func (g *Group) SetHeight(height uint64) {
	g.height = height
	g.announce()
	g.flushSoon()
}

// SetVerified says that this replica has the log up to height, and is storing it.
func (g *Group) SetVerified(height uint64) { g.verified[0] = height }

// SetCanSeal says whether this replica could get a block sealed and stored. One
// that cannot leaves the lead to one that can.
func (g *Group) SetCanSeal(can bool) { g.canSeal = can }

// IsMember reports whether key is one of the replicas.
func (g *Group) IsMember(key trust.PublicKey) bool { return slices.Contains(g.keys, key) }

// Leader is the leader's key, or zero if none is known.
func (g *Group) Leader() trust.PublicKey { return g.reported.leader }

// Leading reports whether this replica is the leader.
func (g *Group) Leading() bool { return g.reported.leader == g.cfg.Key }

// Term is the incarnation and the Raft term in which Leader was elected.
func (g *Group) Term() (incarnation, term uint64) {
	return g.reported.incarnation.Number, g.reported.term
}

// Durable is a height up to which a majority, this replica included, is known
// to have stored the sealed log.
func (g *Group) Durable() uint64 { return min(g.durable, g.height) }

// Saved is Durable without the wait for Raft's commit. Receipts go by it.
func (g *Group) Saved() uint64 { return min(max(g.durable, g.announcedByMost()), g.height) }

// announcedByMost is the height that a majority of this incarnation's members have on disk, by their own word.
func (g *Group) announcedByMost() uint64 {
	if g.current == nil {
		return 0
	}
	heights := []uint64{g.height}
	for _, p := range g.peers {
		if p.alive > 0 && p.Incarnation == g.current.id {
			heights = append(heights, g.sharedOf(p))
		}
	}
	majority := len(g.keys)/2 + 1
	if len(heights) < majority {
		return 0
	}
	slices.Sort(heights)
	return heights[len(heights)-majority]
}

func (g *Group) sharedOf(p *peer) uint64 {
	if g.cfg.Shared == nil {
		return p.Height
	}
	return min(p.Height, g.cfg.Shared(p.key))
}

// Committed is a height up to which a majority has stored the sealed log, with or without this replica.
func (g *Group) Committed() uint64 { return g.durable }

// Behind reports whether this replica's ledger lacks blocks that are committed.
func (g *Group) Behind() bool { return g.height < g.durable }

// LogLength is the number of Raft entries held.
func (g *Group) LogLength() int {
	if g.current == nil {
		return 0
	}
	return g.current.length()
}

// Propose asks the group to commit this replica's height, and a proposal for
// the next block if there is one. Without a leader here, nothing comes of it.
func (g *Group) Propose(proposal []byte) {
	if g.current != nil {
		g.current.propose(Entry{Height: g.height, Proposal: proposal})
		g.flushSoon()
	}
}

// Handle takes a Presence or a Raft message from another replica.
func (g *Group) Handle(from trust.PublicKey, message wire.Message) {
	sender := g.peer(from)
	switch m := message.(type) {
	case *wire.Presence:
		if sender != nil {
			g.heard(sender, m)
		}
	case *wire.Raft:
		if sender != nil && g.current != nil && m.Incarnation == g.current.id {
			g.step(sender, m.Message)
		}
	}
}

// Unlinked says that the last link to another replica has closed. If that was
// the leader, an election follows at once.
func (g *Group) Unlinked(key trust.PublicKey) {
	if p := g.peer(key); p != nil {
		p.alive = 0
		if key == g.Leader() {
			g.forgetLeader()
		}
	}
}

// Parted says that a replica which was heard has turned out to be on another branch of the log. Its
// heights void all that was counted or committed, so the incarnation ends. Pass on no more of its messages.
func (g *Group) Parted(key trust.PublicKey) {
	if p := g.peer(key); p != nil {
		*p, g.durable = peer{key: key}, 0
		g.startOver()
	}
}

// startOver leaves the incarnation. Its leader founds the next at once.
func (g *Group) startOver() {
	wasLeading := g.Leading()
	g.leave()
	if wasLeading {
		g.found()
	}
}

func (g *Group) peer(key trust.PublicKey) *peer {
	for _, p := range g.peers {
		if p.key == key {
			return p
		}
	}
	return nil
}

// raftID is a replica's number in Raft, or zero if it is not a member.
func (g *Group) raftID(key trust.PublicKey) uint64 { return uint64(slices.Index(g.keys, key) + 1) }

func (g *Group) step(sender *peer, encoded []byte) {
	switch fromLeader, leaderless := g.current.step(g.raftID(sender.key), encoded); {
	case fromLeader:
		g.expectLeader()
	case leaderless:
		g.relayLead(sender)
	}
	g.flushSoon()
}

// flushSoon has Raft's output dealt with once the messages at hand are read.
func (g *Group) flushSoon() {
	if !g.flushing {
		g.flushing = true
		g.env.Post(g.flush)
	}
}

func (g *Group) flush() {
	g.flushing = false
	var committed []Entry
	if inc := g.current; inc != nil {
		committed = inc.advance(g.height, func(to uint64, encoded []byte) {
			g.cfg.Send(g.keys[to-1], &wire.Raft{Incarnation: inc.id, Message: encoded})
		})
		if inc.broken != nil {
			g.env.Log().Error("leaving the Raft group to found it anew", "error", inc.broken)
			g.leave()
		} else if inc.leading() && g.height < inc.named {
			// Raft would count this leader for the entries that it inherited, though its disk lacks their blocks.
			g.leave()
			g.found()
		}
	}
	g.awaitVotes()
	g.reportLeader()
	for _, entry := range committed {
		g.durable = max(g.durable, entry.Height)
		g.cfg.Committed(entry)
	}
}

func (g *Group) reportLeader() {
	var now leadership
	if g.current != nil {
		if leader, term := g.current.leader(); leader != 0 {
			now = leadership{g.keys[leader-1], g.current.id, term}
		}
	}
	if now != g.reported {
		g.reported = now
		g.election.attempts, g.election.ballots, g.election.stuck = 0, 0, 0
		g.cfg.LeaderChanged()
	}
}
