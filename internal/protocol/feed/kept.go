package feed

import "meshlock/internal/core/trust"

// tellKept sends a peer the sealed removals above its whole head that kept machines. Without
// them, the newer pages that it may get would not tell those machines from the thief's.
func (b *board) tellKept(p *peer, height uint64) {
	state := b.State()
	if height == 0 || p.toldKept >= state.Epochs[len(state.Epochs)-1].Header.Height {
		return
	}
	for _, opening := range state.KeepingRemovals(max(height, p.toldKept)) {
		if d := b.sealedRemoval(&opening); d != nil {
			b.pass(p, b.rumourOf(d))
		}
	}
	p.toldKept = state.Height()
}

func (b *board) sealedRemoval(opening *trust.Checkpoint) *trust.Denial {
	epoch := opening.Summary.Authority.Epoch
	if b.denials.SealedRemoval(epoch) == nil {
		// A store that fails is reported where it is written, and one that lacks the block gives none.
		if blocks, _ := b.store.Blocks(opening.Header.Height-1, 0); len(blocks) > 0 {
			entries, _ := blocks[0].Entries()
			b.denials.NoteSealed(trust.RemovalIn(entries))
		}
	}
	return b.denials.SealedRemoval(epoch)
}
