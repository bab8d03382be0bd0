package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// These are expected failures. A note names no proposal, and is only on its signer's disk until it is sealed.

// The second proposal's note is sealed after the first's revocation, and so reads as a repeat that fills in the actor.
func TestARevocationIsPutDownToTheProposalThatWasApproved(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(1, 3)
	p := c.propose(0, Draft{Revoke: targets[:2]}).must()
	c.rest()
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		submit, is := m.(*wire.Submit)
		return !is || submit.Update.Kind != trust.KindNote
	}
	c.propose(0, Draft{Revoke: targets[1:], Motive: Motive{Actor: "erin"}}).must()
	c.submit(1, c.approve(p, 1)).must()
	c.world.Intercept = nil
	c.world.Run(time.Minute)
	simtest.ExpectFault(t, c.causeOf(targets[1]) != Motive{}, "the proposal that nobody approved is blamed")
}

func TestASignerThatLostANoteWithItsDiskBlamesNoLaterOperator(t *testing.T) {
	c := newCluster(t, 4)
	targets, later := c.enrol(1, 1), Motive{Actor: "erin"}
	c.dropSubmissions()
	c.revokeFor(Motive{Actor: "ann"}, targets...)
	c.awaitGone(targets...)
	c.signers[0].restartWith(kvtest.NewMemory())
	c.world.Intercept = nil
	c.world.Run(time.Minute)
	c.noteGone(later, targets...).must()
	simtest.ExpectFault(t, c.causeOf(targets[0]) == later, "a request that revoked nothing is blamed")
}

func TestAPermitIsChargedThoughItsNoteIsLostWithTheDisk(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 3), Motive{Permit: c.mdmPermit()}
	c.dropSubmissions()
	c.revokeFor(mdm, targets[:2]...)
	c.awaitGone(targets[:2]...)
	c.signers[0].restartWith(kvtest.NewMemory())
	c.world.Intercept = nil
	c.world.Run(time.Minute)
	simtest.ExpectFault(t, c.revokeFor(mdm, targets[2]).wait() == nil, "a permit for two machines a day has revoked three")
}
