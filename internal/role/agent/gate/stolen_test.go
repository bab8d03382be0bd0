package gate_test

import (
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust/trusttest"
)

func TestA2AThiefsTagsEndBeforeItsRemovalIsSealedOrItsPagesHaveCome(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		l := newLaggard()
		removal := l.Network.Remove(0, 1, l.State.Height()-1, true)
		if !l.takesCallsFrom(l.machines[1]) {
			t.Fatal("the tag never counted")
		}
		if sealed {
			l.Commit(removal)
			l.learnPageOf(roster.PageSlots)
			l.view.Denials = blocklist.New(l.view.Head)
		} else {
			trusttest.Must(0, l.view.Denials.Add(l.Verifier, l.Denial(removal))[0].Err)
		}
		if l.takesCallsFrom(l.machines[1]) {
			t.Errorf("the thief's tag outlasts its removal (sealed: %v)", sealed)
		}
	}
}
