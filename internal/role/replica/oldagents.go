package replica

import (
	"cmp"

	"meshlock/internal/core/trust"
)

// An agent of 0.8.0 cannot decode a block that has an annex, or an update that needs version 3 of the rules. For a rotation it
// takes a replica's word instead, but for a departure only the block. So the leader seals departures apart from those.

// mostBlocksHeld bounds a departure's wait for a block that such an agent can decode.
const mostBlocksHeld = 8

func hasOldAgents(head *trust.State) bool {
	return head.Authority().HasRecords() && !head.Settings().OldAgentsEnded
}

// A legibility follows one block as it is filled. A nil one holds nothing back.
type legibility struct {
	illegible, hasDeparture, heldBack bool
}

func needsVersion3(kind trust.Kind) bool { return kind > trust.KindRestore }

func (l *legibility) note(added trust.Kind) {
	if l != nil {
		l.illegible = l.illegible || needsVersion3(added)
		l.hasDeparture = l.hasDeparture || added == trust.KindLeave
	}
}

// holdsBack reports whether an update is to wait for a later block. Urgent updates are taken before any departure, so they never wait.
func (l *legibility) holdsBack(s *submission, height uint64) bool {
	if l == nil {
		return false
	}
	if clashes := l.illegible && s.update.Kind == trust.KindLeave || l.hasDeparture && needsVersion3(s.update.Kind); !clashes {
		return false
	}
	s.heldAt = cmp.Or(s.heldAt, height)
	held := height-s.heldAt < mostBlocksHeld
	l.heldBack = l.heldBack || held
	return held
}

// awaited reports whether an update waits for this block to be sealed, although it may have only an annex.
func (l *legibility) awaited() bool { return l != nil && l.heldBack }
