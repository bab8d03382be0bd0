package feed

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Fork returns the evidence of two rival seals, or nil. It stops nothing: the
// node keeps its head and goes on syncing.
func (f *Feed) Fork() *trust.Fork { return f.fork }

// compare looks for a fork between our head and a block that a peer sent.
func (f *Feed) compare(b *trust.SealedBlock) {
	if own := &f.State().SealedHeader; !b.Seal.Empty() && trust.Conflict(&own.Header, &b.Header) {
		f.takeFork(trust.Fork{Ours: *own, Rival: trust.SealedHeader{Header: b.Header, Seal: b.Seal}})
	}
}

func (f *Feed) sendWitness(p *peer) {
	if state := f.State(); p.witnessed < state.Height() && f.fork == nil {
		p.witnessed = state.Height()
		f.send(p, wire.Encode(&wire.Witness{SealedHeader: state.SealedHeader}))
	}
}

// compareMark shows a sealed header to a peer whose head is not on our chain. The peer
// then holds both halves of the evidence. A machine can look back only a few blocks.
func (f *Feed) compareMark(p *peer, theirs wire.Mark) {
	own := f.State().Height()
	if f.fork != nil || theirs.Height == 0 || theirs.Height > own || theirs.Head == p.compared || !f.isServer() && theirs.Height+waveBlocks < own {
		return
	}
	p.compared = theirs.Head
	if hash, sealed := f.chainAt(theirs.Height); sealed != nil && [8]byte(hash[:]) != theirs.Head {
		f.send(p, wire.Encode(&wire.Witness{SealedHeader: *sealed}))
	}
}

// chainAt returns the hash of our block at a height from 1 to the head's, and the first
// sealed header from there on. That is nil if the block is not held.
func (f *Feed) chainAt(height uint64) (trust.Hash, *trust.SealedHeader) {
	if state := f.State(); height == state.Height() {
		return state.Head().Hash, &state.SealedHeader
	}
	blocks, err := f.store.Blocks(height-1, 1)
	if err != nil {
		f.storeFailed(err)
	}
	if len(blocks) == 0 {
		return trust.Hash{}, nil
	}
	last := &blocks[len(blocks)-1]
	return blocks[0].Header.Hash(), &trust.SealedHeader{Header: last.Header, Seal: last.Seal}
}

// onWitness compares a sealed header with our own block at that height, or the one before.
func (f *Feed) onWitness(rival *trust.SealedHeader) {
	height := min(rival.Header.Height, f.State().Height())
	if f.fork != nil || height == 0 {
		return
	}
	if _, ours := f.chainAt(height); ours != nil {
		f.takeFork(trust.Fork{Ours: *ours, Rival: *rival})
	}
}

func (f *Feed) takeFork(fork trust.Fork) {
	if f.fork != nil || f.State().CheckFork(f.verifier, &fork) != nil {
		return
	}
	f.fork = &fork
	f.env.Log().Error("two rival blocks are sealed: more signers lied than the policy tolerates",
		"height", fork.Rival.Header.Height, "ours", fork.Ours.Header.Hash(), "rival", fork.Rival.Header.Hash())
	if f.config.Forked != nil {
		f.config.Forked(fork)
	}
	for _, p := range f.peers {
		f.sendFork(p)
	}
}

func (f *Feed) sendFork(p *peer) {
	if !p.toldFork {
		p.toldFork = true
		f.send(p, wire.Encode(&wire.Forked{Fork: *f.fork}))
	}
}
