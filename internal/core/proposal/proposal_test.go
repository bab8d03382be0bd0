package proposal

import (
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
	p := &Proposal{Kind: KindChange, Proof: n.State.Epochs, Change: change}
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
	n.Commit(trust.Update{Kind: trust.KindChange, Change: p.Change, Approvals: p.Votes(0)})
	if p.Missing() != 0 || n.State.Authority().Policy.Budget != 3 {
		t.Error("the change did not take effect")
	}
}

func TestVerifyCatchesWhatWouldMisleadAnApprover(t *testing.T) {
	n, credential := later()
	for name, tamper := range map[string]func(*Proposal){
		"nothing":           func(*Proposal) {},
		"another name":      func(p *Proposal) { p.Machines[0].Name = "spare" },
		"another identity":  func(p *Proposal) { p.Machines[0].Identity[0]++ },
		"unknown voucher":   func(p *Proposal) { p.Machines[0].Voucher = 99 },
		"another network":   func(p *Proposal) { p.Proof = trusttest.New(2, 5).State.Epochs },
		"false authority":   func(p *Proposal) { p.Authority().Signers[1].Name = "trusty" },
		"false genesis":     func(p *Proposal) { p.Proof = p.Proof[:1]; p.Authority().Policy.Budget++ },
		"forged approval":   func(p *Proposal) { p.Approvals[0].Signer++ },
		"repeated approval": func(p *Proposal) { p.Approvals = append(p.Approvals, p.Approvals[0]) },
		"short approval":    func(p *Proposal) { p.Approvals[0].Signatures = nil },
		"no machines":       func(p *Proposal) { p.Machines, p.Approvals = nil, nil },
	} {
		p := reread(t, &Proposal{Kind: KindRevoke, Proof: n.State.Epochs, Machines: []trust.Credential{credential}})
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
	honest := trust.Change{Authority: current.Next()}
	told := DescribeChange(&trust.Summary{Authority: *current}, &honest)
	encoded, altered := codec.Encode(&honest), 0
	for i := range encoded {
		var change trust.Change
		data := slices.Clone(encoded)
		data[i] ^= 1
		if codec.Decode(data, &change) != nil || current.CheckSuccessor(&change.Authority) != nil {
			continue
		}
		if altered++; slices.Equal(DescribeChange(&trust.Summary{Authority: *current}, &change), told) {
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
	f.Add(codec.Encode(&Proposal{Kind: KindRevoke, Proof: n.State.Epochs, Machines: []trust.Credential{credential}}))
	f.Add(codec.Encode(&Proposal{Kind: KindChange, Proof: n.State.Epochs, Change: &trust.Change{Authority: n.State.Authority().Next()}}))
	f.Add(codec.Encode(&Proposal{Kind: KindChange, Proof: n.State.Proof(), Change: trust.NewRecovery(&n.State.Trail)}))
	f.Add(codec.Encode(&Proposal{Kind: KindRevoke, Proof: n.State.Epochs, Machines: []trust.Credential{*trust.StandIn(0, n.State.Roster.Entry(0), 0)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Proposal
		if codec.Decode(data, &p) == nil && p.Verify(new(trust.Verifier), n.ID) == nil && len(p.Describe()) == 0 {
			t.Fatal("a verified proposal has no description")
		}
	})
}
