package signer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// Each machine may have a discarded proposal, and then has one that keeps tokens or does not. They are approved in any order.
func TestAnApprovalEndsTokensJustWhenItSaysSoAndItsCommandAsked(t *testing.T) {
	t.Parallel()
	for seed := range depotSeeds(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := startCluster(t, trusttest.New(1, 4), seed), rand.New(rand.NewPCG(seed, 2))
			_, machines := c.york(2)
			for _, target := range machines {
				if random.IntN(2) == 0 {
					signer := 2 * random.IntN(2)
					p := c.proposeCommand(signer, target)
					c.rest()
					c.want(c.signers[signer].Discard(p), nil)
					c.rest()
				}
			}
			var files []*proposal.Proposal
			var keeps []bool
			for _, target := range machines {
				keep := random.IntN(3) > 0
				if keeps = append(keeps, keep); keep {
					c.signers[0].ExpectRevocation([]trust.Target{target}, true)
					files = append(files, c.propose(0, Draft{Revoke: []trust.Target{target}}).must())
				} else {
					files = append(files, c.proposeCommand(0, target))
				}
			}
			c.rest()
			// A plan that names the depot closes it at once, and the marks that keep lapse with that.
			closed := c.signers[3].closures("york") > 0
			for turn, i := range random.Perm(len(files)) {
				token := c.confirmedToken(3, "york")
				told := slices.Contains(c.signers[1].DepotsClosedBy(files[i]), "york")
				c.approve(files[i], 1)
				c.rest()
				dead := c.signers[3].tokenWithdrawn(&token.Grant)
				if asked := turn == len(files)-1 && !keeps[i]; told != dead || !closed && dead != asked {
					t.Errorf("approval %d of %v: asked %v, told %v, ended %v", turn, keeps, asked, told, dead)
				}
			}
		})
	}
}

func TestARevocationThatSignersApproveUnaskedClosesTheDepotThatItEmpties(t *testing.T) {
	for _, keep := range []bool{false, true} {
		c := newCluster(t, 5)
		token, targets := c.york(1)
		p := trusttest.Must(c.signers[1].Draft(retire("signer-0")))
		c.denyAndDie(targets...)
		if keep {
			c.signers[1].ExpectRevocation(targets, true)
			c.rest()
		}
		c.approve(p, 1, 2)
		c.await("the revocation", func() bool { return c.newest().countIn(targets) == 0 })
		c.rest()
		if err := c.joinNew(token, "york").wait(); (err == nil) != keep {
			t.Errorf("with keep %v, a join gives %v", keep, err)
		}
	}
}

func TestAChangeLogsItsMarkBeforeItsLastApproval(t *testing.T) {
	c := newCluster(t, 5)
	_, targets := c.york(1)
	c.denyAndDie(targets...)
	c.approve(trusttest.Must(c.signers[1].Draft(retire("signer-0"))), 1)
	c.rest()
	if !c.signers[2].marked(closesMark(targets)) {
		t.Error("a signer that knows no marks could submit the revocation without one")
	}
}

// Until the closure is sealed, an admission that was signed earlier can still be.
func TestAProposalIsInForceOnlyOnceTheDepotThatItEmptiesIsClosed(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		c := newCluster(t, 4)
		_, targets := c.york(1)
		p := c.proposeCommand(0, targets...)
		c.rest()
		before := c.signers[1].closures("york")
		c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			submit, is := m.(*wire.Submit)
			return !is || !slices.Contains(submit.Update.Tokens, depotMark("york", before))
		}
		if p = c.approve(p, 1); repeated {
			c.awaitGone(targets...)
			c.world.Run(time.Second)
		}
		inForce := c.submit(1, p)
		if c.world.Run(5 * time.Second); inForce.calls > 0 || c.head().Holds(targets[0]) {
			t.Errorf("repeated %t: it was reported before the closure, or was not sealed", repeated)
		}
		c.world.Intercept = nil
		if inForce.must(); c.signers[1].closures("york") != before+1 {
			t.Errorf("repeated %t: the depot is not closed", repeated)
		}
	}
}

func TestAFinishedRevocationIsReportedWithoutAQuorum(t *testing.T) {
	c := newCluster(t, 4)
	_, targets := c.york(1)
	var files []*proposal.Proposal
	for _, target := range []trust.Target{c.enrol(0, 2)[0], targets[0]} {
		p := c.approve(c.proposeCommand(0, target), 1)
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
