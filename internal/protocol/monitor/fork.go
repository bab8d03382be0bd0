package monitor

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

const (
	// lookBack is how many blocks below its head a machine compares with a peer's head.
	lookBack = 32
	// doubtFor is how long a peer's checkpoints go unread after some that proved nothing.
	doubtFor = 8 * time.Second
)

// WitnessConfig connects a Witness to its node. Fork, Forked and Outrun are optional, as in feed.Config.
type WitnessConfig struct {
	Fork   *trust.Fork
	Forked func(trust.Fork)
	Outrun func()
	// Blocks reads the node's log, and StoreFailed takes its errors.
	Blocks      func(after uint64, maxBytes int) ([]trust.SealedBlock, error)
	StoreFailed func(error)
	// ShowBranch sends the node's head to a peer that seems to be on another branch.
	ShowBranch func(*neighbour.Peer)
	// Disowned reports whether a head above a server's own is proved to be on another branch. If not, it may ask the peer.
	Disowned func(*neighbour.Peer, *trust.Trail) bool
}

// testimony is what has passed on one link about forks.
type testimony struct {
	// witnessed is the height of the last sealed header that the peer was sent, and toldFork says that it was sent the evidence.
	witnessed uint64
	toldFork  bool
	// compared is its last head that was checked against this node's chain.
	compared [8]byte
	// doubtedUntil is when its checkpoints are next read.
	doubtedUntil time.Duration
}

// A Witness compares others' sealed heads with this node's chain. It finds
// rival seals and, on a server, heads whose blocks are missing.
type Witness struct {
	table  *neighbour.Table
	config WitnessConfig
	links  neighbour.PerLink[testimony]

	fork  *trust.Fork
	shown *Shown
	// stuckSince is when the server fell behind, or last got a block.
	stuckSince time.Duration
	rival      uint64
}

// NewWitness returns a node's Witness.
func NewWitness(table *neighbour.Table, config WitnessConfig) *Witness {
	return &Witness{table: table, config: config, fork: config.Fork}
}

// Forget drops what is known of a link that has ended.
func (w *Witness) Forget(p *neighbour.Peer) { w.links.Forget(p) }

// Fork returns the evidence of two rival seals, or nil. It stops nothing: the
// node keeps its head and goes on syncing.
func (w *Witness) Fork() *trust.Fork { return w.fork }

// Rival returns the height of a sealed block that is not the one in this server's log, or 0.
// It shows a fork even where the server lacks the seal that would prove it to others.
func (w *Witness) Rival() uint64 {
	if w.table.State().SupersedesAt(w.rival) {
		return 0
	}
	return w.rival
}

// Forked reports whether the node holds evidence of a fork that its head has not superseded.
// The evidence of one that it has superseded stays, until that of another fork replaces it.
func (w *Witness) Forked() bool { return w.fork != nil && !w.superseded(w.fork) }

func (w *Witness) superseded(fork *trust.Fork) bool {
	return w.table.State().SupersedesAt(min(fork.Ours.Header.Height, fork.Rival.Header.Height))
}

// CompareBlock looks for a fork between our head and a block that a peer sent.
func (w *Witness) CompareBlock(b *trust.SealedBlock) {
	if own := &w.table.State().SealedHeader; !b.Seal.Empty() && trust.Conflict(&own.Header, &b.Header) {
		w.TakeFork(trust.Fork{Ours: *own, Rival: trust.SealedHeader{Header: b.Header, Seal: b.Seal}})
	}
}

// SendWitness shows a peer the sealed header of the head, once.
func (w *Witness) SendWitness(p *neighbour.Peer) {
	if state := w.table.State(); w.links.Of(p).witnessed < state.Height() && !w.Forked() {
		w.links.Of(p).witnessed = state.Height()
		w.table.Send(p, wire.Encode(&wire.Witness{SealedHeader: state.SealedHeader}))
	}
}

// CompareSummary shows a sealed header to a peer whose head is not on our chain. The peer
// then holds both halves of the evidence. A machine can look back only a few blocks.
func (w *Witness) CompareSummary(p *neighbour.Peer, theirs wire.SyncSummary) {
	own := w.table.State().Height()
	if theirs.Height == 0 || theirs.Height > own || theirs.Head == w.links.Of(p).compared || !w.table.Server && theirs.Height+lookBack < own {
		return
	}
	w.links.Of(p).compared = theirs.Head
	if hash, sealed := w.chainAt(theirs.Height); sealed != nil && [8]byte(hash[:]) != theirs.Head {
		w.config.ShowBranch(p)
		if w.Forked() {
			return
		}
		w.table.Send(p, wire.Encode(&wire.Witness{SealedHeader: *sealed}))
		if w.table.Server && sealed.Header.Height > theirs.Height+1 { // too far off to conflict with theirs
			w.table.Send(p, wire.Encode(&wire.Pull{After: theirs.Height - 1, Mode: wire.PullCheckpoints}))
		}
	}
}

// chainAt returns the hash of our block at a height from 1 to the head's, and the first
// sealed header from there on. That is nil if the block is not held.
func (w *Witness) chainAt(height uint64) (trust.Hash, *trust.SealedHeader) {
	if state := w.table.State(); height == state.Height() {
		return state.Head().Hash, &state.SealedHeader
	}
	blocks, err := w.config.Blocks(height-1, 1)
	if err != nil {
		w.config.StoreFailed(err)
	}
	if len(blocks) == 0 {
		return trust.Hash{}, nil
	}
	last := &blocks[len(blocks)-1]
	return blocks[0].Header.Hash(), &trust.SealedHeader{Header: last.Header, Seal: last.Seal}
}

// OnWitness compares a sealed header with our own block at that height, or the one before.
func (w *Witness) OnWitness(rival *trust.SealedHeader) {
	height := min(rival.Header.Height, w.table.State().Height())
	if w.Forked() || height == 0 {
		return
	}
	hash, ours := w.chainAt(height)
	if ours == nil {
		return
	}
	if w.table.Server && w.Rival() == 0 && height == rival.Header.Height && hash != rival.Header.Hash() && w.table.State().CheckSeal(w.table.Verifier, rival) == nil {
		w.rival = height
	}
	w.TakeFork(trust.Fork{Ours: *ours, Rival: *rival})
}

// TakeFork verifies the evidence of a fork, and passes it on.
func (w *Witness) TakeFork(fork trust.Fork) {
	if w.Forked() || w.fork != nil && w.superseded(&fork) || w.table.State().CheckFork(w.table.Verifier, &fork) != nil {
		return
	}
	w.fork = &fork
	if w.Forked() {
		w.table.Env.Log().Error("two rival blocks are sealed: more signers than the policy tolerates have lied, or were restored",
			"height", fork.Rival.Header.Height, "ours", fork.Ours.Header.Hash(), "rival", fork.Rival.Header.Hash())
	}
	if w.config.Forked != nil {
		w.config.Forked(fork)
	}
	for _, p := range w.table.Peers() {
		w.links.Of(p).toldFork = false
		w.SendFork(p)
	}
}

// SendFork sends a peer the evidence that this node holds, once.
func (w *Witness) SendFork(p *neighbour.Peer) {
	if !w.links.Of(p).toldFork {
		w.links.Of(p).toldFork = true
		w.table.Send(p, wire.Encode(&wire.Forked{Fork: *w.fork}))
	}
}
