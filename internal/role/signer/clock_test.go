package signer

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestASlowSignerKeepsTokensToTheNetworksTime(t *testing.T) {
	c := newCluster(t, 4)
	expired := c.token(1, TokenSpec{Uses: 1, Depot: "north", Lifetime: time.Minute})
	c.signers[1].node.Skew = -72 * time.Hour
	c.world.Run(2 * time.Minute)
	c.want(c.joinNew(expired, "north").wait(), trust.ErrTokenExpired)
	fresh := c.token(1, TokenSpec{Uses: 2, Depot: "north", Lifetime: time.Minute})
	c.joinNew(fresh, "north").must()
	c.world.Run(61 * time.Second)
	c.want(c.joinNew(fresh, "north").wait(), trust.ErrTokenExpired)
}

func TestTheBudgetShownIsWhatASignerCanRevokeAlone(t *testing.T) {
	c := newCluster(t, 4, func(a *trust.Authority) { a.Policy.Budget = 4 })
	own, targets := c.signers[0], c.enrol(0, 4)
	for i, target := range targets[:3] {
		c.world.Isolate(own.node)
		overtaken := c.revoke(0, target)
		c.revoke(1+i, target).must()
		c.world.Heal()
		_ = overtaken.wait() // its ticket is spent all the same
		c.settle()
	}
	if logged, shown := c.head().Budget(0), own.Status().Budget; logged != 1 || shown != 1 {
		t.Errorf("the log has a budget of %d, and status shows %d", logged, shown)
	}
	c.revoke(0, targets[3]).must()
}

func TestASignerThatStartsWithASlowClockAdmitsOnNoExpiredToken(t *testing.T) {
	for _, busy := range []time.Duration{0, 100 * time.Millisecond, 40 * time.Second} {
		c := newCluster(t, 4)
		s, expired := c.signers[1], c.token(1, TokenSpec{Uses: 1, Lifetime: time.Second})
		s.node.Crash()
		c.world.Run(3 * time.Second)
		s.node.Skew = -72 * time.Hour
		s.node.Restart()
		for left := busy; left > 0; left -= 4 * time.Second {
			c.enrol(0, 1)
			c.world.Run(min(left, 4*time.Second))
		}
		c.want(c.joinNew(expired, "north").wait(), trust.ErrTokenExpired)
		c.joinNew(c.token(1, TokenSpec{Uses: 1, Lifetime: time.Minute}), "north").must()
	}
}

func TestASignerAdmitsOnNoTokenBeforeItKnowsAQuorumsClocks(t *testing.T) {
	c := newCluster(t, 4)
	s, expired := c.signers[1], c.token(1, TokenSpec{Uses: 1, Lifetime: time.Second})
	for _, off := range c.signers[1:] {
		off.node.Crash()
	}
	c.world.Run(3 * time.Second)
	s.node.Skew = -72 * time.Hour
	s.node.Restart()
	joining := c.joinNew(expired, "north")
	c.world.Run(10 * time.Second)
	c.signers[2].node.Restart()
	c.signers[3].node.Restart()
	c.want(joining.wait(), trust.ErrTokenExpired)
}

func TestOneFastClockEndsNoOtherSignersToken(t *testing.T) {
	c := newCluster(t, 4)
	token := c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour})
	c.signers[2].node.Crash()
	c.signers[1].node.Crash()
	c.signers[3].node.Skew = 72 * time.Hour
	c.signers[1].node.Restart()
	c.world.Run(30 * time.Second)
	c.joinNew(token, "north").must()
}

func TestOneFastClockDoesNotEndItsOwnSignersToken(t *testing.T) {
	c := newCluster(t, 4)
	token := c.depotToken(0, "york")
	c.joinNew(token, "york").must()
	c.signers[0].node.Skew = 2 * time.Hour
	c.joinNew(token, "york").must()
	c.world.Run(time.Minute)
	c.joinNew(token, "york").must()
}

func TestClocksThatHoldUpBeaconsAreNamedAndPassForNoOutage(t *testing.T) {
	const wrong = 5 * time.Minute
	for _, skews := range [][]time.Duration{{0, 0, wrong}, {0, 0, -wrong}, {0, 0, wrong, wrong}, {0, 0, wrong, -wrong}} {
		c := newCluster(t, 4)
		if len(skews) < len(c.signers) {
			c.signers[3].node.Crash()
		}
		for i, skew := range skews {
			c.signers[i].node.Skew = skew
		}
		c.world.Run(time.Minute)
		for i, skew := range skews {
			if got := c.signers[i].Status(); !got.Stale || got.Unsealable != "" || (got.ClockSkew-skew).Abs() > time.Second {
				t.Errorf("with clocks off by %v, signer %d says %+v", skews, i, got)
			}
		}
		c.enrol(0, 1)
	}
}

func TestASignerKnowsWhenItsReplicasHaveNoLeader(t *testing.T) {
	c := newCluster(t, 4)
	for up := len(c.replicas); up > 0; up-- {
		c.world.Run(10 * time.Second)
		if got := c.signers[0].Status(); got.Leaderless != (2*up <= len(c.replicas)) {
			t.Errorf("with %d of %d replicas it says %+v", up, len(c.replicas), got)
		}
		c.replicas[up-1].node.Crash()
	}
}

func TestTokensKeepToClocksThatRanAheadAndWerePutRight(t *testing.T) {
	c := newCluster(t, 4)
	token := c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour})
	for _, skew := range []time.Duration{72 * time.Hour, 0} {
		for _, m := range c.signers {
			m.node.Skew = skew
		}
		for _, m := range c.replicas {
			m.node.Skew = skew
		}
		c.world.Run(30 * time.Second)
	}
	if brief := c.token(1, TokenSpec{Uses: 1, Lifetime: time.Minute}); expiry(&brief.Grant).After(expiry(&token.Grant)) {
		t.Errorf("a token for a minute expires at %v", expiry(&brief.Grant))
	}
	c.joinNew(token, "north").must()
}

func TestTheLeadersClockSettlesAnEvenSplitOverATokensExpiry(t *testing.T) {
	for _, busy := range []bool{false, true} {
		for _, skew := range []time.Duration{-72 * time.Hour, 72 * time.Hour} {
			c := newCluster(t, 4)
			expired, good := c.token(1, TokenSpec{Uses: 1, Lifetime: time.Second}), c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour})
			wrong := c.signers[:2] // the issuer's own clock counts if it is fast
			if skew > 0 {
				wrong = c.signers[2:]
			}
			for _, s := range wrong {
				s.node.Skew = skew
			}
			c.signers[1].node.Restart()
			for range 15 {
				if c.world.Run(2 * time.Second); busy {
					c.enrol(0, 1)
				}
			}
			c.want(c.joinNew(expired, "north").wait(), trust.ErrTokenExpired)
			c.joinNew(good, "north").must()
		}
	}
}

func TestALeadersClockThatIsSetRightCountsOnABusyLog(t *testing.T) {
	c := newCluster(t, 4)
	good := c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour})
	for _, s := range c.signers[2:] {
		s.node.Skew = 72 * time.Hour
	}
	c.world.Run(30 * time.Second)
	for _, skew := range []time.Duration{72 * time.Hour, 0, 0} {
		for _, r := range c.replicas {
			r.node.Skew = skew
		}
		c.enrol(0, 1)
		c.world.Run(time.Second)
	}
	c.joinNew(good, "north").must()
}

// standStill pauses a signer with both its clocks.
func (s *testSigner) standStill(pause time.Duration) {
	s.node.Pause()
	s.world.Run(pause)
	s.node.LoseTime(pause)
	s.node.Resume()
}

func TestASignerThatWasPausedWithItsClocksAdmitsOnNoExpiredToken(t *testing.T) {
	for _, test := range []struct{ signers, down int }{{4, 0}, {4, 1}, {2, 0}, {7, 2}} {
		for _, depot := range []string{"", "north"} {
			c := newCluster(t, test.signers)
			expired, good := c.token(0, TokenSpec{Uses: 1, Depot: depot, Lifetime: 5 * time.Second}), c.token(0, TokenSpec{Uses: 1, Depot: depot, Lifetime: time.Hour})
			c.world.Run(15 * time.Second)
			for _, s := range c.signers[test.signers-test.down:] {
				s.node.Crash()
			}
			c.signers[0].standStill(25 * time.Second)
			c.want(c.joinNew(expired, "north").wait(), trust.ErrTokenExpired)
			c.joinNew(good, "north").must()
		}
	}
}

func TestJoinsShareTheirCallsForTheTime(t *testing.T) {
	c := newCluster(t, 4)
	token := c.token(0, TokenSpec{Uses: 200, Lifetime: time.Hour})
	c.signers[3].node.Crash()
	c.world.Run(time.Second)
	began, calls := c.world.Elapsed(), map[trust.Hash]bool{}
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if ask, is := m.(*wire.AskTime); is && from == c.signers[0].node {
			calls[ask.Nonce] = true
		}
		return true
	}
	var joins []*result[*wire.JoinReply]
	for range 200 {
		joins = append(joins, c.joinNew(token, "north"))
	}
	for _, j := range joins {
		j.must()
	}
	if took := c.world.Elapsed() - began; len(calls) > 4 || took >= time.Second {
		t.Errorf("%d calls, in %v", len(calls), took)
	}
}

func TestAFastSignerGivesNoTokenALongerLifeThanWasAskedFor(t *testing.T) {
	for _, lead := range []time.Duration{3 * time.Second, time.Minute, 72 * time.Hour} {
		c := newCluster(t, 4)
		c.signers[1].node.Skew = lead
		c.world.Run(30 * time.Second)
		for _, lifetime := range []time.Duration{5 * time.Second, time.Hour, 365 * 24 * time.Hour} {
			tokens := c.issue(1, TokenSpec{Uses: 1, Lifetime: lifetime}).must()
			if lasts := expiry(&tokens[0].Grant).Sub(c.signers[0].env.Now()); lasts > lifetime || lasts < lifetime-2*time.Second {
				t.Errorf("%v ahead, a token for %v lasts %v", lead, lifetime, lasts)
			}
			c.joinNew(tokens[0], "north").must()
		}
	}
}

func TestASignerThatHasJustWokenDatesATokenRightOrNotAtAll(t *testing.T) {
	const pause, lifetime = 25 * time.Second, 20 * time.Second
	for _, signers := range []int{2, 4} {
		for _, wallRanOn := range []bool{false, true} {
			c := newCluster(t, signers)
			s := c.signers[0]
			wake := func() *result[[]*trust.Token] {
				s.standStill(pause)
				if wallRanOn {
					s.node.Skew += pause
				}
				return c.issue(0, TokenSpec{Uses: 1, Lifetime: lifetime})
			}
			c.world.Run(15 * time.Second)
			issued := wake()
			if wallRanOn && errors.Is(issued.wait(), ErrBehind) { // the leap has it call the roll
				c.await("its vote", s.sealer.Sound)
				issued = c.issue(0, TokenSpec{Uses: 1, Lifetime: lifetime})
			}
			token := issued.must()[0]
			if lasts := expiry(&token.Grant).Sub(c.signers[1].env.Now()); lasts > lifetime || lasts < lifetime-2*time.Second {
				t.Errorf("of %d signers, with a wall clock that ran on: %v, the token lasts %v", signers, wallRanOn, lasts)
			}
			c.stopReplicas()
			c.want(wake().wait(), ErrBehind)
		}
	}
}

func TestASignerThatWasAlwaysALittleFastIssuesOnlyWithAQuorum(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	s.node.Skew = 3 * time.Second
	c.world.Run(25 * time.Second)
	c.stopReplicas()
	c.want(c.issue(0, TokenSpec{Uses: 1, Lifetime: time.Hour}).wait(), ErrBehind)
	c.startReplicas()
	c.rest()
	if listed := s.Book().Tokens(); len(listed) > 0 {
		t.Errorf("the request that failed has left %+v", listed)
	}
	token := c.token(0, TokenSpec{Uses: 1, Lifetime: time.Hour})
	if lasts := expiry(&token.Grant).Sub(c.signers[1].env.Now()); lasts > time.Hour || lasts < time.Hour-2*time.Second {
		t.Errorf("the token lasts %v", lasts)
	}
}

func TestAnEvenSplitOfTheClocksWaitsForNoBeacon(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCluster(t, 4)
		s, good, expired := c.signers[0], c.token(0, TokenSpec{Uses: 9, Lifetime: time.Hour}), c.token(0, TokenSpec{Uses: 9, Lifetime: time.Second})
		for _, skew := range []time.Duration{3 * time.Second, 6 * time.Second, 9 * time.Second} { // longer leaps would stop the sealing
			c.enrol(1, 1) // which puts the next beacon off
			c.world.Run(time.Second)
			c.signers[2].node.Skew, c.signers[3].node.Skew = skew, skew
			if restarts {
				s.node.Restart()
				c.settle()
			}
			began := c.world.Elapsed()
			c.joinNew(good, "north").must()
			if took := c.world.Elapsed() - began; took > 2*time.Second {
				t.Errorf("with a restart: %v, and a split of %v, the join took %v", restarts, skew, took)
			}
			c.want(c.joinNew(expired, "north").wait(), trust.ErrTokenExpired)
		}
	}
}
