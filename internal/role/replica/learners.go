package replica

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// Once a change of replicas is sealed, only a majority of the new set can seal anything, a correction included.
// So the replicas that an approved change names are learners first: they may read the log, and the leader
// keeps the change out of its blocks until a majority of the new set is running and has caught up.

// learnerLag is how far a learner may trail the leader. It gets routine blocks in waves, and tells its head once a second.
const learnerLag = 3 * ticksPerSecond

// recentHeights has the leader's height at each of the last ticks.
type recentHeights []uint64

func (h *recentHeights) note(height uint64) {
	*h = append((*h)[max(0, len(*h)+1-learnerLag):], height)
}

// newReplicas returns the replicas that an update names, or nil unless it changes their keys. A recovery waits for nothing.
func (r *Replica) newReplicas(u *trust.Update) []trust.Coordinator {
	if u.Change == nil || u.Recovers() {
		return nil
	}
	next := byKey(u.Change.Authority.Coordinators)
	if slices.Equal(keysOf(next), keysOf(byKey(r.head().Authority().Coordinators))) {
		return nil
	}
	return next
}

// learners returns the replicas that the changes in the pool name. The door has checked their approvals.
func (r *Replica) learners() (all []trust.Coordinator) {
	for _, l := range r.pool.lanes {
		if l.class != classChange {
			continue
		}
		for _, s := range l.queue {
			if s.queued() {
				all = append(all, r.newReplicas(s.update)...)
			}
		}
	}
	return all
}

// awaitsLearners reports whether a change has to wait for its replicas, and if so tells those who submitted it.
func (g *reign) awaitsLearners(s *submission) bool {
	next := g.newReplicas(s.update)
	if next == nil {
		return false
	}
	ready := g.levelReplicas()
	var absent []string
	for _, replica := range next {
		if !ready[replica.Key] {
			absent = append(absent, replica.Address)
		}
	}
	if 2*len(absent) < len(next) {
		return false
	}
	g.guard.Review() // they have become readers
	for _, w := range s.waiters {
		g.pushBack(w, fmt.Sprintf("the change waits until most of its replicas run and have the log, and these do not: %v", absent))
	}
	s.waiters = nil
	return true
}

// levelReplicas returns the keys of the replicas, named or not, that are heard, can store, and have this leader's log.
func (g *reign) levelReplicas() map[trust.PublicKey]bool {
	level := map[trust.PublicKey]bool{g.cfg.Key: true}
	for _, c := range g.links.conns {
		if c.head != nil && c.head.Height >= g.heights[0] && !g.parted(c) && g.links.hears(c) && !c.health.Unable {
			level[c.key] = true
		}
	}
	return level
}
