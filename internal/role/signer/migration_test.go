package signer

import (
	"cmp"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/migrate"
	"meshlock/internal/role/signer/admit"
)

// oldDisk writes the rows of release 0.8.0, by that release's formats.
type oldDisk struct {
	*cluster
	batch kv.Batch
}

func (d *oldDisk) row(grant trust.Grant, label string, withdrawn bool, closures uint64) {
	d.batch.Set(append([]byte("Sd"), grant.Key[:]...), codec.Encode(codec.Func(func(c *codec.Coder) {
		grant.Code(c)
		c.String(&label, trust.MaxLabel)
		c.Bool(&withdrawn)
		codec.Uint(c, new(uint64))
		codec.Uint(c, &closures)
	})))
}

func (d *oldDisk) unlisted(depot string) *trust.Token {
	grant := trust.Grant{Issuer: 1, Uses: 9, Depot: depot, Expires: uint64(d.signers[1].env.Now().Add(time.Hour).Unix())}
	return d.head().NewToken(d.net.Signers[1].Signing, trust.GenerateKey(d.net.Entropy).Seed(), grant)
}

func (d *oldDisk) listed(depot, label string, withdrawn bool, closures uint64) *trust.Token {
	token := d.unlisted(depot)
	d.row(token.Grant, label, withdrawn, closures)
	return token
}

func (d *oldDisk) closing(depot string) {
	d.batch.Set([]byte("Sx"+depot), codec.Encode(codec.Func(func(c *codec.Coder) {
		c.String(&depot, trust.MaxName)
		codec.List(c, new([]trust.Target), 1)
	})))
}

func oldMark(purpose string, content func(*codec.Coder)) trust.PublicKey {
	return trust.PublicKey(trust.HashOf(purpose, codec.Func(content)))
}

// oldMarks close york once, and withdraw signer 1's label "kiosks" from a later copy of its disk.
func (d *oldDisk) oldMarks() []trust.PublicKey {
	secret := trust.Hash(d.net.Signers[1].Signing.Seed())
	return []trust.PublicKey{
		oldMark("withdrawn depot", func(c *codec.Coder) { codec.Uint(c, new(uint64)); c.String(new("york"), trust.MaxName) }),
		oldMark("lost tokens", func(c *codec.Coder) { codec.Uint(c, new(trust.SignerID(1))) }),
		oldMark("withdrawn label", func(c *codec.Coder) { secret.Code(c); codec.Uint(c, new(uint64)); c.String(new("kiosks"), 600) }),
	}
}

func (c *cluster) switchRules() {
	c.t.Helper()
	c.send(c.net.Switch()).must()
}

func TestTheSwitchKeepsLiveTokensAndRevivesNoDeadOne(t *testing.T) {
	for seed := range uint64(4) {
		c := startCluster(t, trusttest.New(1, 4, trusttest.FirstRules), seed)
		d, s := &oldDisk{cluster: c}, c.signers[1]
		live := []*trust.Token{d.listed("", "tills", false, 0), d.listed("york", "", false, 1), d.listed("leeds", "", false, 0)}
		byID := d.listed("", "", false, 0)
		dead := []*trust.Token{d.listed("York", "", false, 0), d.listed("", "kiosks", false, 0), d.listed("", "", true, 0), d.listed("hull", "", false, 0), d.unlisted(""), byID}
		d.closing("hull")
		s.ledger.Disk.Put(&d.batch)
		c.stored(s)
		old := s.db.Clone()
		s.restartWith(s.db)
		c.end(2, admit.Withdrawal{Keys: append(d.oldMarks(), byID.Grant.Key)}).must()
		check := func() {
			t.Helper()
			for _, token := range live {
				c.joinNew(token, cmp.Or(token.Grant.Depot, "bath")).must()
			}
			for _, token := range dead {
				c.want(c.joinNew(token, cmp.Or(token.Grant.Depot, "bath")).wait(), trust.ErrTokenWithdrawn)
			}
		}
		check()
		c.want(c.issue(1, TokenSpec{Uses: 1, Lifetime: time.Hour}).wait(), proposal.ErrNeedsSwitch)
		c.want(c.closeDepot(0, "leeds").wait(), proposal.ErrNeedsSwitch)

		racing := c.joinNew(live[0], "bath")
		c.world.Run(time.Duration(seed) * 2 * time.Millisecond)
		c.switchRules()
		racing.must()
		check()
		later := c.depotToken(2, "hull")
		s.restartWith(old)
		c.rest()
		check()
		c.joinNew(later, "hull").must()
		if listed := c.signers[3].Book().LiveTokens(func(t *admit.TokenInfo) bool { return t.Issuer == 1 }); len(listed) != len(live) || len(c.entries(trust.KindTokens)) != 2 {
			t.Errorf("another signer lists %+v, from %d records", listed, len(c.entries(trust.KindTokens)))
		}
		if rows := trusttest.Must(migrate.ReadIssued(s.ledger.Disk, nil, s.cfg.Signing)).Closings(); len(rows) > 0 {
			t.Errorf("the closings of %q are still stored", rows)
		}
		c.endSoFar(0, admit.Withdrawal{Labels: []string{"tills"}}).must()
		c.want(c.joinNew(live[0], "bath").wait(), trust.ErrTokenWithdrawn)
	}
}

func TestTheSwitchKeepsAPermitAndWhatItHasSpent(t *testing.T) {
	c := startCluster(t, trusttest.New(1, 4, trusttest.FirstRules), 1)
	s := c.signers[1]
	now := s.env.Now()
	live := migrate.Permit{Key: trust.PublicKey{1}, Label: "imaging", PerDay: 3, TokenLifetime: time.Hour, Expires: now.Add(time.Hour), Day: now.Truncate(24 * time.Hour), Spent: 2}
	withdrawn := live
	withdrawn.Key, withdrawn.Label, withdrawn.Withdrawn = trust.PublicKey{2}, "old", true
	s.oldPermits = []migrate.Permit{live, withdrawn}
	s.restartWith(s.db)
	c.rest()
	c.want(c.fetch(1, live.Key).wait(), proposal.ErrNeedsSwitch)
	c.switchRules()
	c.rest()
	c.fetch(1, live.Key).must()
	if err := c.fetch(1, live.Key).wait(); err == nil {
		t.Error("the day's count began again")
	}
	s.oldPermits[1].Withdrawn = false // as in an older backup
	s.restartWith(kvtest.NewMemory())
	c.rest()
	c.want(c.fetch(1, withdrawn.Key).wait(), admit.ErrNoPermit)
	if listed := c.signers[3].Book().Permits(); len(listed) != 1 || listed[0].Label != live.Label || len(c.entries(trust.KindPermit)) != 1 {
		t.Errorf("another signer lists %+v", listed)
	}
}

func TestARestoreAfterTheSwitchKeepsWhatAPermitHasSpent(t *testing.T) {
	c := startCluster(t, trusttest.New(1, 4, trusttest.FirstRules), 1)
	s, key := c.signers[1], trust.PublicKey{1}
	now := s.env.Now()
	s.oldPermits = []migrate.Permit{{Key: key, Label: "imaging", PerDay: 3, TokenLifetime: time.Hour, Expires: now.Add(time.Hour), Day: now.Truncate(24 * time.Hour), Spent: 2}}
	s.restartWith(s.db)
	c.switchRules()
	c.rest()
	s.oldPermits = nil
	s.restartWith(s.db)
	c.rest()
	c.fetch(1, key).must()
	c.want(c.fetch(1, key).wait(), admit.ErrNotPermitted)
}

func TestADepotsWithdrawalThatIsSealedAfterTheSwitchEndsEverySignersTokens(t *testing.T) {
	c := startCluster(t, trusttest.New(1, 4, trusttest.FirstRules), 1)
	issued, owed := &oldDisk{cluster: c}, &oldDisk{cluster: c}
	leeds, york := issued.listed("Leeds", "", false, 0), issued.listed("york", "", false, 0)
	mark := oldMark("withdrawn depot", func(c *codec.Coder) { codec.Uint(c, new(uint64)); c.String(new("leeds"), trust.MaxName) })
	owed.row(trust.Grant{Key: mark}, "", true, 0)
	startOn := func(s *testSigner, d *oldDisk) {
		s.ledger.Disk.Put(&d.batch)
		c.stored(s)
		s.restartWith(s.db)
		c.rest()
	}
	startOn(c.signers[1], issued)
	c.switchRules()
	c.rest()
	later := c.depotToken(2, "leeds")
	startOn(c.signers[3], owed)
	c.want(c.joinNew(leeds, "leeds").wait(), trust.ErrTokenWithdrawn)
	c.joinNew(york, "york").must()
	c.joinNew(later, "leeds").must()
}

func TestASignerDoesNotGuessThatAnothersOldTokenHasEnded(t *testing.T) {
	c := startCluster(t, trusttest.New(1, 4, trusttest.FirstRules), 1)
	d := &oldDisk{cluster: c}
	live, byID := d.listed("york", "tills", false, 1), d.listed("", "", false, 0)
	c.signers[1].node.Crash()
	c.end(2, admit.Withdrawal{Keys: append(d.oldMarks(), byID.Grant.Key)}).must()
	for _, step := range []func(){c.rest, c.switchRules} {
		step()
		c.rest()
		_, err := c.signers[0].Book().JudgeTokens([]admit.Issued{{Grant: live.Grant}})()
		c.want(err, admit.ErrOnlyIssuerKnows)
		c.want(c.judge(0, byID).Refusal, trust.ErrTokenWithdrawn)
	}
}
