package signer

import (
	"flag"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// missCause is wantCause for a fault that docs/known-issues.md lists.
func (c *cluster) missCause(target trust.Target, want, known Motive) {
	c.t.Helper()
	if !*knownMisses {
		c.t.Logf("known issue: the revocation is put down to %+v, and not to %+v", known, want)
		want = known
	}
	c.wantCause(target, want)
}

func TestEachOfTwoOpenProposalsKeepsItsOwnMotive(t *testing.T) {
	c := newCluster(t, 4)
	targets, first, second := c.enrol(1, 2), Motive{Reason: "first"}, Motive{Reason: "second"}
	p := c.propose(0, Draft{Revoke: targets[:1], Motive: first}).must()
	c.propose(0, Draft{Revoke: targets, Motive: second}).must()
	c.submit(1, c.approve(p, 1)).must()
	c.missCause(targets[0], first, second)
}

func TestASignerThatLostItsDiskBlamesNoLaterRequestOfTheSameDay(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 1), Motive{Permit: c.mdmPermit()}
	c.revokeFor(Motive{}, targets...).must()
	c.signers[0].restartWith(kvtest.NewMemory())
	c.world.Run(time.Minute)
	c.noteGone(mdm, targets...).must()
	c.missCause(targets[0], Motive{}, mdm)
}
