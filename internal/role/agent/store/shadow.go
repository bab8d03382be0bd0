package store

import (
	"errors"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/node"
)

const (
	shadowFile = "shadow"
	// shadowRoom bounds its exclusions. That is a tag for each of 200,000 machines.
	shadowRoom = 1 << 20
	// shadowAfter lets a burst share one write.
	shadowAfter = 20 * time.Millisecond
)

// A Shadow keeps what a machine enforces in a second place, which outlasts the program but not the host's running, and
// does not fail with the disk: the height that the disk has had, the way from there to the verified head, whom that and later pages shut out, and the denials.
// So a start that finds one knows exactly what the disk has lost. The methods of a nil Shadow do nothing.
type Shadow struct {
	file  *File
	owner trust.Hash
	chain *Chain
	// found is what the start read, or nil.
	found []entry
	// reached is the greatest height that the disk is known to have held.
	reached uint64
}

// OpenShadow passes over one that is damaged or another machine's. Without a place it returns nil.
func OpenShadow(env node.Env, place disk.Disk, owner trust.Hash) *Shadow {
	if place == nil {
		return nil
	}
	s := &Shadow{owner: owner}
	w := NewWriter(env, place, func() {})
	w.quiet, s.file = true, w.Add(s.prepare)
	data, _ := place.Read(shadowFile)
	r := unframe(data)
	if entries, _ := entriesOf(r.body); r.kind == kindBase && len(entries) > 0 && entries[0].network == owner {
		s.found, s.reached = entries[1:], r.height
	}
	return s
}

// Reached returns the greatest height that the disk is known to have held.
func (s *Shadow) Reached() uint64 {
	if s == nil {
		return 0
	}
	return s.reached
}

// recall adds to a journal what the shadow has of the last run, and reports whether there was one.
func (s *Shadow) recall(j *Journal) bool {
	if s == nil || s.found == nil {
		return false
	}
	for i := range s.found {
		switch e := &s.found[i]; e.kind {
		case entryDenial:
			j.take(e, false)
		case entryExcluded:
			j.found.excluded = append(e.excluded, j.found.excluded...)
		case entryJump:
			if e.jump.height() > j.found.jump.height() {
				j.found.jump = e.jump
			}
		case entryUnsure:
			j.unsure = e.unsure
		}
	}
	s.found = nil
	return true
}

func (s *Shadow) follow(c *Chain) {
	if s != nil {
		s.chain = c
		s.save()
	}
}

func (s *Shadow) save() {
	if s != nil && s.chain != nil && s.file.timer == nil {
		s.file.timer = s.file.lane.env.After(shadowAfter, s.file.Save)
	}
}

func (s *Shadow) flush(done func()) {
	if s == nil {
		done()
		return
	}
	s.file.Save()
	s.file.Then(func(error) { done() })
}

func (s *Shadow) prepare() Write {
	c, j := s.chain, s.chain.config.Journal
	if c.durable {
		s.reached = max(s.reached, c.stored.Height())
	}
	reached, kept, ahead := s.reached, c.beyond, c.lag()
	entries := [][]byte{codec.Encode(&entry{kind: entryNetwork, network: s.owner}), codec.Encode(&entry{kind: entryUnsure, unsure: j.Unsure()})}
	for _, it := range j.items {
		if j.holds(it) && it.is(entryDenial) {
			entries = append(entries, it.data)
		}
	}
	return Write{Do: func(d disk.Disk) error {
		kept = kept.byHeads(ahead)
		kept.unpaged = excludedByPages(ahead.stored, ahead.sight)
		entries = append(entries, codec.Encode(&entry{kind: entryJump, jump: kept.jump}), codec.Encode(&entry{kind: entryExcluded, excluded: kept.excluded(shadowRoom)}))
		pieces, _ := frame(kindBase, reached, bodyOf(entries...)...)
		if err := disk.Replace(d, shadowFile, pieces...); err != nil {
			return errors.Join(err, d.Remove(shadowFile)) // an old one would pass for all there is
		}
		return nil
	}}
}
