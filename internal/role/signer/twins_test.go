package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/signer/admit"
)

func TestARevocationThatIsSealedAsItsTwinKeepsItsMotive(t *testing.T) {
	c := newCluster(t, 4, trusttest.ThirdRules)
	c.switchRules()
	targets := c.enrol(1, 3)
	why := Motive{Reason: "stolen", Actor: "erin", Permit: c.mdmPermit()}
	for _, target := range targets[:2] {
		c.settle()
		c.dropRevocations()
		revoked := c.revokeFor(why, target)
		twin := trust.TwinOf(c.signers[0].Denials().Open()[0])
		c.check(c.leader().Feed().Deny(twin)) // as an agent of 0.9.1 would pass it on
		revoked.must()

		l := c.signers[0].ledger
		m := trusttest.Must(l.Machine(target.Identity))
		ending := trusttest.Must(l.Ending(m))
		cause, _ := trusttest.Must(l.OldNotes(m.Credential, ending, l.Records())).Explain(ending, m.End.Height)
		if ending.Update.Kind != trust.KindDenial || cause == nil {
			t.Fatalf("a %v has ended it, and is explained by %v", ending.Update.Kind, cause)
		}
		if note := cause.Record.(*trust.Note); (Motive{Reason: note.Reason, Actor: note.Actor, Permit: note.Permit}) != why {
			t.Errorf("it is put down to %+v", note)
		}
	}
	c.world.Run(time.Second)
	c.want(c.revokeFor(why, targets[2]).wait(), admit.ErrNotPermitted)
}
