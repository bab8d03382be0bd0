package signer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

// A depotRun does random things to one depot, and notes what the operator was told. Signer 3 issues its tokens.
type depotRun struct {
	*cluster
	random   *rand.Rand
	machines []trust.Target
	tokens   []*notedToken
	files    []*proposal.Proposal
	outage   bool
	repeat   func()
	// full has the disk of each signer as it was when it stopped taking writes.
	full map[int]*kvtest.Memory
	// gone is the signer that is off until the end, or -1.
	gone int
	// keeps says which commands keep tokens: none, all, or some.
	keeps        int
	named, asked bool
}

type notedToken struct {
	*trust.Token
	// late says that the depot was empty when it was issued, and named that a later plan has withdrawn it.
	late, named bool
}

const (
	keepNone = iota
	keepAll
	keepSome
)

func (r *depotRun) empty() bool { return r.newest().countIn(r.machines) == 0 }

func (r *depotRun) issue() {
	if !r.outage {
		late := r.empty()
		token := r.confirmedToken(3, "york")
		if late == r.empty() {
			r.tokens = append(r.tokens, &notedToken{Token: token, late: late})
		}
	}
}

func (r *depotRun) command(signer int, targets []trust.Target) {
	s := r.signers[signer]
	r.repeat = func() { r.command(signer, targets) }
	targets = slices.DeleteFunc(slices.Clone(targets), func(t trust.Target) bool { return !s.stillIn(t) })
	if len(targets) == 0 || signer == r.gone {
		return
	}
	keep := r.keeps == keepAll || r.keeps == keepSome && r.random.IntN(2) == 0
	alone := r.random.IntN(5) == 0 || r.full[signer] != nil // a proposal that cannot be stored fails its command
	named := !keep && len(s.DepotsEmptiedBy(targets)) > 0
	r.t.Logf("signer %d revokes %d from slot %d: keep %v, alone %v, named %v", signer, len(targets), targets[0].Slot, keep, alone, named)
	if s.ExpectRevocation(targets, keep); alone {
		r.revoke(signer, targets...)
	} else {
		r.files = append(r.files, r.propose(signer, Draft{Revoke: targets}).must())
	}
	if !keep {
		s.CloseEmptied(targets, func(Closed, error) {})
	}
	r.named, r.asked = r.named || named, r.asked || !keep
	for _, token := range r.tokens {
		token.named = token.named || named
	}
	if r.keeps == keepSome && !r.outage { // a later command may take back what is not done yet
		r.world.Run(3 * time.Second)
	} else if r.keeps == keepSome {
		r.tokens = nil
	}
}

func (r *depotRun) mend(signer int) {
	if disk := r.full[signer]; disk != nil {
		r.t.Logf("signer %d has room again", signer)
		s := r.signers[signer]
		last := s.Signer
		s.restartWith(disk)
		s.Inherit(last)
		delete(r.full, signer)
	}
}

func (r *depotRun) setOutage(on bool) {
	r.t.Logf("outage %v", on)
	if r.outage = on; on {
		r.stopReplicas()
		return
	}
	for signer := range r.signers {
		r.mend(signer)
	}
	r.startReplicas()
	r.rest()
}

func (r *depotRun) step() {
	signer := r.random.IntN(3)
	switch s, op := r.signers[signer], r.random.IntN(14); {
	case op < 2:
		r.issue()
	case op == 2:
		r.setOutage(!r.outage)
	case op == 3 && len(r.files) > 0:
		r.t.Log("an approval")
		r.approve(r.files[r.random.IntN(len(r.files))], 3)
	case signer == r.gone:
	case op == 4 && r.full[signer] == nil:
		r.t.Logf("signer %d restarts", signer)
		r.stored(s)
		s.restartWith(s.db)
	case op == 5 && r.outage && r.full[signer] == nil:
		r.t.Logf("signer %d has a full disk", signer)
		r.stored(s)
		r.full[signer] = s.db.Clone()
	case op == 6 && r.gone < 0 && r.full[signer] == nil:
		r.t.Logf("signer %d stops", signer)
		r.stored(s)
		r.gone = signer
		s.node.Crash()
	case op >= 7 && op <= 9:
		r.issue()
		if r.repeat(); !r.outage {
			r.rest()
			r.check(r.gone < 0)
		}
	case op > 9:
		r.command(signer, [][]trust.Target{r.machines, r.machines[:1], r.machines[1:]}[r.random.IntN(3)])
	}
	r.world.Run(time.Duration(r.random.IntN(3)*r.random.IntN(200)) * time.Millisecond)
}

// check holds the tokens to the rule. What a plan has named may wait for a signer that is off, but what a seal has ended may not.
func (r *depotRun) check(allUp bool) {
	r.t.Helper()
	r.confirmedToken(3, "york") // so it has waited as it does before a join
	for i, token := range r.tokens {
		switch dead := r.signers[3].tokenWithdrawn(&token.Grant); {
		case !dead && allUp && token.named:
			r.t.Errorf("token %d outlived a plan that named its depot", i)
		case !dead && r.keeps == keepNone && r.empty() && !token.late && (allUp || r.named):
			r.t.Errorf("token %d outlived the seal that emptied its depot", i)
		case dead && !token.named && (!r.asked || !r.named && !r.empty() || token.late && r.keeps == keepNone && r.named):
			r.t.Errorf("token %d was ended by no plan and no seal", i)
		}
	}
}

func depotSeeds(usual uint64) uint64 {
	if n, err := strconv.ParseUint(os.Getenv("DEPOT_SEEDS"), 10, 64); err == nil {
		return n
	}
	return usual
}

func TestADepotsTokensEndWithAPlanThatNamesItOrASealThatEmptiesItAndWithNothingElse(t *testing.T) {
	t.Parallel()
	for seed := range depotSeeds(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &depotRun{cluster: startCluster(t, trusttest.New(1, 4), seed), random: rand.New(rand.NewPCG(seed, 1)), full: map[int]*kvtest.Memory{}, gone: -1, repeat: func() {}}
			r.keeps = []int{keepNone, keepNone, keepNone, keepAll, keepSome, keepSome}[seed%6]
			_, r.machines = r.york(3)
			r.issue()
			for range 14 {
				r.step()
			}
			if r.outage {
				r.setOutage(false)
			}
			r.rest()
			r.issue()
			if r.check(r.gone < 0); r.gone >= 0 {
				r.signers[r.gone].node.Restart()
				r.rest()
				r.check(true)
			}
		})
	}
}

func TestARepeatInAnOutageClosesWhatItsOwnPlanNames(t *testing.T) {
	c := newCluster(t, 4)
	token, targets := c.york(2)
	c.stopReplicas()
	c.proposeCommand(0, targets[0])
	c.signers[0].ExpectRevocation(targets[1:], true)
	c.propose(0, Draft{Revoke: targets[1:]}).must()
	c.proposeCommand(0, targets[0])
	c.startReplicas()
	c.rest()
	c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
}

func TestAProposalClosesItsDepotThoughItsProposerSealedNothing(t *testing.T) {
	for _, byMail := range []bool{false, true} {
		for _, keep := range []bool{false, true} {
			c := newCluster(t, 4)
			token, targets := c.york(2)
			away := c.replicas
			if byMail {
				away = away[1:]
			}
			for _, r := range away {
				r.node.Crash()
			}
			c.world.Run(5 * time.Second)
			c.signers[0].ExpectRevocation(targets, keep)
			p := c.propose(0, Draft{Revoke: targets}).must()
			c.world.Run(time.Second)
			c.signers[0].node.Crash()
			c.stored(c.signers[1])
			c.signers[1].restartWith(c.signers[1].db)
			c.startReplicas()
			if c.rest(); byMail {
				p = trusttest.Must(c.signers[1].FindProposal(p.ID()))
			}
			if planned := c.signers[1].DepotsClosedBy(p); (len(planned) == 0) != keep {
				t.Errorf("by mail %v, keep %v: the approver is told of %q", byMail, keep, planned)
			}
			c.approve(p, 1)
			c.rest()
			if err := c.joinNew(token, "york").wait(); (err == nil) != keep {
				t.Errorf("by mail %v, keep %v: a join gives %v", byMail, keep, err)
			}
		}
	}
}

func TestALoneRevocationsSealEndsTheTokensFromBeforeItAndNoOthers(t *testing.T) {
	for seed := range uint64(8) {
		c := startCluster(t, trusttest.New(1, 4), seed)
		before, targets := c.york(2)
		c.revokeCommand(0, targets...)
		for c.newest().countIn(targets) > 0 {
			c.world.Run(50 * time.Microsecond)
		}
		c.signers[0].node.Crash()
		after := c.confirmedToken(3, "york")
		c.rest()
		c.want(c.joinNew(before, "york").wait(), trust.ErrTokenWithdrawn)
		c.signers[0].node.Restart()
		c.rest()
		c.joinNew(after, "york").must()
	}
}

func TestRetiringADeadSignerClosesTheDepotThatItsDenialEmpties(t *testing.T) {
	for _, keep := range []bool{false, true} {
		c := newCluster(t, 5)
		token, targets := c.york(1)
		c.denyAndDie(targets...)
		if keep {
			c.signers[1].ExpectRevocation(targets, true)
			c.rest()
		}
		if planned := c.signers[1].DepotsClosedBy(trusttest.Must(c.signers[1].Draft(retire("signer-0")))); (len(planned) == 0) != keep {
			t.Errorf("with keep %v the plan names %q", keep, planned)
		}
		c.enact(retire("signer-0"), 1, 2)
		c.rest()
		if err := c.joinNew(token, "york").wait(); (err == nil) != keep {
			t.Errorf("with keep %v, a join gives %v", keep, err)
		}
	}
}

func TestKeepingTokensOnAFullDiskTakesBackTheStoredClosing(t *testing.T) {
	c := newCluster(t, 4)
	token, targets := c.york(1)
	s := c.signers[0]
	c.stopReplicas()
	c.revokeCommand(0, targets...)
	c.stored(s)
	last, disk := s.Signer, s.db.Clone()
	s.ExpectRevocation(targets, true)
	s.restartWith(disk)
	s.Inherit(last)
	c.startReplicas()
	c.rest()
	c.joinNew(token, "york").must()
}
