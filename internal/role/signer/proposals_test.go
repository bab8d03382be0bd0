package signer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/shelf"
)

func refill(signer string) Draft { return Draft{Edit: proposal.Edit{Refill: []string{signer}}} }

// setSecret is a change that affects nothing else. Each number gives another.
func setSecret(n uint32) Draft {
	return Draft{Edit: proposal.Edit{Disablements: []trust.Hash{{byte(n), byte(n >> 8), byte(n >> 16)}}}}
}

// approveByID approves the copy that came by mail.
func (c *cluster) approveByID(signer int, id string) {
	c.t.Helper()
	var p *proposal.Proposal
	c.await("the proposal's mail", func() bool {
		p, _ = c.signers[signer].FindProposal(id)
		return p != nil
	})
	c.approve(p, signer)
}

func TestFourOfTwelveApproveByMailAndTheChangeSubmitsItself(t *testing.T) {
	c := newCluster(t, 12)
	c.signers[11].node.Crash()
	p := c.propose(0, setSecret(7)).must()
	c.approveByID(5, p.ID())
	c.approveByID(6, p.ID()[:6])
	c.world.Run(20 * time.Second)
	c.want(c.submit(3, p).wait(), trust.ErrTooFewApprovals)
	if c.head().Authority().Epoch != 0 {
		t.Fatal("three approvals were enough")
	}

	c.signers[11].restartWith(kvtest.NewMemory())
	c.approveByID(11, p.ID())
	c.await("the change", func() bool { return c.head().Authority().Disablements[0] == trust.Hash{7} })
	c.settle()
	for i, s := range c.signers {
		if len(s.Proposals()) > 0 {
			t.Errorf("signer %d still lists it", i)
		}
	}
	if receipt := c.submit(3, p).must(); receipt.Head != c.head().Head() {
		t.Errorf("a repeat gives %+v", receipt)
	}
	c.want(c.propose(0, setSecret(7)).wait(), ErrNothingToDo)
}

func TestApprovalsGivenApartOutlastACrashAndMeetLater(t *testing.T) {
	c := newCluster(t, 4)
	c.stopReplicas()
	c.propose(0, setSecret(7)).must()
	c.propose(1, setSecret(7)).must()
	for _, s := range c.signers {
		c.stored(s)
		s.node.Restart()
	}
	c.startReplicas()
	c.await("the change", func() bool { return c.head().Authority().Disablements[0] == trust.Hash{7} })
}

func TestAColdSignerApprovesByFile(t *testing.T) {
	c := newCluster(t, 5, func(a *trust.Authority) { a.Signers[4].Votes = 0 })
	c.signers[4].node.Crash()
	var file proposal.Proposal
	c.check(file.UnmarshalText(trusttest.Must(c.propose(0, setSecret(7)).must().MarshalText())))
	c.check(file.Verify(new(trust.Verifier), c.net.ID))
	c.check(file.Approve(c.net.Signers[4].Signing))
	c.submit(1, &file).must()
}

func TestAForgedApprovalCountsByNoRoute(t *testing.T) {
	c := newCluster(t, 4)
	forged := *c.propose(0, setSecret(7)).must()
	forged.Approvals = append(slices.Clone(forged.Approvals), proposal.Approval{Signer: 3, Signatures: forged.Approvals[0].Signatures})
	for _, s := range c.signers[:2] { // the first holds the proposal, and the second does not yet
		_, err := s.Import(&forged)
		c.want(err, trust.ErrBadSignature)
		s.ask(c.mailFrom(3, &wire.Proposed{Proposal: forged}))
		s.ask(&wire.Mail{From: c.net.Signers[3].Sealing.Public(), Body: []byte("not a frame")})
	}
	c.world.Run(30 * time.Second)
	for _, s := range c.signers {
		if list := s.Proposals(); len(list) != 1 || len(list[0].Proposal.Approvals) != 1 {
			t.Fatalf("a signer holds %+v", list)
		}
	}
	foreign := &proposal.Proposal{Parts: forged.Parts, Proof: trusttest.New(2, 4).State.Epochs}
	_, err := c.signers[0].Approve(foreign)
	c.want(err, trust.ErrWrongNetwork)
}

func TestAProposalCannotPassOneMachineOffAsAnother(t *testing.T) {
	c := newCluster(t, 4)
	p := trusttest.Must(c.signers[3].Draft(Draft{Revoke: c.enrol(0, 1)}))
	k := &p.Parts[0].Machines[0]
	k.Name, k.Voucher = "lost-laptop", 3
	k.Vouch = c.net.Signers[3].Signing.Sign(k.VouchStatement(c.net.ID))
	c.check(p.Approve(c.net.Signers[3].Signing))
	c.signers[1].ask(c.mailFrom(3, &wire.Proposed{Proposal: *p}))
	if _, err := c.signers[1].Approve(p); err == nil || len(c.signers[1].Proposals()) > 0 {
		t.Fatal("the false name was shown")
	}
}

// A list signs a slot and two bytes of its occupant, so a thief can make up an identity that fits.
func TestAProposalCannotShowAMadeUpMachineInTheSlotOfARealOne(t *testing.T) {
	c := newCluster(t, 4)
	p := trusttest.Must(c.signers[3].Draft(Draft{Revoke: c.enrol(0, 1)}))
	k, listed := &p.Parts[0].Machines[0], p.Parts[0].Action.(*trust.Revocation).Ref(0)
	for n := uint32(1); n == 1 || !listed.Names(k.Target()); n++ {
		k.Identity = trust.PublicKey(trust.HashOf("made up", codec.Func(func(c *codec.Coder) { codec.Uint(c, &n) })))
	}
	k.Name, k.Voucher = "lost-laptop", 3
	k.Vouch = c.net.Signers[3].Signing.Sign(k.VouchStatement(c.net.ID))
	c.check(p.Verify(c.net.Verifier, c.net.ID))
	if _, err := c.signers[1].Approve(p); err == nil {
		t.Fatal("the false machine was shown")
	}
}

func TestOfTwoRivalChangesOneIsToldThatItLost(t *testing.T) {
	c := newCluster(t, 4)
	a := c.submit(1, c.approve(c.propose(0, refill("signer-0")).must(), 1))
	b := c.submit(3, c.approve(c.propose(2, refill("signer-2")).must(), 3))
	if errA, errB := a.wait(), b.wait(); (errA == nil) == (errB == nil) || !errors.Is(errors.Join(errA, errB), trust.ErrWrongEpoch) {
		t.Fatalf("got %v and %v", errA, errB)
	}
}

func TestABulkRevocationFinishesWhenItsSubmitterDies(t *testing.T) {
	net := trusttest.New(1, 4)
	var targets []trust.Target
	for _, m := range net.Enrol(0, "depot", trust.MaxItems+200) {
		targets = append(targets, net.Credential(m).Target())
	}
	c := startCluster(t, net, 1)
	c.stopReplicas()
	p := c.approve(c.propose(0, Draft{Revoke: targets[1:]}).must(), 1)
	c.world.Run(time.Millisecond)
	c.want(c.signers[1].Denials().Refuses(net.Directory.Target(targets[1100])), trust.ErrDenied)
	c.signers[1].node.Restart()
	c.startReplicas()
	c.await("the revocation", func() bool { return c.head().Summary.Machines == 1 })
	c.settle()
	c.submit(2, p).must()
	if c.head().Budget(0) != 16 || c.head().Budget(1) != 16 {
		t.Fatal("an approved revocation spent a budget")
	}
}

func TestARemovedSignersApprovalNoLongerCounts(t *testing.T) {
	c := newCluster(t, 5)
	target := c.enrol(0, 1)[0]
	p := c.propose(4, Draft{Revoke: []trust.Target{target}}).must()
	c.enact(retire("signer-4"), 0, 1)
	_, err := c.signers[2].Approve(p)
	c.want(err, trust.ErrWrongEpoch)
	c.check(c.gate(target))
}

func TestADiscardedProposalStaysOffTheList(t *testing.T) {
	c := newCluster(t, 4)
	p := c.propose(0, setSecret(7)).must()
	c.world.Run(time.Second)
	c.check(c.signers[1].Discard(p))
	c.stored(c.signers[1])
	c.signers[1].node.Restart()
	c.world.Run(3 * health.Round)
	if len(c.signers[1].Proposals()) != 0 || len(c.signers[2].Proposals()) != 1 {
		t.Fatal("it came back, or went from another signer")
	}
}

func TestAFloodOfProposalsCrowdsOutOnlyItsAuthors(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	honest := c.propose(1, refill("signer-1")).must()
	c.world.Run(time.Second)
	for i := range uint32(shelf.MaxCharged + 50) {
		p := trusttest.Must(s.Draft(setSecret(i)))
		c.check(p.Approve(c.net.Signers[3].Signing))
		s.ask(c.mailFrom(3, &wire.Proposed{Proposal: *p}))
	}
	if _, err := s.FindProposal(honest.ID()); err != nil || len(s.Proposals()) != shelf.MaxCharged+1 {
		t.Fatalf("%d proposals are held: %v", len(s.Proposals()), err)
	}
	c.enact(setSecret(1<<20), 0, 1)
}

func TestC18AChangeThatWouldStrandTheNetworkOrCrossACapIsRefused(t *testing.T) {
	net := trusttest.New(1, 4, func(a *trust.Authority) { a.Policy.Approvals = 4 })
	c := startCluster(t, net, 1)
	var cold []trust.Signer
	for range trust.MaxActiveSigners - 4 + 1 {
		signer := net.NewSigner()
		signer.Votes = 0
		cold = append(cold, signer)
	}
	noVotes := map[string]uint16{}
	for i := range 4 {
		noVotes[fmt.Sprint("signer-", i)] = 0
	}
	for name, edit := range map[string]proposal.Edit{
		"too few to approve": retire("signer-3").Edit,
		"nobody to seal":     {Votes: noVotes},
		"one approves alone": {Approvals: new(1)},
		"too many may lie":   {Tolerance: new(2)},
		"too many signers":   {AddSigners: cold},
		"too large a budget": {Budget: new(uint32(trust.MaxBudget + 1))},
	} {
		if err := c.propose(0, Draft{Edit: edit}).wait(); !errors.Is(err, trust.ErrBadAuthority) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if len(c.signers[0].Proposals()) > 0 {
		t.Fatal("a refused change is listed")
	}

	c.enact(Draft{Edit: proposal.Edit{AddSigners: cold[1:]}}, 0, 1, 2, 3)
	c.want(c.propose(0, Draft{Edit: proposal.Edit{AddSigners: cold[:1]}}).wait(), trust.ErrBadAuthority)
	c.enact(retire(cold[1].Name), 0, 1, 2, 3)
	if active := len(c.head().Authority().ActiveIDs()); active != trust.MaxActiveSigners-1 {
		t.Fatalf("%d signers after a removal at the cap", active)
	}
}

func TestANewSignerStartsEmptyBeforeItIsAddedAndThenVotes(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(0, 3)
	added := c.net.NewSigner()
	c.addSigner(4, kvtest.NewMemory())
	c.world.Run(5 * time.Second)
	c.enact(Draft{Edit: proposal.Edit{AddSigners: []trust.Signer{added}}}, 0, 1)
	c.signers[0].node.Crash() // so the quorum of four needs the new one
	c.enrol(4, 1)
}

func TestNoSignerApprovesASettingThatNothingEnforces(t *testing.T) {
	c := newCluster(t, 4)
	for _, edit := range []func(*trust.Change){
		func(k *trust.Change) { k.Settings.ExpireAfter = proposal.LeastIdle - 1 },
		func(k *trust.Change) { k.Settings.ExpireRate = 101 },
		func(k *trust.Change) { k.Settings.AccessRules = trust.ObjectHash([]byte("none")) },
		func(k *trust.Change) { k.Settings.SetAccess("no machine can read these") },
	} {
		p := trusttest.Must(c.signers[0].Draft(setBudget(7)))
		p.Change().Settings = c.head().Settings().Clone()
		edit(p.Change())
		_, err := c.signers[0].Approve(p)
		c.want(err, trust.ErrBadSettings)
	}
}

// Votes wait for the disk too. A stolen signer can make any number of signatures of one approval, and those must cost no write each.
func TestAFloodOfNewApprovalsCostsFewSyncs(t *testing.T) {
	c := newCluster(t, 4)
	s, seed, syncs := c.signers[0], c.net.Signers[3].Signing.Seed(), 0
	thief, p := ed25519.NewKeyFromSeed(seed[:]), trusttest.Must(s.Draft(setBudget(7)))
	s.db.SetFault(func(op kvtest.Op) error {
		if op == kvtest.OpSync {
			syncs++
		}
		return nil
	})
	for range 400 {
		signature := trusttest.Must(thief.Sign(c.net.Entropy, p.Statements()[0], &ed25519.Options{AddedRandomness: true}))
		p.Approvals = []proposal.Approval{{Signer: 3, Signatures: []trust.Signature{trust.Signature(signature)}}}
		s.ask(c.mailFrom(3, &wire.Proposed{Proposal: *p}))
	}
	c.world.Run(2 * time.Second)
	if listed := s.Proposals(); syncs > 5 || len(listed) != 1 || len(listed[0].Proposal.Approvals) != 1 {
		t.Errorf("%d syncs, and it holds %+v", syncs, listed)
	}
}
