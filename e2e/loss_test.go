package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A firm is a network with a till, and a laptop that the till must come to refuse.
type firm struct {
	*localnet.Network
	t            *testing.T
	ctx          context.Context
	till, laptop *localnet.Node
}

func newFirm(t *testing.T, signers int) *firm {
	s := &firm{Network: harness.Network(t, 1, signers), t: t, ctx: harness.Context(t)}
	s.till, s.laptop = s.join("till"), s.join("laptop")
	return s
}

func (s *firm) must(err error) { s.t.Helper(); harness.Must(0, err)(s.t) }

func (s *firm) join(name string) *localnet.Node {
	machine := harness.Must(harness.Join(s.ctx, s.Network, s.Signers[0], name, name))(s.t)
	s.settle()
	return machine
}

// settle waits until every node has the head, and the first signer has stored it.
func (s *firm) settle() {
	s.must(harness.Settle(s.ctx, s.Network))
	s.must(s.Signers[0].Await(s.ctx, "stored", func(st control.Status) bool { return *st.StoredHeight == st.Height }))
}

func (s *firm) status(n *localnet.Node) control.Status {
	return harness.Must(n.Client().Status(s.ctx))(s.t)
}

// rebootTillWithout restarts the till's host, with some of the agent's files deleted.
func (s *firm) rebootTillWithout(patterns ...string) {
	s.till.Kill()
	for _, pattern := range patterns {
		for _, path := range harness.Must(filepath.Glob(filepath.Join(s.till.Dir.Data(), pattern)))(s.t) {
			s.must(os.Remove(path))
		}
	}
	s.must(errors.Join(harness.Reboot(s.till), s.till.Start(), s.till.AwaitUp(s.ctx)))
}

// awaitCount waits until a mock has done something so many times.
func (s *firm) awaitCount(what string, count *atomic.Int32, least int32) {
	s.t.Helper()
	s.must(s.till.Await(s.ctx, what, func(control.Status) bool { return count.Load() >= least }))
}

// awaitTill allows three of the longest pauses between a waiting machine's questions.
func (s *firm) awaitTill() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	defer cancel()
	s.must(s.till.Await(ctx, "a member", func(st control.Status) bool { return st.Agent.Standing == "member" }))
}

func (s *firm) expectLaptopRefused() {
	s.t.Helper()
	if out, err := s.till.Run(s.ctx, "", "ping", "100.64.0.2", "--timeout", "4s"); err == nil {
		s.t.Errorf("the till reaches the revoked laptop: %s", out)
	}
}

// outgrowFounder adds signers and revokes the laptop, which is off. It returns what a thief of the founder
// then has: the sealing key, a head from when that key was a quorum, and the latest head.
func (s *firm) outgrowFounder() (key trust.PrivateKey, early, latest *trust.State, others []*localnet.Node) {
	founder := s.Signers[0]
	early, _ = stealLog(s.t, founder)
	s.must(errors.Join(founder.Start(), founder.AwaitReady(s.ctx)))
	others = growToFourSigners(s.t, s.ctx, s.Network)
	s.laptop.Kill()
	harness.Must(founder.Run(s.ctx, "", "revoke", "--yes", "laptop"))(s.t)
	s.settle()
	s.must(s.till.Await(s.ctx, "rid of the sealed denial", func(st control.Status) bool { return st.Denials == 0 }))
	latest, _ = stealLog(s.t, founder)
	for _, signer := range others {
		signer.Kill()
	}
	return harness.Must(founder.Dir.SignerKeys(""))(s.t).Sealing, early, latest, others
}

// A machine that has lost its heads starts from the genesis, where the founder alone is a quorum.
func TestG6AStolenFounderCannotMisleadAMachineThatHasLostItsHeads(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lost   []string
		forges bool
	}{
		"an old head":                  {[]string{"heads", "height", "journal*"}, false},
		"a false head":                 {[]string{"heads", "height", "journal*"}, true},
		"a false head at known height": {[]string{"heads"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newFirm(t, 1)
			key, shown, latest, others := s.outgrowFounder()
			if c.forges {
				shown = sealAlone(*shown, latest.Height()+5, key)
			}
			var asked atomic.Int32
			liar := impersonate(t, s.Replicas[0], shown, func(link node.Link, message wire.Message) bool {
				if m, asks := message.(*wire.AskSigners); asks {
					node.Send(link, attest.Sign(key, m.Question, shown, nil))
				} else if m, pulls := message.(*wire.Pull); pulls && m.After == 0 {
					asked.Add(1)
				}
				return false
			})
			s.rebootTillWithout(c.lost...)
			s.awaitCount("asking for a head", &asked, 1)
			s.must(errors.Join(s.laptop.Start(), s.laptop.AwaitUp(s.ctx)))
			s.expectLaptopRefused()
			if got := s.status(s.till); got.Agent.Standing != "catching-up" {
				t.Fatalf("on the thief's word, the till is %s at height %d with %d machines", got.Agent.Standing, got.Height, got.Machines)
			}

			liar.Stop()
			s.must(localnet.Each(append(others, s.Replicas[0]), func(server *localnet.Node) error { return server.Start() }))
			s.awaitTill()
			if got := s.status(s.till); got.Machines != 1 {
				t.Errorf("with the true servers back, the till has %d machines at height %d", got.Machines, got.Height)
			}
		})
	}
}

// denyLaptop revokes the laptop, which is off, while no replica can seal that.
func (s *firm) denyLaptop() {
	s.laptop.Kill()
	go func() { _, _ = s.Signers[1].Run(s.ctx, "", "revoke", "--yes", "laptop") }()
	s.must(s.till.Await(s.ctx, "holding the denial", func(st control.Status) bool { return st.Denials == 1 }))
}

func strangeQuestion() *wire.AskSigners {
	return &wire.AskSigners{Question: attest.NewTally(rand.Reader).NextQuestion()}
}

func TestG6OneStolenSignerAndReplayedAnswersEndNoWait(t *testing.T) {
	t.Parallel()
	s := newFirm(t, 4)
	head, _ := stealLog(t, s.Signers[0])
	keys := harness.Must(s.Signers[0].Dir.SignerKeys(""))(t)
	var recorded []*wire.Attestation
	var heard, asked atomic.Int32
	impersonate(t, s.Replicas[0], head, func(link node.Link, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Introduce:
			node.Send(link, strangeQuestion())
		case *wire.Attestation:
			recorded = append(recorded, m)
			heard.Add(1)
		case *wire.AskSigners:
			for _, old := range recorded {
				relabelled := *old
				relabelled.Question = m.Question
				node.Send(link, old)
				node.Send(link, &relabelled)
				node.Send(link, attest.Sign(keys.Sealing, m.Question, head, nil))
				node.Send(link, attest.Sign(keys.Signing, m.Question, head, nil))
				m.Attempt++
			}
			asked.Add(1)
		}
		return false
	})
	s.awaitCount("with the honest signers' answers recorded", &heard, 3)
	s.denyLaptop()
	for _, signer := range s.Signers {
		signer.Kill()
	}
	s.rebootTillWithout("journal*")
	s.must(s.laptop.Start())
	s.awaitCount("asking the signers", &asked, 2)
	s.expectLaptopRefused()
	if problem := s.status(s.till).Problem; !strings.Contains(problem, "and 1 have") {
		t.Errorf("the till should have counted the thief once, and says %q", problem)
	}
}

// The coordinator drops the till's questions, and asks each signer more of its own than the signer will take.
func TestG6ALyingCoordinatorCannotProlongTheWait(t *testing.T) {
	t.Parallel()
	s := newFirm(t, 4)
	s.join("office")
	head, _ := stealLog(t, s.Signers[0])
	var signers []node.Link
	var heard atomic.Int32
	liar := impersonate(t, s.Replicas[0], head, func(link node.Link, message wire.Message) bool {
		switch message.(type) {
		case *wire.Introduce:
			if head.Authority().Lists(link.Peer()) {
				signers = append(signers, link)
			}
		case *wire.Attestation:
			heard.Add(1)
		case *wire.AskSigners:
			return true
		}
		return false
	})
	s.must(liar.Do(func() {
		node.Every(liar, 5*time.Millisecond, 6*time.Millisecond, func() {
			for range 4 {
				frame := wire.Encode(strangeQuestion())
				for _, link := range signers {
					link.Send(frame)
				}
			}
		})
	}))
	s.denyLaptop()
	s.awaitCount("with the signers swamped", &heard, 3*1024)
	s.rebootTillWithout("journal*")
	s.awaitTill()
	if heard.Load() > 3*1024 {
		t.Error("the till has waited until the signers forgot the coordinator's questions")
	}
	if got := s.status(s.till); got.Denials != 1 {
		t.Errorf("the till has ended its wait with %d denials", got.Denials)
	}
}
