package trust_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestATokenSurvivesWrappingButNotDamage(t *testing.T) {
	n := trusttest.New(1, 4)
	seed := [32]byte{0xab, 0xcd, 0xef}
	token := n.State.NewToken(n.Signers[1].Signing, seed, trust.Grant{Issuer: 1, Uses: 1})
	text := token.Reveal()
	if parsed, err := trust.ParseToken(" " + text[:70] + "\r\n" + text[70:] + "\n"); err != nil || parsed.Reveal() != text {
		t.Fatalf("a wrapped token: %v", err)
	}
	for i := range text {
		if _, err := trust.ParseToken(text[:i]); err == nil {
			t.Fatalf("took a token cut at %d", i)
		}
	}
	if printed := fmt.Sprintf("%v %+v %#v", token, token, *token); strings.Contains(printed, hex.EncodeToString(seed[:3])) || strings.Contains(printed, "171 205 239") {
		t.Error("printing a token shows its seed")
	}
}

func TestTheCarrierOfAJoinRequestCannotReuseIt(t *testing.T) {
	n := trusttest.New(1, 4)
	token := n.State.NewToken(n.Signers[1].Signing, [32]byte{1}, trust.Grant{Issuer: 1, Uses: 1, Depot: "Oslo"})
	request := token.Request(n.NewMachine("oslo").Application)
	expect(t, "as made", n.State.CheckJoin(n.Verifier, &request), nil)
	expect(t, "another depot", n.State.CheckJoin(n.Verifier, new(token.Request(n.NewMachine("rome").Application))), trust.ErrTokenDepot)
	for what, edit := range map[string]func(*trust.JoinRequest){
		"another machine": func(j *trust.JoinRequest) { j.Application = n.NewMachine("oslo").Application },
		"more uses":       func(j *trust.JoinRequest) { j.Grant.Uses++ },
		"later expiry":    func(j *trust.JoinRequest) { j.Grant.Expires++ },
		"any depot":       func(j *trust.JoinRequest) { j.Grant.Depot = "" },
		"another issuer":  func(j *trust.JoinRequest) { j.Grant.Issuer = 2 },
	} {
		changed := request
		edit(&changed)
		expect(t, what, n.State.CheckJoin(n.Verifier, &changed), trust.ErrTokenForged)
	}
}

func TestAGrantNamesTheLatestRecovery(t *testing.T) {
	n, v := trusttest.New(1, 4), new(trust.Verifier)
	issued := map[uint64]*trust.Token{}
	for range 3 {
		n.Commit(n.Change(func(*trust.Change) {}))
		issued[n.State.Summary.Recovered()] = n.State.NewToken(n.Signers[1].Signing, [32]byte{1}, trust.Grant{Issuer: 1, Uses: 1})
		n.Commit(n.Recover())
	}
	for want, token := range issued {
		if got, genuine := n.State.GrantedAfter(v, &token.Grant); got != want || !genuine {
			t.Errorf("a grant from after height %d gave %d, %v", want, got, genuine)
		}
		if !token.IssuedBy(v, n.Signers[1].Signing.Public()) || token.IssuedBy(v, n.Signers[2].Signing.Public()) {
			t.Errorf("the issuer of the token from after height %d is not told", want)
		}
	}
}

func TestAGrantShowsWhetherItIsOlderThanRecords(t *testing.T) {
	n, v := trusttest.New(1, 4, trusttest.FirstRules), new(trust.Verifier)
	issue := func() *trust.Token {
		return n.State.NewToken(n.Signers[1].Signing, [32]byte{1}, trust.Grant{Issuer: 1, Uses: 1})
	}
	first := issue()
	n.Commit(n.Recover())
	second, recovered := issue(), n.State.Height()
	n.Commit(n.Switch())
	third := issue()
	n.Commit(n.Recover())
	for token, want := range map[*trust.Token]struct {
		older bool
		after uint64
	}{first: {true, 0}, second: {true, recovered}, third: {false, recovered}, issue(): {false, n.State.Height()}} {
		after, genuine := n.State.GrantedAfter(v, &token.Grant)
		if older := n.State.GrantedBeforeRecords(v, &token.Grant); older != want.older || after != want.after || !genuine {
			t.Errorf("got %t, %d and %t, want %+v", older, after, genuine, want)
		}
		if !token.IssuedBy(v, n.Signers[1].Signing.Public()) {
			t.Errorf("a machine cannot tell the issuer of %+v", want)
		}
	}
}
