package trust_test

import (
	"bytes"
	"crypto/sha256"
	"net/netip"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestTheNewKindsNeedTheSwitchAndTheSwitchLeavesTheExtensionAlone(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	m := n.Enrol(0, "oslo", 1)[0]
	batch := trusttest.Batch(trust.PublicKey{1}, 1)
	refused(t, n, "a record", n.Record(0, batch), trust.ErrUnknownRule)
	refused(t, n, "a sealed denial", sealedDenial(n, 1, 0, m), trust.ErrUnknownRule)
	refused(t, n, "settings", n.Set(func(*trust.Settings) {}), trust.ErrUnknownRule)

	n.Commit(n.SwitchTo(trust.RulesRecords))
	if extension := codec.Encode(&n.State.Summary.Extension); !bytes.Equal(extension, []byte{0}) {
		t.Errorf("an agent of 0.8.0 replays the switch to an empty extension, and this one is %x", extension)
	}
	outcome(t, n, "a record after the switch", n.Record(0, batch), nil)
	if replayed(t, n).Settings().Binds || !trusttest.New(1, 4).State.Settings().Binds {
		t.Error("a network that has switched supports old agents, and a new one does not")
	}
}

// onToken returns a signer's admission of a new machine on a token of five uses.
func onToken(n *trusttest.Network, signer trust.SignerID, depot string, key trust.PublicKey) trust.Update {
	u := n.Admit(signer, n.NewMachine(depot))
	u.Admissions[0].Token, u.Admissions[0].TokenUses = key, 5
	return n.Sign(signer, u)
}

func TestAClosureEndsTheTokensThatItNamesAndNoLaterOne(t *testing.T) {
	n := trusttest.New(1, 4)
	issue := func(key byte, terms trust.TokenTerms, migrated bool) trust.PublicKey {
		terms.Key, terms.Uses = trust.PublicKey{key}, 5
		outcome(t, n, "issuing", n.Record(0, &trust.TokenBatch{Tokens: []trust.TokenTerms{terms}, Migrated: migrated}), nil)
		return terms.Key
	}
	early, labelled := issue(1, trust.TokenTerms{Depot: "Oslo"}, false), issue(2, trust.TokenTerms{Label: "tills"}, false)
	elsewhere := issue(3, trust.TokenTerms{Depot: "york"}, false)
	confirmed := n.State.Height()
	later, migrated := issue(4, trust.TokenTerms{Depot: "oslo"}, false), issue(5, trust.TokenTerms{Depot: "oslo"}, true)
	outcome(t, n, "before the closure", onToken(n, 0, "oslo", early), nil)

	outcome(t, n, "closing a depot", n.Record(1, &trust.Closure{Depot: "oslo", Through: confirmed}), nil)
	outcome(t, n, "closing a label", n.Record(2, &trust.Closure{Label: "tills", Through: confirmed}), nil)
	outcome(t, n, "closing the future", n.Record(1, &trust.Closure{Depot: "oslo", Through: 1000}), trust.ErrMalformed)
	outcome(t, n, "a closed depot's token", onToken(n, 0, "oslo", early), trust.ErrTokenWithdrawn)
	outcome(t, n, "a migrated token", onToken(n, 0, "oslo", migrated), trust.ErrTokenWithdrawn)
	outcome(t, n, "a closed label's token", onToken(n, 0, "york", labelled), trust.ErrTokenWithdrawn)
	outcome(t, n, "a later token", onToken(n, 0, "oslo", later), nil)
	outcome(t, n, "a token with no record", onToken(n, 0, "oslo", trust.PublicKey{99}), trust.ErrTokenUnrecorded)
	outcome(t, n, "another depot's token", onToken(n, 0, "york", elsewhere), nil)
	outcome(t, n, "a token in the wrong depot", onToken(n, 0, "oslo", elsewhere), trust.ErrTokenDepot)
	outcome(t, n, "recording a closed token again", n.Record(0, trusttest.Batch(early, 5)), trust.ErrRecorded)
	replayed(t, n)
}

func TestAPermitFetchesOnlyFromItsSignerAndUntilItIsWithdrawn(t *testing.T) {
	n, permit := trusttest.New(1, 4, trusttest.ThirdRules), trust.PublicKey{9}
	fetch := func(signer trust.SignerID, key byte) trust.Update {
		batch := trusttest.Batch(trust.PublicKey{key}, 5)
		batch.Permit = permit
		return n.Record(signer, batch)
	}
	outcome(t, n, "before the permit", fetch(0, 1), trust.ErrTokenUnrecorded)
	n.Commit(n.Record(0, &trust.Permit{Key: permit}))
	outcome(t, n, "from another signer", fetch(1, 1), trust.ErrNotSigner)
	outcome(t, n, "from its signer", fetch(0, 1), nil)
	n.Commit(n.Sign(2, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{permit}}))
	outcome(t, n, "after its withdrawal", fetch(0, 2), trust.ErrTokenWithdrawn)
	outcome(t, n, "a token that it had fetched", onToken(n, 0, "oslo", trust.PublicKey{1}), nil)
}

func TestOnlyAnAdopterAdmitsOnAnothersTokensAndNeverOnAThiefs(t *testing.T) {
	n := trusttest.New(1, 5, trusttest.ThirdRules)
	for key := range byte(3) {
		n.Commit(n.Record(0, trusttest.Batch(trust.PublicKey{key + 1}, 5)))
	}
	outcome(t, n, "before the adoption", onToken(n, 1, "oslo", trust.PublicKey{1}), trust.ErrNotSigner)
	n.Commit(n.Record(1, &trust.Adoption{Issuer: 0, Through: 2}))
	outcome(t, n, "an adopted token", onToken(n, 1, "oslo", trust.PublicKey{2}), nil)
	outcome(t, n, "a later token", onToken(n, 1, "oslo", trust.PublicKey{3}), trust.ErrNotSigner)
	n.Commit(n.Remove(0, 1, 1, true))
	outcome(t, n, "one from before the cut-off", onToken(n, 1, "oslo", trust.PublicKey{1}), nil)
	outcome(t, n, "one from after it", onToken(n, 1, "oslo", trust.PublicKey{2}), trust.ErrNotSigner)
}

func TestADiscardEndsOneApprovalAndTheNextOneCounts(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	change := n.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 3 })
	statement, approval := change.Change.Statement(n.ID), &change.Approvals[0]
	discard := trust.NewDiscard(statement, approval.Signature)
	n.Commit(n.Record(0, discard))
	if _, err := n.Propose(change); err != nil {
		t.Fatalf("a signer took back another's approval: %v", err)
	}
	for range 3 {
		n.Commit(n.Record(approval.Signer, trust.NewDiscard(statement, approval.Signature)))
		refused(t, n, "a change on a discarded approval", change, trust.ErrDiscarded)
		approval.Signature = approveAgain(n.Signers[approval.Signer].Signing, statement, n.Directory.Registry.Discards(approval.Signer, statement))
	}
	n.Commit(change)
	if replayed(t, n).Authority().Policy.Budget != 3 {
		t.Error("the renewed approval did not count")
	}
}

func TestTheLogTakesNoReleaseThatNeedsADiscardedApproval(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	release := trust.Update{Kind: trust.KindRelease, Release: &trust.Release{Signer: 3, Before: 1}}
	statement := release.Release.Statement(n.ID)
	release.Approvals = n.Approve(statement)
	n.Commit(n.Record(release.Approvals[0].Signer, trust.NewDiscard(statement, release.Approvals[0].Signature)))
	refused(t, n, "a release on a discarded approval", release, trust.ErrDiscarded)

	n.Directory.Registry = trust.Registry{} // 0.9.0 did not look
	n.Commit(release)
	if replayed(t, n).Summary.DenialsFrom(3) != 1 {
		t.Error("a block that 0.9.0 sealed does not replay")
	}
}

func TestAReleasedSignerRevokesNothingAloneByANumberedUpdate(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	m := n.Enrol(0, "oslo", 1)[0]
	release := &trust.Release{Signer: 3, Before: 1}
	n.Commit(trust.Update{Kind: trust.KindRelease, Release: release, Approvals: n.Approve(release.Statement(n.ID))})
	refused(t, n, "a released signer's revocation", n.Revoke(3, m), trust.ErrDenialEnded)
	n.Commit(n.Change(func(*trust.Change) {}))
	outcome(t, n, "its revocation in the next epoch", n.Revoke(3, m), nil)
}

func sealedDenial(n *trusttest.Network, signer trust.SignerID, epoch uint32, m *trusttest.Machine) trust.Update {
	return trust.NewSealedDenial(trust.NewDenialIn(epoch, n.ID, signer, n.Signers[signer].Signing, n.Credential(m).Target(), 0))
}

func TestAnyServerSealsADenialUntilItsSignersBudgetIsSpent(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules, func(a *trust.Authority) { a.Policy.Budget = 2 })
	ms := n.Enrol(0, "oslo", 6)
	forged := sealedDenial(n, 1, 0, ms[0])
	forged.Denial.Issued++
	refused(t, n, "a forged denial", forged, trust.ErrBadSignature)
	first, crowdedOut := sealedDenial(n, 1, 0, ms[0]), sealedDenial(n, 1, 0, ms[2])
	outcome(t, n, "the first", first, nil)
	refused(t, n, "the first again", first, trust.ErrNoSuchMachine)
	if replayed(t, n).Summary.Ends(crowdedOut.Denial) {
		t.Error("a denial ended while its signer had budget")
	}
	outcome(t, n, "the second", sealedDenial(n, 1, 0, ms[1]), nil)
	refused(t, n, "beyond the budget", crowdedOut, trust.ErrDenialEnded)

	n.Commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
	refused(t, n, "an ended denial after a refill", crowdedOut, trust.ErrDenialEnded)
	outcome(t, n, "a new one", sealedDenial(n, 1, 1, ms[2]), nil)
	open := sealedDenial(n, 1, 1, ms[3])
	n.Commit(n.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 1 }))
	refused(t, n, "one that a lower budget has no room for", open, trust.ErrBudgetSpent)
	if replayed(t, n).Summary.Ends(open.Denial) {
		t.Error("a change of authority ended a denial")
	}

	postdated := sealedDenial(n, 1, 99, ms[4])
	outcome(t, n, "a postdated one", postdated, trust.ErrBudgetSpent)
	if !replayed(t, n).Summary.Ends(postdated.Denial) || n.Credential(ms[4]) == nil {
		t.Error("a postdated denial beyond the budget must end, and revoke nobody")
	}
}

func TestOnlyApproversReleaseDenials(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	denial := sealedDenial(n, 1, 0, n.Enrol(0, "oslo", 1)[0])
	release := trust.Update{Kind: trust.KindRelease, Release: &trust.Release{Signer: 1, Before: 1}}
	approvals := n.Approve(release.Release.Statement(n.ID))
	release.Approvals = approvals[:1]
	refused(t, n, "one approval", release, trust.ErrTooFewApprovals)
	release.Approvals = approvals
	outcome(t, n, "the release", release, nil)
	refused(t, n, "the release again", release, trust.ErrDenialEnded)
	refused(t, n, "a released denial", denial, trust.ErrDenialEnded)
	if !replayed(t, n).Summary.Ends(denial.Denial) {
		t.Error("a machine does not see the release")
	}
}

func TestSettingsChangeOnlyAsApproved(t *testing.T) {
	settingsChangeOnlyAsApproved(t, trusttest.New(1, 4, trusttest.ThirdRules))
	settingsChangeOnlyAsApproved(t, trusttest.New(1, 4))
}

func settingsChangeOnlyAsApproved(t *testing.T, n *trusttest.Network) {
	m := n.Enrol(0, "oslo", 1)[0]
	relay := trust.Relay{Machine: n.Credential(m).Target(), Addresses: []netip.AddrPort{n.Credential(m).Address}}
	n.Commit(n.Set(func(s *trust.Settings) {
		s.Relays, s.Tags = []trust.Relay{relay}, []trust.Tag{{Name: "till"}}
		s.Reserved = []netip.Prefix{netip.MustParsePrefix("100.100.0.0/16")}
	}))
	if !replayed(t, n).Settings().Equal(n.State.Settings()) {
		t.Error("a machine has other settings than the servers")
	}
	if n.State.Authority().HasTickets() {
		refused(t, n, "one signer holds a relay", n.Revoke(1, m), trust.ErrRelay)
	} else {
		outcome(t, n, "one signer revokes a relay", n.Revoke(1, m), trust.ErrRelay)
		refused(t, n, "one signer denies a relay", sealedDenial(n, 1, 1, m), trust.ErrRelay)
	}

	for what, edit := range map[string]func(*trust.Settings){
		"old agents again":         func(s *trust.Settings) { s.Binds = false },
		"a range outside the mesh": func(s *trust.Settings) { s.Reserved[0] = netip.MustParsePrefix("10.0.0.0/16") },
		"a relay twice":            func(s *trust.Settings) { s.Relays = append(s.Relays, relay) },
		"a renamed tag":            func(s *trust.Settings) { s.Tags[0].Name = "payroll" },
		"rules that are not there": func(s *trust.Settings) { s.AccessRules = trust.Hash{1} },
	} {
		refused(t, n, what, n.Set(edit), trust.ErrBadSettings)
	}
	swapped := n.Change(func(*trust.Change) {})
	swapped.Change.Settings = n.State.Summary.NextSettings()
	swapped.Change.Settings.Relays, swapped.Change.Settings.Reserved = nil, nil
	unapproved := trust.ErrBadSignature
	if n.State.Authority().HasTickets() {
		unapproved = trust.ErrMalformed // the warrant does not lead to it
	}
	refused(t, n, "settings added to an approved change", swapped, unapproved)
}

func TestALargeBodyIsHashedInChunksOnlyAfterTheSwitch(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	for _, chunked := range []bool{false, true} {
		n.Enrol(0, "oslo", 100)
		block := n.Blocks[len(n.Blocks)-1].Block
		if plain := block.Header.Body == sha256.Sum256(block.Body); plain == chunked || !block.Intact() {
			t.Errorf("a body of %d bytes: in chunks %v, want %v", len(block.Body), !plain, chunked)
		}
		block.Body = append(bytes.Clone(block.Body[:len(block.Body)-1]), 0xff)
		if block.Intact() {
			t.Error("a changed body is intact")
		}
		n.Commit(n.Switch())
	}
	replayed(t, n)
}

func FuzzExtension(f *testing.F) {
	full := trust.Extension{Recovered: 7, DenialsFrom: []uint32{0, 3}, NextAddress: 1, Later: []byte{1}}
	full.Settings = trust.Settings{Reserved: []netip.Prefix{netip.MustParsePrefix("100.100.0.0/16")}, Tags: []trust.Tag{{Name: "till"}}}
	f.Add(codec.Encode(&full))
	f.Add(codec.Encode(&trust.Extension{Recovered: 7}))
	fuzzFormat(f, func(n *trusttest.Network, e *trust.Extension) { _ = n.State.Settings().CheckSuccessor(&e.Settings) })
}

func FuzzLogged(f *testing.F) {
	for _, r := range []trust.Record{new(trust.TokenBatch), new(trust.Permit), new(trust.Closure), new(trust.Adoption), new(trust.Discard), new(trust.Note), new(trust.Reinstated), new(trust.Freed)} {
		f.Add(codec.Encode(&trust.Logged{Height: 1, Record: r}))
	}
	fuzzFormat(f, func(_ *trusttest.Network, l *trust.Logged) { new(trust.Registry).Add(l) })
}

// approveAgain signs as a signer of 0.9.1 did after some discards of a statement.
func approveAgain(key trust.PrivateKey, s trust.Statement, discards uint32) trust.Signature {
	seed, entropy := key.Seed(), trust.HashOf("generation", codec.Func(func(c *codec.Coder) { codec.Uint(c, &discards) }))
	return trust.Signature(trusttest.Must(ed25519.NewKeyFromSeed(seed[:]).Sign(bytes.NewReader(entropy[:]), s, &ed25519.Options{AddedRandomness: true})))
}
