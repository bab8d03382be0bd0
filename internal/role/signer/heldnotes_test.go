package signer

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestARestoredSignerDoesNotLogItsHeldNotesAgain(t *testing.T) {
	for _, reasons := range [][]string{{"stolen"}, {"stolen", "lost", "stolen"}} {
		n := trusttest.New(1, 4, trusttest.FirstRules)
		till := n.Credential(n.Enrol(0, "york", 1)[0]).Target()
		c := startCluster(t, n, 1)
		s := c.signers[0]
		c.rest()
		for _, reason := range reasons {
			c.check(s.notes.Write([]trust.Target{till}, Motive{Reason: reason}))
		}
		c.revoke(0, till).must()
		c.stored(s)
		backup := s.db.Clone()
		c.switchRules()
		c.rest()
		if last := trusttest.Must(s.notes.Latest(till.Identity)); last.Reason != "stolen" {
			t.Errorf("of %q, the last word is %+v", reasons, last)
		}
		c.noteGone(Motive{Actor: "desk"}, till).must()
		c.rest()
		s.restartWith(backup)
		c.rest()
		c.wantCause(till, Motive{Reason: "stolen", Actor: "desk"})
	}
}
