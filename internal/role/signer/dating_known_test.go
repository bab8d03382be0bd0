package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// These are expected failures. A signer that was away must order a command against blocks, and has only clocks and stamps for that.

// restartAlone brings the last signer back where it hears nobody, so it does not know the network's time.
func (c *cluster) restartAlone() *testSigner {
	s := c.signers[3]
	c.world.Isolate(s.node)
	c.stop(3)
	s.node.Restart()
	return s
}

// comeBack heals the network, and starts the last signer.
func (c *cluster) comeBack() {
	c.world.Heal()
	c.signers[3].node.Restart()
	c.world.Run(time.Minute)
}

func TestARevocationThatFollowedARefillIsSealedThoughItsSignerKnewNoTime(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.rest()
	c.restartAlone()
	c.releaseAndRefill()
	c.world.Run(time.Minute)
	c.revoke(3, target)
	c.stop(3)
	c.comeBack()
	c.wantLapsed(c.gate(target) == nil)
	simtest.ExpectFault(t, c.gate(target) == nil, "the revocation has lapsed")
}

// The step is shorter than the outage in which it falls, so no stamps run backward.
func TestClocksThatAreSetBackALittleRenewNoReleasedRevocation(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.rest()
	c.stopReplicas()
	c.world.Run(5 * time.Minute)
	c.world.Isolate(c.signers[3].node)
	c.revoke(3, target)
	c.stop(3)
	for _, s := range c.signers {
		s.node.Skew = -2 * time.Minute
	}
	for _, r := range c.replicas {
		r.node.Skew = -2 * time.Minute
	}
	c.startReplicas()
	c.world.Run(30 * time.Second)
	c.releaseAndRefill()
	c.world.Run(3 * time.Minute)
	c.comeBack()
	simtest.ExpectFault(t, c.gate(target) != nil, "the released machine is revoked")
}

func TestAStoredWithdrawalEndsATokenFromJustBeforeItOnABusyLog(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[3]
	c.world.Isolate(s.node)
	busy := func(blocks int) {
		for range blocks {
			c.depotToken(0, "hull")
			c.world.Run(100 * time.Millisecond)
		}
	}
	busy(15)
	token := c.depotToken(0, "york")
	busy(2)
	c.check(s.Book().Pursue(admit.Pursuit{Depots: []string{"york"}, Asked: s.env.Now()}))
	busy(60)
	c.world.Heal()
	c.world.Run(time.Minute)
	simtest.ExpectFault(t, c.judge(0, token).Refusal == 0, "the token still admits")
}

func TestAStoredWithdrawalEndsATokenFromJustBeforeEveryServerCrashed(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[3]
	c.world.Isolate(s.node)
	token := c.depotToken(0, "york")
	c.world.Run(time.Second)
	c.check(s.Book().Pursue(admit.Pursuit{Depots: []string{"york"}, Asked: s.env.Now()}))
	c.stopReplicas()
	for i := range c.signers {
		c.stop(i)
	}
	c.world.Run(time.Second)
	for _, other := range c.signers[:3] {
		other.node.Restart()
	}
	c.startReplicas()
	c.comeBack()
	simtest.ExpectFault(t, c.judge(0, token).Refusal == 0, "the token still admits")
}

func TestAClockThatIsSetBackEndsNoLaterTokenThoughItsSignerKnewNoTime(t *testing.T) {
	c := newCluster(t, 4)
	c.signers[3].node.Skew = 2 * time.Minute
	s := c.restartAlone()
	c.check(s.Book().Pursue(admit.Pursuit{Depots: []string{"york"}, Asked: s.env.Now()}))
	c.stop(3)
	c.world.Run(30 * time.Second)
	later := c.depotToken(0, "york")
	c.world.Run(3 * time.Minute)
	s.node.Skew = 0
	c.comeBack()
	simtest.ExpectFault(t, c.judge(0, later).Refusal == trust.ErrTokenWithdrawn, "a token from 30 s after the command has ended")
}

// Only one replica answers the returning signer, and its page is empty.
func TestASignerFetchesTheStampsThatItsFirstPeerLacked(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	s.node.Crash()
	c.enrol(3, 1)
	theft := c.theft()
	c.enrol(3, 1)
	c.rest()
	c.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		stamps, is := m.(*wire.Stamps)
		if !is || to != s.node || stamps.Page == nil {
			return true
		}
		stamps.List = nil
		return from == c.replicas[0].node
	}
	s.node.Restart()
	c.rest()
	c.enrol(3, 1)
	c.rest()
	c.stop(0)
	c.world.Intercept = nil
	s.node.Restart()
	c.rest()
	_, err := c.cutOffAt(theft)
	simtest.ExpectFault(t, err != nil, "it refuses a time for which every replica has the stamps")
}
