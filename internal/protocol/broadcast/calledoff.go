package broadcast

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// No state shows that an approval was taken back. So a machine that has started or jumped since may take a denial that rests on
// that approval. It offers the denial to its neighbours, and one that knows better answers with the sealed block.

const (
	// keptCancelling and maxCancellingBytes bound the blocks that a machine keeps for that. A server has them all.
	keptCancelling, maxCancellingBytes = 16, 32 << 10
	// proveEvery bounds what one link's offers cost.
	proveEvery = 500 * time.Millisecond
)

// NoteCancels takes the blocks that lead to the next head, before Advance does.
func (b *Board) NoteCancels(applied []trust.Applied) {
	for i := range applied {
		if !b.denials.NoteCancels(applied[i].Header.Height, applied[i].Entries) {
			continue
		}
		size := 0
		for j := i; j < len(applied) && size+len(applied[j].Body) <= maxCancellingBytes; j++ {
			if size += len(applied[j].Body); !applied[j].Seal.Empty() {
				b.keepCancelling(trust.SealedBlocks(applied[i : j+1]))
				break
			}
		}
	}
}

func (b *Board) keepCancelling(blocks []trust.SealedBlock) {
	for i := range blocks {
		blocks[i].Body = slices.Clone(blocks[i].Body) // or it would hold its whole message
	}
	b.cancelling = append(b.cancelling[max(0, len(b.cancelling)+1-keptCancelling):], blocks)
}

func (b *Board) proveCalledOff(p *neighbour.Peer, d trust.Denial) {
	l, now := b.links.Of(p), b.table.Env.Uptime()
	if now < l.provesAgainAt {
		return
	}
	l.provesAgainAt = now + proveEvery
	for _, height := range b.denials.CancelHeights(d) {
		var blocks []trust.SealedBlock
		if at := slices.IndexFunc(b.cancelling, func(kept []trust.SealedBlock) bool { return kept[0].Header.Height == height }); at >= 0 {
			blocks = b.cancelling[at]
		} else {
			blocks, _ = b.store.Blocks(height-1, 1) // another neighbour may have them
		}
		if len(blocks) > 0 {
			b.table.Send(p, wire.Encode(&wire.CalledOff{Blocks: wire.Blocks{Blocks: blocks}}))
		}
	}
}

// onCalledOff checks a seal only for a block that bears on a denial in force.
func (b *Board) onCalledOff(blocks []trust.SealedBlock) {
	if len(blocks) == 0 || b.denials.Len() == 0 || !blocks[0].Intact() {
		return
	}
	head, first, last := b.table.State(), &blocks[0], &blocks[len(blocks)-1]
	entries, err := first.Entries()
	if err != nil || !slices.ContainsFunc(entries, func(e trust.Entry) bool { return b.denials.Concerns(&e.Update) }) {
		return
	}
	for i := range blocks[1:] {
		if blocks[i+1].Header.Parent != blocks[i].Header.Hash() {
			return
		}
	}
	// A later block may follow the denial's own seal, which this node has yet to see. Earlier signers may be gone.
	if last.Header.Height > head.Height() || first.Header.Epoch != head.EpochAfter() || last.Header.Epoch != head.EpochAfter() ||
		head.CheckSeal(b.table.Verifier, &trust.SealedHeader{Header: last.Header, Seal: last.Seal}) != nil {
		return
	}
	if b.denials.NoteCancels(first.Header.Height, entries) {
		b.keepCancelling(blocks)
		b.feed.Review()
		b.enforce(nil)
	}
}
