package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// MaxRemovals is how many of the newest removals that kept machines a machine sees to having.
const MaxRemovals = 8

// askRemovalsEvery is how often it asks a source for those that it lacks. The source may have been lacking them too.
const askRemovalsEvery = 10 * time.Second

// keeping is what has passed on a link about those removals.
type keeping struct {
	// toldKept is the height up to which it has been sent them unasked, and gaveKept has the epochs of those that it has asked for and got.
	toldKept uint64
	gaveKept []uint32
	// askKeptAt is when it may next be asked.
	askKeptAt time.Duration
}

// askKept is for a machine that has joined since a removal, jumped over it or lost it. It may be all that one who is behind can reach.
func (b *board) askKept(p *peer) {
	now := b.env.Uptime()
	if p.Follow == 0 || now < p.askKeptAt || b.isServer() || b.State().Height() == 0 {
		return
	}
	p.askKeptAt = now + askRemovalsEvery
	openings := b.State().KeepingRemovals(0)
	for _, opening := range openings[max(0, len(openings)-MaxRemovals):] {
		if epoch := opening.Summary.Authority.Epoch; b.sealedRemoval(&opening) == nil {
			b.send(p, wire.Encode(&wire.AskRemoval{Epoch: epoch}))
		}
	}
}

func (b *board) onAskRemoval(p *peer, m *wire.AskRemoval) {
	for _, opening := range b.State().KeepingRemovals(0) {
		if opening.Summary.Authority.Epoch != m.Epoch || slices.Contains(p.gaveKept, m.Epoch) {
			continue
		}
		if d := b.sealedRemoval(&opening); d != nil {
			p.gaveKept = append(p.gaveKept, m.Epoch)
			b.send(p, wire.Encode(wire.Deny(d)))
		}
	}
}

// takeSealed takes an answer to that. Peers that are behind are told at their next mark.
func (b *board) takeSealed(d *trust.Denial) error {
	news, err := b.denials.AddSealed(b.verifier, d)
	if !news {
		return err
	}
	for _, p := range b.peers {
		p.toldKept = 0
	}
	if b.config.Learnt != nil {
		b.config.Learnt()
	}
	return nil
}

// tellKept sends a peer the sealed removals above its whole head that kept machines. Without
// them, the newer pages that it may get would not tell those machines from the thief's.
func (b *board) tellKept(p *peer, height uint64) {
	state := b.State()
	if height == 0 || p.toldKept >= state.Epochs[len(state.Epochs)-1].Header.Height {
		return
	}
	for _, opening := range state.KeepingRemovals(max(height, p.toldKept)) {
		if d := b.sealedRemoval(&opening); d != nil {
			b.pass(p, b.announcementOf(d))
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
