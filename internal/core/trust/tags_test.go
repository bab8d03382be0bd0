package trust_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// tagged returns a network in which signers 0 and 1 grant "till", signer 1 grants "wms", and "payroll" takes approvals.
func tagged(seed uint64) *trusttest.Network {
	n := trusttest.New(seed, 4)
	n.Commit(n.SetRules([]trust.Tag{{Name: "till", Granters: []trust.SignerID{0, 1}}, {Name: "wms", Granters: []trust.SignerID{1}}, {Name: "payroll"}}, "rules"))
	return n
}

func admitTagged(n *trusttest.Network, signer trust.SignerID, name string, tags ...string) *trusttest.Machine {
	m := named(n, name)
	n.Commit(n.AdmitTagged(signer, n.Tags(tags...), m))
	return m
}

func wantTags(t *testing.T, n *trusttest.Network, what string, m *trusttest.Machine, want ...string) {
	t.Helper()
	if got := replayed(t, n).Roster.Entry(n.Credential(m).Slot).Binding.Tags; got != n.Tags(want...) {
		t.Errorf("%s: the tags are %q, not %q", what, n.State.Settings().TagNames(got), want)
	}
}

func TestAMachineGetsOnlyItsTokensTagsAndDepot(t *testing.T) {
	n, key := tagged(1), trust.PublicKey{1}
	batch := trusttest.Batch(key, 5)
	batch.Tags = trust.TagIDs(n.Tags("till"))
	outcome(t, n, "a token without a depot", n.Record(0, batch), trust.ErrTokenNeedsDepot)
	batch.Tokens[0].Depot = "oslo"
	outcome(t, n, "a token of no granter", n.Record(2, batch), trust.ErrTagNotGranted)
	outcome(t, n, "a granter's token", n.Record(1, batch), nil)
	join := func(signer trust.SignerID, depot string, tags ...string) trust.Update {
		u := onToken(n, signer, depot, key)
		u.Admissions[0].Tags = n.Tags(tags...)
		return n.Sign(signer, u)
	}
	outcome(t, n, "more tags than the token's", join(1, "oslo", "till", "wms"), trust.ErrTokenForged)
	outcome(t, n, "fewer", join(1, "oslo"), trust.ErrTokenForged)
	outcome(t, n, "another depot", join(1, "rome", "till"), trust.ErrTokenDepot)
	outcome(t, n, "its own", join(1, "oslo", "till"), nil)
	outcome(t, n, "by hand, by no granter", n.AdmitTagged(0, n.Tags("wms"), n.NewMachine("oslo")), trust.ErrTagNotGranted)
	outcome(t, n, "by hand, an unknown tag", n.AdmitTagged(0, roster.NewTags(9), n.NewMachine("oslo")), trust.ErrTagNotGranted)

	n.Commit(n.Set(func(s *trust.Settings) { s.Tags[0].Granters = []trust.SignerID{0} }))
	outcome(t, n, "after the issuer has lost the grant", join(1, "oslo", "till"), trust.ErrTagNotGranted)
	outcome(t, n, "by another signer that has it", join(0, "oslo", "till"), trust.ErrTagNotGranted)
	mustReplay(t, n)
}

func TestTagsAndRulesWaitForTheEndOfOldAgents(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	m := n.Enrol(0, "oslo", 1)[0]
	n.Commit(n.Switch())
	n.Commit()
	refused(t, n, "rules", n.SetRules(nil, "rules"), trust.ErrOldAgents)
	refused(t, n, "tags", n.SetRules([]trust.Tag{{Name: "till"}}, ""), trust.ErrOldAgents)
	refused(t, n, "a rename", n.Amend(0, n.Relabel(m, "other", "")), trust.ErrOldAgents)
	refused(t, n, "a dismissal", n.Change(func(c *trust.Change) { c.Dismiss = true }), trust.ErrOldAgents)
	refused(t, n, "an approved move", n.Amendment(n.Relabel(m, "", "rome")), trust.ErrOldAgents)
	n.Commit(n.Set(func(s *trust.Settings) { s.OldAgentsEnded = true }))
	n.Commit(n.SetRules([]trust.Tag{{Name: "till"}}, "rules"))
	refused(t, n, "the end of all rules", n.SetRules(n.State.Settings().Tags, ""), trust.ErrBadSettings)
	refused(t, n, "rules over the cap", n.SetRules(n.State.Settings().Tags, strings.Repeat("x", trust.MaxAccessRules+1)), trust.ErrBadSettings)
	refused(t, n, "other rules than those named", n.Set(func(s *trust.Settings) { s.AccessRules[0]++ }), trust.ErrBadSettings)
	mustReplay(t, n)
}

func TestARetagTakesATicketOrApprovalsAndOpensNoEpoch(t *testing.T) {
	n := tagged(1)
	m, epoch, budget := admitTagged(n, 0, "a", "till"), n.State.Authority().Epoch, n.State.Budget(1)
	held := n.Credential(m)
	outcome(t, n, "giving another's tag", n.Amend(0, n.Retag(m, n.Tags("till", "wms"))), trust.ErrTagNotGranted)
	outcome(t, n, "giving its own", n.Amend(1, n.Retag(m, n.Tags("till", "wms"))), nil)
	outcome(t, n, "taking another's", n.Amend(0, n.Retag(m, n.Tags("till"))), trust.ErrTagNotGranted)
	spent := n.Amend(1, n.Retag(m, ""))
	spent.Amendment.Machines[0].Ticket++
	outcome(t, n, "on a spent ticket", n.Sign(1, spent), trust.ErrTicketSpent)

	give := n.Amendment(n.Retag(m, n.Tags("till", "payroll")))
	n.Commit(give)
	outcome(t, n, "taking what takes approvals", n.Amend(1, n.Retag(m, n.Tags("till"))), trust.ErrTagNotGranted)
	outcome(t, n, "moving it", n.Amend(1, n.Relabel(m, "", "rome")), trust.ErrTagNotGranted)
	n.Commit(n.Amendment(n.Retag(m, n.Tags("till"))))
	refused(t, n, "an approved retag again", give, trust.ErrAmendedSince)
	refused(t, n, "an unknown tag", n.Amendment(n.Retag(m, roster.NewTags(3))), trust.ErrUnknownTag)

	wantTags(t, n, "in the end", m, "till")
	gate(t, n, "the credential from before", held, nil)
	if n.State.Authority().Epoch != epoch || n.State.Budget(1) != budget-1 || n.State.Budget(0) != budget {
		t.Errorf("the epoch is %d, and the budgets %d and %d", n.State.Authority().Epoch, n.State.Budget(0), n.State.Budget(1))
	}
}

func TestARenamedMachineKeepsItsVouchAddressAndTags(t *testing.T) {
	n := tagged(1)
	m, other := admitTagged(n, 0, "a", "till"), admitTagged(n, 0, "taken")
	first := n.Credential(m)
	outcome(t, n, "a name that is taken", n.Amend(1, n.Relabel(m, "TAKEN", "")), trust.ErrNameTaken)
	outcome(t, n, "a bad name", n.Amend(1, n.Relabel(m, " b", "")), trust.ErrBadName)
	outcome(t, n, "a rename and a move", n.Amend(1, n.Relabel(m, "b", "rome")), nil)
	k := n.Credential(m)
	if entry := n.State.Roster.Entry(k.Slot); n.Directory.ByName("b") != k || n.Directory.ByName("a") != nil || entry.Depot != trust.DepotOf("rome") ||
		entry.Binding.Name != trust.NameHashOf("b") || k.Host() != first.Host() || k.Voucher != 0 || !first.Owns(entry) {
		t.Errorf("it has become %+v, with the entry %+v", k, entry)
	}
	gate(t, n, "the new credential", k, nil)
	gate(t, n, "the old one", first, trust.ErrNotCurrent)
	n.Commit(n.Rotate(m))
	gate(t, n, "after a rotation", n.Credential(m), nil)
	wantTags(t, n, "after it", m, "till")
	outcome(t, n, "its old name, by no granter", n.Amend(2, n.Relabel(other, "a", "")), trust.ErrNameHadTags)

	last := n.Credential(m)
	n.Commit(n.Order(m))
	n.Commit(n.Reinstate(2, last))
	n.Commit(n.Rotate(m))
	gate(t, n, "reinstated", n.Credential(m), nil)
	wantTags(t, n, "reinstated", m, "till")
}

func TestANameKeepsTheTagsOfItsLastMachine(t *testing.T) {
	n, key := tagged(1), trust.PublicKey{1}
	n.Commit(n.Revoke(2, admitTagged(n, 1, "server", "wms")))
	n.Commit(n.Record(1, trusttest.Batch(key, 5)))
	onPlainToken := n.Admit(1, named(n, "Server"))
	onPlainToken.Admissions[0].Token, onPlainToken.Admissions[0].TokenUses = key, 5
	outcome(t, n, "a token without the tag", n.Sign(1, onPlainToken), trust.ErrNameHadTags)
	outcome(t, n, "no granter", n.Admit(0, named(n, "server")), trust.ErrNameHadTags)
	m := admitTagged(n, 1, "server", "wms")

	n.Commit(n.Amendment(n.Retag(m, n.Tags("payroll"))))
	n.Commit(n.Leave(m))
	outcome(t, n, "a tag that takes approvals", n.Admit(1, named(n, "server")), trust.ErrNameHadTags)
	rebuilt := admitTagged(n, 0, "new")
	n.Commit(n.Amendment(n.State.NewAmend(n.Credential(rebuilt).Target(), n.Tags("payroll"), trust.Label{Name: "server"})))
	wantTags(t, n, "rebuilt", rebuilt, "payroll")
	gate(t, n, "rebuilt", n.Directory.ByName("server"), nil)
}

// takeName has a leader build a block in which signer 0, which is no granter, takes a name in both ways, and has a voter check it.
func takeName(t *testing.T, n *trusttest.Network, name string, recall func(string) roster.Tags) (refusals []trust.Refusal) {
	t.Helper()
	renamed := n.Enrol(0, "oslo", 1)[0]
	for _, u := range []trust.Update{n.Admit(0, named(n, name)), n.Amend(0, n.Relabel(renamed, name, ""))} {
		leader := trust.NewBuilder(n.State, n.Directory, n.Verifier)
		leader.Recall(recall)
		refusals = append(refusals, trusttest.Must(leader.Add(&u))[0].Refusal)
		if _, err := trust.CheckProposal(n.State, n.Directory, n.Verifier, &leader.Finish(1).Block); err != nil {
			t.Errorf("a voter refuses the block: %v", err)
		}
	}
	return refusals
}

func TestALeaderKeepsANameFromAThiefAfterARecoveryIfItRemembersItsTags(t *testing.T) {
	n := tagged(1)
	n.Commit(n.Revoke(2, admitTagged(n, 1, "server", "wms")))
	remembers, forgot := n.Directory.Registry.TagsOfName, func(string) roster.Tags { return "" }
	n.Commit(n.Recover())
	if got := takeName(t, n, "server", remembers); !slices.Equal(got, []trust.Refusal{trust.ErrNameHadTags, trust.ErrNameHadTags}) {
		t.Errorf("a leader that remembers the name gives %v", got)
	}
	if got := takeName(t, n, "server", forgot); !slices.Equal(got, []trust.Refusal{0, 0}) {
		t.Errorf("a leader that knows of no such name gives %v", got)
	}
}

func TestNoLeaderInventsANamesTagsBeforeARecovery(t *testing.T) {
	n := tagged(1)
	n.Commit(n.Revoke(2, admitTagged(n, 1, "server", "wms")))
	block := trusttest.Must(n.Propose(n.Admit(0, named(n, "server")))).Block
	n.Directory.Registry = trust.Registry{} // as if the name had never had tags
	if _, err := trust.CheckProposal(n.State, n.Directory, n.Verifier, &block); !errors.Is(err, trust.ErrWrongState) {
		t.Errorf("a voter takes the leader's word: %v", err)
	}
}

func TestOneSignerLetsBackOnlyMachinesWhoseTagsItMayGrant(t *testing.T) {
	n := tagged(1)
	cutOff, m := n.State.Height(), admitTagged(n, 0, "a", "till")
	n.Commit(n.Suspension(2, 0, m).Update(nil))
	outcome(t, n, "a resumption", n.Resume(2, m), trust.ErrTagNotGranted)
	n.Commit(n.Approved(n.Resumption(m)))
	n.Commit(n.Remove(0, 1, cutOff, true))
	outcome(t, n, "a re-vouch", n.Sign(2, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{n.Revouch(2, m)}}), trust.ErrTagNotGranted)
	outcome(t, n, "a granter's re-vouch", n.Sign(1, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{n.Revouch(1, m)}}), nil)
	wantTags(t, n, "after it", m, "till")
}

func TestAReinstatementLaundersNoStolenTag(t *testing.T) {
	for _, removedFirst := range []bool{false, true} {
		n := tagged(1)
		m, cutOff := admitTagged(n, 0, "a", "till"), n.State.Height()
		n.Commit(n.Amend(1, n.Retag(m, n.Tags("till", "wms"))))
		revoked := n.Credential(m)
		if n.Commit(n.Revoke(1, m)); removedFirst {
			n.Commit(n.Remove(1, 0, cutOff, true))
		}
		if n.Commit(n.Reinstate(2, revoked)); !removedFirst {
			wantTags(t, n, "before the removal", m, "till", "wms")
			n.Commit(n.Remove(1, 0, cutOff, true))
		}
		wantTags(t, n, "after both", m, "till")
	}
}

// The model keeps, for each tag of each machine, whether signer 1 was the last to give it, and did so after it was stolen.
func TestAStolenSignersRemovalEndsExactlyWhatItGave(t *testing.T) {
	var undone int
	for seed := range uint64(20) {
		r, n := rand.New(rand.NewPCG(seed, 0)), tagged(seed)
		machines, tainted, cutOff := n.Enrol(2, "oslo", 4), map[*trusttest.Machine]roster.Tags{}, uint64(0)
		for step := range 24 {
			if step == 8 {
				cutOff = n.State.Height()
			}
			m, by := machines[r.IntN(len(machines))], r.IntN(4)
			had, amend := n.TagsOf(m), n.Retag(m, n.Tags([]string{"till", "wms"}[r.IntN(2):][:r.IntN(2)]...).With(n.Tags([]string{"wms"}[r.IntN(2):]...)))
			given := amend.Tags.Without(had)
			if r.IntN(4) == 0 {
				amend.Depot, given = string(rune('a'+step)), amend.Tags
			}
			u := n.Amend(trust.SignerID(min(by, 1)), amend)
			if by == 3 {
				u = n.Amendment(amend)
			}
			if _, err := n.Propose(u); err != nil || n.Commit(u).Entries[0].Outcomes[0].Refusal != 0 {
				continue
			}
			switch tainted[m] = tainted[m].Without(had.Without(amend.Tags)); {
			case by == 0:
				tainted[m] = tainted[m].Without(given)
			case by < 3 && cutOff > 0:
				tainted[m] = tainted[m].With(given)
			}
		}
		before := n.State
		if seed%2 == 0 {
			n.Commit(n.Recover())
		}
		n.Commit(n.Remove(1, 0, cutOff, true))
		after := replayed(t, n)
		for slot, m := range machines {
			was, is := before.Roster.Entry(uint32(slot)), after.Roster.Entry(uint32(slot))
			if undone += len(tainted[m]); is.Binding.Tags != was.Binding.Tags.Without(tainted[m]) || is.Fingerprint != was.Fingerprint {
				t.Errorf("seed %d: %v became %v, of which the thief gave %v", seed, was.Binding.Tags.Numbers(), is.Binding.Tags.Numbers(), tainted[m].Numbers())
			}
		}
	}
	if undone == 0 {
		t.Error("the thief never gave a tag")
	}
}

func TestAHeadCountsOnlyWithItsRules(t *testing.T) {
	n, v := tagged(1), new(trust.Verifier)
	m, old := admitTagged(n, 0, "a", "till"), n.State
	var last string
	for i := range 10 {
		last = strings.Repeat(string(rune('a'+i)), trust.MaxAccessRules)
		n.Commit(n.SetRules(n.State.Settings().Tags, last))
	}
	n.Commit(n.Recover())
	n.Commit()
	if size := len(n.State.Snapshot()); size > trust.MaxAccessRules*3/2 || proofBytes(n.State.ShortProof()) > trust.MaxAccessRules*3/2 {
		t.Errorf("a snapshot takes %d bytes", size)
	}
	restored := trusttest.Must(trust.Restore(v, n.ID, n.State.Snapshot(), nil))
	if restored.Settings().Access() != last || restored.Opened().Summary.Extension.Settings.Access() != last || restored.Roster.Entry(0).Binding.Tags != n.Tags("till") {
		t.Error("a restored head lacks its rules or tags")
	}
	for name, edit := range map[string]func([]byte) []byte{
		"withheld": func(k []byte) []byte { return append(k[:len(k)-len(last)-3], 0) },
		"replaced": func(k []byte) []byte { return append(k[:len(k)-1], 'x') },
	} {
		evidence := n.State.Prove(0, old.Height())
		head := &evidence.Checkpoints[len(evidence.Checkpoints)-1]
		data := edit(codec.Encode(head))
		*head = trust.Checkpoint{}
		expect(t, name, codec.Decode(data, head), nil)
		_, err := old.Learn(v, evidence)
		expect(t, name+", as evidence", err, trust.ErrWrongState)
		_, err = trust.Assemble(v, n.ID, slices.Concat(old.Epochs, evidence.Checkpoints), [][]byte{n.State.Roster.Page(0)}, nil)
		expect(t, name+", in a jump", err, trust.ErrWrongState)
	}
	at := trusttest.Must(old.Learn(v, n.State.Prove(0, old.Height())))
	if binding, _ := at.BindingOf(n.State.StandIns()[0]); at.Settings().Access() != last || binding.Tags != n.Tags("till") {
		t.Errorf("by evidence, %s has the tags %v and other rules", m.Application.Name, binding.Tags.Numbers())
	}
}

func TestTwoHeadsShowTheNamesAndLabelsThatLostBlocksChanged(t *testing.T) {
	n := tagged(1)
	reused, vacant, renamed := admitTagged(n, 0, "reused", "till"), admitTagged(n, 0, "vacant", "till"), admitTagged(n, 0, "renamed", "till")
	moved := admitTagged(n, 0, "moved", "till")
	before, old := n.State, []*trust.Credential{n.Credential(renamed), n.Credential(moved)}
	n.Commit(n.Order(reused))
	brief := admitTagged(n, 1, "brief", "wms")
	n.Commit(n.Amend(1, n.Retag(vacant, n.Tags("wms")), n.Relabel(renamed, "other", ""), n.Relabel(moved, "", "rome")))
	n.Commit(n.Order(brief, vacant))
	var kept trust.Registry
	for _, record := range trust.FreedBetween(before, n.State) {
		kept.Add(record)
	}
	for _, name := range []string{"reused", "vacant", "renamed", "moved", "brief", "other"} {
		if got, want := kept.TagsOfName(name), n.Directory.Registry.TagsOfName(name); got != want {
			t.Errorf("%q keeps %v, and in the log %v", name, got.Numbers(), want.Numbers())
		}
	}
	a, b := old[0].AsKnownIn(n.State.Roster.Entry(old[0].Slot)), old[1].AsKnownIn(n.State.Roster.Entry(old[1].Slot))
	if !strings.HasPrefix(a.Name, "unknown-") || a.Depot != old[0].Depot || b.Name != "moved" || !strings.HasPrefix(b.Depot, "unknown-") {
		t.Errorf("they are known as %v and %v", a.Label(), b.Label())
	}
}
