package store

import (
	"slices"

	"meshlock/internal/core/trust"
)

// maxBacklog is the weight of the blocks that may wait for a file. Beyond it the head is stored as a jump.
const maxBacklog = 512 << 10

// A backlog is the last of the blocks that a file of heads has yet to take.
type backlog struct {
	blocks []trust.Applied
	weight int
}

// add takes the blocks that led to a new head, or nil after a jump.
func (b *backlog) add(applied []trust.Applied) {
	if applied == nil || b.weight > maxBacklog {
		*b = backlog{}
	}
	if b.blocks == nil {
		b.blocks = slices.Clip(applied)
	} else {
		b.blocks = append(b.blocks, applied...)
	}
	for i := range applied {
		b.weight += weight(&applied[i].SealedBlock)
	}
}

// after returns all the blocks above a height, or nil if some are missing.
func (b *backlog) after(height uint64) []trust.Applied {
	if len(b.blocks) == 0 || b.blocks[0].Header.Height != height+1 {
		return nil
	}
	return slices.Clip(b.blocks)
}

// dropTo forgets the blocks up to a height.
func (b *backlog) dropTo(height uint64) {
	blocks := b.blocks
	*b = backlog{}
	if first := slices.IndexFunc(blocks, func(a trust.Applied) bool { return a.Header.Height > height }); first >= 0 {
		b.add(slices.Clone(blocks[first:]))
	}
}
