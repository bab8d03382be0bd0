package replica

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

const (
	// laneBytes bounds what one lane holds, so no author can crowd out another.
	laneBytes = 8 << 20
	// submissionOverhead is charged beside an update's encoded size.
	submissionOverhead = 768
	// maxWaiters bounds the links that wait for one update. The oldest gives way.
	maxWaiters = 8
)

// A class says how soon a lane is served.
type class uint8

const (
	classControl  class = iota // one signer's holds, resumptions and token withdrawals
	classApproved              // approved actions on machines, and returns of tickets
	classChange                // authority changes
	classVouch                 // one signer's admissions and re-vouches
	classMachine               // all machines' rotations and departures
)

func (c class) urgent() bool { return c <= classChange }

type laneID struct {
	class  class
	signer trust.SignerID
}

func laneOf(u *trust.Update) laneID {
	switch sequence, sequenced := u.Kind.Sequence(); {
	case sequenced && sequence == trust.SequenceControl, u.Kind == trust.KindHold, u.Kind == trust.KindDenial, u.Kind == trust.KindRelease:
		return laneID{classControl, u.Signer}
	case sequenced:
		return laneID{classVouch, u.Signer}
	case u.Kind == trust.KindChange:
		return laneID{class: classChange}
	case u.Warrant != nil, u.Kind == trust.KindReturn, u.Kind == trust.KindEnd, u.Kind == trust.KindHeal:
		return laneID{class: classApproved}
	default:
		return laneID{class: classMachine}
	}
}

// A lane is a queue of updates that go into blocks in order.
type lane struct {
	laneID
	queue []*submission // by sequence number, then by arrival
	bytes int
}

// A submission is an update that this replica has been asked to get sealed.
type submission struct {
	update  *trust.Update
	hash    trust.Hash
	tag     uint64 // with which it is passed to the leader
	size    int
	lane    *lane
	waiters []waiter
	asked   time.Duration // when it was last submitted
	height  uint64        // of its block, once this replica holds that
	removed bool
}

// A waiter is a request that has not been answered.
type waiter struct {
	conn *conn
	tag  uint64
}

// A pool holds submissions from the door until their receipts. Every replica
// keeps one, so that a new leader is given all that the old one had.
type pool struct {
	lanes   []*lane // by class, then by signer
	byHash  map[trust.Hash]*submission
	byTag   map[uint64]*submission
	sealed  []*submission // those with a height
	lastTag uint64
}

func newPool() *pool {
	return &pool{byHash: map[trust.Hash]*submission{}, byTag: map[uint64]*submission{}}
}

func (p *pool) lane(id laneID) *lane {
	at, found := slices.BinarySearchFunc(p.lanes, id, func(l *lane, id laneID) int {
		return cmp.Or(cmp.Compare(l.class, id.class), cmp.Compare(l.signer, id.signer))
	})
	if !found {
		p.lanes = slices.Insert(p.lanes, at, &lane{laneID: id})
	}
	return p.lanes[at]
}

// add takes a new update, or returns nil if its lane is full.
func (p *pool) add(u *trust.Update, hash trust.Hash, size int) *submission {
	l := p.lane(laneOf(u))
	if l.bytes+size > laneBytes {
		return nil
	}
	p.lastTag++
	s := &submission{update: u, hash: hash, tag: p.lastTag, size: size, lane: l}
	at := len(l.queue)
	for at > 0 && l.queue[at-1].update.After.Number > u.After.Number {
		at--
	}
	l.queue, l.bytes = slices.Insert(l.queue, at, s), l.bytes+size
	p.byHash[hash], p.byTag[s.tag] = s, s
	return s
}

// wait notes who is to be told of the submission's end.
func (s *submission) wait(w waiter, now time.Duration) {
	s.asked = now
	if !slices.Contains(s.waiters, w) {
		s.waiters = append(s.waiters[max(len(s.waiters)+1-maxWaiters, 0):], w)
	}
}

func (s *submission) queued() bool { return s.height == 0 && !s.removed }

func (p *pool) markSealed(s *submission, height uint64) {
	if s.queued() {
		s.height = height
		p.sealed = append(p.sealed, s)
	}
}

// remove forgets a submission. It stays in its lane's queue until tidy.
func (p *pool) remove(s *submission) {
	if !s.removed {
		s.removed = true
		s.lane.bytes -= s.size
		delete(p.byHash, s.hash)
		delete(p.byTag, s.tag)
	}
}

func (p *pool) tidy() {
	for _, l := range p.lanes {
		l.queue = slices.DeleteFunc(l.queue, func(s *submission) bool { return !s.queued() })
	}
}

// takeSealed removes and returns the submissions in blocks up to a height.
func (p *pool) takeSealed(height uint64) (taken []*submission) {
	p.sealed = slices.DeleteFunc(p.sealed, func(s *submission) bool {
		if s.height <= height && !s.removed {
			taken = append(taken, s)
			p.remove(s)
		}
		return s.removed
	})
	return taken
}

// queued returns what is not yet in a block, the most urgent first.
func (p *pool) queued() (all []*submission) {
	p.tidy()
	for _, l := range p.lanes {
		all = append(all, l.queue...)
	}
	return all
}

// expire drops what nobody has asked for since a time.
func (p *pool) expire(since time.Duration) {
	for _, s := range append(p.queued(), p.sealed...) {
		if s.asked < since {
			p.remove(s)
		}
	}
	p.sealed = slices.DeleteFunc(p.sealed, func(s *submission) bool { return s.removed })
}
