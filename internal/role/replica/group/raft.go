package group

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/wire"
)

const (
	keptEntries = 16 // applied entries kept for a slow follower; others get a snapshot
	maxHeldAcks = 64
)

// An Entry is what Raft agrees on. As a snapshot it stands for all before it.
type Entry struct {
	// Height is the head of the leader's ledger.
	Height uint64
	// Proposal, if any, is the block that should follow it.
	Proposal []byte
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	codec.Uint(c, &e.Height)
	c.Bytes(&e.Proposal, wire.MaxBody)
}

// decodeEntry gives the zero Entry for the empty one that opens each term.
func decodeEntry(data []byte) (entry Entry) {
	if codec.Decode(data, &entry) != nil {
		return Entry{}
	}
	return entry
}

// An incarnation is one life of the Raft group, in memory.
type incarnation struct {
	id      wire.IncarnationID
	members []wire.Member
	self    uint64
	voters  *raftpb.ConfState
	log     *raft.MemoryStorage
	node    *raft.RawNode
	broken  error // once set, the incarnation does nothing more

	named     uint64    // the greatest height that an entry has named
	committed uint64    // the greatest height that a committed entry has named
	held      []heldAck // oldest first
}

// A heldAck waits until the ledger has reached a height.
type heldAck struct {
	height  uint64
	message *raftpb.Message
}

var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func newIncarnation(id wire.IncarnationID, members []wire.Member, self uint64) *incarnation {
	inc := &incarnation{id: id, members: members, self: self, voters: &raftpb.ConfState{}, log: raft.NewMemoryStorage()}
	for i := range members {
		inc.voters.Voters = append(inc.voters.Voters, uint64(i+1))
	}
	inc.guard(func() (err error) {
		origin := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(0)), ConfState: inc.voters}
		if err := inc.log.ApplySnapshot(&raftpb.Snapshot{Metadata: origin}); err != nil {
			return err
		}
		inc.node, err = raft.NewRawNode(&raft.Config{
			ID:                        self,
			ElectionTick:              quorumTicks,
			HeartbeatTick:             presenceTicks,
			Storage:                   inc.log,
			MaxSizePerMsg:             1 << 20,
			MaxInflightMsgs:           16,
			MaxUncommittedEntriesSize: 8 << 20,
			CheckQuorum:               true,
			PreVote:                   true,
			DisableProposalForwarding: true,
			Logger:                    quiet,
		})
		return err
	})
	return inc
}

// guard runs a call into the library, which panics at a message that no correct
// member sends. That costs the incarnation and not the process.
func (inc *incarnation) guard(call func() error) {
	defer func() {
		if cause := recover(); cause != nil {
			inc.broken = fmt.Errorf("raft: %v", cause)
		}
	}()
	if inc.broken == nil {
		inc.broken = call()
	}
}

// try is guard for a request that Raft may decline, and that is made again.
func (inc *incarnation) try(call func() error) {
	inc.guard(func() error { _ = call(); return nil })
}

func (inc *incarnation) campaign()     { inc.try(inc.node.Campaign) }
func (inc *incarnation) forgetLeader() { inc.try(inc.node.ForgetLeader) }

func (inc *incarnation) tick() {
	inc.guard(func() error { inc.node.Tick(); return nil })
}

func (inc *incarnation) handOver(to uint64) {
	inc.guard(func() error { inc.node.TransferLeader(to); return nil })
}

func (inc *incarnation) propose(entry Entry) {
	inc.try(func() error { return inc.node.Propose(codec.Encode(&entry)) })
}

func (inc *incarnation) leader() (id, term uint64) {
	if inc.broken != nil {
		return 0, 0
	}
	status := inc.node.BasicStatus()
	return status.Lead, status.GetTerm()
}

func (inc *incarnation) leading() bool {
	leader, _ := inc.leader()
	return leader == inc.self
}

// candidacy is the term in which this member asks for votes, or zero.
func (inc *incarnation) candidacy() uint64 {
	if status := inc.node.BasicStatus(); inc.broken == nil && status.RaftState == raft.StateCandidate {
		return status.GetTerm()
	}
	return 0
}

func (inc *incarnation) length() int {
	first, _ := inc.log.FirstIndex() // a log in memory gives no errors here
	last, _ := inc.log.LastIndex()
	return int(last + 1 - first)
}

// step hands Raft a member's message. It reports whether that shows its sender
// at work as the leader, or as a candidate that has this member's vote, and whether it shows it without a leader.
func (inc *incarnation) step(from uint64, encoded []byte) (fromLeader, leaderless bool) {
	m := &raftpb.Message{}
	if proto.Unmarshal(encoded, m) != nil || m.GetFrom() != from || m.GetTo() != inc.self {
		return false, false
	}
	inc.try(func() error {
		if leader, term := inc.leader(); m.GetType() == raftpb.MsgPreVote && leader == from && m.GetTerm() > term {
			_ = inc.node.ForgetLeader() // it has stepped down, or it would not be standing
		}
		err := inc.node.Step(m)
		switch status := inc.node.BasicStatus(); m.GetType() {
		case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
			fromLeader = status.Lead == from && status.GetTerm() == m.GetTerm()
		case raftpb.MsgVote:
			fromLeader = status.GetVote() == from && status.GetTerm() == m.GetTerm()
		}
		return err
	})
	return fromLeader, m.GetType() == raftpb.MsgPreVote
}

// advance does all that Raft has ready, given the height that the ledger has on
// disk. It returns the entries that became committed.
func (inc *incarnation) advance(height uint64, send func(to uint64, encoded []byte)) (committed []Entry) {
	inc.guard(func() error {
		var outbox []*raftpb.Message
		for inc.node.HasReady() {
			ready := inc.node.Ready()
			if err := inc.store(ready); err != nil {
				return err
			}
			outbox = append(outbox, inc.holdAcks(ready.Messages)...)
			committed = append(committed, inc.apply(ready)...)
			inc.node.Advance(ready)
			if err := inc.compact(); err != nil {
				return err
			}
		}
		for len(inc.held) > 0 && inc.held[0].height <= height {
			outbox, inc.held = append(outbox, inc.held[0].message), inc.held[1:]
		}
		return inc.transmit(outbox, send)
	})
	return committed
}

func (inc *incarnation) store(ready raft.Ready) error {
	if !raft.IsEmptySnap(ready.Snapshot) {
		inc.named = max(inc.named, decodeEntry(ready.Snapshot.Data).Height)
		if err := inc.log.ApplySnapshot(ready.Snapshot); err != nil {
			return err
		}
	}
	for _, entry := range ready.Entries {
		inc.named = max(inc.named, decodeEntry(entry.Data).Height)
	}
	return inc.log.Append(ready.Entries)
}

// holdAcks keeps back the acknowledgements among messages, and returns the rest.
func (inc *incarnation) holdAcks(messages []*raftpb.Message) (rest []*raftpb.Message) {
	for _, m := range messages {
		if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
			rest = append(rest, m)
			continue
		}
		if len(inc.held) == maxHeldAcks {
			inc.held = inc.held[:maxHeldAcks-1] // the newest covers the one before it
		}
		inc.held = append(inc.held, heldAck{inc.named, m})
	}
	return rest
}

func (inc *incarnation) apply(ready raft.Ready) (committed []Entry) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		committed = append(committed, decodeEntry(ready.Snapshot.Data))
	}
	for _, entry := range ready.CommittedEntries {
		committed = append(committed, decodeEntry(entry.Data))
	}
	for _, entry := range committed {
		inc.committed = max(inc.committed, entry.Height)
	}
	return committed
}

func (inc *incarnation) compact() error {
	applied := inc.node.BasicStatus().Applied
	if first, _ := inc.log.FirstIndex(); applied < first+2*keptEntries {
		return nil
	}
	if _, err := inc.log.CreateSnapshot(applied, inc.voters, codec.Encode(&Entry{Height: inc.committed})); err != nil {
		return err
	}
	return inc.log.Compact(applied - keptEntries)
}

func (inc *incarnation) transmit(messages []*raftpb.Message, send func(to uint64, encoded []byte)) error {
	for _, m := range messages {
		encoded, err := proto.Marshal(m)
		if err != nil {
			return err
		}
		send(m.GetTo(), encoded)
		if m.GetType() == raftpb.MsgSnap { // it is a few bytes; if it is lost, Raft probes again
			inc.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		}
	}
	return nil
}

// MayOvertake reports whether a message of this package's may pass those that were sent before it. Only entries may not.
func MayOvertake(message wire.Message) bool {
	const longestOther = 64
	m, carries := message.(*wire.Raft)
	var inner raftpb.Message
	return !carries || len(m.Message) <= longestOther && proto.Unmarshal(m.Message, &inner) == nil &&
		inner.GetType() != raftpb.MsgApp && inner.GetType() != raftpb.MsgSnap
}
