package feed

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

// A machine checks the signatures of large blocks in slices, and handles the messages that have come between two slices.
// So a denial or a contact waits a few milliseconds for replay, however large the blocks are.

// sliceBytes of blocks hold about one slice of signatures.
const sliceBytes = 16 << 10

// A replay is blocks that wait for their turn.
type replay struct {
	from   *peer
	blocks []trust.SealedBlock
	bytes  int
}

// replayInTurn replays blocks at once if they are small and no others wait. It reports false if they have failed already.
// A stranger's are replayed at once too, so that the time is counted against its link.
func (pl *puller) replayInTurn(p *peer, blocks []trust.SealedBlock) bool {
	next, waiting := replay{from: p, blocks: blocks}, 0
	for _, block := range blocksAbove(blocks, pl.State().Height()) {
		next.bytes += len(block.Body)
	}
	if pl.isServer() || !pl.preferred(p) || len(pl.replays) == 0 && next.bytes <= sliceBytes {
		return pl.replayFrom(p, blocks)
	}
	for _, r := range pl.replays {
		waiting += max(r.bytes, sliceBytes)
	}
	if waiting > wire.MaxBody {
		return true // they are pulled afterwards
	}
	pl.replays = append(pl.replays, next)
	if len(pl.replays) == 1 {
		pl.env.Post(pl.beginReplay)
	}
	return true
}

// AfterUrgentBlocks calls f once the blocks that have come are replayed, or at once if a leaf could wait its turn for all of them.
func (st *station) AfterUrgentBlocks(f func()) {
	urgent := func(blocks []trust.SealedBlock) bool {
		return slices.ContainsFunc(blocksAbove(blocks, st.State().Height()), func(b trust.SealedBlock) bool { return wave.Urgent(st.denials, &b.Block) })
	}
	if slices.ContainsFunc(st.settled, func(p *peer) bool { return urgent(p.inbox) }) || slices.ContainsFunc(st.replays, func(r replay) bool { return urgent(r.blocks) }) {
		st.env.Post(f)
	} else {
		f()
	}
}

func blocksAbove(blocks []trust.SealedBlock, height uint64) []trust.SealedBlock {
	for len(blocks) > 0 && blocks[0].Header.Height <= height {
		blocks = blocks[1:]
	}
	return blocks
}

func (pl *puller) beginReplay() {
	r, base := pl.replays[0], pl.State()
	blocks := blocksAbove(r.blocks, base.Height())
	if len(blocks) == 0 || blocks[0].Header.Height != base.Height()+1 {
		pl.endReplay()
		return
	}
	replaying, err := base.BeginReplay(pl.verifier, blocks)
	if err != nil {
		pl.replayFrom(r.from, r.blocks) // which fails too, and looks for a fork
		pl.endReplay()
		return
	}
	pl.continueReplay(replaying)
}

func (pl *puller) continueReplay(replaying *trust.Replaying) {
	next, applied, err := replaying.Continue(pl.verifier)
	if err == nil && next == nil {
		pl.env.Post(func() { pl.continueReplay(replaying) })
		return
	}
	// The head may have moved meanwhile. Only the blocks that continue it are taken.
	head, from := pl.State().Head().Hash, pl.replays[0].from
	if first := slices.IndexFunc(applied, func(a trust.Applied) bool { return a.Header.Parent == head }); first >= 0 {
		err = pl.head.advance(from, next, applied[first:])
	}
	if err != nil {
		pl.replayFailed(from, err)
	}
	pl.endReplay()
}

func (pl *puller) endReplay() {
	pl.replays = slices.Delete(pl.replays, 0, 1)
	if len(pl.replays) > 0 {
		pl.env.Post(pl.beginReplay)
	} else {
		pl.pullSoon()
	}
}
