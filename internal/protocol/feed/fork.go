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

// onWitness compares a peer's head with our own block at that height.
func (f *Feed) onWitness(rival *trust.SealedHeader) {
	height := rival.Header.Height
	if f.fork != nil || height == 0 || height > f.State().Height() {
		return
	}
	ours := f.State().SealedHeader
	if height < ours.Header.Height {
		blocks, err := f.store.Blocks(height-1, 1)
		if err != nil {
			f.storeFailed(err)
		}
		if len(blocks) > 0 {
			last := &blocks[len(blocks)-1]
			ours = trust.SealedHeader{Header: last.Header, Seal: last.Seal}
		}
	}
	f.takeFork(trust.Fork{Ours: ours, Rival: *rival})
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
