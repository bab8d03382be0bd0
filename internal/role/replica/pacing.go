package replica

import (
	"time"

	"meshlock/internal/core/trust"
)

// Every block costs each signer three synced writes and the log a seal, whatever
// is in it. So routine updates wait a little for company, and urgent ones never
// do. The wait is short because machines are spared by the feed, which sends
// them routine blocks in waves under one seal.
const (
	// routinePace is how long after one block a routine update waits for the next.
	routinePace = 25 * time.Millisecond
	// blockItems is where a block stops taking routine updates, and apart from
	// those, urgent ones. It bounds the time for which a revocation can be held
	// up by the block before it.
	blockItems = 256
	// companyItems is the routine updates that may share an urgent block. More
	// would slow it. So that they cannot starve, the next block takes a full load.
	companyItems = 16
)

// A backlog sums up the updates that could go into the next block.
type backlog struct {
	urgent  bool
	routine int // items, counted up to blockItems
}

// delay says how long the next block should wait, given the time since the last.
func (b backlog) delay(sinceLast time.Duration) (wait time.Duration, wanted bool) {
	switch {
	case b.urgent || b.routine >= blockItems:
		return 0, true
	case b.routine > 0:
		return max(routinePace-sinceLast, 0), true
	default:
		return 0, false
	}
}

// backlog leaves out a lane whose first update waits for an earlier number.
func (p *pool) backlog(head *trust.State) (b backlog) {
	for _, l := range p.lanes {
		first := true
		for _, s := range l.queue {
			if !s.queued() {
				continue
			}
			if b.routine >= blockItems || first && isEarly(head, s.update) {
				break
			}
			if l.class.urgent() {
				b.urgent = true
				break
			}
			b.routine, first = b.routine+max(s.update.Items(), 1), false
		}
	}
	return b
}

func isEarly(head *trust.State, u *trust.Update) bool {
	sequence, sequenced := u.Kind.Sequence()
	return sequenced && head.Authority().Active(u.Signer) != nil &&
		u.After.Number > head.Summary.Tallies[u.Signer].Sequences[sequence].Number
}
