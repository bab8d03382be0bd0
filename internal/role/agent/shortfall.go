package agent

import (
	"maps"
	"time"

	"meshlock/internal/protocol/wire"
)

// A machine that lacks the entry of a caller or callee waits for its depot to bring that. A link to the other end helps only if the depot
// is being kept in the dark. If the depot is merely slow, links for all the waiting calls make it slower. The owner of its uplink knows which it is.

// A shortfall is the wait for one slot's entry. It is over once nothing has asked for shortfallLife.
type shortfall struct {
	since, askedAt time.Duration
	permitted      bool
}

const shortfallLife, permitEvery = 2500 * time.Millisecond, 250 * time.Millisecond

type shortfalls struct {
	bySlot map[uint32]*shortfall
	// nextPermitAt is when the machine may next ask for a permit, and nextPruneAt when it next forgets the waits that are over.
	nextPermitAt, nextPruneAt time.Duration
}

// starved reports whether the machine is behind only for want of processor time, or its source is about to answer.
func (a *Agent) starved() bool { return a.feed.Supplied() && !a.feed.Downloading() }

// stranded notes that a contact waits for a slot's entry, and reports whether the depot has had its time.
func (a *Agent) stranded(slot uint32) bool {
	all, now := &a.room.shortfalls, a.env.Uptime()
	over := func(_ uint32, s *shortfall) bool { return now-s.askedAt >= shortfallLife }
	if all.bySlot == nil {
		all.bySlot = map[uint32]*shortfall{}
	} else if now >= all.nextPruneAt {
		all.nextPruneAt = now + shortfallLife
		maps.DeleteFunc(all.bySlot, over)
	}
	s := all.bySlot[slot]
	if s == nil || over(slot, s) {
		s = &shortfall{since: now}
		all.bySlot[slot] = s
	}
	switch s.askedAt = now; {
	case s.permitted, now-s.since < contactLinger, a.starved():
	case a.feed.Yielding(): // one page is far quicker than a long download
		s.permitted = true
	case now >= all.nextPermitAt:
		all.nextPermitAt = now + permitEvery
		// The allowance for dials is too small for a whole depot whose traffic waits.
		a.feed.AskPermit(wire.ToPing, func(granted bool) {
			if granted {
				s.permitted = true
				a.meetings.Review()
			}
		})
	}
	return s.permitted
}
