package store

import (
	"errors"
	"fmt"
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
	// tmpfsCopyAfter lets a burst share one write.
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
	r := record.Unframe(data)
	if entries, _ := entriesOf(r.Body); loss == nil && r.Kind == record.Base && len(entries) > 0 && entries[0].network == owner {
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
	for i := range s.found {
		switch e := &s.found[i]; e.kind {
		case entryDenial:
			j.take(e, false)
		case entryExcluded:
			s.last.excluded = s.last.excluded.With(e.excluded)
		case entryOwed:
			owed = Owed{owed.Unknown || e.owed.Unknown, e.owed.Height}
		case entryOverflowing: // as versions before 0.9.0 said that they could not tell what was lost
			owed.Unknown = owed.Unknown || e.overflowing
		case entryRecord:
			j.remembered = e.record >= j.noted.record // or a run without this copy has added to the journal since
		case entryEvidence:
			s.last.evidence = e.evidence
		case entryTmpfsCopy:
			s.last.excluded, s.last.revouched = s.last.excluded.With(e.excluded), e.revouched
		}
	}
	s.found = nil
	return owed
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

func (s *TmpfsCopy) save() {
	if s != nil && s.chain != nil && s.file.timer == nil {
		s.file.timer = s.file.lane.env.After(tmpfsCopyAfter, s.file.Save)
	}
}

func (s *TmpfsCopy) flush(done func()) {
	if s == nil {
		done()
		return
	}
	s.file.Save()
	s.file.Then(func(error) { done() })
}

func (s *TmpfsCopy) prepare() Write {
	c, j := s.chain, s.chain.config.Journal
	own := entry{kind: entryTmpfsCopy, excluded: c.inherited}
	if c.config.Revouched != nil {
		own.revouched = c.config.Revouched()
	}
	var entries [][]byte
	for _, e := range []entry{{kind: entryNetwork, network: s.owner}, {kind: entryRecord, record: max(j.last, j.noted.record)}, {kind: entryOwed, owed: j.owed}, own} {
		entries = append(entries, codec.Encode(&e))
	}
	for _, it := range j.items {
		if j.holds(it) && it.is(entryDenial) {
			entries = append(entries, it.data)
		}
	}
	verified, sight := c.verified, c.sight
	return Write{Do: func(d disk.Disk) error {
		// The head goes first, since the other file leaves out the denials that the head has settled.
		err := s.heads.bringTo(verified, nil)
		if err == nil {
			entries = append(entries, codec.Encode(&entry{kind: entryEvidence, evidence: sight.EvidenceBeyond(&verified.Sight)}))
			pieces, _ := record.Frame(record.Base, 0, bodyOf(entries...)...)
			err = disk.Replace(d, tmpfsCopyFile, pieces...)
		}
		if err != nil {
			return errors.Join(err, Remove(d, tmpfsCopyFile)) // an old one would pass for all there is
		}
		return nil
	}}
}
