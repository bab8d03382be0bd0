package trust_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const scanner, payroll trust.TagID = 0, 1

// tagged returns a network in which signer 0 may grant both tags, and signer 1 only scanner.
func tagged() *trusttest.Network {
	n := trusttest.New(1, 4, func(a *trust.Authority) { a.Policy.Budget = 3 })
	n.Commit(n.Set(func(s *trust.Settings) {
		s.Tags = []trust.Tag{{Name: "scanner", Granters: []trust.SignerID{0, 1}}, {Name: "payroll", Granters: []trust.SignerID{0}}}
	}))
	return n
}

func hasTags(t *testing.T, n *trusttest.Network, when string, m *trusttest.Machine, want ...trust.TagID) {
	t.Helper()
	if got := replayed(t, n).Entry(n.Credential(m).Slot).Binding.Tags; got != trust.TagSet(want...) {
		t.Errorf("%s, the machine has the tags %v, want %v", when, got.Numbers(), want)
	}
}

func TestA1AMachineHasTheTagsOfItsTokenAndKeepsThem(t *testing.T) {
	n, key := tagged(), trust.PublicKey{1}
	batch := trusttest.Batch(key, 5)
	batch.Tags = []trust.TagID{scanner}
	n.Commit(n.Record(0, batch))
	m := n.NewMachine("oslo")
	join := func(tags ...trust.TagID) trust.Update {
		u := n.AdmitTagged(0, m, tags...)
		u.Admissions[0].Token, u.Admissions[0].TokenUses = key, 5
		return n.Sign(0, u)
	}
	outcome(t, n, "more tags than the token's", join(scanner, payroll), trust.ErrTokenForged)
	outcome(t, n, "fewer tags than the token's", join(), trust.ErrTokenForged)
	altered := join(scanner)
	altered.Admissions[0].Tags = trust.TagSet(payroll)
	refused(t, n, "tags that the coordinator altered", altered, trust.ErrBadSignature)
	outcome(t, n, "the token's tags", join(scanner), nil)
	n.Commit(n.Rotate(m))
	hasTags(t, n, "after a rotation", m, scanner)
	k := n.Credential(m)
	n.Commit(n.Recover())
	n.Commit(trust.NewRestoration(n.State.Height(), k))
	hasTags(t, n, "after a recovery", m, scanner)

	n.Commit(n.Leave(m))
	heir := n.Enrol(0, "oslo", 1)[0]
	if n.Credential(heir).Slot != k.Slot {
		t.Fatal("the slot was not reused")
	}
	late := k.Retag(trust.TagSet(payroll))
	outcome(t, n, "a retag of the slot's last machine", n.Sign(0, trust.Update{Kind: trust.KindRetag, Retags: []trust.Retag{late}}), trust.ErrNoSuchMachine)
	n.Commit(n.ApproveRetags(late))
	hasTags(t, n, "in a reused slot", heir)
}

func TestA2ASignerGrantsOnlyItsOwnTags(t *testing.T) {
	n := tagged()
	cutOff, server, gun := n.State.Height(), n.NewMachine("oslo"), n.NewMachine("oslo")
	outcome(t, n, "another signer's tag", n.AdmitTagged(1, server, payroll), trust.ErrTagNotGranted)
	outcome(t, n, "a tag that is yet to be defined", n.AdmitTagged(1, server, 2), trust.ErrTagNotGranted)
	outcome(t, n, "its own tag", n.AdmitTagged(0, server, payroll), nil)
	outcome(t, n, "its own tag", n.AdmitTagged(0, gun, scanner), nil)
	outcome(t, n, "a retag with another signer's tag", n.Retag(1, gun, scanner, payroll), trust.ErrTagNotGranted)

	n.Commit(n.Remove(0, 2, cutOff, true))
	again := func(m *trusttest.Machine) trust.Update {
		return n.Sign(1, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{n.Revouch(1, m)}})
	}
	outcome(t, n, "a re-vouch with another signer's tag", again(server), trust.ErrTagNotGranted)
	outcome(t, n, "a re-vouch with its own tag", again(gun), nil)
	hasTags(t, n, "after a re-vouch", gun, scanner)
}

func TestA2ARetagSpendsBudgetOrApprovals(t *testing.T) {
	n := tagged()
	ms := n.Enrol(0, "oslo", 3)
	denial := sealedDenial(n, 1, 1, ms[2])
	outcome(t, n, "the first", n.Retag(1, ms[0], scanner), nil)
	outcome(t, n, "a repeat", n.Retag(1, ms[0], scanner), nil)
	outcome(t, n, "the second", n.Retag(1, ms[0]), nil)
	outcome(t, n, "the last of the budget", n.Retag(1, ms[1], scanner), trust.ErrBudgetSpent)
	outcome(t, n, "a denial that the retags overtook", denial, nil)

	approved := n.ApproveRetags(n.Credential(ms[0]).Retag(trust.TagSet(payroll)), n.Credential(ms[1]).Retag(trust.TagSet(scanner)))
	short := approved
	short.Approvals = short.Approvals[:1]
	refused(t, n, "one approval", short, trust.ErrTooFewApprovals)
	n.Commit(approved)
	hasTags(t, n, "once approved", ms[0], payroll)
	hasTags(t, n, "once approved", ms[1], scanner)
	n.Commit(n.Retag(0, ms[0]))
	refused(t, n, "the same approvals again", approved, trust.ErrWrongEpoch)
	refused(t, n, "a tag that is yet to be defined", n.ApproveRetags(n.Credential(ms[0]).Retag(trust.TagSet(2))), trust.ErrUnknownTag)
}

func TestTheLargestRetagFitsABlock(t *testing.T) {
	n := tagged()
	var all []trust.TagID
	n.Commit(n.Set(func(s *trust.Settings) {
		for id := range trust.TagID(trust.MaxMachineTags) {
			all, s.Tags = append(all, id), append(s.Tags, trust.Tag{Name: string(rune('a' + id))})
		}
		s.AccessRules = string(make([]byte, trust.MaxAccessRules-200))
	}))
	n.Commit(n.ApproveRetags(slices.Repeat([]trust.Retag{{Slot: roster.MaxSlots - 1, Host: roster.MaxHost, Tags: trust.TagSet(all...)}}, trust.MaxRetags)...))
	replayed(t, n)
}

func TestA3NewRulesApplyToAPairOnlyWithItsTags(t *testing.T) {
	n := tagged()
	ms := n.Enrol(0, "oslo", 3*roster.PageSlots)
	a, b := n.Credential(ms[0]), n.Credential(ms[roster.PageSlots])
	old := &n.State.Sight
	n.Commit(n.ApproveRetags(a.Retag(trust.TagSet(scanner)), b.Retag(trust.TagSet(payroll)), n.Credential(ms[len(ms)-1]).Retag(trust.TagSet(scanner))))
	n.Commit(n.Set(func(s *trust.Settings) { s.AccessRules = "\x00" }))

	sight := trusttest.Must(old.Learn(n.Verifier, n.State.Prove(a.Slot, old.Height())))
	if at, ofA, ofB := sight.PairAt(a.Target(), b.Target()); at.Settings().AccessRules != "" || ofA.Tags != "" || ofB.Tags != "" {
		t.Errorf("with one of two pages, the pair is judged at height %d with the tags %q and %q", at.Height(), ofA.Tags, ofB.Tags)
	}
	sight = trusttest.Must(sight.Learn(n.Verifier, n.State.Prove(b.Slot, old.Height())))
	if at, ofA, ofB := sight.PairAt(a.Target(), b.Target()); at.Settings().AccessRules == "" || ofA.Tags != trust.TagSet(scanner) || ofB.Tags != trust.TagSet(payroll) {
		t.Errorf("with both pages, the pair is judged at height %d with the tags %q and %q", at.Height(), ofA.Tags, ofB.Tags)
	}
}

func TestA3NewRulesNeedNoPageIfNoTagHasChanged(t *testing.T) {
	n := tagged()
	ms := n.Enrol(0, "oslo", 2*roster.PageSlots)
	n.Commit(n.Retag(0, ms[0], scanner))
	old, a, b := &n.State.Sight, n.Credential(ms[0]).Target(), n.Credential(ms[1]).Target()
	n.Commit(n.Rotate(ms[2]), n.Set(func(s *trust.Settings) { s.AccessRules = "\x00" }))
	sight := trusttest.Must(old.Learn(n.Verifier, n.State.Prove(roster.PageSlots, old.Height())))
	if at, ofA, _ := sight.PairAt(a, b); sight.Known.Knows(a.Slot) || at.Settings().AccessRules == "" || ofA.Tags != trust.TagSet(scanner) {
		t.Errorf("without its page, the pair is judged at height %d with the tags %q", at.Height(), ofA.Tags)
	}
}

func TestA3OnlyTheHeadOfAProofHasItsRulesAndItMust(t *testing.T) {
	const changes, size = 200, 10 << 10
	n := tagged()
	n.Enrol(0, "oslo", 2*roster.PageSlots)
	var earlier *trust.State
	for i := range changes {
		earlier = n.State
		n.Commit(n.Set(func(s *trust.Settings) { s.AccessRules = string(slices.Repeat([]byte{byte(i + 1)}, size)) }))
	}
	opening := n.State
	n.Commit()
	snapshot := n.State.Snapshot()
	t.Logf("the snapshot has %d bytes", len(snapshot))
	restored := trusttest.Must(trust.Restore(n.Verifier, n.ID, snapshot, nil))
	if len(snapshot) > changes*size/5 || !restored.Settings().Equal(n.State.Settings()) || !restored.Epochs[len(restored.Epochs)-1].Summary.Extension.Settings.Equal(n.State.Settings()) {
		t.Error("the snapshot has old rules, or lacks the current ones")
	}

	withheld := opening.Prove(0, 0)
	withheld.Checkpoints = n.State.Proof()[1 : len(withheld.Checkpoints)+1]
	_, err := n.Begin().Learn(n.Verifier, withheld)
	expect(t, "evidence without its rules", err, trust.ErrWrongState)
	_, err = trusttest.Must(n.Begin().Follow(n.Verifier, withheld.Checkpoints)).Complete(opening.Roster.Edit())
	expect(t, "a head without its rules", err, trust.ErrWrongState)
	refused(t, n, "a change without its rules", n.Set(func(s *trust.Settings) { s.AccessRules = s.AbridgedRules() }), trust.ErrBadSettings)

	sight := trusttest.Must(n.Begin().Learn(n.Verifier, n.State.Prove(0, 0)))
	sight = trusttest.Must(sight.Learn(n.Verifier, earlier.Prove(roster.PageSlots, 0)))
	if !sight.Known.Knows(roster.PageSlots) {
		t.Error("a page at the opening of an earlier epoch was not taken")
	}
}

func TestA4ANetworkWithRulesCannotBeOpenedAgain(t *testing.T) {
	n := tagged()
	n.Commit(n.Set(func(s *trust.Settings) { s.AccessRules = "\x00" }))
	refused(t, n, "no rules again", n.Set(func(s *trust.Settings) { s.AccessRules = "" }), trust.ErrBadSettings)
}

func FuzzTaggedUpdate(f *testing.F) {
	n := tagged()
	gone := n.NewMachine("oslo")
	n.Commit(n.AdmitTagged(0, gone, payroll))
	n.Commit(n.Leave(gone))
	m := n.Enrol(0, "oslo", 1)[0]
	for _, u := range []trust.Update{
		n.Recover(),
		n.AdmitTagged(0, m, scanner, payroll), n.Retag(0, m, payroll), n.ApproveRetags(n.Credential(m).Retag("")),
		n.Set(func(s *trust.Settings) { s.AccessRules = "\x00" }),
	} {
		f.Add(codec.Encode(&u))
	}
	fuzzFormat(f, func(_ *trusttest.Network, u *trust.Update) { _, _ = trust.NewBuilder(n.State, n.Directory, nil).Add(u) })
}
