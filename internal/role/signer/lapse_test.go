package signer

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proviso"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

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
		return len(s.joins.byIdentity) == len(tokens) && len(s.joins.unconfirmed) == 0 && !s.joins.confirming
	})
	c.world.Run(time.Second)
	return joins, s.sequences[trust.SequenceVouch].jobs[0].update
}

// admittedOn returns how many machines the log has let in on a token.
func (c *cluster) admittedOn(token *trust.Token) uint32 {
	return c.newest().ledger.Directory().Token(token.Grant.Key).Uses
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
		if slices.ContainsFunc(signed.Admissions, func(a trust.Admission) bool { return a.Token == ended.Grant.Key }) {
			c.want(c.send(signed).wait(), trust.ErrTokenWithdrawn) // as from a replica that had kept it
		}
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
	vote := func() error {
		s := c.signers[0]
		b := trust.NewBuilder(s.state(), s.ledger.Directory(), c.net.Verifier)
		trusttest.Must(b.Add(&signed))
		return s.checkBlock(&b.Finish(0).Block)
	}
	c.stopReplicas()
	c.startReplicas()
	c.closeDepot(0, "leeds").must()
	c.check(vote())
	c.closeDepot(0, "york").must()
	c.want(vote(), proviso.ErrLapsed)
}

// A leader of 0.7.0 packs what its pool holds, lapsed or not, with withdrawals first.
func TestALapsedUpdateHoldsUpNoLeaderThatCannotLeaveItOut(t *testing.T) {
	for seed := range uint64(4) {
		c := startCluster(t, trusttest.New(1, 4), seed)
		issuer, ended := c.signers[1], []*trust.Token{c.depotToken(1, "York"), c.depotToken(1, "york")}
		anywhere, elsewhere := c.depotToken(1, ""), c.depotToken(1, "leeds")
		c.stopReplicas()
		var batch []*applicant
		for _, token := range []*trust.Token{ended[0], anywhere, elsewhere, ended[1], ended[0], anywhere} {
			application := c.net.NewMachine(cmp.Or(token.Grant.Depot, "york")).Application
			batch = append(batch, &applicant{Admission: trust.Admission{Application: application, Token: token.Grant.Key, TokenUses: token.Grant.Uses}, grant: &token.Grant})
		}
		issuer.admitBatch(slices.Concat(batch[seed:], batch[:seed]))
		signed := issuer.sequences[trust.SequenceVouch].jobs[0].update
		issuer.node.Pause()
		c.world.Run(time.Second)
		c.startReplicas()
		c.closeDepot(2, "york").must()
		issuer.sequences[trust.SequenceVouch].jobs[0].sending.cancel()
		issuer.node.Resume()
		control := &issuer.sequences[trust.SequenceControl]
		c.await("a withdrawal", func() bool { return len(control.jobs) > 0 && control.jobs[0].sending != nil })

		voter := c.signers[2]
		b := trust.NewBuilder(voter.state(), voter.ledger.Directory(), c.net.Verifier)
		trusttest.Must(b.Add(&control.jobs[0].update))
		outcomes := trusttest.Must(b.Add(&signed))
		c.check(voter.checkBlock(&b.Finish(0).Block))
		for i, a := range signed.Admissions[:len(batch)] {
			if good := a.Token == anywhere.Grant.Key || a.Token == elsewhere.Grant.Key; good != (outcomes[i].Refusal == 0) {
				t.Errorf("seed %d: item %d has a good token: %v; its refusal: %d", seed, i, good, outcomes[i].Refusal)
			}
		}

		for _, token := range ended {
			b := trust.NewBuilder(voter.state(), voter.ledger.Directory(), c.net.Verifier)
			one := withdrawal([]trust.PublicKey{token.Grant.Key})
			one.Sign(voter.state().Network, 1, control.jobs[0].update.After, issuer.cfg.Signing)
			trusttest.Must(b.Add(&one))
			trusttest.Must(b.Add(&signed))
			c.want(voter.checkBlock(&b.Finish(0).Block), proviso.ErrLapsed) // the other token would admit
		}
	}
}

func TestAnIssuerHonoursItsOwnClosureBeforeTheSeal(t *testing.T) {
	c := newCluster(t, 4)
	token, other := c.depotToken(1, "york"), c.depotToken(1, "leeds")
	c.joinInOutage(1, c.depotToken(1, ""))
	c.closeDepot(1, "york")
	c.want(c.judge(1, token).Refusal, trust.ErrTokenWithdrawn)
	c.check(c.judge(1, other).Refusal.Err())
	c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
}

func TestWithdrawingLostTokensEndsTheirWaitingAdmissions(t *testing.T) {
	for _, lostFirst := range []bool{true, false} {
		c := newCluster(t, 4)
		issuer, token := c.signers[1], c.depotToken(1, "")
		if lostFirst {
			issuer.restartWith(kvtest.NewMemory())
			c.rest()
		}
		_, signed := c.joinInOutage(1, token)
		c.stopReplicas()
		if !lostFirst {
			issuer.restartWith(kvtest.NewMemory())
		}
		withdrawn := expect[ledger.Receipt](c)
		issuer.WithdrawLabels(nil, []string{AnyLabel}, withdrawn.done)
		if lostFirst && !slices.Contains(issuer.sequences[trust.SequenceControl].jobs[0].update.Tokens, token.Grant.Key) {
			t.Error("the log is not told of the token that has a machine waiting")
		}
		c.startReplicas()
		withdrawn.must()
		c.settle()
		before := c.admittedOn(token)
		c.send(signed)
		if c.rest(); c.admittedOn(token) > before {
			t.Errorf("lost first %v: a machine got in after the receipt", lostFirst)
		}
	}
}
