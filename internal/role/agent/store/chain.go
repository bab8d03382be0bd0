package store

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// maxBacklog is the weight of the blocks that may wait for the disk. Beyond it the head is stored as a jump.
const maxBacklog = 512 << 10

// A Chain is a machine's verified head with the blocks just before it, and how far
// the disk has followed. Its methods belong to callbacks. Save has the head written.
type Chain struct {
	*File
	config ChainConfig

	verified, stored *trust.State
	// front is the head in force, and storedFront the highest on the disk. Either may be above its whole one.
	front, storedFront *trust.Sight
	durable            bool
	recent             window
	// backlog is the last of the blocks above the stored head.
	backlog []trust.Applied
	weight  int
}

// ChainConfig connects a Chain to its machine.
type ChainConfig struct {
	// Heads and Reserve belong to the writer from now on.
	Heads   *Heads
	Reserve *Reserve
	// First lists the files that must be durable before the verified head is.
	First func() []*File
	// Stored tells of a durable head. Applied is the blocks since the last, unless some are not known.
	Stored func(head *trust.Sight, applied []trust.Applied)
}

// NewChain starts at the head that was loaded, and soon mends whatever is wrong with its files.
func NewChain(w *Writer, config ChainConfig) *Chain {
	h, incomplete := config.Heads, config.Reserve.incomplete()
	c := &Chain{config: config, verified: h.state, stored: h.state, front: h.Front(), storedFront: h.Front(), durable: h.Durable(), recent: h.loaded}
	room := w.Add(func() Write { return Write{Do: func(disk.Disk) error { return config.Reserve.SetAside() }} })
	c.File, h.loaded = w.Add(c.prepare), window{}
	if h.noted < h.Front().Height() {
		c.Save()
	} else if h.NeedsCompacting() {
		c.SaveIn(retryAfter)
	}
	if incomplete {
		room.Save()
	}
	return c
}

// State returns the verified head.
func (c *Chain) State() *trust.State { return c.verified }

// Lead has evidence stored with the next head.
func (c *Chain) Lead(sight *trust.Sight) { c.front = sight }

// StoredWhole returns the head on the disk.
func (c *Chain) StoredWhole() *trust.State { return c.stored }

// Stored returns the head on the disk. That is not durable from a start on a
// disk that cannot sync until the next good write.
func (c *Chain) Stored() (head *trust.Sight, durable bool) { return &c.stored.Sight, c.durable }

// Proved returns the head on the disk with its evidence.
func (c *Chain) Proved() *trust.Sight { return c.storedFront }

// Proves reports whether a slot's entry at some height or above is durable.
func (c *Chain) Proves(slot uint32, height uint64) bool {
	return c.durable && c.storedFront.At(slot).Height() >= height
}

// Blocks returns consecutive blocks above a height, ending in one with a seal,
// or none if they are no longer held.
func (c *Chain) Blocks(after uint64, maxBytes int) ([]trust.SealedBlock, error) {
	return c.recent.after(after, maxBytes), nil
}

// Relaying keeps more blocks for a while, because other machines follow this one.
func (c *Chain) Relaying() { c.recent.demand = relayHeads }

// Advance makes next the verified head. Applied is the blocks since the last, or nil after a jump.
func (c *Chain) Advance(next *trust.State, applied []trust.Applied) {
	if applied == nil {
		c.recent = window{}
	}
	blocks := trust.SealedBlocks(applied)
	c.recent.add(blocks)
	c.recent.trim(len(blocks))
	if applied == nil || c.weight > maxBacklog {
		c.backlog, c.weight = nil, 0
	}
	c.front = c.front.Over(next)
	c.verified, c.backlog, c.weight = next, append(c.backlog, applied...), c.weight+weightOf(applied)
}

func weightOf(applied []trust.Applied) (sum int) {
	for i := range applied {
		sum += weight(&applied[i].SealedBlock)
	}
	return sum
}

func (c *Chain) prepare() Write {
	heads, reserve, next, applied := c.config.Heads, c.config.Reserve, c.verified, slices.Clip(c.backlog)
	if len(applied) == 0 || applied[0].Header.Height != c.stored.Height()+1 {
		applied = nil
	}
	front := c.front
	var first []Write
	for _, f := range c.config.First() {
		if f.Unsaved() {
			first = append(first, f.begin())
		}
	}
	var firstErr error
	return Write{
		Do: func(d disk.Disk) error {
			for i := 0; i < len(first) && firstErr == nil; i++ {
				firstErr = first[i].Do(d)
			}
			err := firstErr
			if err == nil {
				err = heads.bringTo(next, applied)
			}
			if err == nil {
				err = heads.keepFront(front)
			}
			if err == nil {
				return heads.NoteHeight()
			}
			if unkept := reserve.Keep(heads.state, next, applied); unkept != nil {
				return fmt.Errorf("%w; %w", err, unkept)
			}
			return err
		},
		Done: func(error) {
			for _, write := range first {
				write.Done(firstErr)
			}
			if heads.state == next && heads.Durable() {
				c.took(next, heads.Front(), applied)
			}
			if heads.NeedsCompacting() {
				c.SaveIn(retryAfter)
			}
		},
	}
}

func (c *Chain) took(head *trust.State, front *trust.Sight, applied []trust.Applied) {
	news := head.Height() > c.stored.Height() || !c.durable
	c.stored, c.storedFront, c.durable = head, front, true
	waiting := slices.IndexFunc(c.backlog, func(b trust.Applied) bool { return b.Header.Height > head.Height() })
	if waiting < 0 {
		c.backlog = nil
	} else {
		c.backlog = slices.Clone(c.backlog[waiting:])
	}
	c.weight = weightOf(c.backlog)
	if news {
		c.config.Stored(&head.Sight, applied)
	}
}
