package broadcast

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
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
func (b *Board) askKept(p *neighbour.Peer) {
	l := b.links.Of(p)
	now := b.table.Env.Uptime()
	if p.Follow == 0 || now < l.askKeptAt || b.table.Server || b.table.State().Height() == 0 {
		return
	}
	l.askKeptAt = now + askRemovalsEvery
	openings := b.table.State().KeepingRemovals(0)
	for _, opening := range openings[max(0, len(openings)-MaxRemovals):] {
		if epoch := opening.Summary.Authority.Epoch; b.sealedRemoval(&opening) == nil {
			b.table.Send(p, wire.Encode(&wire.AskRemoval{Epoch: epoch}))
		}
	}
}

func (b *Board) onAskRemoval(p *neighbour.Peer, m *wire.AskRemoval) {
	l := b.links.Of(p)
	for _, opening := range b.table.State().KeepingRemovals(0) {
		if opening.Summary.Authority.Epoch != m.Epoch || slices.Contains(l.gaveKept, m.Epoch) {
			continue
		}
		if d := b.sealedRemoval(&opening); d != nil {
			l.gaveKept = append(l.gaveKept, m.Epoch)
			b.table.Send(p, wire.Encode(wire.Deny(d)))
		}
	}
}

// takeSealed takes an answer to that. Peers that are behind are told at their next mark.
func (b *Board) takeSealed(d *trust.OldDenial) error {
	news, err := b.denials.AddSealed(b.table.Verifier, d)
	if !news {
		return err
	}
	for _, p := range b.table.Peers() {
		b.links.Of(p).toldKept = 0
	}
	if b.config.Learnt != nil {
		b.config.Learnt()
	}
	return nil
}

// tellKept sends a peer the sealed removals above its whole head that kept machines. Without
// them, the newer pages that it may get would not tell those machines from the thief's.
func (b *Board) tellKept(p *neighbour.Peer, height uint64) {
	l := b.links.Of(p)
	state := b.table.State()
	if height == 0 || l.toldKept >= state.Epochs[len(state.Epochs)-1].Header.Height {
		return
	}
	for _, opening := range state.KeepingRemovals(max(height, l.toldKept)) {
		if d := b.sealedRemoval(&opening); d != nil {
			b.pass(p, b.announcementOf(d))
		}
	}
	l.toldKept = state.Height()
}

func (b *Board) sealedRemoval(opening *trust.Checkpoint) *trust.OldDenial {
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
