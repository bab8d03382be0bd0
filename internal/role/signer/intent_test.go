package signer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
)

// confirmedToken does what `meshlock token create --depot` does.
func (c *cluster) confirmedToken(signer int, depot string) *trust.Token {
	issued := expect[*trust.Token](c)
	c.signers[signer].confirmClosures(time.Minute, func(err error) {
		c.check(err)
		issued.done(c.depotToken(signer, depot), nil)
	})
	return issued.must()
}

func (c *cluster) owed(signer int, targets ...trust.Target) []string {
	owed := expect[[]string](c)
	c.signers[signer].DepotsOwed(targets, func(depots []string) { owed.done(depots, nil) })
	return owed.must()
}

func TestASealEndsTheTokensFromBeforeItAndNoOthersWhereverItsProposerIs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := startCluster(t, trusttest.New(1, 4), seed), rand.New(rand.NewPCG(seed, 0))
			_, targets := c.york(3)
			proposed := targets[:2+random.IntN(2)]
			p := c.proposeCommand(0, proposed...)
			c.rest()
			if len(proposed) < len(targets) {
				c.revokeCommand(1, targets[2]).must()
				c.rest()
			}
			before, away := c.confirmedToken(3, "york"), seed%4 > 0
			if away {
				c.signers[0].node.Crash()
			}
			c.approve(p, 1)
			for c.signers[1].countIn(targets) > 0 {
				c.world.Run(time.Millisecond)
			}
			if random.IntN(3) == 0 {
				for _, s := range c.signers[1:] {
					s.node.Crash()
					s.node.Restart()
				}
				c.world.Run(time.Minute)
			}
			after := c.confirmedToken(1+random.IntN(3), "york")
			c.world.Run(2 * closingGrace)
			c.want(c.joinNew(before, "york").wait(), trust.ErrTokenWithdrawn)
			if away {
				c.signers[0].node.Restart()
			}
			c.rest()
			c.joinNew(after, "york").must()
		})
	}
}

func TestTheLastCommandSaysWhetherAProposalKeepsTokens(t *testing.T) {
	for _, keeps := range [][]bool{{true}, {false, true}, {true, false}, {true, false, true}} {
		c := newCluster(t, 4)
		_, targets := c.york(2)
		for _, keep := range keeps {
			c.signers[0].ExpectRevocation(targets, keep)
			c.propose(0, Draft{Revoke: targets}).must()
			c.signers[0].CloseEmptied(targets, func(Closed, error) {})
			c.rest()
		}
		token, p := c.confirmedToken(3, "york"), c.propose(0, Draft{Revoke: targets}).must()
		c.signers[0].node.Crash()
		c.approve(p, 1)
		c.world.Run(2 * closingGrace)
		if err := c.joinNew(token, "york").wait(); (err == nil) != keeps[len(keeps)-1] {
			t.Errorf("after commands that keep tokens %v, a join gives %v", keeps, err)
		}
	}
}

func TestARepeatClosesWhatItsPlanNamesAndNeverWhatWasKept(t *testing.T) {
	for _, keep := range []bool{false, true} {
		c := newCluster(t, 4)
		_, targets := c.york(2)
		if keep {
			c.signers[0].ExpectRevocation(targets, true)
		}
		c.revoke(0, targets...).must()
		c.rest()
		token, planned := c.confirmedToken(3, "york"), c.owed(1, targets[1])
		if closed := c.revokeCommand(1, targets[1]).must().Depots; !slices.Equal(closed, planned) || (len(closed) == 0) != keep {
			t.Errorf("with keep %v, it planned to close %q and closed %q", keep, planned, closed)
		}
		if err := c.joinNew(token, "york").wait(); (err == nil) != keep {
			t.Errorf("with keep %v, a join gives %v", keep, err)
		}
		if again := c.owed(1, targets...); len(again) > 0 {
			t.Errorf("it would close %q again", again)
		}
	}
}

func TestS4NoSignerTakesOnWhatTheLogHasRefused(t *testing.T) {
	c := startCluster(t, trusttest.New(1, 4, budgetOf(1)), 1)
	_, targets := c.york(3)
	thief, marked, sealed := c.signers[0], expect[ledger.Receipt](c), expect[ledger.Receipt](c)
	thief.WithdrawTokens([]trust.PublicKey{closesMark(targets)}, marked.done)
	marked.must()
	enqueueAll(thief.outbox, targets, func(targets []trust.Target) trust.Update {
		approval := trust.Vote{Signer: 0, Signature: c.net.Signers[0].Signing.Sign(trust.RevokeStatement(c.net.ID, targets))}
		return trust.Update{Kind: trust.KindRevoke, Targets: targets, Approvals: []trust.Vote{approval}}
	}, sealed.done)
	before := c.head().Height()
	_ = sealed.wait() // the log may refuse all of it
	c.settle()
	s := c.signers[1]
	s.node.Restart()
	c.world.Run(time.Second)
	if c.head().Height() == before {
		t.Fatal("the revocation is not in the log")
	}
	for _, closing := range s.closings {
		if s.countIn(closing.going) > 0 {
			t.Errorf("it follows %d machines that are in", s.countIn(closing.going))
		}
	}
}
