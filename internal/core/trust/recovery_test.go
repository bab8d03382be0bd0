package trust_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// recovered returns a network just after a recovery, and its machines' credentials.
func recovered(machines int, edits ...func(*trust.Authority)) (*trusttest.Network, []*trusttest.Machine, []*trust.Credential) {
	n := trusttest.New(1, 4, edits...)
	ms := n.Enrol(0, "oslo", machines)
	held := slices.Collect(n.Directory.Credentials())
	n.Commit(n.Recover())
	return n, ms, held
}

func restoration(n *trusttest.Network, k *trust.Credential) trust.Update {
	return trust.NewRestoration(n.State.Summary.Recovered(), k)
}

func refusalOf(n *trusttest.Network, updates ...trust.Update) error {
	p, err := n.Propose(updates...)
	if err != nil {
		return err
	}
	for _, o := range p.Entries[len(p.Entries)-1].Outcomes {
		err = o.Refusal.Err()
	}
	return err
}

func TestARecoveryIsApprovedAloneAndChangesNothingElse(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	m := n.Enrol(0, "oslo", 1)[0]
	edited := func(edit func(*trust.Change)) trust.Update {
		return n.Change(func(c *trust.Change) {
			*c = *trust.NewRecovery(&n.State.Trail)
			edit(c)
		})
	}
	few, disguised := n.Recover(), n.Change(func(c *trust.Change) { c.Authority = trust.NewRecovery(&n.State.Trail).Authority })
	few.Approvals, disguised.Change.Recovery = few.Approvals[:1], &trust.Recovery{From: 1}
	for name, c := range map[string]struct {
		update trust.Update
		want   error
	}{
		"one approval":                   {few, trust.ErrTooFewApprovals},
		"an ordinary change's approvals": {disguised, trust.ErrBadSignature},
		"a head not yet reached":         {edited(func(c *trust.Change) { c.Recovery.From++ }), trust.ErrBrokenChain},
		"a refill":                       {edited(func(c *trust.Change) { c.Refill = []trust.SignerID{0} }), trust.ErrMalformed},
		"the old rules":                  {edited(func(c *trust.Change) { c.Authority.Policy.Rules = 1 }), trust.ErrMalformed},
		"a lower head":                   {edited(func(c *trust.Change) { c.Recovery.From-- }), nil},
	} {
		expect(t, name, refusalOf(n, c.update), c.want)
		expect(t, name+", as an order", n.State.CheckOrder(n.Verifier, &c.update), c.want)
	}
	expect(t, "in company", refusalOf(n, n.Rotate(m), n.Recover()), trust.ErrBlockFull)
}

func TestADirectoryThatAwaitsARecoveryAcceptsOnlyThat(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Enrol(0, "oslo", 2)
	crossed := trust.RecoveredDirectory(n.State, nil)
	_, err := trust.CheckProposal(n.State, crossed, n.Verifier, &trusttest.Must(n.Propose(n.Admit(1, n.NewMachine("oslo")))).Block)
	expect(t, "an admission", err, trust.ErrBlockFull)
	_, err = trust.CheckProposal(n.State, crossed, n.Verifier, &trusttest.Must(n.Propose(n.Recover())).Block)
	expect(t, "the recovery", err, nil)
}

func TestARecoveryVoidsSignedAdmissionsAndKeepsRevocationsAndBudgets(t *testing.T) {
	n := trusttest.New(1, 4)
	ms := n.Enrol(0, "oslo", 2)
	n.Commit(n.Revoke(1, ms[0]))
	admission, revocation, k := n.Admit(1, n.NewMachine("oslo")), n.Revoke(1, ms[1]), n.Credential(ms[1])
	n.Commit(n.Recover())
	expect(t, "the admission", refusalOf(n, admission), trust.ErrNumberUsed)
	n.Commit(restoration(n, k), revocation)
	if n.State.Summary.Machines != 0 || n.State.Budget(1) != 14 {
		t.Errorf("%d machines, and a budget of %d", n.State.Summary.Machines, n.State.Budget(1))
	}
}

func TestOnlyTheRostersCredentialIsRestoredAndOnlyOnce(t *testing.T) {
	n := trusttest.New(1, 4)
	ms := n.Enrol(0, "oslo", 3)
	revoked, old := n.Credential(ms[0]), n.Credential(ms[1])
	n.Commit(n.Revoke(1, ms[0]), n.Rotate(ms[1]))
	current := n.Credential(ms[1])
	rotation := n.Rotate(ms[1])
	expect(t, "before any recovery", refusalOf(n, restoration(n, current)), trust.ErrWrongEpoch)
	n.Commit(n.Recover())

	expect(t, "the gate, meanwhile", n.State.Gate(n.Verifier, current), nil)
	expect(t, "a rotation, meanwhile", refusalOf(n, rotation), trust.ErrNoSuchMachine)
	expect(t, "a revoked machine", refusalOf(n, restoration(n, revoked)), trust.ErrNoSuchMachine)
	expect(t, "an old key", refusalOf(n, restoration(n, old)), trust.ErrNotCurrent)
	expect(t, "a stand-in", refusalOf(n, restoration(n, n.Directory.Slot(1))), trust.ErrNotCurrent)
	expect(t, "another recovery's", refusalOf(n, trust.NewRestoration(1, current)), trust.ErrWrongEpoch)
	expect(t, "twice", refusalOf(n, restoration(n, current), restoration(n, current)), trust.ErrCredentialKnown)
	n.Commit(restoration(n, current), rotation)
	if state, _, err := n.Begin().Replay(n.Verifier, n.Blocks); err != nil || state.Gate(n.Verifier, n.Credential(ms[1])) != nil {
		t.Errorf("a machine does not follow: %v", err)
	}
}

func TestAStandInPassesNoGateAndCanBeRevoked(t *testing.T) {
	n, _, held := recovered(2)
	standIn := n.Directory.Slot(0)
	if n.State.Gate(n.Verifier, standIn) == nil {
		t.Error("a stand-in passes the gate")
	}
	vouch := trust.Revouch{Machine: standIn.Target(), Voucher: 1, Vouch: n.Signers[1].Signing.Sign(standIn.VouchStatement(n.ID))}
	expect(t, "a vouch", refusalOf(n, n.Sign(1, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{vouch}})), trust.ErrNotCurrent)
	n.Commit(n.SignHold(trust.Hold{Signer: 1, Machine: standIn.Target().Ref()}).Update(nil))
	state, _, err := n.Begin().Replay(n.Verifier, n.Blocks)
	expect(t, "replay", err, nil)
	expect(t, "its machine", state.Gate(n.Verifier, held[0]), trust.ErrNoSuchMachine)
	expect(t, "its return", refusalOf(n, restoration(n, held[0])), trust.ErrNoSuchMachine)
	expect(t, "the other", state.Gate(n.Verifier, held[1]), nil)
}

// Only a machine without a binding can lose its name in a recovery.
func TestANameGivenOutMeanwhileStaysTakenUntilBothHoldersGo(t *testing.T) {
	for first := range 2 {
		n, ms, held := recovered(1, trusttest.FirstRules)
		namesake := func() *trusttest.Machine {
			m := n.NewMachine("oslo")
			m.Application = trust.NewApplication(n.ID, m.Identity, held[0].Name, "oslo", m.Application.NodeKey, m.Application.Address)
			return m
		}
		ms = append(ms, namesake())
		n.Commit(n.Admit(0, ms[1]))
		n.Commit(restoration(n, held[0]))
		loaded := trust.NewDirectory(n.State, nil)
		loaded.LoadCredentials(slices.Collect(n.Directory.Credentials()))
		if a, b := n.Directory.Named(held[0].Name), loaded.Named(held[0].Name); len(a) != 2 || len(b) != 2 {
			t.Fatalf("the name has %d holders, and %d after a restart", len(a), len(b))
		}
		for i, want := range []error{trust.ErrNameTaken, nil} {
			loaded.Record(n.Commit(n.Leave(ms[(first+i)%2])).Effects)
			third := n.Admit(0, namesake())
			expect(t, "a third", refusalOf(n, third), want)
			expect(t, "a third, after a restart", loaded.CheckAdmission(&third.Admissions[0]), want)
		}
	}
}

func FuzzUpdateAfterARecovery(f *testing.F) {
	n, _, _ := recovered(3)
	fuzzFormat(f, func(_ *trusttest.Network, u *trust.Update) {
		_, _ = trust.NewBuilder(n.State, n.Directory, nil).Add(u)
		_ = n.State.CheckOrder(n.Verifier, u)
	})
}
