package trust_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"maps"
	"net/netip"
	"os"
	"reflect"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

var writeVectors = flag.Bool("write-vectors", false, "rewrite testdata/vectors.json; only for a new format")

// samples returns one value of every format, from one small network.
func samples() map[string]codec.Value {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	ms := []*trusttest.Machine{n.NewMachine("oslo"), n.NewMachine("oslo"), n.NewMachine("oslo")}
	all := map[string]codec.Value{"genesis": &n.Genesis}
	commit := func(u trust.Update) {
		all["update "+u.Kind.String()], all["block "+u.Kind.String()] = &u, new(n.Commit(u).SealedBlock)
	}
	commit(n.Admit(0, ms...))
	commit(n.Rotate(ms[0]))
	commit(n.Revoke(1, ms[1]))
	commit(n.Leave(ms[2]))
	commit(n.Sign(1, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{{1}}}))
	removal := n.Remove(0, 1, 0, true)
	commit(removal)
	commit(n.Sign(2, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{n.Revouch(2, ms[0])}}))

	token := n.State.NewToken(n.Signers[1].Signing, [32]byte{1}, trust.Grant{Issuer: 1, Uses: 5, Depot: "oslo", Expires: 2e9})
	beacon := &trust.Beacon{Head: n.State.Head(), Time: 9000}
	beacon.Votes = n.Quorum(beacon.Statement(n.ID))
	all["credential"], all["checkpoint"], all["beacon"] = n.Credential(ms[0]), &n.State.Checkpoint, beacon
	all["token"], all["join request"] = token, new(token.Request(ms[0].Application))
	all["fork"] = &trust.Fork{Ours: n.State.SealedHeader, Rival: n.State.Epochs[1].SealedHeader}
	targets := []trust.Target{n.Credential(ms[0]).Target()}
	// The vectors of these three are older than their name.
	for name, d := range map[string]*trust.OldDenial{
		"approved": {Kind: trust.DenyApproved, Targets: targets},
		"removal":  {Kind: trust.DenyRemoval, Change: removal.Change},
	} {
		d.Approvals = n.Approve(d.Statement(n.ID))
		all["notice "+name] = d
	}
	all["notice disable"] = &denial{&trust.Disablement{Secret: n.Secret}}
	all["denial lone"] = undated(n, 1, targets[0], 9000)
	all["denial lone in an epoch"] = trust.NewDenialIn(3, n.ID, 1, n.Signers[1].Signing, targets[0], 9000)
	all["denial carried"] = &trust.OldDenial{Kind: trust.DenyCarried, Targets: targets, Epoch: 3}
	restored := n.Credential(ms[0])
	all["update recovery"] = new(n.Recover())
	all["block recovery"] = new(n.Commit(n.Recover()).SealedBlock)
	all["stand-in"] = n.Directory.Slot(0)
	commit(trust.NewRestoration(n.State.Height(), restored))
	maps.Copy(all, samplesOfVersion3())
	maps.Copy(all, samplesOfVersion4())
	return all
}

// samplesOfVersion3 takes a network through the switch, and through each kind of block that follows it.
func samplesOfVersion3() map[string]codec.Value {
	n := trusttest.New(2, 4, trusttest.FirstRules)
	all := map[string]codec.Value{"3 genesis": &trusttest.New(2, 4, trusttest.ThirdRules).Genesis}
	commit := func(name string, u trust.Update) { all["3 block "+name] = new(n.Commit(u).SealedBlock) }
	ms := n.Enrol(0, "oslo", 3)
	commit("switch", n.SwitchTo(trust.RulesRecords))
	relay, denied := n.Credential(ms[0]), n.Credential(ms[1]).Target()
	commit("settings", n.Set(func(s *trust.Settings) {
		s.Binds, s.ExpireAfter = true, 86400
		s.Reserved = []netip.Prefix{netip.MustParsePrefix("100.64.0.0/24")}
		s.Relays = []trust.Relay{{Machine: relay.Target(), Addresses: []netip.AddrPort{relay.Address}}}
		s.Tags = []trust.Tag{{Name: "till", Granters: []trust.SignerID{1}}}
	}))
	binding, _ := trust.NextBinding(n.State, n.Directory, 0, trust.MaxItems)
	commit("bind", *binding)
	permit, tags := trust.PublicKey{1}, []trust.TagID{0}
	for _, record := range []trust.Record{
		&trust.Permit{Key: permit, Label: "tills", Scopes: trust.ScopeTokens, Depots: []string{"oslo"}, MachinesPerDay: 1, RevocationsPerDay: 2, TokenLifetime: 3, Expires: 4, Tags: tags},
		&trust.TokenBatch{Tokens: []trust.TokenTerms{{Key: trust.PublicKey{2}, Uses: 1, Depot: "oslo", Label: "tills", Expires: 2}}, Issued: 3, Permit: permit, Tags: tags},
		&trust.Closure{Depot: "oslo", Through: 1},
		&trust.Adoption{Issuer: 2, Through: 1},
		trust.NewDiscard([]byte("statement"), approveAgain(n.Signers[1].Signing, []byte("statement"), 1)),
		&trust.Note{Machines: []trust.Target{denied}, Reason: "stolen", Actor: "desk", Permit: permit},
	} {
		commit(record.Kind().String(), n.Record(1, record))
	}
	commit("sealed denial", sealedDenial(n, 1, 2, ms[1]))
	release := &trust.Release{Signer: 2, Before: 3}
	approvals := n.Approve(release.Statement(n.ID))
	commit("release", trust.Update{Kind: trust.KindRelease, Release: release, Approvals: approvals})
	all["3 denial release"] = &trust.OldDenial{Kind: trust.DenyRelease, Signer: release.Signer, Epoch: release.Before, Approvals: approvals}
	rival := *n.State
	rival.Summary.Extension.Lineage.Runs = []lineage.Run{{ID: lineage.ID{1}, First: 1}}
	n.BeginRun("start")
	all["3 block run"] = new(n.Blocks[len(n.Blocks)-1])
	n.Supersede(&rival)
	all["3 block supersession"] = new(n.Blocks[len(n.Blocks)-1])
	newcomer := n.NewMachine("oslo")
	commit("admit", n.Admit(0, newcomer))
	all["3 credential"], all["3 checkpoint"] = n.Credential(newcomer), &n.State.Checkpoint
	commit("recovery", n.Recover())
	all["3 stand-in"] = n.Directory.Slot(1)
	return all
}

// denial is a trust.Denial with its kind.
type denial struct{ trust.Denial }

func (d *denial) Code(c *codec.Coder) { trust.CodeDenial(c, &d.Denial) }

// samplesOfVersion4 has each kind of block and denial of that version.
func samplesOfVersion4() map[string]codec.Value {
	n := trusttest.New(1, 4)
	all := map[string]codec.Value{"4 genesis": &n.Genesis}
	commit := func(name string, u trust.Update) {
		if d := n.Denial(u); d != nil {
			all["4 denial "+name] = &denial{d}
		}
		all["4 update "+name], all["4 block "+name] = &u, new(n.Commit(u).SealedBlock)
	}
	ms, reason := n.Enrol(0, "oslo", 3), &trust.Reason{Salt: [16]byte{1}, Text: "stolen", Actor: "desk"}
	revoked, hold := n.Credential(ms[0]), *n.Hold(1, 0, ms[0])
	hold.Motive = trust.Motive{Permit: trust.PublicKey{1}, Reason: reason.Digest()}
	all["4 denial hold"], all["4 denial disablement"] = &denial{n.SignHold(hold)}, &denial{&trust.Disablement{Secret: n.Secret}}
	commit("hold", n.SignHold(hold).Update(reason))
	commit("reason", n.Record(1, reason))
	commit("return", n.Return(1))
	commit("reinstate", n.Reinstate(2, revoked))
	commit("suspend", n.Suspension(1, 0, ms[1]).Update(nil))
	commit("resume", n.Resume(1, ms[1]))
	commit("approved suspension", n.OrderSuspension(ms[1], ms[2]))
	commit("approved resumption", n.Approved(n.Resumption(ms[1])))
	commit("order", n.Order(ms[1]))
	commit("cancel", n.Record(1, &trust.Cancel{Mandate: trust.Hash{1}}))
	commit("burn", n.Change(func(c *trust.Change) {
		c.Burn, c.Dismiss, c.Settings = []trust.SignerID{1}, true, n.State.Summary.NextSettings()
		c.Settings.FixedReturns, c.Settings.ReturnsPerDay = true, 4
	}))
	commit("recovery", n.Recover())
	all["4 checkpoint"] = &n.State.Checkpoint
	all["4 update sought"] = new(n.Record(1, &trust.Sought{Machines: []trust.Target{revoked.Target()}, Reason: "stolen", Actor: "desk", Permit: trust.PublicKey{1}}))
	till := n.NewMachine("oslo")
	commit("access rules", n.SetRules([]trust.Tag{{Name: "till", Granters: []trust.SignerID{0}}, {Name: "payroll"}}, "rules"))
	commit("tagged admission", n.AdmitTagged(0, n.Tags("till"), till))
	commit("amend", n.Amend(0, n.Relabel(till, "till-7", "bergen")))
	commit("approved amend", n.Amendment(n.Retag(till, n.Tags("till", "payroll"))))
	all["4 relabelled credential"], all["4 checkpoint with rules"] = n.Credential(till), &n.State.Checkpoint
	guest := n.NewMachine("oslo")
	commit("tokens with a life", n.Record(0, &trust.TokenBatch{Tokens: []trust.TokenTerms{{Key: trust.PublicKey{2}, Uses: 1}}, Life: trust.Life{MemberFor: 1, Idle: 2, Name: "till", Replaces: revoked.Target()}}))
	commit("admission with a term", n.AdmitFor(0, roster.Term{Until: 2e9, Idle: 600}, guest))
	all["4 binding with a term"] = new(n.State.Roster.Entry(n.Credential(guest).Slot).Binding)
	commit("end", n.End(trust.CauseIdle, guest))
	all["4 amended binding"] = new(n.State.Roster.Entry(n.Credential(till).Slot).Binding)
	return all
}

func emptyLike(v codec.Value) codec.Value {
	return reflect.New(reflect.TypeOf(v).Elem()).Interface().(codec.Value)
}

// The vectors hold signatures and hashes, so they also freeze every signed
// statement and the roster's layout.
func TestEncodingsAreFrozen(t *testing.T) {
	const path = "testdata/vectors.json"
	all, now := samples(), map[string]string{}
	for name, value := range all {
		now[name] = hex.EncodeToString(codec.Encode(value))
	}
	if *writeVectors {
		expect(t, "writing", os.WriteFile(path, append(trusttest.Must(json.MarshalIndent(now, "", "  ")), '\n'), 0o644), nil)
	}
	var frozen map[string]string
	expect(t, "reading", json.Unmarshal(trusttest.Must(os.ReadFile(path)), &frozen), nil)
	for name, value := range all {
		decoded := emptyLike(value)
		err := codec.Decode(trusttest.Must(hex.DecodeString(frozen[name])), decoded)
		if now[name] != frozen[name] || err != nil || !reflect.DeepEqual(decoded, value) {
			t.Errorf("the format of %q changed (%v)", name, err)
		}
	}
}

// fuzzFormat checks that a decoder takes only what its encoder would write, and
// gives what it takes to the code that would use it.
func fuzzFormat[T any, P codec.Pointer[T]](f *testing.F, use func(*trusttest.Network, P)) {
	for _, sample := range samples() {
		if _, ok := sample.(P); ok {
			f.Add(codec.Encode(sample))
		}
	}
	n := trusttest.New(1, 4)
	n.Enrol(0, "oslo", 3)
	f.Fuzz(func(t *testing.T, data []byte) {
		value := P(new(T))
		if codec.Decode(data, value) != nil {
			return
		}
		if !bytes.Equal(codec.Encode(value), data) {
			t.Fatal("a second encoding of one value was accepted")
		}
		use(n, value)
	})
}

func FuzzUpdate(f *testing.F) {
	fuzzFormat(f, func(n *trusttest.Network, u *trust.Update) {
		// Without a verifier, made-up updates reach every rule.
		_, _ = trust.NewBuilder(n.State, n.Directory, nil).Add(u)
	})
}

func FuzzBlock(f *testing.F) {
	fuzzFormat(f, func(n *trusttest.Network, b *trust.SealedBlock) {
		b.Header.Body = sha256.Sum256(b.Body)
		_, _, _ = n.State.Replay(n.Verifier, []trust.SealedBlock{*b})
		_, _ = trust.CheckProposal(n.State, n.Directory, n.Verifier, &b.Block)
	})
}

func FuzzCheckpoint(f *testing.F) {
	fuzzFormat(f, func(n *trusttest.Network, c *trust.Checkpoint) {
		_, _ = trust.Begin(n.ID, *c, nil)
		_, _ = n.State.Follow(n.Verifier, []trust.Checkpoint{*c})
	})
}

func FuzzCredential(f *testing.F) {
	fuzzFormat(f, func(n *trusttest.Network, k *trust.Credential) { _ = n.State.Gate(n.Verifier, k) })
}

func FuzzDenial(f *testing.F) {
	for _, sample := range samples() {
		if old, is := sample.(*trust.OldDenial); is {
			f.Add(codec.Encode(old))
		}
	}
	fuzzFormat(f, func(n *trusttest.Network, d *denial) {
		_, _, _ = d.ID(), trust.TwinOf(d.Denial), n.State.VerifyDenials(n.Verifier, d.Denial)
	})
}

func FuzzJoinRequest(f *testing.F) {
	fuzzFormat(f, func(n *trusttest.Network, j *trust.JoinRequest) { _ = n.State.CheckJoin(n.Verifier, j) })
}

func FuzzBeacon(f *testing.F) {
	fuzzFormat(f, func(n *trusttest.Network, b *trust.Beacon) {
		_ = n.State.Authority().CheckQuorum(n.Verifier, b.Statement(n.ID), b.Votes)
	})
}

func FuzzFork(f *testing.F) {
	fuzzFormat(f, func(n *trusttest.Network, fork *trust.Fork) { _ = n.State.CheckFork(n.Verifier, fork) })
}

func FuzzToken(f *testing.F) {
	fuzzFormat(f, func(_ *trusttest.Network, token *trust.Token) { _, _ = trust.ParseToken(token.Reveal()) })
}

func FuzzSnapshot(f *testing.F) {
	n := trusttest.New(1, 2)
	n.Enrol(0, "oslo", 1)
	f.Add(n.State.Snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := trust.Restore(n.Verifier, n.ID, data, nil); err == nil && s.Head() != n.HeadAt(min(1, s.Height())) {
			t.Fatal("restored a head that was never sealed")
		}
	})
}

// undated is a single-signer denial of 0.6.0.
func undated(n *trusttest.Network, signer trust.SignerID, target trust.Target, issued uint64) *trust.OldDenial {
	d := &trust.OldDenial{Kind: trust.DenyUndated, Signer: signer, Targets: []trust.Target{target}, Issued: issued}
	d.Signature = n.Signers[signer].Signing.Sign(d.Statement(n.ID))
	return d
}
