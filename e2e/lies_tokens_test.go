package e2e

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/protocol/wire"
)

// must runs a command that has to exit with 0.
func (s *siege) must(node string, args ...string) string {
	s.t.Helper()
	return string(harness.Must(s.Find(node).Run(s.ctx, "", append(args, "--yes")...))(s.t))
}

// exits runs a command that has to fail with a code, and returns all that it printed.
func (s *siege) exits(code int, node string, args ...string) string {
	s.t.Helper()
	out, err := s.Find(node).Run(s.ctx, "", append(args, "--yes", "--timeout", "2s")...)
	failure, failed := errors.AsType[*localnet.Failure](err)
	if !failed || failure.Code != code {
		s.t.Fatalf("%v on %s did not exit with %d: %v\n%s", args, node, code, err, out)
	}
	return string(out) + failure.Stderr
}

// propose returns the ID of a new proposal.
func (s *siege) propose(signer string, args ...string) string {
	s.t.Helper()
	said := s.say(signer, append(args, "--yes")...)
	id := regexp.MustCompile(`Proposal (\w+)`).FindStringSubmatch(said)
	if id == nil {
		s.t.Fatal(said)
	}
	return id[1]
}

func (s *siege) startReady(names ...string) {
	s.start(names...)
	for _, name := range names {
		harness.Must(0, s.Find(name).AwaitReady(s.ctx))(s.t)
	}
}

// image copies a node's directory. The result kills the node and puts the copy back.
func (s *siege) image(name string) (rollBack func()) {
	node, copied := s.Find(name), s.t.TempDir()+"/image"
	harness.Must(0, node.Freeze())(s.t)
	harness.Must(0, exec.Command("cp", "-a", string(node.Dir), copied).Run())(s.t)
	harness.Must(0, node.Signal(syscall.SIGCONT))(s.t)
	return func() {
		node.Kill()
		harness.Must(0, errors.Join(os.RemoveAll(string(node.Dir)), os.Rename(copied, string(node.Dir))))(s.t)
	}
}

// joinWith starts a new machine, and gives the outcome of its join.
func (s *siege) joinWith(token, name string) <-chan error {
	node, outcome := s.NewNode(home.Agent, name), make(chan error, 1)
	s.start(name)
	go func() {
		_, err := node.Run(s.ctx, token, "join", "--name", name, "--timeout", "5m") // it waits through a whole recovery
		outcome <- err
	}()
	return outcome
}

func (s *siege) wantWithdrawn(outcome <-chan error) {
	s.t.Helper()
	if err := <-outcome; err == nil || !strings.Contains(err.Error(), "withdrawn") {
		s.t.Errorf("got %v, want a refusal because of the withdrawal", err)
	}
}

func TestG2NoCommandSucceedsOnAReceiptForWhatIsNotSealed(t *testing.T) {
	s := newSiege(t, "laptop")
	f := s.lie()
	token := harness.Must(localnet.Ask[control.Token](s.ctx, s.Signers[0], "token", "create", "--depot", "leeds"))(t)
	id := s.propose("signer1", "policy", "set", "--budget", "3")

	// The receipt refers to the last proof on the link, which is the true one of the token's block.
	f.hold(func(p passage) bool {
		m, submitted := p.message.(*wire.Submit)
		if submitted {
			passage{p.line, false, &wire.Receipt{Tag: m.Tag}}.send()
			passage{p.line, false, &wire.Saved{Tag: m.Tag, Height: 1}}.send()
		}
		return submitted || carriesDenial(p)
	})
	for _, command := range [][]string{
		{"token", "create"}, {"token", "withdraw", token.ID.String()}, {"depot", "close", "leeds"}, {"proposal", "discard", id}, {"revoke", "laptop"},
	} {
		s.exits(5, "signer1", command...)
	}
	if !f.holding(submits(trust.KindCancel)) || !f.holding(submits(trust.KindClosure)) {
		t.Error("the commands failed before they were lied to")
	}
}

func TestG2ASignerThatIsShownAnOldHeadUndoesNothing(t *testing.T) {
	s := newSiege(t)
	s.startReady("signer4")
	f := s.lie()
	leaked := harness.Must(s.Token(s.ctx, "--depot", "leeds", "--label", "leaked"))(t)
	rollBack := s.image("signer1")
	s.must("signer1", "token", "withdraw", "leaked")
	unseen := harness.Must(localnet.Ask[control.Token](s.ctx, s.Signers[1], "token", "create", "--depot", "york"))(t)

	rollBack()
	f.hold(advances("signer1"))
	s.start("signer1")
	joined := s.joinWith(leaked, "intruder")
	s.exits(5, "signer1", "token", "list")
	s.exits(5, "signer1", "token", "withdraw", "--depot", "york") // it would miss the token that it has not seen
	f.relent()
	s.wantWithdrawn(joined)
	s.must("signer1", "token", "withdraw", "--depot", "york")
	s.wantWithdrawn(s.joinWith(unseen.Secret, "late"))
}

func TestG1WhatTheCoordinatorDelaysOrRepeatsRevivesNoTokenAndEndsNoLaterOne(t *testing.T) {
	s := newSiege(t)
	s.startReady("signer4")
	s.kill("signer1")
	harness.Must(0, errors.Join(s.Signers[0].Start("--permit-listen", s.Signers[0].At(7430)), s.Signers[0].AwaitReady(s.ctx)))(t)
	f := s.lie()
	permit := s.must("signer1", "permit", "create", "pipeline")
	key := harness.Must(localnet.Ask[control.Permits](s.ctx, s.Signers[0], "permit", "list"))(t).Permits[0].Key
	early := harness.Must(s.Token(s.ctx, "--depot", "leeds"))(t)
	s.must("signer1", "token", "create", "--depot", "york")

	// An admission, a fetch and a closure are all signed, and then wait while another signer ends the first two.
	f.hold(func(p passage) bool { return submits()(p) && p.name != "signer2" })
	joined, fetched := s.joinWith(early, "intruder"), make(chan error, 1)
	s.await("the admission is signed", func() bool { return f.holding(submits(trust.KindAdmit)) })
	s.exits(5, "signer3", "token", "withdraw", "--depot", "leeds")
	go func() {
		_, err := s.Run(s.ctx, permit, "token", "fetch", "--permit", "-")
		fetched <- err
	}()
	s.await("all three are signed", func() bool { return f.holding(submits(trust.KindTokens)) && f.holding(submits(trust.KindClosure)) })
	s.must("signer2", "permit", "withdraw", key.String())
	s.must("signer2", "depot", "close", "leeds")
	later := harness.Must(localnet.Ask[control.Token](s.ctx, s.Signers[1], "token", "create", "--depot", "leeds"))(t)

	f.relent()
	s.wantWithdrawn(joined)
	s.wantWithdrawn(fetched)
	f.repeat(submits())
	s.must("signer3", "token", "withdraw", "--depot", "york") // this is sealed after that signer's late closure
	if err := <-s.joinWith(later.Secret, "till"); err != nil {
		t.Errorf("a later token has ended: %v", err)
	}
}

func TestG2AChangeCannotRestOnADiscardThatTheCoordinatorHides(t *testing.T) {
	s := newSiege(t)
	s.startReady("signer4")
	f := s.lie()
	id := s.propose("signer1", "policy", "set", "--budget", "3")
	s.await("signer2 has the proposal", func() bool { return strings.Contains(s.say("signer2", "proposal", "list"), id) })
	f.hold(advances("signer2"))
	s.must("signer1", "proposal", "discard", id)
	s.exits(5, "signer2", "approve", id)
	f.relent()
	if f.repeat(submits(trust.KindChange)) == 0 || f.repeat(carriesProposal) == 0 {
		t.Fatal("signer2 did not complete the change")
	}
	s.must("signer2", "token", "create")
	if budget := s.status(s.replica).Authority.Budget; budget != 2 {
		t.Errorf("the budget is %d", budget)
	}
}

func TestG2ADiscardEndsAnApprovalThatAnOldDiskHasForgotten(t *testing.T) {
	t.Parallel()
	s := &siege{t: t, ctx: harness.Context(t), Network: harness.Network(t, 1, 7)} // a change takes three approvals
	s.replica = s.Replicas[0]
	budget := s.status(s.replica).Authority.Budget
	id := s.propose("signer2", "policy", "set", "--budget", "3")
	s.await("signer1 has the proposal", func() bool { return strings.Contains(s.say("signer1", "proposal", "list"), id) })
	s.must("signer1", "token", "create") // its vote puts the proposal on its disk
	rollBack := s.image("signer1")
	s.say("signer1", "approve", id, "--yes")
	file := s.must("signer1", "proposal", "export", id)

	f := s.lie()
	f.hold(carriesProposal)
	rollBack()
	s.startReady("signer1")
	s.must("signer1", "proposal", "discard", id)
	harness.Must(0, harness.Settle(s.ctx, s.Network))(t)
	out, err := s.Signers[2].Run(s.ctx, file, "approve", "--yes", "-")
	if s.status(s.replica).Authority.Budget != budget {
		t.Errorf("the change was sealed on signer1's approval: %s %v", out, err)
	}
}

func TestG1NoSubmissionFromBeforeARecoveryAdmitsAMachineAfterIt(t *testing.T) {
	s := newSiege(t, "a")
	f := s.lie()
	token := harness.Must(localnet.Ask[control.Token](s.ctx, s.Signers[2], "token", "create", "--depot", "york"))(t)
	f.hold(func(p passage) bool { return submits(trust.KindAdmit)(p) && p.name == "signer3" })
	joined := s.joinWith(token.Secret, "intruder")
	var admission trust.Update
	s.await("the admission is signed", func() bool {
		return f.holding(func(p passage) bool {
			admission = p.message.(*wire.Submit).Update
			return true
		})
	})
	s.recoverFromImages([]string{"a"}, []string{"off"})

	genesis := harness.Must(s.replica.Dir.Genesis())(t)
	state := harness.Must(trust.Begin(genesis.Header.Hash(), genesis, nil))(t)
	f.relent()
	if err := submit(s.ctx, state, harness.Must(s.replica.Dir.ReplicaKey())(t), &admission); !errors.Is(err, trust.ErrNumberUsed) {
		t.Errorf("got %v, want the admission to be void", err)
	}
	s.wantWithdrawn(joined)
}
