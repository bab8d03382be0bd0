package wire

import (
	"cmp"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// Messages between the replicas of a coordinator. They also speak the feed,
// and pass submissions to their leader.
const (
	kindPresence Kind = 40 + iota
	kindRaft
	kindReplicaHead
)

const maxMembers = 64

func init() {
	define[Presence](4 << 10)
	define[Raft](MaxBody)
	define[ReplicaHead](2 << 10)
}

// IncarnationID names one life of the Raft group. The higher one wins.
type IncarnationID struct {
	Number   uint64 // zero means none
	TieBreak uint64
}

// Compare orders incarnations.
func (id IncarnationID) Compare(other IncarnationID) int {
	return cmp.Or(cmp.Compare(id.Number, other.Number), cmp.Compare(id.TieBreak, other.TieBreak))
}

// Code implements codec.Value.
func (id *IncarnationID) Code(c *codec.Coder) {
	codec.Uint(c, &id.Number)
	codec.Uint(c, &id.TieBreak)
}

// A Member is one run of one replica's program.
type Member struct {
	Key trust.PublicKey
	// Boot is drawn at each start. It is zero for a replica that the founder
	// had not heard from, which counts towards the group's size but cannot join.
	Boot uint64
}

// Code implements codec.Value.
func (m *Member) Code(c *codec.Coder) {
	m.Key.Code(c)
	codec.Uint(c, &m.Boot)
}

// Presence is what each replica tells the others, ten times a second.
type Presence struct {
	Boot        uint64
	Incarnation IncarnationID
	Members     []Member
	Leading     bool
	Height      uint64 // of the sender's ledger
	CanSeal     bool   // the sender has links to a quorum of signers
}

// Kind implements Message.
func (*Presence) Kind() Kind { return kindPresence }

// Code implements codec.Value.
func (m *Presence) Code(c *codec.Coder) {
	codec.Uint(c, &m.Boot)
	m.Incarnation.Code(c)
	codec.List(c, &m.Members, maxMembers)
	c.Bool(&m.Leading)
	codec.Uint(c, &m.Height)
	c.Bool(&m.CanSeal)
}

// ReplicaHead says on which branch of the log the heights are that follow it in Presence and Raft.
type ReplicaHead struct {
	Head trust.Head
	Runs []lineage.Run
}

// Kind implements Message.
func (*ReplicaHead) Kind() Kind { return kindReplicaHead }

// Code implements codec.Value.
func (m *ReplicaHead) Code(c *codec.Coder) {
	m.Head.Code(c)
	codec.List(c, &m.Runs, lineage.MaxRuns)
}

// Raft carries one message of the Raft library, in its own encoding.
type Raft struct {
	Incarnation IncarnationID
	Message     []byte
}

// Kind implements Message.
func (*Raft) Kind() Kind { return kindRaft }

// Code implements codec.Value.
func (m *Raft) Code(c *codec.Coder) {
	m.Incarnation.Code(c)
	c.Bytes(&m.Message, MaxBody)
}
