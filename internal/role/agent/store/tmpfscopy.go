package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
	"meshlock/internal/protocol/node"
)

const (
	tmpfsCopyFile = "shadow"
	// tmpfsCopyAfter lets a run of changes share one write.
	tmpfsCopyAfter = 20 * time.Millisecond
)

// A TmpfsCopy keeps what a machine enforces in a second place, which outlasts the program but not the host's running,
// and does not fail with the disk: the verified head, its evidence, the denials, and what the machine owes.
// A start that finds one goes on from there, whatever has happened to the disk. The methods of a nil TmpfsCopy do nothing.
type TmpfsCopy struct {
	file  *File
	owner trust.Hash
	chain *Chain
	// heads has the verified head. After the start it belongs to the writer.
	heads *Heads
	// found is what the start read besides, or nil, and last is those of its entries that the journal does not take.
	found []entry
	last  entry

	// blocks and denials have come since the last write began. The denials are encoded entries.
	blocks  backlog
	denials [][]byte
	// held is what the copy has once that write is done.
	held copied
}

// copied describes a tmpfs copy. Its file is a base, and the records that were added since.
type copied struct {
	sight     *trust.Sight
	revouched []trust.Credential
	record    uint64
	owed      Owed
	// size is that of the file, and baseSize is 0 unless the file may be added to.
	size, baseSize int
}

// OpenTmpfsCopy passes over one that is damaged or another machine's. Without a place it returns nil.
func OpenTmpfsCopy(env node.Env, place disk.Disk, owner trust.Hash, v *trust.Verifier, genesis *trust.State, pool *roster.Pool) *TmpfsCopy {
	if place == nil {
		return nil
	}
	heads, loss, err := OpenHeads(place, v, genesis, pool, env.Rand())
	if err != nil {
		return nil
	}
	s := &TmpfsCopy{owner: owner, heads: heads}
	heads.loaded, heads.front = window{}, nil
	w := NewWriter(env, place, func() {})
	w.quiet, w.usual.beside, s.file = true, env.Apart, w.Add(s.prepare)
	data, _ := place.Read(tmpfsCopyFile)
	var entries []entry
	for _, r := range record.Scan(data).Records {
		more, err := entriesOf(r.Body)
		if err != nil {
			return s
		}
		entries = append(entries, more...)
	}
	if loss == nil && len(entries) > 0 && entries[0].network == owner {
		s.found = entries[1:]
	}
	return s
}

// Revouched returns the re-vouched credentials that the last run held.
func (s *TmpfsCopy) Revouched() []trust.Credential {
	if s == nil {
		return nil
	}
	return s.last.revouched
}

// recall adds to a journal what the tmpfs copy has of the last run, and returns what that run owed.
func (s *TmpfsCopy) recall(j *Journal) (owed Owed) {
	if s == nil || s.found == nil {
		return Owed{}
	}
	j.recalled, j.remembered = true, true
	overflowing := false
	for i := range s.found {
		switch e := &s.found[i]; e.kind {
		case entryDenial:
			j.take(e, false)
		case entryExcluded:
			s.last.excluded = s.last.excluded.With(e.excluded)
		case entryOwed:
			owed = e.owed
		case entryOverflowing: // as versions before 0.9.0 said that they could not tell what was lost
			overflowing = e.overflowing
		case entryRecord:
			j.remembered = e.record >= j.noted.record // or a run without this copy has added to the journal since
		case entryEvidence:
			s.last.evidence = e.evidence
		case entryTmpfsCopy:
			s.last.excluded, s.last.revouched = s.last.excluded.With(e.excluded), e.revouched
		}
	}
	s.found = nil
	return Owed{owed.Unknown || overflowing, owed.Height}
}

// resume brings a chain that has read its disk up to the last run. A disk that was restored from a backup
// does not take the machine back: if the servers were restored too, they must supersede its head.
func (s *TmpfsCopy) resume(c *Chain) {
	if s == nil || !c.config.Journal.recalled {
		return
	}
	if last := s.heads.state; last.Height() > c.verified.Height() {
		c.verified, c.recent, c.sight = last, window{}, c.sight.Over(last)
	}
	c.sight, c.inherited = s.last.evidence.over(c.config.Verifier, c.sight), s.last.excluded.With(c.inherited)
	s.last = entry{}
}

// Err returns why the tmpfs copy is not being kept, or nil.
func (s *TmpfsCopy) Err() error {
	if s == nil || s.file.lane.err() == nil {
		return nil
	}
	return fmt.Errorf("the copy of the view in memory cannot be kept, so a restart would go by the disk alone: %w", s.file.lane.err())
}

func (s *TmpfsCopy) follow(c *Chain) {
	if s != nil {
		s.chain = c
		s.save()
	}
}

// addDenial takes the entry of a denial that is new to the journal.
func (s *TmpfsCopy) addDenial(encoded []byte) {
	if s != nil {
		s.denials = append(s.denials, encoded)
	}
}

// rewrite has the copy written anew, without the denials that have left the journal.
func (s *TmpfsCopy) rewrite() {
	if s != nil && s.chain != nil {
		s.held.baseSize = 0
		s.file.Save()
	}
}

// addBlocks follows a new head. Applied is the blocks since the last, or nil after a jump.
func (s *TmpfsCopy) addBlocks(applied []trust.Applied) {
	if s != nil {
		s.blocks.add(applied)
		s.save()
	}
}

// save has the copy written soon, if it lacks anything.
func (s *TmpfsCopy) save() {
	if s != nil && s.chain != nil && s.file.timer == nil && (s.held.sight != s.chain.sight || s.behindJournal()) {
		s.file.timer = s.file.lane.env.After(tmpfsCopyAfter, s.file.Save)
	}
}

// afterJournal has new denials copied at once, while the machine is awake anyway.
func (s *TmpfsCopy) afterJournal() {
	if s != nil && s.chain != nil && len(s.denials) > 0 {
		s.file.Save()
	} else {
		s.save()
	}
}

// NoteDoubt writes the copy before it returns, if the start has found that the machine cannot tell what it has lost.
// The evidence, such as a read-only disk, may be gone at the next start. It is only for the start, when no write is under way.
func (s *TmpfsCopy) NoteDoubt() {
	if s != nil && s.chain.config.Journal.owed.Unknown {
		write := s.file.begin()
		write.Done(write.Do(s.file.lane.disk))
	}
}

func (s *TmpfsCopy) behindJournal() bool {
	j := s.chain.config.Journal
	return len(s.denials) > 0 || s.held.owed != j.owed || s.held.record != max(j.last, j.noted.record)
}

func (s *TmpfsCopy) flush(done func()) {
	if s == nil {
		done()
		return
	}
	s.file.Save()
	s.file.Then(func(error) { done() })
}

// prepare appends the new blocks to one file, and the new denials to the other.
func (s *TmpfsCopy) prepare() Write {
	verified, applied := s.chain.verified, s.blocks.after(s.heads.state.Height())
	writeRest := s.prepareRest()
	s.blocks, s.denials = backlog{}, nil
	return Write{Do: func(d disk.Disk) error {
		// The head goes first, since a base leaves out the denials that the head has settled.
		err := s.heads.bringTo(verified, applied)
		if err == nil {
			err = writeRest(d)
		}
		if err != nil {
			s.heads.unsound = s.heads.unsound || errors.Is(err, fs.ErrNotExist) // somebody has emptied the folder
			return errors.Join(err, Remove(d, tmpfsCopyFile))                   // an old one would pass for all there is
		}
		return nil
	}, Done: func(err error) {
		if err != nil {
			s.held.baseSize = 0
		}
	}}
}

// prepareRest returns the write of all but the head.
func (s *TmpfsCopy) prepareRest() func(disk.Disk) error {
	c, j, before, behind := s.chain, s.chain.config.Journal, s.held, s.behindJournal()
	s.held.sight, s.held.owed, s.held.record = c.sight, j.owed, max(j.last, j.noted.record)
	if c.config.Revouched != nil {
		s.held.revouched = slices.Clone(c.config.Revouched())
	}
	newEvidence := c.sight != before.sight && !c.sight.Known.Whole()
	if before.baseSize == 0 || before.size > 2*before.baseSize+slack || newEvidence || !slices.Equal(before.revouched, s.held.revouched) {
		return s.prepareBase()
	}
	if !behind {
		return nothing.Do
	}
	pieces, size := record.Frame(record.Added, 0, bodyOf(append(s.held.entries(), s.denials...)...)...)
	s.held.size += size
	return func(d disk.Disk) error {
		file, err := d.Open(tmpfsCopyFile)
		if err != nil {
			return err
		}
		return errors.Join(disk.Put(file, before.size, slices.Concat(pieces...)), file.Close())
	}
}

func (c *copied) entries() [][]byte {
	return [][]byte{codec.Encode(&entry{kind: entryRecord, record: c.record}), codec.Encode(&entry{kind: entryOwed, owed: c.owed})}
}

func (s *TmpfsCopy) prepareBase() func(disk.Disk) error {
	c, j := s.chain, s.chain.config.Journal
	entries := append([][]byte{
		codec.Encode(&entry{kind: entryNetwork, network: s.owner}),
		codec.Encode(&entry{kind: entryTmpfsCopy, excluded: c.inherited, revouched: s.held.revouched}),
	}, s.held.entries()...)
	for _, it := range j.items {
		if j.holds(it) && it.is(entryDenial) {
			entries = append(entries, it.data)
		}
	}
	verified, sight := c.verified, c.sight
	s.held.size, s.held.baseSize = record.HeaderSize+sizeOf(bodyOf(entries...)), 0
	if sight.Known.Whole() {
		s.held.baseSize = s.held.size
	}
	return func(d disk.Disk) error {
		if !sight.Known.Whole() {
			entries = append(entries, codec.Encode(&entry{kind: entryEvidence, evidence: sight.EvidenceBeyond(&verified.Sight)}))
		}
		pieces, _ := record.Frame(record.Base, 0, bodyOf(entries...)...)
		return disk.Replace(d, tmpfsCopyFile, pieces...)
	}
}
