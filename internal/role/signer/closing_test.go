package signer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim/simtest"
)

// revokeCommand does what `meshlock revoke` does within the budget.
func (c *cluster) revokeCommand(signer int, targets ...trust.Target) *result[Closed] {
	s, closed := c.signers[signer].Signer, expect[Closed](c)
	s.ExpectRevocation(targets, false)
	s.Revoke(targets, func(_ ledger.Receipt, err error) {
		if err != nil {
			closed.done(Closed{}, err)
			return
		}
		s.CloseEmptied(targets, closed.done)
	})
	return closed
}

// proposeCommand does what it does beyond the budget.
func (c *cluster) proposeCommand(signer int, targets ...trust.Target) *proposal.Proposal {
	c.signers[signer].ExpectRevocation(targets, false)
	p := c.propose(signer, Draft{Revoke: targets}).must()
	c.signers[signer].CloseEmptied(targets, func(Closed, error) {})
	return p
}

// york returns a token of signer 3, and some machines that it has admitted.
func (c *cluster) york(machines int) (token *trust.Token, targets []trust.Target) {
	token = c.depotToken(3, "york")
	for range machines {
		targets = append(targets, c.joinNew(token, "york").must().Credential.Target())
	}
	c.settle()
	return token, targets
}

func (c *cluster) rest() {
	c.world.Run(10 * time.Second)
	c.settle()
}

func TestADepotsTokensEndOnceHoweverRevocationsEmptyIt(t *testing.T) {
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
					c.revokeCommand(signer, target)
				} else {
					proposals = append(proposals, c.proposeCommand(signer, target))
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
			c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)

			later := c.depotToken(3, "york")
			for _, target := range targets {
				c.revokeCommand(random.IntN(4), target).must()
			}
			c.joinNew(later, "york").must()
		})
	}
}

func TestADepotThatKeepsAMachineOrItsTokensIsNotClosed(t *testing.T) {
	c := newCluster(t, 4)
	token, targets := c.york(3)
	c.revokeCommand(0, targets[0]).must()
	c.check(c.signers[1].Discard(c.proposeCommand(1, targets[1])))
	c.rest()
	c.signers[1].ExpectRevocation(targets[1:], true)
	c.revoke(1, targets[1:]...).must()
	c.rest()
	if closed := c.revokeCommand(2, targets[0]).must(); len(closed.Depots) > 0 {
		t.Fatal("repeating a revocation that emptied nothing closed the depot")
	}
	c.joinNew(token, "york").must()
}

func TestARepeatClosesTheDepotThatALostDiskLeftOpen(t *testing.T) {
	c := newCluster(t, 4)
	token, targets := c.york(1)
	c.revoke(0, targets...).must()
	c.signers[0].restartWith(kvtest.NewMemory())
	c.rest()
	if closed := c.revokeCommand(1, targets...).must(); len(closed.Depots) != 1 {
		t.Fatalf("it closed %q", closed.Depots)
	}
	c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
}

func TestAJoinThatWaitsOutAnOutageDoesNotBeatTheClosure(t *testing.T) {
	for seed := range uint64(12) {
		c := startCluster(t, trusttest.New(1, 4), seed)
		token, targets := c.york(1)
		c.signers[1].node.Crash()
		c.signers[2].node.Crash()
		closed := c.revokeCommand(0, targets...)
		c.world.Run(time.Second)
		joined := c.joinNew(token, "york")
		c.world.Run(time.Duration(seed) * 300 * time.Millisecond)
		c.signers[1].node.Restart()
		closed.must()
		c.want(joined.wait(), trust.ErrTokenWithdrawn)
	}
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

func TestTheClosingsThatAnOlderProgramStoredAreFinished(t *testing.T) {
	for _, byRevocation := range []bool{false, true} {
		c := newCluster(t, 4)
		token, targets := c.york(1)
		row := &closing{early: []string{"york"}}
		if byRevocation {
			c.revoke(0, targets...).must()
			row.going = targets
		}
		var batch kv.Batch
		batch.Set(row.rowKey(), codec.Encode(row))
		c.signers[0].disk.Put(&batch)
		c.stored(c.signers[0])
		c.signers[0].restartWith(c.signers[0].db)
		c.rest()
		c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
		if rows := trusttest.Must(loadRows[closing](c.signers[0].disk, closingPrefix)); len(rows) > 0 {
			t.Error("the row is still there")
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

func TestADepotWithMachinesInItIsClosedOnlyIfAPlanSaidSo(t *testing.T) {
	for seed := range uint64(16) {
		c := startCluster(t, trusttest.New(1, 4), seed)
		token, targets := c.york(4)
		first := c.proposeCommand(1, targets[:2]...)
		c.rest()
		c.signers[2].ExpectRevocation(targets[2:], true)
		second := c.propose(2, Draft{Revoke: targets[2:]}).must()
		c.rest()
		if seed&1 != 0 {
			c.approve(first, 3)
			c.rest()
		}
		if seed&2 != 0 {
			c.approve(second, 3)
			c.rest()
		}
		for _, s := range c.signers[seed>>2:] {
			c.stored(s)
			s.restartWith(s.db)
			c.rest()
		}
		c.joinNew(token, "york").must()
	}
}

func TestASignerThatStartsAgainInItsProcessEndsTheTokensThatItsDiskMissed(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*cluster, *trust.Token, []trust.Target){
		"revocation": func(c *cluster, _ *trust.Token, targets []trust.Target) { c.revokeCommand(3, targets...) },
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
