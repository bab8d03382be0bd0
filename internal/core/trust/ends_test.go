package trust_test

import (
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func expiring() (*trusttest.Network, []*trusttest.Machine) {
	n := trusttest.New(1, 4)
	n.Commit(n.Set(func(s *trust.Settings) { s.ExpireAfter = 86400 }))
	return n, n.Enrol(0, "oslo", 3)
}

func entryOf(n *trusttest.Network, m *trusttest.Machine) roster.Entry {
	return n.State.Roster.Entry(n.Credential(m).Slot)
}

func proposing(t *testing.T, n *trusttest.Network, what string, u trust.Update, want error) {
	t.Helper()
	_, err := n.Propose(u)
	expect(t, what, err, want)
}

func TestA6OnlyAMachineThatAQuorumNamesEnds(t *testing.T) {
	n, ms := expiring()
	u := n.End(trust.CauseIdle, ms[0], ms[1])
	u.Ballots[0].Ends = []byte{1}
	proposing(t, n, "a ballot that was edited", u, trust.ErrBadSignature)
	u.Ballots[0].Signature = n.Signers[u.Ballots[0].Signer].Sealing.Sign(u.Ending.Statement(n.ID, &n.State.Summary, &u.Ballots[0]))
	proposing(t, n, "too few ballots", trust.NewEnd(u.Ending, u.Ballots[1:]), trust.ErrNoQuorum)
	proposing(t, n, "one voter thrice", trust.NewEnd(u.Ending, []trust.Ballot{u.Ballots[1], u.Ballots[1], u.Ballots[1]}), trust.ErrNoQuorum)
	epoch := n.State.Authority().Epoch
	n.Commit(u)
	if entryOf(n, ms[0]).Standing.Holder != roster.Idleness || entryOf(n, ms[1]).Standing.Suspended() {
		t.Error("the first machine alone should be suspended")
	}
	for id, tally := range n.State.Summary.Tallies {
		if tally.Spent > 0 || n.State.Authority().Epoch != epoch {
			t.Errorf("an end took a ticket of signer %d, or opened an epoch", id)
		}
	}
	replayed, _, err := n.Begin().Replay(new(trust.Verifier), n.Blocks)
	if err != nil || replayed.Head() != n.State.Head() {
		t.Errorf("replay: %v", err)
	}
}

func TestA6BallotsCannotBeKeptForLater(t *testing.T) {
	n, ms := expiring()
	idle := n.End(trust.CauseIdle, ms[0])
	n.Commit(idle)
	abandoned := n.End(trust.CauseAbandoned, ms[0])
	n.Commit(n.Resume(3, ms[0]))
	proposing(t, n, "a suspension after the resumption", idle, trust.ErrSuspendedAgain)
	proposing(t, n, "a revocation after the resumption", abandoned, trust.ErrNothingToDo)

	idle = n.End(trust.CauseIdle, ms[1])
	n.Commit(n.Set(func(s *trust.Settings) { s.ExpireAfter *= 2 }))
	proposing(t, n, "after a change of policy", idle, trust.ErrBadSignature)
	idle = n.End(trust.CauseIdle, ms[1])
	n.BeginRun("restarted", n.End(trust.CauseIdle, ms[2]))
	proposing(t, n, "in another run", idle, trust.ErrBadSignature)
	idle = n.End(trust.CauseIdle, ms[1])
	for range 1024 {
		n.Commit()
	}
	proposing(t, n, "many blocks later", idle, trust.ErrNothingToDo)
}

func TestA6AQuorumEndsNoMachineThatHasNoSuchEnd(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	for cause := range trust.Causes {
		proposing(t, n, "without a term or a policy", n.End(cause, m), trust.ErrNothingToDo)
	}
	n, ms := expiring()
	n.Commit(n.Suspension(1, 0, ms[0]).Update(nil))
	proposing(t, n, "a quarantine that any signer could then lift", n.End(trust.CauseIdle, ms[0]), trust.ErrNothingToDo)
	proposing(t, n, "a quarantined machine as abandoned", n.End(trust.CauseAbandoned, ms[0]), trust.ErrNothingToDo)
}

func TestA6ATermOutlastsRotationsAmendmentsAndARecovery(t *testing.T) {
	n := trusttest.New(1, 4)
	m, term := n.NewMachine("oslo"), roster.Term{Until: 2e9, Idle: 600}
	n.Commit(n.SetRules([]trust.Tag{{Name: "till", Granters: []trust.SignerID{0}}}, "rules"))
	n.Commit(n.AdmitFor(0, term, m))
	n.Commit(n.Rotate(m))
	n.Commit(n.Amend(0, n.Retag(m, n.Tags("till"))))
	n.Commit(n.Amend(0, n.Relabel(m, "guest", "bergen")))
	slot := n.Credential(m).Slot
	n.Commit(n.Recover())
	if b := n.State.Roster.Entry(slot).Binding; b.Term != term || b.Tags != n.Tags("till") {
		t.Fatalf("the binding is %+v", b)
	}
	u := trust.NewEnd(n.State.NewEnding(trust.CauseTime, []uint32{slot}), nil)
	all := u.Ending.NewBallot(0, func(int) bool { return true })
	for _, vote := range n.Quorum(u.Ending.Statement(n.ID, &n.State.Summary, &all)) {
		u.Ballots = append(u.Ballots, trust.Ballot{Ends: all.Ends, Vote: vote})
	}
	effect := n.Commit(u).Effects[0]
	if freed := effect.Logged.Record.(*trust.Freed); effect.Kind != trust.KindRevoke || freed.Term != term || n.State.Summary.Machines != 0 {
		t.Errorf("a machine that withheld its credential did not end, or a reinstatement would lose its term: %+v", effect)
	}
}

func TestA6VotersHoldAnAdmissionToItsTokensLife(t *testing.T) {
	n := trusttest.New(1, 4)
	key, m := trust.PublicKey{7}, n.NewMachine("oslo")
	n.Commit(n.Record(0, &trust.TokenBatch{
		Tokens: []trust.TokenTerms{{Key: key, Uses: 1, Expires: 1000}},
		Life:   trust.Life{MemberFor: 100, Idle: 60, Name: m.Application.Name},
	}))
	for term, want := range map[roster.Term]error{
		{Until: 1100, Idle: 60}: nil, {Until: 500, Idle: 60}: nil,
		{Until: 1101, Idle: 60}: trust.ErrTokenForged, {Idle: 60}: trust.ErrTokenForged, {Until: 1100}: trust.ErrTokenForged,
	} {
		a := trust.Admission{Application: m.Application, Token: key, TokenUses: 1, Term: term}
		expect(t, "a term", n.Directory.Registry.CheckToken(&n.State.Trail, 0, &a), want)
		if a.Name = "other"; want == nil {
			expect(t, "another name", n.Directory.Registry.CheckToken(&n.State.Trail, 0, &a), trust.ErrTokenName)
		}
	}
}

func TestUP5NoMachineHasAnEndWhileOldAgentsAreSupported(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	m := n.Enrol(0, "oslo", 1)[0]
	n.Commit(n.Switch())
	n.Commit()
	batch := trusttest.Batch(trust.PublicKey{7}, 1)
	batch.Life.MemberFor = 1
	for what, u := range map[string]trust.Update{
		"a token":      n.Record(0, batch),
		"an admission": n.AdmitFor(0, roster.Term{Until: 1}, n.NewMachine("oslo")),
		"the policy":   n.Set(func(s *trust.Settings) { s.ExpireAfter = 86400 }),
		"an end":       n.End(trust.CauseIdle, m),
	} {
		proposing(t, n, what, u, trust.ErrOldAgents)
	}
}

func TestATokensTextKeepsTheNameThatItAdmits(t *testing.T) {
	token := trusttest.New(1, 4).Token(trust.Grant{Uses: 1})
	for _, token.Name = range []string{"", "till-7"} {
		if parsed, err := trust.ParseToken(token.Reveal()); err != nil || parsed.Name != token.Name {
			t.Errorf("a token for %q: %v", token.Name, err)
		}
	}
}
