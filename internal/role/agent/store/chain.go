package store

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// A Chain is a machine's verified head with the blocks just before it, and how far
// the disk has followed. Its methods belong to callbacks. Save has the head written.
type Chain struct {
	*File
	config ChainConfig
	// witness syncs HeightFile, soon after a head that alone shuts a machine out. SetAside makes the reserve.
	witness, setAside *File

	verified, stored *trust.State
	// sight is the verified head with its evidence, and proved the durable one with what is durable of that.
	sight, proved *trust.Sight
	durable       bool
	// inherited is whom an earlier run shut out by heads or pages that it could not store.
	inherited exclusion.List
	// summarised is the last sight of which the journal has taken a summary.
	summarised *trust.Sight
	// older is the greatest height in the files of older versions.
	older   uint64
	recent  window
	backlog backlog
}

// ChainConfig connects a Chain to its machine.
type ChainConfig struct {
	// Heads belongs to the writer from now on.
	Heads    *Heads
	Journal  *Journal
	Verifier *trust.Verifier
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
	c := &Chain{config: config, verified: h.State(), stored: h.State(), sight: h.front, proved: &h.State().Sight, durable: h.Durable(), recent: h.loaded}
	if h.front != c.proved && (j.found.beyond.record == h.reserve.log.last || h.reserve.confirm() == nil) {
		c.proved = h.front
	}
	c.inherit()
	j.tmpfsCopy.resume(c)
	j.checkBeyond(c.verified.Height(), h.reserve.verified)
	if h.noted > c.verified.Height() {
		j.markBranch(h.notedRun, h.noted)
		j.save()
	}
	c.File, c.older = w.Add(c.prepare), max(h.legacyHeight, j.legacy.files.Excluded.Height())
	c.witness = w.Add(func() Write { return Write{Do: h.syncHeight} })
	c.setAside = w.Add(func() Write { return Write{Do: func(disk.Disk) error { return h.reserve.setAside() }} })
	h.loaded, h.front, j.found = window{}, nil, entry{}

	c.letGo()
	unreserved := h.reserve.missing()
	if h.noted < c.stored.Height() || c.older > c.stored.Height() || c.sight != c.proved {
		c.Save()
	} else if h.NeedsCompacting() {
		c.SaveIn(retryAfter)
	}
	if unreserved {
		c.setAside.Save()
	}
	j.tmpfsCopy.follow(c)
	return c
}

// inherit takes up what the last run kept in the journal beyond its stored head.
func (c *Chain) inherit() {
	j, v := c.config.Journal, c.config.Verifier
	c.inherited, c.sight = j.found.excluded.With(j.legacy.files.Excluded), j.found.evidence.over(v, c.sight)
	if j.found.evidence.height() > c.sight.Height() {
		j.Doubt() // it hung from heads that are lost
	}
	if j.found.jump.height() > c.verified.Height() {
		if next, err := j.found.jump.from(v, c.verified); err == nil {
			c.verified, c.recent, c.sight = next, window{}, c.sight.Over(next)
		}
	}
}

// Excluded returns whom earlier runs shut out, beyond what the sight shows.
func (c *Chain) Excluded() exclusion.List { return c.inherited }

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

func (c *Chain) opensEpochOrRun(next *trust.State) bool {
	return next.Summary.Extension.Lineage.Current() != c.stored.Summary.Extension.Lineage.Current() || next.Authority().Epoch != c.stored.Authority().Epoch
}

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
		c.purge()
	}
	blocks := trust.SealedBlocks(applied)
	c.recent.add(blocks)
	c.recent.trim(len(blocks))
	c.backlog.add(applied)
	c.verified, c.sight = next, c.sight.Over(next)
	c.config.Journal.tmpfsCopy.addBlocks(applied)
}

// RevouchedIn returns the re-vouches, renames and moves of some blocks, and those machines' rotations.
func RevouchedIn(applied []trust.Applied) (changed []trust.Credential) {
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if k := effect.New; k != nil && k.Revised() > k.Admitted {
				changed = append(changed, *k)
			}
		}
	}
	return changed
}

// A chainWrite is one attempt to store a head with its evidence. It runs beside the loop.
type chainWrite struct {
	heads   *Heads
	next    *trust.State
	applied []trust.Applied
	// sight is that head with its evidence, and proved what was durable before.
	sight, proved *trust.Sight
	revouched     []trust.Credential
	// summary is set if some of the sight has found no room, unless that is the summarised one.
	summarised *trust.Sight
	summary    *summary
	// first is the writes that must work before the file of heads takes the head.
	first    []Write
	firstErr error
}

func (c *Chain) prepare() Write {
	w := &chainWrite{heads: c.config.Heads, next: c.verified, sight: c.sight, proved: c.proved, summarised: c.summarised}
	w.applied = c.backlog.after(c.stored.Height())
	if stored := w.heads.state; (c.verified.Authority().Epoch != stored.Authority().Epoch || c.verified.Summary.Extension.Amended > stored.Height()) && c.config.Revouched != nil {
		w.revouched = slices.Clone(c.config.Revouched())
	}
	for _, f := range c.config.First() {
		if f.Unsaved() {
			w.first = append(w.first, f.begin())
		}
	}
	return Write{Do: w.do, Done: func(error) { c.wrote(w) }}
}

// do stores the head in the file of heads if it can, and all the rest in the reserve.
// It fails if either does, so the file of heads is tried again although the reserve has the head.
func (w *chainWrite) do(d disk.Disk) error {
	for i := 0; i < len(w.first) && w.firstErr == nil; i++ {
		w.firstErr = w.first[i].Do(d)
	}
	err := w.firstErr
	if err == nil {
		err = w.heads.bringTo(w.next, w.applied)
	}
	if w.sight != w.proved || !w.heads.Durable() {
		err = errors.Join(err, w.keepRest(err == nil))
	}
	return errors.Join(err, w.heads.NoteHeight())
}

func (w *chainWrite) keepRest(filed bool) error {
	rest := reserved{evidence: w.sight.EvidenceBeyond(&w.next.Sight)}
	if !filed {
		rest.head, rest.revouched = w.next, w.revouched
	}
	if rest.head != nil || rest.evidence != nil {
		if err := w.heads.putInReserve(rest); err != nil {
			if w.sight != w.summarised && canSummarise(w.heads.State(), w.sight) {
				w.summary = summarise(w.heads.State(), w.next, w.sight, w.revouched)
			}
			return fmt.Errorf("storing head %d in the reserve: %w", w.sight.Height(), err)
		}
	}
	w.proved = w.sight
	return nil
}

func (c *Chain) wrote(w *chainWrite) {
	h := w.heads
	for _, write := range w.first {
		write.Done(w.firstErr)
	}
	jumped := false
	if h.State() == w.next && h.Durable() {
		jumped = w.applied == nil && w.next.Height() > c.stored.Height()
		if w.next.Height() > c.stored.Height() && c.aloneShutsOut(w.next, w.applied) {
			c.witness.SaveIn(noteAfter)
		}
		c.proved = w.proved
		c.took(w.next, w.applied)
	}
	if w.summary != nil && c.durable {
		w.summary.excluded = w.summary.excluded.With(c.inherited.Above(w.next.Height()))
		if c.config.Journal.keepSummary(w.summary, w.next.Height()) {
			c.summarised = w.sight
		}
	}
	run := w.sight.Summary.Extension.Lineage.Current()
	if height := w.sight.Height(); w.proved != w.sight && c.summarised != w.sight && height > c.stored.Height() {
		c.config.Journal.markBeyond(beyond{height, forever}, run)
	} else if height > h.state.Height() {
		c.config.Journal.markBeyond(beyond{height, h.reserve.log.last}, run)
	}
	if jumped {
		c.purge()
	}
	c.letGo()
	if h.NeedsCompacting() {
		c.SaveIn(retryAfter)
	}
	if h.reserve.missing() && !c.setAside.Unsaved() {
		c.setAside.Save()
	}
}

// aloneShutsOut reports whether a head may refuse a machine or a port that the stored one passes, and that the journal has no denial of.
func (c *Chain) aloneShutsOut(next *trust.State, applied []trust.Applied) bool {
	if applied == nil || c.opensEpochOrRun(next) {
		return true
	}
	ended := map[uint32]trust.Target{}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			switch {
			case effect.Kind == trust.KindReturn:
			case effect.New == nil && effect.Old == nil, effect.Kind == trust.KindAmend:
				return true
			case effect.New == nil, effect.Kind == trust.KindSuspend:
				if _, again := ended[effect.Old.Slot]; again {
					return true
				}
				ended[effect.Old.Slot] = effect.Old.Target()
			}
		}
	}
	for _, it := range c.config.Journal.ending {
		for _, machine := range it.targets {
			if target, found := ended[machine.Slot]; found && it.kept != nil && !it.due && machine.Names(target) {
				delete(ended, machine.Slot)
			}
		}
	}
	return len(ended) > 0
}

func (c *Chain) took(head *trust.State, applied []trust.Applied) {
	news := head.Height() > c.stored.Height() || !c.durable
	c.stored, c.proved, c.durable = head, c.proved.Over(head), true
	c.backlog.dropTo(head.Height())
	if news {
		c.config.Stored(&head.Sight, applied)
	}
}

// purge takes off the disk the denials that the stored head has ended. A start at that head would end them again, but a jump
// may lead to another branch, where they would come back to life. It comes before a jump is written, and after.
func (c *Chain) purge() {
	if c.letGo(); c.config.Journal.hasEnded {
		c.config.Journal.Erase(nil)
	}
}

// letGo has the journal forget what the stored head makes needless.
func (c *Chain) letGo() {
	if c.durable {
		c.inherited = c.inherited.Above(c.stored.Height())
		c.config.Journal.settle(c.stored.Height())
	}
	c.config.Journal.forSummary = int(c.stored.Roster.Slots()) * exclusion.BytesPerSlot * 3 / 2
	c.config.Journal.save()
}
