package feed

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A witness compares others' sealed heads with this node's chain. It finds
// rival seals and, on a server, heads whose blocks are missing.
type witness struct {
	*station
	shown *Shown
	// stuckSince is when the server fell behind, or last got a block.
	stuckSince time.Duration
	rival      uint64
}

// Rival returns the height of a sealed block that is not the one in this server's log, or 0.
// It shows a fork even where the server lacks the seal that would prove it to others.
func (w *witness) Rival() uint64 {
	if w.State().Lineage().SupersedesAt(w.rival) {
		return 0
	}
	return w.rival
}

// Forked reports whether the node holds evidence of a fork that its head has not superseded.
// The evidence of one that it has superseded stays, until that of another fork replaces it.
func (w *witness) Forked() bool { return w.fork != nil && !w.superseded(w.fork) }

func (w *witness) superseded(fork *trust.Fork) bool {
	return w.State().Lineage().SupersedesAt(min(fork.Ours.Header.Height, fork.Rival.Header.Height))
}

// compare looks for a fork between our head and a block that a peer sent.
func (w *witness) compare(b *trust.SealedBlock) {
	if own := &w.State().SealedHeader; !b.Seal.Empty() && trust.Conflict(&own.Header, &b.Header) {
		w.takeFork(trust.Fork{Ours: *own, Rival: trust.SealedHeader{Header: b.Header, Seal: b.Seal}})
	}
}

func (w *witness) sendWitness(p *peer) {
	if state := w.State(); p.witnessed < state.Height() && !w.Forked() {
		p.witnessed = state.Height()
		w.send(p, wire.Encode(&wire.Witness{SealedHeader: state.SealedHeader}))
	}
}

// compareSummary shows a sealed header to a peer whose head is not on our chain. The peer
// then holds both halves of the evidence. A machine can look back only a few blocks.
func (w *witness) compareSummary(p *peer, theirs wire.SyncSummary) {
	own := w.State().Height()
	if theirs.Height == 0 || theirs.Height > own || theirs.Head == p.compared || !w.isServer() && theirs.Height+waveBlocks < own {
		return
	}
	p.compared = theirs.Head
	if hash, sealed := w.chainAt(theirs.Height); sealed != nil && [8]byte(hash[:]) != theirs.Head {
		if w.showBranch(p); w.Forked() {
			return
		}
		w.send(p, wire.Encode(&wire.Witness{SealedHeader: *sealed}))
		if w.isServer() && sealed.Header.Height > theirs.Height+1 { // too far off to conflict with theirs
			w.send(p, wire.Encode(&wire.Pull{After: theirs.Height - 1, Mode: wire.PullCheckpoints}))
		}
	}
}

// chainAt returns the hash of our block at a height from 1 to the head's, and the first
// sealed header from there on. That is nil if the block is not held.
func (w *witness) chainAt(height uint64) (trust.Hash, *trust.SealedHeader) {
	if state := w.State(); height == state.Height() {
		return state.Head().Hash, &state.SealedHeader
	}
	blocks, err := w.store.Blocks(height-1, 1)
	if err != nil {
		w.storeFailed(err)
	}
	if len(blocks) == 0 {
		return trust.Hash{}, nil
	}
	last := &blocks[len(blocks)-1]
	return blocks[0].Header.Hash(), &trust.SealedHeader{Header: last.Header, Seal: last.Seal}
}

// onWitness compares a sealed header with our own block at that height, or the one before.
func (w *witness) onWitness(rival *trust.SealedHeader) {
	height := min(rival.Header.Height, w.State().Height())
	if w.Forked() || height == 0 {
		return
	}
	hash, ours := w.chainAt(height)
	if ours == nil {
		return
	}
	if w.isServer() && w.Rival() == 0 && height == rival.Header.Height && hash != rival.Header.Hash() && w.State().CheckSeal(w.verifier, rival) == nil {
		w.rival = height
	}
	w.takeFork(trust.Fork{Ours: *ours, Rival: *rival})
}

func (w *witness) takeFork(fork trust.Fork) {
	if w.Forked() || w.fork != nil && w.superseded(&fork) || w.State().CheckFork(w.verifier, &fork) != nil {
		return
	}
	w.fork = &fork
	if w.Forked() {
		w.env.Log().Error("two rival blocks are sealed: more signers than the policy tolerates have lied, or were restored",
			"height", fork.Rival.Header.Height, "ours", fork.Ours.Header.Hash(), "rival", fork.Rival.Header.Hash())
	}
	if w.config.Forked != nil {
		w.config.Forked(fork)
	}
	for _, p := range w.peers {
		p.toldFork = false
		w.sendFork(p)
	}
}

func (w *witness) sendFork(p *peer) {
	if !p.toldFork {
		p.toldFork = true
		w.send(p, wire.Encode(&wire.Forked{Fork: *w.fork}))
	}
}
