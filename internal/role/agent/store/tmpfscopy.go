package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/node"
)

const (
	tmpfsCopyFile = "shadow"
	// tmpfsCopyAfter lets a burst share one write.
	tmpfsCopyAfter = 20 * time.Millisecond
)

// A TmpfsCopy keeps what a machine enforces in a second place, which outlasts the program but not the host's running, and does
// not fail with the disk: the verified head, its evidence and the denials.
// A start that finds one goes on from there, and waits for nobody. The methods of a nil TmpfsCopy do nothing.
type TmpfsCopy struct {
	file  *File
	owner trust.Hash
	chain *Chain
	// heads has the verified head. After the start it belongs to the writer.
	heads *Heads
	// found is what the start read besides, or nil. Stored is the height of the disk's durable head.
	found  []entry
	stored uint64
	// last has those of its entries that the journal does not take.
	last entry
	// ended is whom heads that the disk has lost have revoked. The journal never has it, so nothing waits for their height.
	ended []exclusions
	// lost is the highest of those heads, foundLost what the start read of it, and lostKept says that lostFile agrees.
	lost      *lostHead
	foundLost *lostHead
	lostKept  bool
	// givenUp is the hash of a head that a start did not go on from, while the tmpfs copy's file of heads may still have it.
	givenUp trust.Hash
}

// OpenTmpfsCopy passes over one that is damaged or another machine's. Without a place it returns nil.
func OpenTmpfsCopy(env node.Env, place disk.Disk, owner trust.Hash, v *trust.Verifier, genesis *trust.State, pool *roster.Pool) *TmpfsCopy {
	if place == nil {
		return nil
	}
	heads, _, err := OpenHeads(place, v, genesis, pool, env.Rand())
	if err != nil {
		return nil
	}
	s := &TmpfsCopy{owner: owner, heads: heads}
	heads.loaded, heads.front = window{}, nil
	w := NewWriter(env, place, func() {})
	w.quiet, w.usual.beside, s.file = true, env.Apart, w.Add(s.prepare)
	data, _ := place.Read(tmpfsCopyFile)
	r := unframe(data)
	if entries, _ := entriesOf(r.body); r.kind == kindBase && len(entries) > 0 && entries[0].network == owner {
		s.found, s.stored, s.foundLost = entries[1:], r.height, readLost(place, v, genesis.Network, pool)
	}
	return s
}

// Revouched returns the re-vouched credentials that the last run held, if the disk may lack some.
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
			s.last.excluded = e.excluded
		case entryOwed:
			owed = Owed{owed.Unknown || e.owed.Unknown, e.owed.Height}
		case entryOverflowing: // as versions before 0.9.0 said that they could not tell what was lost
			owed.Unknown = owed.Unknown || e.overflowing
		case entryRecord:
			j.remembered = e.record >= j.noted.record // or a run without this copy has added to the journal since
		case entryEvidence:
			s.last.evidence = e.evidence
		case entryTmpfsCopy:
			s.ended, s.last.revouched = e.ended, e.revouched
		case entryGivenUp:
			s.givenUp = e.givenUp
		}
	}
	s.found = nil
	return owed
}

// resume brings a chain that has read its disk up to the last run.
//
// A disk that has gone back may have been restored with the servers'. Their log then goes on from an older head, and the last
// run's would strand the machine on a dead branch. So it keeps only the denials, whom that head has ended, and that head for whom it holds and refuses.
// Damage neither shows nor excludes that. The height that the damaged disk had reached does.
func (s *TmpfsCopy) resume(c *Chain, denials []*trust.Denial) {
	if s == nil {
		return
	}
	if c.config.Journal.recalled {
		s.takeUp(c, denials)
	}
	s.last, s.givenUp = entry{}, trust.Hash{}
	if left := s.heads.state.Head(); left.Height > c.verified.Height() {
		s.givenUp = left.Hash
	}
}

func (s *TmpfsCopy) takeUp(c *Chain, denials []*trust.Denial) {
	if s.foundLost != nil {
		s.lost, s.foundLost, s.lostKept = newLostHead(s.foundLost.State, s.foundLost.shared, denials), nil, true
	}
	reached := c.stored.Height()
	if h := c.config.Heads; h.damaged {
		reached = max(reached, h.reached)
	}
	if s.stored > reached {
		s.goBack(c, reached, denials)
		return
	}
	if last := s.heads.state; last.Height() > c.verified.Height() && last.Head().Hash != s.givenUp {
		c.verified, c.recent, c.sight = last, window{}, c.sight.Over(last)
	}
	c.sight, c.inherited = s.last.evidence.over(c.config.Verifier, c.sight), distinct(append(s.last.excluded, c.inherited...))
}

// height is the greatest that the last run knew of.
func (s *TmpfsCopy) height() uint64 {
	return max(s.heads.state.Height(), heightOf(s.last.excluded), s.last.evidence.height())
}

// goBack gives up the last run's head for a disk that has been restored.
func (s *TmpfsCopy) goBack(c *Chain, reached uint64, denials []*trust.Denial) {
	h, lost := c.config.Heads, newLostHead(s.heads.state, 0, denials)
	if s.lost != nil && s.lost.Head() == lost.Head() && s.lost.shared == reached {
		s.lost = nil // a start that crashed had got this far
	}
	switch {
	case h.damaged && (h.noted == 0 || s.lost != nil):
		// Nothing tells how far it went back, if at all, or another head has the place of the lost one.
		s.ended = append(s.ended, lostUpTo(s.height()))
	case h.damaged:
		lost.shared = reached
	}
	if s.lost.standsIn(&c.stored.Sight) {
		if s.ended = append(s.ended, endedSince(c.stored, min(reached, s.lost.shared), s.lost)...); h.damaged {
			s.ended = append(s.ended, lostUpTo(s.lost.Height()))
		}
	}
	if s.ended = distinct(append(s.ended, endedSince(c.stored, reached, lost)...)); !s.lost.ahead(&lost.Sight) {
		s.lost, s.lostKept = lost, false
	}
}

// Floor returns a height that the machine has had, if it cannot tell whom that head shut out.
func (s *TmpfsCopy) Floor() (height uint64) {
	for _, e := range s.excluded().records {
		if e.short {
			height = max(height, e.to)
		}
	}
	return height
}

func (s *TmpfsCopy) excluded() Excluded {
	if s == nil {
		return Excluded{}
	}
	return Excluded{s.ended, s.lost}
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
	if c.durable || c.stored.Height() < s.stored {
		s.stored = c.stored.Height()
	}
	s.ended = slices.DeleteFunc(s.ended, func(e exclusions) bool { return e.to <= s.stored })
	if s.lost != nil && !s.lost.ahead(&c.stored.Sight) && !s.lost.standsIn(&c.stored.Sight) {
		s.lost, s.lostKept = nil, false
	}
	lost, lostKept := s.lost, s.lostKept
	stored, verified, sight, inherited := s.stored, c.verified, c.sight, c.inherited
	own := entry{kind: entryTmpfsCopy, ended: s.ended}
	if verified.Authority().Epoch != c.stored.Authority().Epoch && c.config.Revouched != nil {
		own.revouched = c.config.Revouched()
	}
	entries := [][]byte{codec.Encode(&entry{kind: entryNetwork, network: s.owner}), codec.Encode(&entry{kind: entryRecord, record: max(j.last, j.noted.record)}), codec.Encode(&own)}
	if s.givenUp == verified.Head().Hash { // another node has shown it
		s.givenUp = trust.Hash{}
	}
	entries = append(entries, codec.Encode(&entry{kind: entryGivenUp, givenUp: s.givenUp}), codec.Encode(&entry{kind: entryOwed, owed: j.owed}))
	for _, it := range j.items {
		if j.holds(it) && it.is(entryDenial) {
			entries = append(entries, it.data)
		}
	}
	givenUp := s.givenUp
	return Write{Done: func(error) { s.lostKept, s.givenUp = lostKept, givenUp }, Do: func(d disk.Disk) error {
		var lostErr error
		if !lostKept {
			lostErr = writeLost(d, lost) // before the heads go back
			lostKept = lostErr == nil
		}
		evidence := sight.EvidenceBeyond(&verified.Sight)
		entries = append(entries, codec.Encode(&entry{kind: entryEvidence, evidence: evidence}), codec.Encode(&entry{kind: entryExcluded, excluded: inherited}))
		pieces, _ := frame(kindBase, stored, bodyOf(entries...)...)
		err := disk.Replace(d, tmpfsCopyFile, pieces...)
		if err == nil {
			err = s.heads.bringTo(verified, nil)
		}
		if err != nil {
			return errors.Join(err, Remove(d, tmpfsCopyFile)) // an old one would pass for all there is
		}
		givenUp = trust.Hash{}
		return lostErr
	}}
}
