package signer

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/admit"
)

// withWrongClocks runs a test with the last signer's clock right, slow and fast. The replicas' clocks err the other way.
func withWrongClocks(t *testing.T, test func(*testing.T, *cluster)) {
	for _, skew := range []time.Duration{0, -10 * time.Minute, 10 * time.Minute} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.signers[3].node.Skew = skew
			for _, r := range c.replicas {
				r.node.Skew = -skew
			}
			test(t, c)
		})
	}
}

func (c *cluster) releaseAndRefill() {
	for _, d := range []Draft{{Release: "signer-3"}, refill("signer-3")} {
		c.submit(1, c.approve(c.propose(0, d).must(), 1)).must()
		c.world.Run(time.Second)
	}
}

func TestAnEarlierReleaseDropsNoLaterRevocation(t *testing.T) {
	withWrongClocks(t, func(_ *testing.T, c *cluster) {
		target := c.enrol(0, 1)[0]
		c.stop(3)
		c.releaseAndRefill()
		c.world.Isolate(c.signers[3].node)
		c.signers[3].node.Restart()
		revoked := c.revoke(3, target)
		c.world.Run(time.Minute)
		c.world.Heal()
		revoked.must()
	})
}

func TestNoClockMakesAReleasedRevocationSeemLater(t *testing.T) {
	withWrongClocks(t, func(_ *testing.T, c *cluster) {
		target := c.enrol(0, 1)[0]
		c.world.Isolate(c.signers[3].node)
		revoked := c.revoke(3, target)
		c.releaseAndRefill()
		c.world.Run(time.Minute)
		c.signers[3].node.Skew = 0
		c.world.Heal()
		c.want(revoked.wait(), ErrOverruled)
		c.rest()
		c.check(c.gate(target))
	})
}

func TestAWithdrawalOnALaggingSignerEndsTheEarlierTokensAndNoLaterOne(t *testing.T) {
	withWrongClocks(t, func(t *testing.T, c *cluster) {
		issue := func() []*trust.Token {
			return []*trust.Token{c.depotToken(0, "york"), c.token(0, TokenSpec{Uses: 1, Lifetime: time.Hour, Label: "leaked"})}
		}
		s := c.signers[3]
		c.world.Isolate(s.node)
		earlier, other := issue(), c.depotToken(0, "hull")
		c.world.Run(time.Second)
		c.check(s.Book().Pursue(admit.Pursuit{Depots: []string{"York"}, Names: []string{"leaked", "mistyped"}, Asked: s.env.Now()}))
		c.world.Run(time.Second)
		later := issue()
		c.stop(3)
		c.world.Run(time.Minute)
		c.world.Heal()
		s.node.Restart()
		c.rest()
		for _, token := range earlier {
			c.want(c.judge(0, token).Refusal.Err(), trust.ErrTokenWithdrawn)
		}
		for _, token := range append(later, other) {
			c.check(c.judge(0, token).Refusal.Err())
		}
		if len(c.entries(trust.KindClosure)) > 0 {
			t.Error("a name has reached the log")
		}
	})
}

func TestARevocationFromBeforeTheRefillStaysReleased(t *testing.T) {
	for name, given := range map[string][3]bool{"retried": {true, true}, "first given": {false, true}, "retried past the refill": {true, true, true}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			target := c.enrol(0, 1)[0]
			c.world.Isolate(c.signers[3].node)
			steps := []Draft{{Release: "signer-3"}, refill("signer-3")}
			for i := range given {
				if given[i] {
					c.revoke(3, target)
				}
				if i < len(steps) {
					c.submit(1, c.approve(c.propose(0, steps[i]).must(), 1)).must()
				}
				c.world.Run(10 * time.Second)
			}
			c.world.Heal()
			c.world.Run(time.Minute)
			c.check(c.gate(target))
		})
	}
}

func TestAClockThatIsSetBackOverARestartEndsNoLaterToken(t *testing.T) {
	for _, k := range []struct {
		off       time.Duration
		knewTime  bool
		wantEarly error
	}{{time.Minute, true, trust.ErrTokenWithdrawn}, {3 * time.Minute, true, trust.ErrTokenWithdrawn}, {time.Minute, false, nil}} {
		t.Run(fmt.Sprint(k.off, k.knewTime), func(t *testing.T) {
			c := newCluster(t, 4)
			s := c.signers[3]
			s.node.Skew = 2 * time.Minute
			c.rest()
			c.world.Isolate(s.node)
			if !k.knewTime {
				c.stop(3)
				s.node.Restart()
			}
			earlier := c.depotToken(0, "york")
			c.world.Run(time.Second)
			c.check(s.Book().Pursue(admit.Pursuit{Depots: []string{"york"}, Asked: s.env.Now()}))
			c.stop(3)
			c.world.Run(time.Second)
			later := c.depotToken(0, "york")
			c.world.Run(k.off)
			s.node.Skew = 0
			c.world.Heal()
			s.node.Restart()
			c.rest()
			c.check(c.judge(0, later).Refusal.Err())
			c.want(c.judge(0, earlier).Refusal.Err(), k.wantEarly)
		})
	}
}

func TestAStoredWithdrawalOutlastsACrashOfEveryServer(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[3]
	c.world.Isolate(s.node)
	token := c.depotToken(0, "york")
	c.world.Run(8 * time.Second)
	c.check(s.Book().Pursue(admit.Pursuit{Depots: []string{"york"}, Asked: s.env.Now()}))
	c.stopReplicas()
	for i := range c.signers {
		c.stop(i)
	}
	c.world.Run(time.Second)
	c.world.Heal()
	for _, s := range c.signers {
		s.node.Restart()
	}
	c.startReplicas()
	c.world.Run(time.Minute)
	c.want(c.judge(0, token).Refusal.Err(), trust.ErrTokenWithdrawn)
}
