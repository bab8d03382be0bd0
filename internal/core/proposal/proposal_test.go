package proposal

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// later returns a network in its second epoch, with a signer removed and one machine.
func later() (*trusttest.Network, trust.Credential) {
	n := trusttest.New(1, 5)
	machine := n.Enrol(0, "leeds", 1)[0]
	n.Commit(n.Remove(4, 0, 1, false))
	return n, *n.Credential(machine)
}

func revoking(n *trusttest.Network, machines ...trust.Credential) *Proposal {
	p := New(&n.State.Trail)
	if err := p.Revoke(machines, trust.Motive{}); err != nil {
		panic(err)
	}
	return p
}

func changing(n *trusttest.Network, change *trust.Change) *Proposal {
	p := New(&n.State.Trail)
	if err := p.Add(change); err != nil {
		panic(err)
	}
	return p
}

func reread(t *testing.T, p *Proposal) *Proposal {
	var copied Proposal
	if err := copied.UnmarshalText([]byte("Please sign:\r\n" + strings.ReplaceAll(p.Text(), "\n", "\r\n"))); err != nil {
		t.Fatal(err)
	}
	return &copied
}

func TestCopiesApprovedApartMergeIntoWhatTheLogAccepts(t *testing.T) {
	n, _ := later()
	change := trusttest.Must((&Edit{Budget: new(uint32(3))}).Apply(n.State.Authority()))
	p := changing(n, change)
	for _, id := range []int{2, 2, 0} {
		if p.Missing() == 0 {
			t.Fatal("one signer counted twice")
		}
		carried := reread(t, p)
		if err := carried.Approve(n.Signers[id].Signing); err != nil {
			t.Fatal(err)
		}
		if err := reread(t, carried).Verify(new(trust.Verifier), n.ID); err != nil {
			t.Fatal(err)
		}
		if err := p.Merge(carried); err != nil {
			t.Fatal(err)
		}
	}
	if p.Approve(n.Signers[4].Signing) == nil || p.Approve(n.Signers[1].Sealing) == nil {
		t.Error("a removed signer or a sealing key approved")
	}
	n.Commit(p.Updates()...)
	if p.Missing() != 0 || n.State.Authority().Policy.Budget != 3 {
		t.Error("the change did not take effect")
	}
}

func TestVerifyCatchesWhatWouldMisleadAnApprover(t *testing.T) {
	n, credential := later()
	for name, tamper := range map[string]func(*Proposal){
		"nothing":           func(*Proposal) {},
		"another name":      func(p *Proposal) { p.Parts[0].Machines[0].Name = "spare" },
		"another identity":  func(p *Proposal) { p.Parts[0].Machines[0].Identity[0]++ },
		"unknown voucher":   func(p *Proposal) { p.Parts[0].Machines[0].Voucher = 99 },
		"another network":   func(p *Proposal) { p.Proof = trusttest.New(2, 5).State.Epochs },
		"false authority":   func(p *Proposal) { p.Authority().Signers[1].Name = "trusty" },
		"false genesis":     func(p *Proposal) { p.Proof = p.Proof[:1]; p.Authority().Policy.Budget++ },
		"forged approval":   func(p *Proposal) { p.Approvals[0].Signer++ },
		"repeated approval": func(p *Proposal) { p.Approvals = append(p.Approvals, p.Approvals[0]) },
		"short approval":    func(p *Proposal) { p.Approvals[0].Signatures = nil },
		"no machines":       func(p *Proposal) { p.Parts[0].Machines, p.Approvals = nil, nil },
		"unsigned reason":   func(p *Proposal) { p.Reason = &trust.Reason{Text: "routine"} },
		"another nonce":     func(p *Proposal) { p.Nonce++ },
	} {
		p := reread(t, revoking(n, credential))
		if err := p.Approve(n.Signers[0].Signing); err != nil {
			t.Fatal(err)
		}
		tamper(p)
		if err := p.Verify(new(trust.Verifier), n.ID); (err == nil) != (name == "nothing") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// Whatever byte of a valid change is altered, its approvers read something else.
func TestNoPartOfAChangeGoesUndescribed(t *testing.T) {
	n, _ := later()
	current := n.State.Authority()
	var honest trust.Action = &trust.Change{Authority: current.Next()}
	coded := func(action *trust.Action) codec.Func { return func(c *codec.Coder) { trust.CodeAction(c, action) } }
	told := DescribeChange(&trust.Summary{Authority: *current}, honest.(*trust.Change))
	encoded, altered := codec.Encode(coded(&honest)), 0
	for i := range encoded {
		var action trust.Action
		data := slices.Clone(encoded)
		data[i] ^= 1
		err := codec.Decode(data, coded(&action))
		change, isChange := action.(*trust.Change)
		if err != nil || !isChange || current.CheckSuccessor(&change.Authority) != nil {
			continue
		}
		if altered++; slices.Equal(DescribeChange(&trust.Summary{Authority: *current}, change), told) {
			t.Errorf("altering byte %d changes no word", i)
		}
	}
	if altered < 100 {
		t.Errorf("only %d alterations were valid changes", altered)
	}
}

func TestAnEditThatHasTakenEffectChangesNothing(t *testing.T) {
	n, _ := later()
	old := n.State.Authority().Coordinators[0]
	edit := Edit{
		AddSigners: []trust.Signer{n.NewSigner()}, Votes: map[string]uint16{n.State.Authority().Signers[0].Name: 2}, Tolerance: new(1),
		Disablements: []trust.Hash{{7}}, DropReplicas: []string{old.Address}, SetReplicas: []trust.Coordinator{{Address: old.Address, Key: trust.PublicKey{7}}},
	}
	first := trusttest.Must(edit.Apply(n.State.Authority()))
	if err := n.State.Authority().CheckSuccessor(&first.Authority); err != nil || ChangesNothing(n.State.Authority(), first) {
		t.Fatalf("the edit is no valid change: %v", err)
	}
	if again := trusttest.Must(edit.Apply(&first.Authority)); !ChangesNothing(&first.Authority, again) {
		t.Errorf("the second time it would: %v", DescribeChange(&trust.Summary{Authority: first.Authority}, again))
	}
}

func TestAddingASignerAgainOnOtherTermsIsRefused(t *testing.T) {
	n, _ := later()
	for what, alter := range map[string]func(*trust.Signer){
		"name":        func(s *trust.Signer) { s.Name += "2" },
		"weight":      func(s *trust.Signer) { s.Votes++ },
		"sealing key": func(s *trust.Signer) { s.SealingKey[0]++ },
	} {
		signer := n.State.Authority().Signers[0]
		alter(&signer)
		if _, err := (&Edit{AddSigners: []trust.Signer{signer}}).Apply(n.State.Authority()); err == nil {
			t.Errorf("another %s passes for the same signer", what)
		}
	}
}

func FuzzProposal(f *testing.F) {
	n, credential := later()
	f.Add(codec.Encode(revoking(n, credential)))
	f.Add(codec.Encode(changing(n, &trust.Change{Authority: n.State.Authority().Next()})))
	f.Add(codec.Encode(NewRecovery(&n.State.Trail)))
	f.Add(codec.Encode(revoking(n, *trust.StandIn(0, n.State.Roster.Entry(0), 0))))
	old := trusttest.New(1, 5, trusttest.ThirdRules)
	f.Add(codec.Encode(changing(old, &trust.Change{Authority: old.State.Authority().Next()})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Proposal
		if codec.Decode(data, &p) == nil && p.Verify(new(trust.Verifier), n.ID) == nil && len(p.Describe()) == 0 {
			t.Fatal("a verified proposal has no description")
		}
	})
}

func approve(t *testing.T, n *trusttest.Network, p *Proposal) *Proposal {
	t.Helper()
	for id := 0; p.Missing() > 0; id++ {
		if err := p.Approve(n.Signers[id].Signing); err != nil {
			t.Fatal(err)
		}
	}
	p = reread(t, p)
	if err := p.Verify(n.Verifier, n.ID); err != nil {
		t.Fatal(err)
	}
	return p
}

func credentials(n *trusttest.Network, machines []*trusttest.Machine) (all []trust.Credential) {
	for _, m := range machines {
		all = append(all, *n.Credential(m))
	}
	return all
}

func TestALargeRevocationTravelsInDatagramsThatEachVerifyAlone(t *testing.T) {
	const datagram = 1190
	n := trusttest.New(1, 12)
	p, reason := New(&n.State.Trail), &trust.Reason{Text: "depot closed"}
	if err := p.Revoke(credentials(n, n.Enrol(0, "hull", 1000)), trust.Motive{Permit: trust.PublicKey{1}, Reason: reason.Digest()}); err != nil {
		t.Fatal(err)
	}
	p.Reason = reason
	p = approve(t, n, p)
	for _, d := range p.Denials() {
		if size := len(codec.Encode(codec.Func(func(c *codec.Coder) { trust.CodeDenial(c, &d) }))); size > datagram {
			t.Errorf("a part takes %d bytes", size)
		}
		if err := n.State.VerifyDenials(n.Verifier, d); err != nil {
			t.Error(err)
		}
	}
	if block := n.Commit(p.Updates()...); n.State.Summary.Machines != 0 || *block.Entries[0].Update.Reason != *reason {
		t.Errorf("%d machines are left, or the reason was not sealed", n.State.Summary.Machines)
	}
}

func TestOldAgentsGetTwinsUntilTheirSupportEnds(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	machines := credentials(n, n.Enrol(0, "hull", 2))
	if err := New(&n.State.Trail).Revoke(machines, trust.Motive{}); !errors.Is(err, ErrNeedsSwitch) {
		t.Fatalf("before the switch: %v", err)
	}
	n.Commit(approve(t, n, changing(n, trusttest.Must((&Edit{Rules: new(uint32(trust.Rules))}).Apply(n.State.Authority())))).Updates()...)
	twin := trust.TwinOf(approve(t, n, revoking(n, machines...)).Denials()[0])
	if twin == nil || n.State.VerifyDenials(n.Verifier, twin) != nil {
		t.Fatal("the order has no valid twin")
	}
	end := &trust.Change{Authority: n.State.Authority().Next(), Settings: (&Edit{EndOldAgents: true}).ApplySettings(&n.State.Summary)}
	n.Commit(approve(t, n, changing(n, end)).Updates()...)
	if p := approve(t, n, revoking(n, machines...)); len(p.Statements()) != 1 || trust.TwinOf(p.Denials()[0]) != nil {
		t.Error("approvers still sign the old form")
	}
}
