package trust_test

import (
	"bytes"
	"errors"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// expiry returns an unsigned one that the first two signers have approved.
func expiry(n *trusttest.Network, m *trusttest.Machine) trust.Update {
	u := trust.Update{Kind: trust.KindRevoke, Targets: []trust.Target{n.Credential(m).Target()}}
	for id := range trust.SignerID(2) {
		lease := n.State.Lease(id)
		u.Leases = append(u.Leases, lease)
		u.Approvals = append(u.Approvals, trust.Vote{Signer: id, Signature: n.Signers[id].Signing.Sign(trust.ExpiryStatement(n.ID, u.Targets, lease))})
	}
	return u
}

func TestTheApprovalsOfAnExpiryLapse(t *testing.T) {
	n := trusttest.New(1, 4)
	ms := n.Enrol(0, "oslo", 3)
	discard := func(id trust.SignerID) { n.Commit(n.Record(id, &trust.Discard{})) }

	kept := expiry(n, ms[0])
	discard(1)
	outcome(t, n, "after the other approver has moved on", n.Sign(0, kept), trust.ErrTooFewApprovals)
	kept = expiry(n, ms[0])
	discard(0)
	outcome(t, n, "submitted by a third signer", n.Sign(2, kept), trust.ErrTooFewApprovals)
	outcome(t, n, "after only its submitter has moved on", n.Sign(0, kept), nil)

	inTime, late := expiry(n, ms[1]), expiry(n, ms[2])
	for range trust.LeaseBlocks - 1 {
		discard(3)
	}
	outcome(t, n, "in the lease's last block", n.Sign(0, inTime), nil)
	outcome(t, n, "a block later", n.Sign(0, late), trust.ErrTooFewApprovals)
	if replayed, _, err := n.Begin().Replay(n.Verifier, n.Blocks); err != nil || replayed.Summary.Tallies[0].Spent != 0 {
		t.Errorf("the log does not replay, or a budget was spent: %v", err)
	}
}

func TestTheApprovalsOfAnExpiryServeNothingElse(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	for name, c := range map[string]struct {
		edit func(*trust.Update)
		want error
	}{
		"no leases":      {func(u *trust.Update) { u.Leases = nil }, trust.ErrBadSignature},
		"too few leases": {func(u *trust.Update) { u.Leases = u.Leases[:1] }, trust.ErrMalformed},
		"no approvals":   {func(u *trust.Update) { u.Approvals = nil }, trust.ErrMalformed},
		"another number": {func(u *trust.Update) { u.Leases[1].Number++ }, trust.ErrBadSignature},
		"a later height": {func(u *trust.Update) { u.Leases[1].Height++ }, trust.ErrBadSignature},
	} {
		u := expiry(n, m)
		c.edit(&u)
		if _, err := n.Propose(n.Sign(0, u)); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
	u := expiry(n, m)
	denial := trust.Denial{Kind: trust.DenyApproved, Targets: u.Targets, Approvals: u.Approvals}
	if denial.Verify(n.Verifier, n.ID, n.State.Authority()) == nil {
		t.Error("the approvals make a denial")
	}
}

func FuzzExpiry(f *testing.F) {
	n := trusttest.New(1, 4)
	f.Add(codec.Encode(new(n.Sign(0, expiry(n, n.Enrol(0, "oslo", 1)[0])))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var u trust.Update
		if codec.Decode(data, &u) == nil && u.Kind == trust.KindRevoke && !bytes.Equal(codec.Encode(&u), data) {
			t.Errorf("%x has a second encoding", data)
		}
	})
}
