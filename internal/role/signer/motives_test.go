package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/signer/admit"
)

func (c *cluster) noteGone(motive Motive, targets ...trust.Target) *result[bool] {
	r := expect[bool](c)
	c.signers[0].NoteGone(targets, motive, func(err error) { r.done(true, err) })
	return r
}

func TestBeforeTheSwitchARevocationActsAtOnceAndItsNoteWaits(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	machines := n.Enrol(0, "york", 2)
	stolen, left := n.Credential(machines[0]).Target(), n.Credential(machines[1]).Target()
	n.Commit(n.Leave(machines[1]))
	c := startCluster(t, n, 1)
	c.rest()
	c.revokeFor(Motive{Reason: "stolen"}, stolen).must()
	c.noteGone(Motive{}, left).must()
	c.signers[0].restartWith(c.signers[0].db)
	c.rest()
	c.switchRules()
	c.rest()
	for target, reason := range map[trust.Target]string{stolen: "stolen", left: ""} {
		if logged := trusttest.Must(c.signers[3].ledger.Notes(target.Identity)); len(logged) != 1 || logged[0].Record.(*trust.Note).Reason != reason {
			t.Errorf("the log has %d notes, want one with the reason %q", len(logged), reason)
		}
	}
}

func TestAPermitThatHasRevokedIsNotThenRefusedForAMachineThatHadLeft(t *testing.T) {
	n := trusttest.New(1, 4)
	leaver := n.Enrol(0, "york", 1)[0]
	left := n.Credential(leaver).Target()
	n.Commit(n.Leave(leaver))
	c := startCluster(t, n, 1)
	targets, mdm := c.enrol(1, 2), Motive{Permit: c.mdmPermit()}
	c.revokeFor(mdm, targets...).must()
	c.noteGone(mdm, left).must()
	if logged := trusttest.Must(c.signers[0].ledger.Notes(left.Identity)); len(logged) != 1 || logged[0].Record.(*trust.Note).Permit == mdm.Permit {
		t.Errorf("the log has %d notes, want one that is not the permit's", len(logged))
	}
}

func TestAPermitIsChargedOnTheDayThatItActs(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 3), Motive{Permit: c.mdmPermit()}
	c.propose(0, Draft{Revoke: targets[:2], Motive: mdm}).must()
	c.world.Run(time.Minute)
	for _, s := range c.signers {
		s.node.Skew = 24 * time.Hour
	}
	for _, r := range c.replicas {
		r.node.Skew = 24 * time.Hour
	}
	c.world.Run(time.Minute)
	c.revokeFor(mdm, targets[:2]...).must()
	c.want(c.revokeFor(mdm, targets[2]).wait(), admit.ErrNotPermitted)
}

func TestAClosureMakesUpOnlyForNotesThatWereLost(t *testing.T) {
	c := newCluster(t, 4)
	targets, closure := c.enrol(1, 3), Motive{Reason: "lease ended", Actor: "facilities"}
	c.revokeFor(Motive{}, targets[0]).must()
	c.revokeFor(Motive{Actor: closure.Actor}, targets[1]).must()
	c.revoke(0, targets[2]).must() // with no trace of its request, as after a crash
	noted := expect[bool](c)
	c.signers[0].NoteLost(targets, closure, func(err error) { noted.done(true, err) })
	noted.must()
	for i, want := range []Motive{{}, {Actor: closure.Actor}, closure} {
		c.wantCause(targets[i], want)
	}
}
