package signer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim/simtest"
)

// york returns a token of signer 3, and some machines that it has admitted.
func (c *cluster) york(machines int) (token *trust.Token, targets []trust.Target) {
	token = c.depotToken(3, "york")
	for range machines {
		targets = append(targets, c.joinNew(token, "york").must().Credential.Target())
	}
	c.settle()
	return token, targets
}

// TestG1NoRevocationEndsAToken empties a depot in every way that there is, through outages and restarts.
func TestG1NoRevocationEndsAToken(t *testing.T) {
	t.Parallel()
	for seed := range simtest.Seeds(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := startCluster(t, trusttest.New(1, 4), seed), rand.New(rand.NewPCG(seed, 0))
			token, targets := c.york(3)
			outage := random.IntN(2) == 0
			if outage {
				c.stopReplicas()
			}
			var proposals []*proposal.Proposal
			for _, target := range targets {
				signer := random.IntN(3)
				if random.IntN(2) == 0 {
					c.revoke(signer, target)
				} else {
					proposals = append(proposals, c.propose(signer, Draft{Revoke: []trust.Target{target}}).must())
				}
				c.world.Run(time.Duration(random.IntN(3)*random.IntN(50)) * time.Millisecond)
				if s := c.signers[signer]; random.IntN(3) == 0 {
					c.stored(s)
					s.restartWith(s.db)
				}
			}
			if outage {
				c.startReplicas()
			}
			c.rest()
			for _, p := range proposals {
				c.approve(p, 3)
			}
			c.rest()
			if slices.ContainsFunc(targets, c.newest().stillIn) {
				t.Fatal("the depot is not empty")
			}
			if n := len(c.entries(trust.KindWithdraw)); n > 0 {
				t.Errorf("the log has %d withdrawals that nobody asked for", n)
			}
			c.joinNew(token, "york").must()
		})
	}
}

func TestAFinishedRevocationIsReportedWithoutAQuorum(t *testing.T) {
	c := newCluster(t, 4)
	_, targets := c.york(1)
	var files []*proposal.Proposal
	for _, target := range []trust.Target{c.enrol(0, 2)[0], targets[0]} {
		p := c.approve(c.propose(0, Draft{Revoke: []trust.Target{target}}).must(), 1)
		c.submit(1, p).must()
		files = append(files, p)
	}
	c.rest()
	c.stored(c.signers[2])
	c.signers[0].node.Crash()
	c.signers[1].node.Crash()
	c.signers[2].node.Restart()
	c.world.Run(3 * time.Second)
	for _, p := range files {
		c.submit(2, p).must()
	}
}

func (c *cluster) rest() {
	c.world.Run(10 * time.Second)
	c.settle()
}

func TestAWithdrawalThatTimedOutTakesEffectOnlyIfNoOtherDid(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			c := newCluster(t, 4)
			old, away := c.depotToken(1, "york"), c.signers[0]
			c.stopReplicas()
			failed := expect[Withdrawn](c)
			away.WithdrawDepots(away.NextClosures([]string{"york"}), time.Second, failed.done)
			c.want(failed.wait(), ErrBehind)
			away.node.Pause()
			c.startReplicas()
			var fresh *trust.Token
			if repeated {
				c.closeDepot(2, "york").must()
				c.world.Run(time.Second)
				fresh = c.depotToken(1, "york")
			}
			if away.node.Resume(); restarts {
				away.restartWith(away.db)
			}
			c.rest()
			c.want(c.joinNew(old, "york").wait(), trust.ErrTokenWithdrawn)
			if repeated {
				c.joinNew(fresh, "york").must()
			}
			if n := len(c.entries(trust.KindWithdraw)); n != 1 {
				t.Errorf("the log has %d withdrawals", n)
			}
		}
	}
}

func TestAnySignerJudgesATokenByWhenItWasIssued(t *testing.T) {
	c := newCluster(t, 4)
	for range 2 {
		old := c.depotToken(1, "york")
		c.closeDepot(0, "york").must()
		c.settle()
		fresh := c.depotToken(1, "york")
		for signer := range c.signers {
			if got := c.judge(signer, fresh).Refusal; got != 0 || !errors.Is(c.judge(signer, old).Refusal, trust.ErrTokenWithdrawn) {
				t.Errorf("signer %d says %v of the new token, and %v of the old", signer, got.Err(), c.judge(signer, old).Refusal.Err())
			}
		}
	}
}

func TestASignerThatStartsAgainInItsProcessEndsTheTokensThatItsDiskMissed(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*cluster, *trust.Token, []trust.Target){
		"depot": func(c *cluster, _ *trust.Token, _ []trust.Target) {
			c.signers[3].WithdrawDepots(c.signers[3].NextClosures([]string{"york"}), time.Second, func(Withdrawn, error) {})
		},
		"token": func(c *cluster, token *trust.Token, _ []trust.Target) {
			c.signers[3].WithdrawTokens([]trust.PublicKey{token.Grant.Key}, func(ledger.Receipt, error) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			token, targets := c.york(1)
			s := c.signers[3]
			c.stored(s)
			last, disk := s.Signer, s.db.Clone()
			c.stopReplicas()
			end(c, token, targets)
			c.world.Run(2 * time.Second)
			s.restartWith(disk)
			s.Inherit(last)
			c.startReplicas()
			c.rest()
			c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
		})
	}
}

func TestADepotsMarksAreCountedOnce(t *testing.T) {
	c := newCluster(struct{ testing.TB }{t}, 4) // hides t, since allocations cannot be counted beside other tests
	var marks []trust.PublicKey
	for number := range uint64(1000) {
		marks = append(marks, depotMark("york", number))
	}
	logged := expect[ledger.Receipt](c)
	c.signers[0].WithdrawTokens(marks, logged.done)
	logged.must()
	c.settle()
	s := c.signers[1]
	if allocations := testing.AllocsPerRun(3, func() { s.closures("York") }); allocations > 100 || s.closures("york") != 1000 {
		t.Fatalf("counting %d closures again takes %v allocations", s.closures("york"), allocations)
	}
}
