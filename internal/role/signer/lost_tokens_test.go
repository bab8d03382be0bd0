package signer

import (
	"cmp"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/role/signer/admit"
)

// found writes the row that 0.8.0 made for a token that a machine showed it after it had lost the first row, and so the label.
func (d *oldDisk) found(depot string) *trust.Token {
	token := d.unlisted(depot)
	d.batch.Set(append([]byte("Sf"), token.Grant.Key[:]...), codec.Encode(codec.Func(func(c *codec.Coder) {
		token.Grant.Code(c)
		c.String(new(string), trust.MaxLabel)
		c.Bool(new(bool))
	})))
	return token
}

func newOldDisk(t *testing.T) *oldDisk {
	return &oldDisk{cluster: startCluster(t, trusttest.New(1, 4, trusttest.FirstRules), 1)}
}

// upgrade starts signer 1 on the rows that were written.
func (d *oldDisk) upgrade() {
	s := d.signers[1]
	s.ledger.Disk.Put(&d.batch)
	d.stored(s)
	s.restartWith(s.db)
	d.rest()
}

func (c *cluster) wantJoins(want error, tokens ...*trust.Token) {
	c.t.Helper()
	for _, token := range tokens {
		c.want(c.joinNew(token, cmp.Or(token.Grant.Depot, "bath")).wait(), want)
	}
}

func TestG1ATokenWhoseRowWasLostOutlastsTheSwitch(t *testing.T) {
	d := newOldDisk(t)
	lost, byDepot, byID := d.unlisted(""), d.unlisted("york"), d.unlisted("")
	d.upgrade()
	d.wantJoins(nil, lost)
	d.switchRules()
	d.rest()
	d.closeDepot(0, "York").must()
	d.withdraw(2, byID).must()
	d.wantJoins(trust.ErrTokenWithdrawn, byDepot, byID)
	d.wantJoins(nil, lost, lost)
	d.settle()
	if listed := d.signers[3].Book().Tokens(); len(listed) != 1 || listed[0].Used != 3 || listed[0].Label != trust.LabelLost {
		t.Errorf("another signer lists %+v", listed)
	}

	// No row of a later token is ever lost, so its grant alone proves nothing.
	d.wantJoins(trust.ErrTokenUnrecorded, d.unlisted(""))
}

func TestG2WithdrawingALabelEndsTheTokensWhoseLabelsWereLost(t *testing.T) {
	d := newOldDisk(t)
	found, shown, unseen, unlabelled := d.found(""), d.unlisted(""), d.unlisted(""), d.listed("", "", false, 0)
	d.upgrade()
	d.switchRules()
	d.rest()
	d.wantJoins(nil, found, shown)

	d.endSoFar(2, admit.Withdrawal{Labels: []string{"tills"}}).must()
	for range 2 {
		d.wantJoins(trust.ErrTokenWithdrawn, found, shown, unseen)
		d.wantJoins(nil, unlabelled)
		d.signers[1].restartWith(kvtest.NewMemory())
		d.rest()
	}
}

func TestATokenThatWasUsedUpBeforeTheSwitchIsRefusedAsSuch(t *testing.T) {
	d := newOldDisk(t)
	token := d.listed("", "tills", false, 0)
	d.upgrade()
	for range token.Grant.Uses {
		d.wantJoins(nil, token)
	}
	d.switchRules()
	d.rest()
	d.wantJoins(trust.ErrTokenUsedUp, token)
}
