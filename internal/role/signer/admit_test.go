package signer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

// The fleet here is 2,600 machines, of which 2,000 share a token.
func TestC15UnattendedEnrolmentAddsNoTrustedKey(t *testing.T) {
	c := newCluster(t, 4)
	authority := c.head().Authority().Hash()
	shared := c.token(0, TokenSpec{Uses: 2000, Lifetime: time.Hour})
	var single [4][]*trust.Token
	for signer := range single {
		single[signer] = c.issue(signer, slices.Repeat([]TokenSpec{{Uses: 1, Lifetime: time.Hour}}, 150)...).must()
	}
	var machines []*trusttest.Machine
	var joins []*result[*wire.JoinReply]
	for i := range 2600 {
		token := shared
		if i >= 2000 {
			token = single[i%4][(i-2000)/4]
		}
		machines = append(machines, c.net.NewMachine("depot"))
		joins = append(joins, c.join(token.Request(machines[i].Application)))
	}
	for _, join := range joins {
		join.must()
	}
	c.settle()
	if head := c.head(); head.Summary.Machines != 2600 || head.Authority().Hash() != authority {
		t.Fatalf("%d machines under authority %s", head.Summary.Machines, head.Authority().Hash())
	}
	if updates := len(c.entries(trust.KindAdmit)); updates > 2600/10 {
		t.Errorf("%d updates for 2,600 machines: admissions are not batched", updates)
	}
	c.want(c.joinNew(shared, "depot").wait(), trust.ErrTokenUsedUp)

	for i := 0; i < len(machines); i += 500 {
		k := joins[i].value.Credential
		c.check(c.head().Gate(c.net.Verifier, k))
		c.send(trust.NewRotation(c.net.ID, machines[i].Identity, k.Target(), 1, trust.NodeKey{9, byte(i / 500)}, k.Address)).must()
		c.settle()
		c.check(c.gate(k.Target()))
		c.want(c.head().Gate(c.net.Verifier, k), trust.ErrNotCurrent)
	}
}

func TestC16EachRefusalOfATokenHasItsReason(t *testing.T) {
	t.Parallel()
	spoil := map[trust.Refusal]func(*cluster, *trust.Token) (depot string){
		trust.ErrTokenExpired: func(c *cluster, _ *trust.Token) string { c.world.Run(61 * time.Second); return "north" },
		trust.ErrTokenUsedUp:  func(c *cluster, token *trust.Token) string { c.joinNew(token, "North").must(); return "north" },
		trust.ErrTokenWithdrawn: func(c *cluster, token *trust.Token) string {
			c.withdraw(2, token).must() // not by its issuer
			c.settle()
			return "north"
		},
		trust.ErrTokenDepot: func(*cluster, *trust.Token) string { return "south" },
	}
	for reason, spoil := range spoil {
		t.Run(reason.Error(), func(t *testing.T) {
			c := newCluster(t, 4)
			token := c.token(1, TokenSpec{Uses: 2, Depot: "north", Lifetime: time.Minute})
			request := token.Request(c.net.NewMachine("north").Application)
			earlier := c.join(request).must()
			depot := spoil(c, token)
			height := c.head().Height()

			c.want(c.joinNew(token, depot).wait(), reason)
			c.check(c.gate(earlier.Credential.Target()))
			if again := c.join(request).must(); *again.Credential != *earlier.Credential {
				t.Error("a machine that was admitted earlier no longer gets its credential")
			}
			if c.head().Height() != height {
				t.Error("the refusal was logged")
			}
			if listed := c.signers[1].Book().Tokens()[0].Refusal; reason != trust.ErrTokenDepot && listed != reason {
				t.Errorf("the list says %v", listed)
			}
		})
	}
}

func TestAJoinNeedsTheTokenAndTheMachinesOwnKey(t *testing.T) {
	c := newCluster(t, 4)
	token := c.token(0, TokenSpec{Uses: 1, Depot: "north", Lifetime: time.Hour})
	for name, tamper := range map[string]func(*trust.JoinRequest){
		"more uses":           func(r *trust.JoinRequest) { r.Grant.Uses++ },
		"a later expiry":      func(r *trust.JoinRequest) { r.Grant.Expires++ },
		"any depot":           func(r *trust.JoinRequest) { r.Grant.Depot = "" },
		"another issuer":      func(r *trust.JoinRequest) { r.Grant.Issuer = 1 },
		"another application": func(r *trust.JoinRequest) { r.Application = c.net.NewMachine("north").Application },
	} {
		request := token.Request(c.net.NewMachine("north").Application)
		tamper(&request)
		if err := c.join(request).wait(); !errors.Is(err, trust.ErrTokenForged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	m := c.net.NewMachine("north")
	m.Application.NodeKey[0]++
	c.want(c.join(token.Request(m.Application)).wait(), trust.ErrBadSignature)
	c.want(c.admit(0, m).wait(), trust.ErrBadSignature)
	if c.head().Height() != 1 { // the token's record
		t.Fatal("something was logged")
	}
}

func TestC17AJoinInterruptedAtAnyMomentUsesTheTokenOnce(t *testing.T) {
	c := newCluster(t, 4)
	issuer := c.signers[0]
	for step := range 30 {
		token := c.token(0, TokenSpec{Uses: 2, Lifetime: time.Hour})
		request := token.Request(c.net.NewMachine("depot").Application)
		c.world.Run(time.Second)
		first := c.join(request)
		c.world.Run(time.Duration(step) * 500 * time.Microsecond)
		issuer.restartWith([]*kvtest.Memory{issuer.db, kvtest.NewMemory()}[step%2])

		a, b := first.must(), c.join(request).must()
		c.settle()
		if *a.Credential != *b.Credential || a.Update != b.Update || a.Head != b.Head {
			t.Fatalf("step %d: two answers: %+v and %+v", step, a, b)
		}
		if uses := issuer.ledger.Directory().Token(token.Grant.Key).Uses; uses != 1 {
			t.Fatalf("step %d: the token was used %d times", step, uses)
		}
	}
}

func TestARaceForATokensLastUsesHasExactlyThatManyWinners(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(1, 1)
	token := c.token(0, TokenSpec{Uses: 5, Lifetime: time.Hour})
	var joins []*result[*wire.JoinReply]
	for range 40 {
		joins = append(joins, c.joinNew(token, "depot"))
	}
	winners := 0
	for _, join := range joins {
		if err := join.wait(); err == nil {
			winners++
		} else {
			c.want(err, trust.ErrTokenUsedUp)
		}
	}
	logged := 0
	for _, e := range c.entries(trust.KindAdmit) {
		logged += len(e.Outcomes)
	}
	if winners != 5 || logged != 1+5 {
		t.Fatalf("%d winners, and %d admissions in the log", winners, logged)
	}
}

func TestTwoSignersAdmitOneNameAtOnce(t *testing.T) {
	c := newCluster(t, 4)
	a, b := c.net.NewMachine("depot"), c.net.NewMachine("depot")
	b.Application = trust.NewApplication(c.net.ID, b.Identity, a.Application.Name, "depot", b.Application.NodeKey, b.Application.Address)
	first, second := c.admit(0, a), c.admit(1, b)
	if errA, errB := first.wait(), second.wait(); (errA == nil) == (errB == nil) || !errors.Is(errors.Join(errA, errB), trust.ErrNameTaken) {
		t.Fatalf("got %v and %v", errA, errB)
	}
	c.enrol(0, 1) // the loser's sequence goes on
	c.enrol(1, 1)
}

func TestARevokedIdentityCannotJoinAgain(t *testing.T) {
	c := newCluster(t, 4)
	request := c.token(0, TokenSpec{Uses: 9, Lifetime: time.Hour}).Request(c.net.NewMachine("depot").Application)
	c.revoke(0, c.join(request).must().Credential.Target()).must()
	c.want(c.join(request).wait(), trust.ErrIdentityUsed)
}

func TestAWithdrawalOutlastsACrashAndThenALostDisk(t *testing.T) {
	c := newCluster(t, 4)
	issuer, token := c.signers[0], c.token(0, TokenSpec{Uses: 9, Lifetime: time.Hour})
	c.stopReplicas()
	c.withdraw(0, token)
	c.stored(issuer)
	issuer.node.Restart()
	c.startReplicas()
	c.want(c.joinNew(token, "depot").wait(), trust.ErrTokenWithdrawn)
	c.settle()
	issuer.restartWith(kvtest.NewMemory())
	c.want(c.joinNew(token, "depot").wait(), trust.ErrTokenWithdrawn)
}

func TestATokenWorksAfterItsIssuerLosesItsDisk(t *testing.T) {
	c := newCluster(t, 4)
	token := c.token(0, TokenSpec{Uses: 2, Lifetime: time.Hour})
	c.joinNew(token, "depot").must()
	c.signers[0].restartWith(kvtest.NewMemory())
	if err := c.issue(0, TokenSpec{Uses: 1, Lifetime: time.Hour}).wait(); !errors.Is(err, ErrBehind) {
		t.Errorf("a token would have pinned an old head: %v", err)
	}
	c.joinNew(token, "depot").must()
	c.want(c.joinNew(token, "depot").wait(), trust.ErrTokenUsedUp)
	if list := c.signers[0].Book().Tokens(); len(list) != 1 || list[0].Used != 2 {
		t.Fatalf("the list is %+v", list)
	}
}

func TestOneBadSpecIssuesNoToken(t *testing.T) {
	c := newCluster(t, 1)
	s, good := c.signers[0], TokenSpec{Uses: 1, Lifetime: time.Hour}
	for _, bad := range []TokenSpec{
		{Lifetime: time.Hour},
		{Uses: 1},
		{Uses: 1, Lifetime: admit.MaxLifetime + 1},
		{Uses: 1, Lifetime: time.Hour, Depot: "a\x1b[2J"},
		{Uses: 1, Lifetime: time.Hour, Label: string(make([]byte, trust.MaxLabel+1))},
	} {
		if err := c.issue(0, good, bad).wait(); err == nil || len(s.Book().Tokens()) > 0 {
			t.Errorf("%+v: error %v, and %d tokens", bad, err, len(s.Book().Tokens()))
		}
	}
}
