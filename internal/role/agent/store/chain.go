package store

import (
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
	// witness syncs HeightFile, soon after a head that may have shut a machine out.
	witness *File

	verified, stored *trust.State
	// sight is the verified head with its evidence, and proved the durable one with what is durable of that.
	sight, proved *trust.Sight
	durable       bool
	// beyond is what the journal was last given.
	beyond beyond
	// older is the greatest height in the files of older versions.
	older  uint64
	recent window
	// backlog is the last of the blocks above the stored head.
	backlog []trust.Applied
	weight  int
}

// ChainConfig connects a Chain to its machine.
type ChainConfig struct {
	// Heads belongs to the writer from now on.
	Heads    *Heads
	Journal  *Journal
	Verifier *trust.Verifier
	// Slot returns the machine's own, whose page is kept even when the others are too many.
	Slot func() uint32
	// Derives reports whether a start could work out the machine's entry in a head from its keys. It may be nil.
	Derives func(*trust.Sight) bool
	// Revouched returns the re-vouched credentials that the machine holds. It may be nil.
	Revouched func() []trust.Credential
	// First lists the files that must be durable before the verified head is.
	First func() []*File
	// Stored tells of a durable head. Applied is the blocks since the last, unless some are not known.
	Stored func(head *trust.Sight, applied []trust.Applied)
}

// NewChain starts at the head that was loaded, and soon mends whatever is wrong with its files.
func NewChain(w *Writer, config ChainConfig) *Chain {
	h, j := config.Heads, config.Journal
	c := &Chain{config: config, verified: h.state, stored: h.state, proved: h.front, durable: h.Durable(), recent: h.loaded}
	sight := j.found.evidence.over(config.Verifier, h.front)
	c.beyond = beyond{evidence: j.found.evidence, proved: sight, inherited: append(j.found.excluded, j.legacy.excluded)}
	if j.found.jump.height() > h.state.Height() {
		if next, err := j.found.jump.from(config.Verifier, h.state); err == nil {
			c.verified, c.recent, c.beyond.jump, sight = next, window{}, j.found.jump, sight.Over(next)
		}
	}
	c.sight = sight
	if height := j.found.evidence.height(); height > max(sight.Height(), j.owed.Height) {
		j.Owe(Owed{j.owed.Denials, j.owed.Digest, height}) // it hung from heads that are lost
	}
	if j.owed.Height > h.state.Height() && !j.recalled {
		c.beyond.inherited = append(c.beyond.inherited, lostUpTo(j.owed.Height))
	}
	j.tmpfsCopy.resume(c, j.denials)
	if c.beyond.inherited = distinct(c.beyond.inherited); c.sight.Authority().Epoch > c.verified.Authority().Epoch {
		j.passOver(c.beyond.inherited)
	}
	c.File, c.older = w.Add(c.prepare), max(h.front.Height(), j.legacy.excluded.to)
	c.witness = w.Add(func() Write { return Write{Do: syncHeight} })
	h.loaded, h.front, j.found = window{}, nil, entry{}
	j.resized = func() {
		if c.sight.Height() > c.stored.Height() {
			c.Save()
		}
	}
	if c.keep(c.beyond); h.noted < h.state.Height() || max(c.older, c.verified.Height()) > h.state.Height() || c.sight != sight {
		c.Save()
	} else if h.NeedsCompacting() {
		c.SaveIn(retryAfter)
	}
	j.tmpfsCopy.follow(c)
	return c
}

// Excluded returns whom the machine shut out before it started, beyond what its sight shows.
func (c *Chain) Excluded() Excluded {
	x := c.config.Journal.tmpfsCopy.excluded()
	x.records = slices.Concat(c.beyond.inherited, x.records)
	return x
}

// TmpfsCopyErr returns why the tmpfs copy is not being kept, or nil.
func (c *Chain) TmpfsCopyErr() error { return c.config.Journal.tmpfsCopy.Err() }

// Outgrown reports whether the durable head has reached all that the files of older versions tell of.
func (c *Chain) Outgrown() bool { return c.durable && c.stored.Height() >= c.older }

// Sight returns the verified head with its evidence.
func (c *Chain) Sight() *trust.Sight { return c.sight }

// State returns the verified head.
func (c *Chain) State() *trust.State { return c.verified }

// Lead has evidence stored with the next head.
func (c *Chain) Lead(sight *trust.Sight) {
	c.sight = sight
	c.config.Journal.tmpfsCopy.save()
}

// Flush calls done once the tmpfs copy and the disk have the verified head, or have failed or hung on it.
func (c *Chain) Flush(done func()) {
	c.config.Journal.tmpfsCopy.flush(func() { c.File.Flush(done) })
}

// StoredWhole returns the head on the disk.
func (c *Chain) StoredWhole() *trust.State { return c.stored }

// Stored returns the head on the disk. That is not durable from a start on a
// disk that cannot sync until the next good write.
func (c *Chain) Stored() (head *trust.Sight, durable bool) { return &c.stored.Sight, c.durable }

// Proved returns the head on the disk with its evidence.
func (c *Chain) Proved() *trust.Sight { return c.proved }

// Proves reports whether a slot's entry at some height or above is durable.
func (c *Chain) Proves(slot uint32, height uint64) bool {
	return c.durable && c.proved.At(slot).Height() >= height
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
	c.sight = c.sight.Over(next)
	c.verified, c.backlog, c.weight = next, append(c.backlog, applied...), c.weight+weightOf(applied)
	c.config.Journal.tmpfsCopy.save()
}

// lag returns how far the machine is ahead of its stored head.
func (c *Chain) lag() lag {
	g := lag{stored: c.stored, verified: c.verified, sight: c.sight, slot: c.config.Slot(), free: c.config.Journal.free()}
	if c.verified.Authority().Epoch == c.stored.Authority().Epoch {
		g.rotated = c.config.Derives != nil && c.verified.Entry(g.slot) != c.stored.Entry(g.slot) && c.config.Derives(&c.verified.Sight)
		return g
	}
	if g.revouched = RevouchedIn(c.backlog); c.config.Revouched != nil {
		g.revouched = append(g.revouched, c.config.Revouched()...)
	}
	return g
}

// RevouchedIn returns the re-vouches of some blocks, and those machines' rotations.
func RevouchedIn(applied []trust.Applied) (changed []trust.Credential) {
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if k := effect.New; k != nil && k.Vouched > k.Admitted {
				changed = append(changed, *k)
			}
		}
	}
	return changed
}

func weightOf(applied []trust.Applied) (sum int) {
	for i := range applied {
		sum += weight(&applied[i].SealedBlock)
	}
	return sum
}

func (c *Chain) prepare() Write {
	heads, next, applied := c.config.Heads, c.verified, slices.Clip(c.backlog)
	if len(applied) == 0 || applied[0].Header.Height != c.stored.Height()+1 {
		applied = nil
	}
	kept, ahead := c.beyond, c.lag()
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
				err = heads.NoteHeight()
			}
			ahead.stored, ahead.paged = heads.state, firstErr == nil
			kept = kept.across(ahead)
			return err
		},
		Done: func(err error) {
			if err == nil && next.Height() > c.stored.Height() && shutsOut(c.stored, next, applied) {
				c.witness.SaveIn(noteAfter)
			}
			for _, write := range first {
				write.Done(firstErr)
			}
			if heads.state == next && heads.Durable() {
				c.took(next, applied)
			}
			c.keep(kept)
			if heads.NeedsCompacting() {
				c.SaveIn(retryAfter)
			}
		},
	}
}

// shutsOut reports whether a head may refuse a machine that the last one passed.
func shutsOut(last, next *trust.State, applied []trust.Applied) bool {
	return applied == nil || next.Authority().Epoch != last.Authority().Epoch || slices.ContainsFunc(applied, func(b trust.Applied) bool {
		return slices.ContainsFunc(b.Effects, func(e trust.Effect) bool { return e.New == nil })
	})
}

func (c *Chain) took(head *trust.State, applied []trust.Applied) {
	news := head.Height() > c.stored.Height() || !c.durable
	c.stored, c.proved, c.durable = head, c.proved.Over(head), true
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

// keep hands the journal what is beyond the stored head, and lets go what is not.
func (c *Chain) keep(b beyond) {
	j, height := c.config.Journal, c.stored.Height()
	c.beyond = b
	if all := b.excluded(exclusionsRoom(j.room)); heightOf(all) > height {
		j.keep(&entry{kind: entryExcluded, excluded: all}, heightOf(all), func() { j.shutOut, j.noted.Height = b.unstored.to, max(j.noted.Height, heightOf(all)) })
	}
	if to := b.evidence.height(); to > height {
		j.keep(&entry{kind: entryEvidence, evidence: b.evidence}, to, func() { c.proved, j.noted.Height = b.proved.Over(c.stored), max(j.noted.Height, to) })
	}
	if to := b.jump.height(); to > height {
		j.keepIfRoom(&entry{kind: entryJump, jump: b.jump}, to)
	}
	if c.durable {
		j.settle(height)
	}
	j.save()
}
