package store

import (
	"slices"

	"meshlock/internal/core/trust"
)

// The window's limits. Whoever is further behind fetches roster pages.
const (
	leafBytes  = 32 << 10
	relayBytes = 4 << 20
	// relayHeads is for how many heads a machine counts as a relay after it
	// was asked for blocks that a leaf would not hold, and the most it holds.
	relayHeads = 256
)

// A window holds the newest blocks. Most machines are only ever asked for the
// last few, so it is small until somebody misses more.
type window struct {
	blocks []trust.SealedBlock
	bytes  int
	demand int
}

// weight is a little more than a block's encoding.
func weight(b *trust.SealedBlock) int { return 160 + len(b.Body) + 68*len(b.Seal.Votes) }

func (w *window) add(blocks []trust.SealedBlock) {
	for i := range blocks {
		w.bytes += weight(&blocks[i])
	}
	w.blocks, w.demand = append(w.blocks, blocks...), max(0, w.demand-1)
}

// trim drops old blocks, but not the newest keep, which have yet to be relayed.
func (w *window) trim(keep int) {
	limit := leafBytes
	if w.demand > 0 {
		limit = relayBytes
	}
	drop := 0
	for ; len(w.blocks)-drop > keep && (w.bytes > limit || len(w.blocks)-drop > relayHeads); drop++ {
		w.bytes -= weight(&w.blocks[drop])
	}
	w.blocks = slices.Delete(w.blocks, 0, drop)
	if cap(w.blocks) > 4*len(w.blocks)+32 {
		w.blocks = slices.Clone(w.blocks)
	}
}

func (w *window) after(height uint64, maxBytes int) []trust.SealedBlock {
	if len(w.blocks) == 0 || height >= w.blocks[len(w.blocks)-1].Header.Height {
		return nil
	}
	first := w.blocks[0].Header.Height
	if height+1 < first {
		w.demand = relayHeads
		return nil
	}
	rest, end, size := w.blocks[height+1-first:], 0, 0
	for i := range rest {
		if size += weight(&rest[i]); size > maxBytes && end > 0 {
			break
		}
		if len(rest[i].Seal.Votes) > 0 {
			end = i + 1
		}
	}
	if size > leafBytes {
		w.demand = relayHeads
	}
	return slices.Clone(rest[:end])
}
