package trust_test

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// issue records a token of five uses for oslo, which a permit may have fetched.
func issue(n *trusttest.Network, signer trust.SignerID, permit trust.PublicKey, tags ...string) *trust.Token {
	token := n.State.NewToken(n.Signers[signer].Signing, trust.GenerateKey(n.Entropy).Seed(), trust.Grant{Issuer: signer, Uses: 5, Depot: "oslo"})
	batch := trusttest.Batch(token.Grant.Key, 5)
	batch.Tokens[0].Depot, batch.Permit, batch.Tags = "oslo", permit, trust.TagIDs(n.Tags(tags...))
	n.Commit(n.Record(signer, batch))
	return token
}

// serve is an honest signer's admission of a new machine on a token, with some edits.
func serve(n *trusttest.Network, signer trust.SignerID, token *trust.Token, edits ...func(*trust.Admission)) trust.Update {
	u := onToken(n, signer, "oslo", token.Grant.Key)
	a := &u.Admissions[0]
	recorded, _ := n.Directory.Registry.Token(a.Token)
	a.Tags, a.Proof = trust.TagSet(recorded.Batch().Tags...), token.Request(a.Application).Signature
	a.Backers = n.Directory.Registry.Backers(&n.State.Trail, signer, recorded)
	for _, edit := range edits {
		edit(a)
	}
	return n.Sign(signer, u)
}

func served(t *testing.T, n *trusttest.Network, signer trust.SignerID, token *trust.Token) *trust.Credential {
	t.Helper()
	u := serve(n, signer, token)
	outcome(t, n, "an admission", u, nil)
	return n.Directory.ByIdentity(u.Admissions[0].Identity)
}

func TestA7EverySignerCountsTheSameUsesAndCannotHideTheIssuer(t *testing.T) {
	n := trusttest.New(1, 4)
	token := issue(n, 0, trust.PublicKey{})
	outcome(t, n, "with no backer", serve(n, 1, token, func(a *trust.Admission) { a.Backers = 0 }), trust.ErrTokenForged)
	outcome(t, n, "with another backer", serve(n, 1, token, func(a *trust.Admission) { a.Backers++ }), trust.ErrTokenForged)
	refused(t, n, "without the token's secret", serve(n, 1, token, func(a *trust.Admission) { a.Proof[0]++ }), trust.ErrBadSignature)
	for use := range trust.SignerID(5) {
		k := served(t, n, use%4, token)
		var again trust.Credential
		if err := codec.Decode(codec.Encode(k), &again); err != nil || again != *k || !k.RestsOn(0) || k.Voucher != use%4 {
			t.Errorf("the credential is %+v, and reads back with %v", k, err)
		}
	}
	outcome(t, n, "a sixth use", serve(n, 2, token), trust.ErrTokenUsedUp)
	if own, other := n.State.Summary.Hoard(0), n.State.Summary.Hoard(1); own != 6 || other != 0 {
		t.Errorf("the issuer's hoard is %d, and another's %d", own, other)
	}
	mustReplay(t, n)
}

func TestA7TheTheftOfAnyOfThreeSignersCutsAMachineOff(t *testing.T) {
	for stolen := range trust.SignerID(4) {
		n, permit := trusttest.New(1, 7), trust.PublicKey{9}
		n.Commit(n.Record(0, &trust.Permit{Key: permit, MachinesPerDay: 100}))
		token := issue(n, 1, permit)
		early, cutOff := served(t, n, 2, token), n.State.Height()
		late := served(t, n, 2, token)
		n.Commit(n.Remove(stolen, 6, cutOff, true))
		want, next := map[bool]error{true: trust.ErrVouchCutOff}[stolen < 3], map[bool]error{true: trust.ErrNotSigner}[stolen < 2]
		expect(t, "a machine from before the cut-off", n.State.Gate(n.Verifier, early), nil)
		expect(t, "one from after it", n.State.Gate(n.Verifier, late), want)
		stripped := *late
		stripped.Backers = 0
		expect(t, "the same without its backers", n.State.Gate(n.Verifier, &stripped), trust.ErrNotCurrent)
		outcome(t, n, "a later use", serve(n, 4, token), next)
		mustReplay(t, n)
	}
}

func TestA7ARetiredIssuerKeepsItsTokensAndItsGrantsUntilItIsCalledStolen(t *testing.T) {
	n := tagged(1)
	token := issue(n, 1, trust.PublicKey{}, "till")
	outcome(t, n, "by a signer that may not grant the tag", serve(n, 2, token), trust.ErrTagNotGranted)
	retired := n.State.Height()
	n.Commit(n.Remove(1, 0, retired, false))
	n.Commit(n.Set(func(s *trust.Settings) { s.Tags[0].Granters = []trust.SignerID{0} }))
	k := served(t, n, 0, token)
	expect(t, "a machine that joined after the retirement", n.State.Gate(n.Verifier, k), nil)
	n.Commit(n.Remove(1, 0, retired, true))
	expect(t, "the same once the key is called stolen", n.State.Gate(n.Verifier, k), trust.ErrVouchCutOff)
	outcome(t, n, "a later use", serve(n, 0, token), trust.ErrNotSigner)
	mustReplay(t, n)
}

func TestA7TokensThatARetirementEndedAreNotRevivedByTheEndOfOldAgents(t *testing.T) {
	n := trusttest.New(1, 5, trusttest.ThirdRules)
	ended, live := issue(n, 0, trust.PublicKey{}), issue(n, 1, trust.PublicKey{})
	n.Commit(n.Switch())
	n.Commit()
	outcome(t, n, "while old agents run", serve(n, 2, live), trust.ErrNotSigner)
	n.Commit(n.Remove(0, 1, n.State.Height(), false))
	n.Commit(n.Set(func(s *trust.Settings) { s.OldAgentsEnded = true }))
	outcome(t, n, "the retired signer's", serve(n, 2, ended), trust.ErrNotSigner)
	served(t, n, 2, live)
}

func TestA7TheLogKeepsAPermitsLimitsAcrossSigners(t *testing.T) {
	const day = 24 * 60 * 60
	n, permit := trusttest.New(1, 5), trust.PublicKey{9}
	n.Commit(n.Record(0, &trust.Permit{Key: permit, MachinesPerDay: 10, RevocationsPerDay: 2}))
	fetch := func(signer trust.SignerID, at uint64) trust.Update {
		batch := trusttest.Batch(trust.GenerateKey(n.Entropy).Public(), 5)
		batch.Permit, batch.Issued = permit, at
		return n.Record(signer, batch)
	}
	charge := func(signer trust.SignerID, at uint64, machine byte, count uint32) trust.Update {
		return n.Record(signer, &trust.Charge{Permit: permit, Time: at, Machines: []trust.Charged{{Identity: [8]byte{machine}, Count: count}}})
	}
	outcome(t, n, "a fetch", fetch(1, day), nil)
	outcome(t, n, "one at another signer", fetch(2, day+1), nil)
	outcome(t, n, "a third", fetch(0, day+2), trust.ErrPermitSpent)
	outcome(t, n, "one that is dated back", fetch(3, 0), trust.ErrPermitSpent)
	outcome(t, n, "the next day's", fetch(3, 2*day), nil)

	outcome(t, n, "a charge before the acceptance", charge(1, day, 1, 1), trust.ErrNotSigner)
	outcome(t, n, "the acceptance", n.Record(1, &trust.Acceptance{Permit: permit}), nil)
	outcome(t, n, "a charge", charge(1, day, 1, 1), nil)
	outcome(t, n, "the same at the issuer", charge(0, day, 1, 1), nil)
	outcome(t, n, "a second machine", charge(0, day, 2, 1), nil)
	outcome(t, n, "a third machine", charge(1, day, 3, 1), trust.ErrPermitSpent)
	outcome(t, n, "the first one anew", charge(1, day, 1, 2), trust.ErrPermitSpent)
	outcome(t, n, "the next day's charge", charge(1, 2*day, 3, 1), nil)
	n.Commit(n.Remove(0, 1, n.State.Height(), true))
	outcome(t, n, "a charge for a thief's permit", charge(1, 2*day, 4, 1), trust.ErrNotSigner)
	outcome(t, n, "a fetch on it", fetch(1, 2*day), trust.ErrNotSigner)
	mustReplay(t, n)
}

func FuzzA7Formats(f *testing.F) {
	f.Add(codec.Encode(&trust.Credential{Voucher: 1, Backers: 1<<11 | 3, Relabelled: 1}))
	f.Add(codec.Encode(&trust.Admission{TokenUses: 5, Backers: 1}))
	f.Add(codec.Encode(&trust.Charge{Machines: []trust.Charged{{Count: 1}}}))
	f.Add(codec.Encode(&trust.TokenBatch{Tokens: []trust.TokenTerms{{Uses: 1, Owner: "ann"}, {Uses: 1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []codec.Value{new(trust.Credential), new(trust.Admission), new(trust.Charge), new(trust.Acceptance), new(trust.TokenBatch)} {
			if codec.Decode(data, v) == nil && !bytes.Equal(codec.Encode(v), data) {
				t.Errorf("%T has two encodings", v)
			}
		}
	})
}
