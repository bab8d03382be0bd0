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
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim/simtest"
)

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
			if slices.ContainsFunc(targets, c.newest().view.StillIn) {
				t.Fatal("the depot is not empty")
			}
			if n := len(c.entries(trust.KindWithdraw)) + len(c.entries(trust.KindClosure)); n > 0 {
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

func TestClosingADepotEndsEveryIssuersEarlierTokensOnAnyDisk(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"kept", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			c := newCluster(t, 4)
			issuer := c.signers[1]
			for range 2 {
				old := []*trust.Token{c.depotToken(0, "york"), c.depotToken(1, "York")}
				other := c.depotToken(1, "leeds")
				c.stored(issuer)
				backup := issuer.db.Clone()
				c.closeDepot(2, "YORK").must()
				issuer.restartWith(map[string]*kvtest.Memory{"kept": issuer.db, "old": backup, "empty": kvtest.NewMemory()}[disk])
				c.settle()
				for _, token := range old {
					c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
					c.want(c.judge(3, token).Refusal, trust.ErrTokenWithdrawn)
				}
				c.joinNew(other, "leeds").must()
				later := c.depotToken(1, "york")
				c.stored(issuer)
				issuer.restartWith(issuer.db)
				c.joinNew(later, "york").must()
				c.settle()
			}
		})
	}
}

func TestASignerThatIsBehindStillClosesADepot(t *testing.T) {
	c := newCluster(t, 4)
	c.signers[2].node.Crash()
	c.closeDepot(0, "york").must()
	c.closeDepot(0, "york").must()
	c.settle()
	token := c.depotToken(1, "york")
	c.signers[2].node.Restart()
	c.closeDepot(2, "york").must()
	c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
}

func TestAnySignerJudgesATokenByWhenItWasIssued(t *testing.T) {
	c := newCluster(t, 4)
	for range 2 {
		old := c.depotToken(1, "york")
		c.closeDepot(0, "york").must()
		c.settle()
		fresh := c.depotToken(1, "york")
		c.settle()
		for signer := range c.signers {
			if got := c.judge(signer, fresh).Refusal; got != 0 || !errors.Is(c.judge(signer, old).Refusal, trust.ErrTokenWithdrawn) {
				t.Errorf("signer %d says %v of the new token, and %v of the old", signer, got.Err(), c.judge(signer, old).Refusal.Err())
			}
		}
	}
}

func TestAnIssuerThatMissedAClosureAdmitsNobody(t *testing.T) {
	c := newCluster(t, 4)
	issuer, token := c.signers[1], c.depotToken(1, "york")
	issuer.node.Pause()
	c.closeDepot(2, "york").must()
	request := token.Request(c.net.NewMachine("york").Application)
	joined := expect[Admitted](c)
	issuer.desk.Join(&request, joined.done) // before it has read the blocks
	issuer.node.Resume()
	c.want(joined.wait(), trust.ErrTokenWithdrawn)
	c.settle()
	if admissions := c.entries(trust.KindAdmit); len(admissions) > 0 {
		t.Fatal("the log holds an admission")
	}
}

// Its caller has gone, and has closed one of two depots elsewhere. The request arrives after that, or has waited for a quorum since before.
func TestG1ALateOrRepeatedClosureEndsNoLaterToken(t *testing.T) {
	for _, arrivesLate := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			c := newCluster(t, 4)
			s, old := c.signers[0], c.depotToken(1, "hull")
			c.settle()
			asked := c.closureNow(0, "hull", "york")
			c.world.Isolate(s.node)
			if !arrivesLate {
				c.end(0, asked)
				c.stored(s)
			}
			c.closeDepot(1, "york").must()
			fresh := c.depotToken(1, "york")
			if restarts {
				s.restartWith(s.db)
			}
			c.world.Heal()
			c.rest()
			if arrivesLate {
				c.end(0, asked).must()
			}
			c.want(c.joinNew(old, "hull").wait(), trust.ErrTokenWithdrawn)
			c.end(2, asked).must()
			c.joinNew(fresh, "york").must()
		}
	}
}

func TestASignerThatStartsAgainInItsProcessEndsTheTokensThatItsDiskMissed(t *testing.T) {
	for name, end := range map[string]func(*cluster, *trust.Token){
		"depot": func(c *cluster, _ *trust.Token) { c.end(3, c.closureNow(3, "york")) },
		"token": func(c *cluster, token *trust.Token) { c.withdraw(3, token) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			token, _ := c.york(1)
			s := c.signers[3]
			c.stored(s)
			last, disk := s.Signer, s.db.Clone()
			c.stopReplicas()
			end(c, token)
			c.world.Run(2 * time.Second)
			s.restartWith(disk)
			s.Inherit(last)
			c.startReplicas()
			c.rest()
			c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
		})
	}
}

// joinInOutage has an issuer sign admissions that nobody can seal, and returns its first update.
func (c *cluster) joinInOutage(issuer int, tokens ...*trust.Token) (joins []*result[*wire.JoinReply], signed trust.Update) {
	for _, r := range c.replicas[1:] {
		r.node.Crash()
	}
	c.world.Run(5 * time.Second)
	for _, token := range tokens {
		joins = append(joins, c.joinNew(token, "york"))
	}
	s := c.signers[issuer]
	c.await("an update", func() bool {
		return s.desk.Applicants() == len(tokens) && len(s.outbox.Unsealed(trust.SequenceVouch)) > 0
	})
	c.world.Run(time.Second)
	return joins, *s.outbox.Unsealed(trust.SequenceVouch)[0]
}

func TestAWaitingAdmissionLapsesWithItsDepotAndHoldsUpNoOther(t *testing.T) {
	for seed := range uint64(6) {
		c := startCluster(t, trusttest.New(1, 4), seed)
		for range seed % 2 {
			c.closeDepot(2, "york").must()
			c.settle()
		}
		issuer, ended, anywhere := c.signers[1], c.depotToken(1, "York"), c.depotToken(1, "")
		joins, signed := c.joinInOutage(1, ended, anywhere, ended, anywhere)
		issuer.node.Pause()
		c.stopReplicas()
		c.startReplicas()
		c.closeDepot(2, "york").must()
		c.send(signed).must() // as from a replica that had kept it
		issuer.node.Resume()
		for i, join := range joins {
			c.want(join.wait(), []error{trust.ErrTokenWithdrawn, nil}[i%2])
		}
		c.joinNew(c.depotToken(1, "york"), "york").must()
		if c.settle(); c.admittedOn(ended) > 0 {
			t.Fatalf("seed %d: the ended token admitted a machine", seed)
		}
	}
}

func TestNoSignerVotesForAnAdmissionAboveItsDepotsClosure(t *testing.T) {
	c := newCluster(t, 4)
	_, signed := c.joinInOutage(1, c.depotToken(1, "york"))
	c.signers[1].node.Crash()
	c.stopReplicas()
	c.startReplicas()
	c.closeDepot(0, "leeds").must()
	s := c.signers[0]
	unclosed := trust.NewDirectory(s.state(), func(trust.Head) bool { return true })
	for _, logged := range s.ledger.Records() {
		unclosed.Registry.Add(logged)
	}
	vote := func() error { // on the block of a leader that ignores york's closure
		b := trust.NewBuilder(s.state(), unclosed, c.net.Verifier)
		c.check(trusttest.Must(b.Add(&signed))[0].Refusal.Err())
		return s.sealer.CheckBlock(&b.Finish(0).Block)
	}
	c.check(vote())
	c.closeDepot(0, "york").must()
	c.want(vote(), trust.ErrWrongState)
}

func TestAnIssuerHonoursItsOwnClosureBeforeTheSeal(t *testing.T) {
	c := newCluster(t, 4)
	token, other := c.depotToken(1, "york"), c.depotToken(1, "leeds")
	c.joinInOutage(1, c.depotToken(1, ""))
	c.end(1, c.closureNow(1, "york"))
	c.want(c.judge(1, token).Refusal, trust.ErrTokenWithdrawn)
	c.check(c.judge(1, other).Refusal.Err())
	c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
}

func TestWithdrawingALabelEndsItsWaitingAdmissions(t *testing.T) {
	for _, lostFirst := range []bool{true, false} {
		c := newCluster(t, 4)
		issuer, token := c.signers[1], c.token(1, TokenSpec{Uses: 9, Lifetime: time.Hour, Label: "caf\u00e9"})
		if lostFirst {
			issuer.restartWith(kvtest.NewMemory())
			c.rest()
		}
		_, signed := c.joinInOutage(1, token)
		c.stopReplicas()
		if !lostFirst {
			issuer.restartWith(kvtest.NewMemory())
		}
		withdrawn := c.endSoFar(1, admit.Withdrawal{Labels: []string{"cafe\u0301"}})
		c.startReplicas()
		withdrawn.must()
		c.settle()
		before := c.admittedOn(token)
		c.send(signed)
		c.rest()
		c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
		if c.admittedOn(token) > before {
			t.Errorf("lost first %v: a machine got in after the receipt", lostFirst)
		}
	}
}

// A signer of 0.9.0 logs nothing more for `depot close`.
func TestEverySignerGoesByTheFirstClosureOfADepot(t *testing.T) {
	c := newCluster(t, 4)
	c.york(1)
	want := c.closeDepot(0, "york").must().Head.Height
	c.york(1)
	c.closeDepot(2, "york").must()
	c.settle()
	for depot, want := range map[string]uint64{"York": want, "hull": 0} {
		if got, _ := c.signers[1].Book().FirstClosure(depot); got != want {
			t.Errorf("%s counts as closed from %d, and not from %d", depot, got, want)
		}
	}
}

func TestAClosureThatIsSealedLateCountsFromTheFirstTokenThatItSpares(t *testing.T) {
	c := newCluster(t, 4)
	c.york(1)
	late := admit.Withdrawal{Depots: []string{"york"}, Through: c.head().Height()}
	c.depotToken(0, "york")
	c.settle()
	want := c.head().Height()
	c.york(1)
	c.end(3, late).must()
	c.settle()
	if got, _ := c.signers[1].Book().FirstClosure("york"); got != want {
		t.Errorf("it counts as closed from %d, and not from %d", got, want)
	}
}
