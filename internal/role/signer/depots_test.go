package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
)

func (c *cluster) depotToken(signer int, depot string) *trust.Token {
	return c.token(signer, TokenSpec{Uses: 9, Depot: depot, Lifetime: time.Hour})
}

func (c *cluster) closeDepot(signer int, depot string) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	s := c.signers[signer].Signer
	var ask func(Closures)
	ask = func(next Closures) {
		s.WithdrawDepots(next, patience, func(w Withdrawn, err error) {
			if err == nil && len(w.Again) > 0 {
				ask(w.Again)
			} else {
				r.done(w.Receipt, err)
			}
		})
	}
	ask(s.NextClosures([]string{depot}))
	return r
}

func (c *cluster) judge(signer int, token *trust.Token) TokenInfo {
	return trusttest.Must(c.signers[signer].JudgeTokens([]Issued{{token.Grant, token.Pin.Height}})())[0]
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

func TestAnIssuerThatMissedAClosureAdmitsNobody(t *testing.T) {
	c := newCluster(t, 4)
	issuer, token := c.signers[1], c.depotToken(1, "york")
	issuer.node.Pause()
	c.closeDepot(2, "york").must()
	request := token.Request(c.net.NewMachine("york").Application)
	joined := expect[Admitted](c)
	issuer.join(&request, joined.done) // before it has read the blocks
	issuer.confirmDepots()
	issuer.flush()
	issuer.node.Resume()
	c.want(joined.wait(), trust.ErrTokenWithdrawn)
	c.settle()
	if admissions := c.entries(trust.KindAdmit); len(admissions) > 0 {
		t.Fatal("the log holds an admission")
	}
}

// Its caller has gone, and has closed one of two depots elsewhere. The request arrives after that, or has waited for a quorum since before.
func TestALateWithdrawalClosesNoDepotASecondTime(t *testing.T) {
	for _, arrivesLate := range []bool{false, true} {
		c := newCluster(t, 4)
		s, late, old := c.signers[0], expect[Withdrawn](c), c.depotToken(1, "hull")
		asked := s.NextClosures([]string{"hull", "york"})
		if c.world.Isolate(s.node); !arrivesLate {
			s.WithdrawDepots(asked, patience, late.done)
		}
		c.closeDepot(1, "york").must()
		fresh := c.depotToken(1, "york")
		c.world.Heal()
		if c.rest(); arrivesLate {
			s.WithdrawDepots(asked, patience, late.done)
		}
		if again := late.must().Again; again["york"] != 1 {
			t.Errorf("it leaves %v to its caller", again)
		}
		c.rest()
		c.joinNew(fresh, "york").must()
		c.want(c.joinNew(old, "hull").wait(), trust.ErrTokenWithdrawn)
	}
}
