package trust_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestC2NoByteOfACredentialCanChange(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 3)[1]
	n.Commit(n.Rotate(m))
	encoded := codec.Encode(n.Credential(m))
	gate(t, n, "untouched", n.Credential(m), nil)
	for i := range encoded {
		changed := slices.Clone(encoded)
		changed[i] ^= 1
		var k trust.Credential
		if codec.Decode(changed, &k) == nil && n.State.Gate(n.Verifier, &k) == nil {
			t.Errorf("the gate passed a change of byte %d", i)
		}
	}
}

// Even a quorum that seals a bad vouch does not get it past a machine.
func TestTheGateChecksSignaturesItself(t *testing.T) {
	for what, spoil := range map[string]func(*trust.Admission){
		"vouch": func(a *trust.Admission) { a.Vouch[0]++ },
		"claim": func(a *trust.Admission) { a.NodeKey[0]++ },
	} {
		n := trusttest.New(1, 4)
		m := n.NewMachine("oslo")
		u := n.Admit(0, m)
		spoil(&u.Admissions[0])
		n.Verifier = nil
		n.Commit(n.Sign(0, u))
		gate(t, n, what, n.Credential(m), trust.ErrBadSignature)
	}
}

func TestTheGateFollowsAChainOfHandOvers(t *testing.T) {
	n := trusttest.New(1, 7)
	m := n.Enrol(0, "oslo", 1)[0]
	refused(t, n, "retirement before the last vouch", n.Remove(0, 1, 0, false), trust.ErrVouchedAfterCutOff)
	for signer := range trust.SignerID(3) {
		n.Commit(n.Remove(signer, signer+1, 1, signer == 1))
		n.Commit(n.Rotate(m))
		gate(t, n, "after a hand-over", n.Credential(m), nil)
	}
	refused(t, n, "the removed key", n.Admit(0, n.NewMachine("oslo")), trust.ErrNotSigner)
	for link := range 3 {
		spoilt := *n.State
		spoilt.Summary.Authority = spoilt.Authority().Next()
		handOver := *spoilt.Summary.Authority.Signers[link].HandOver
		handOver.Signature[0]++
		spoilt.Summary.Authority.Signers[link].HandOver = &handOver
		expect(t, "a bad link in the chain", spoilt.Gate(n.Verifier, n.Credential(m)), trust.ErrBadSignature)
	}
}

func TestAHandOverNeedsItsHeirAndARealCutOff(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Enrol(0, "oslo", 1)
	removal := func(cutOff trust.Head, key trust.PrivateKey) trust.Update {
		return n.Change(func(c *trust.Change) {
			h := &trust.HandOver{Successor: 1, CutOff: cutOff}
			h.Signature = key.Sign(h.Statement(n.ID, c.Authority.Signers[0].SigningKey))
			c.Authority.Signers[0].HandOver = h
		})
	}
	refused(t, n, "another signer's signature", removal(n.HeadAt(1), n.Signers[2].Signing), trust.ErrBadSignature)
	refused(t, n, "an unknown hash", removal(trust.Head{Height: 1}, n.Signers[1].Signing), trust.ErrUnknownCutOff)
	refused(t, n, "a future head", removal(trust.Head{Height: 9}, n.Signers[1].Signing), trust.ErrUnknownCutOff)
}

func TestAStolenKeysLaterVouchesStopPassing(t *testing.T) {
	n := trusttest.New(1, 7)
	before := n.Enrol(0, "oslo", 1)[0]
	after := n.Enrol(0, "oslo", 3)
	intruder, kept, reviewed := after[0], after[1], after[2]
	n.Commit(n.Remove(0, 1, 1, true, n.Revouch(2, kept)))
	n.Commit(n.Rotate(intruder))
	gate(t, n, "before the theft", n.Credential(before), nil)
	gate(t, n, "re-vouched in the removal", n.Credential(kept), nil)
	gate(t, n, "the intruder", n.Credential(intruder), trust.ErrVouchCutOff)

	revouch := func(m *trusttest.Machine) trust.Update {
		return n.Sign(3, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{n.Revouch(3, m)}})
	}
	outcome(t, n, "re-vouch of a good vouch", revouch(before), trust.ErrVouchStillGood)
	outcome(t, n, "re-vouch after review", revouch(reviewed), nil)
	gate(t, n, "reviewed", n.Credential(reviewed), nil)

	n.Commit(n.Remove(3, 1, 2, true))
	gate(t, n, "re-vouched after that voucher's cut-off", n.Credential(reviewed), trust.ErrVouchCutOff)
	n.Commit(n.Remove(0, 4, 0, true))
	gate(t, n, "after a corrected cut-off", n.Credential(before), trust.ErrVouchCutOff)
}
