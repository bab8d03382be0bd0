package signer

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

// wantReason checks what the log says of why an update was made.
func (c *cluster) wantReason(u trust.Update, want Motive) {
	c.t.Helper()
	reason, _, err := c.newest().ledger.Reason(u.Motive().Reason)
	c.check(err)
	reason = cmp.Or(reason, new(trust.Reason))
	if got := (Motive{Reason: reason.Text, Actor: reason.Actor, Permit: u.Motive().Permit}); got != want {
		c.t.Errorf("it is put down to %+v, want %+v", got, want)
	}
}

func TestARevocationSucceedsOnlyOnceTheLogHasItsReason(t *testing.T) {
	c := newCluster(t, 4)
	why := Motive{Reason: "stolen", Actor: "erin", Permit: c.mdmPermit()}
	c.revokeFor(why, c.enrol(1, 2)...).must()
	for _, e := range c.entries(trust.KindHold) {
		c.wantReason(e.Update, why)
	}
}

func TestNoDenialCarriesTheTextOfAReason(t *testing.T) {
	c := newCluster(t, 4)
	targets, why := c.enrol(1, 2), Motive{Reason: "a secret reason"}
	denials := 0
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if wire.DenialIn(m) != nil {
			if denials++; bytes.Contains(wire.Encode(m), []byte(why.Reason)) {
				t.Errorf("%T has it", m)
			}
		}
		return true
	}
	c.revokeFor(why, targets[0]).must()
	if c.enact(Draft{Revoke: targets[1:], Motive: why}, 0, 1); denials == 0 {
		t.Error("no denial was sent")
	}
}

// The leader has only the denial. Its signer restarts before it can hear of the seal.
func TestAReasonThatMissedItsSealIsLoggedOnceAfterARestart(t *testing.T) {
	c := newCluster(t, 4)
	targets, why := c.enrol(1, 2), Motive{Reason: "stolen"}
	c.dropSubmissions()
	c.revokeFor(why, targets...)
	c.stop(0)
	c.awaitGone(targets...)
	c.world.Intercept = nil
	for range 2 {
		c.signers[0].node.Restart()
		c.rest()
	}
	if c.wantReason(c.entries(trust.KindHold)[0].Update, why); len(c.entries(trust.KindReason)) != 1 {
		t.Errorf("it is logged %d times", len(c.entries(trust.KindReason)))
	}
}

func TestAnotherApproverLogsTheReasonOfAnOrderWhoseSenderDied(t *testing.T) {
	c := newCluster(t, 4)
	targets, why := c.enrol(1, 2), Motive{Reason: "closed"}
	p := c.propose(0, Draft{Revoke: targets, Motive: why}).must()
	c.rest()
	c.dropSubmissions()
	c.approve(p, 1)
	c.awaitGone(targets...)
	c.signers[1].node.Crash()
	c.world.Intercept = nil
	c.world.Run(time.Minute)
	if c.wantReason(c.entries(trust.KindOrder)[0].Update, why); len(c.entries(trust.KindReason)) != 1 {
		t.Errorf("it is logged %d times", len(c.entries(trust.KindReason)))
	}
}

func TestARevocationIsPutDownToTheProposalThatWasApproved(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(1, 3)
	p := c.propose(0, Draft{Revoke: targets[:2]}).must()
	c.propose(0, Draft{Revoke: targets[1:], Motive: Motive{Actor: "erin"}}).must()
	c.submit(1, c.approve(p, 1)).must()
	c.rest()
	c.wantReason(c.entries(trust.KindOrder)[0].Update, Motive{})
}

func TestASignerThatLosesAReasonWithItsDiskBlamesNobodyAndStillChargesThePermit(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 3), Motive{Permit: c.mdmPermit(), Actor: "jsmith"}
	c.dropSubmissions()
	c.revokeFor(mdm, targets[:2]...)
	c.awaitGone(targets[:2]...)
	c.signers[0].restartWith(kvtest.NewMemory())
	c.world.Intercept = nil
	c.rest()
	c.revokeFor(Motive{Actor: "erin"}, targets[0]).must()
	c.rest()
	c.wantReason(c.entries(trust.KindHold)[0].Update, Motive{Permit: mdm.Permit})
	c.want(c.revokeFor(mdm, targets[2]).wait(), admit.ErrNotPermitted)
}

func TestAPermitsOpenProposalsCountAgainstItsDay(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 3), Motive{Permit: c.mdmPermit()}
	c.propose(0, Draft{Revoke: targets[:2], Motive: mdm}).must()
	c.propose(0, Draft{Revoke: targets[:2], Motive: mdm}).must()
	c.want(c.revokeFor(mdm, targets[2]).wait(), admit.ErrNotPermitted)
}
