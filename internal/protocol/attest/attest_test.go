package attest_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func nobody(trust.SignerID) bool { return false }

func answer(n *trusttest.Network, signer int, q wire.Question, denials ...trust.Denial) *wire.Attestation {
	return attest.Sign(n.Signers[signer].Sealing, q, n.State, denials)
}

func TestItTakesAnHonestSignerOfEveryQuorumAndTwoIfThereAreTwo(t *testing.T) {
	for signers, needed := range map[int]int{1: 1, 2: 2, 3: 2, 4: 3, 5: 3, 7: 5, 12: 8} {
		n := trusttest.New(1, signers)
		tally := attest.NewTally(n.Entropy)
		for i := range needed {
			for range 2 { // the same signer twice counts once
				tally.Add(n.Verifier, &n.State.Sight, answer(n, i, tally.NextQuestion()))
			}
			if count, enough := tally.Count(&n.State.Sight, nobody); count != i+1 || enough != (i+1 == needed) {
				t.Errorf("with %d of %d signers it counts %d, and enough is %t", i+1, signers, count, enough)
			}
		}
	}
}

func TestOnlyAFreshAndWholeAnswerCounts(t *testing.T) {
	n := trusttest.New(1, 4)
	denial := n.Deny(0, n.Credential(n.Enrol(0, "north", 1)[0]).Target())
	tally := attest.NewTally(n.Entropy)
	q, earlier := tally.NextQuestion(), attest.NewTally(n.Entropy).NextQuestion()
	for name, spoil := range map[string]func(*wire.Attestation){
		"for another nonce":  func(m *wire.Attestation) { *m = *answer(n, 0, earlier) },
		"relabelled":         func(m *wire.Attestation) { *m = *answer(n, 0, earlier); m.Question = q },
		"without its denial": func(m *wire.Attestation) { m.Denials = nil },
		"with a lower head":  func(m *wire.Attestation) { m.Head.Last-- },
		"on another branch":  func(m *wire.Attestation) { m.Head.Run[0]++ },
		"by a stranger":      func(m *wire.Attestation) { *m = *attest.Sign(trust.GenerateKey(n.Entropy), q, n.State, nil) },
	} {
		m := answer(n, 0, q, denial)
		if spoil(m); tally.Add(n.Verifier, &n.State.Sight, m) {
			t.Errorf("it takes an answer that is %s", name)
		}
	}
}

func TestAnAnswerCountsOnlyAtItsHeightAndWhileItsSignerDoes(t *testing.T) {
	n := trusttest.New(1, 4)
	old := n.State
	denial := n.Deny(0, n.Credential(n.Enrol(0, "north", 1)[0]).Target())
	tally := attest.NewTally(n.Entropy)
	for signer := range 3 {
		tally.Add(n.Verifier, &old.Sight, answer(n, signer, tally.NextQuestion(), denial))
	}
	if _, enough := tally.Count(&old.Sight, nobody); enough || len(tally.TakeDenials(&old.Sight)) > 0 {
		t.Error("answers count below their height")
	}
	if _, enough := tally.Count(&n.State.Sight, nobody); !enough || len(tally.TakeDenials(&n.State.Sight)) != 3 {
		t.Error("answers do not count at their height")
	}
	if _, enough := tally.Count(&n.State.Sight, func(id trust.SignerID) bool { return id == 1 }); enough {
		t.Error("a suspended signer counts")
	}
	n.Commit(n.Remove(1, 0, 0, true))
	if count, _ := tally.Count(&n.State.Sight, nobody); count != 2 {
		t.Error("a removed signer counts")
	}
}

func TestAnAnswerFromAnotherBranchGivesWayToOneThatCounts(t *testing.T) {
	for lostBlocks := range 4 { // the lost head is lower, as high, or higher
		live, lost := trusttest.New(1, 4), trusttest.New(1, 4)
		live.BeginRun("restored")
		live.Commit()
		lost.BeginRun("lost")
		for range lostBlocks {
			lost.Commit()
		}
		tally := attest.NewTally(live.Entropy)
		for _, from := range []*trusttest.Network{lost, live} {
			for signer := range 3 {
				tally.Add(live.Verifier, &live.State.Sight, answer(from, signer, tally.NextQuestion()))
			}
			if _, enough := tally.Count(&live.State.Sight, nobody); enough != (from == live) {
				t.Errorf("answers from height %d, on the machine's branch: %t; enough: %t", from.State.Height(), from == live, enough)
			}
		}
		if tally.Add(live.Verifier, &live.State.Sight, answer(lost, 0, tally.NextQuestion())) {
			t.Error("an answer that counts gives way to one that does not")
		}
	}
}

// A countingLink counts the frames that are sent on it.
type countingLink struct {
	node.Link
	peer trust.PublicKey
	sent int
}

func (l *countingLink) Peer() trust.PublicKey { return l.peer }
func (l *countingLink) Backlog() int          { return 0 }
func (l *countingLink) Send(wire.Frame)       { l.sent++ }

func TestARouterPassesEachTrueAnswerBackOnceAndLimitsEachAsker(t *testing.T) {
	n, world := trusttest.New(1, 4), sim.NewWorld(1)
	defer world.Close()
	asker, other, onward := &countingLink{peer: trust.PublicKey{1}}, &countingLink{peer: trust.PublicKey{2}}, new(countingLink)
	var router *attest.Router
	world.Add("relay", netip.AddrPort{}, trust.PublicKey{}, func(env node.Env) error {
		router = attest.NewRouter(env, attest.Config{
			Verifier: n.Verifier, Head: func() *trust.Sight { return &n.State.Sight },
			Onward: func(node.Link, bool) []node.Link { return []node.Link{onward} },
		})
		return nil
	})
	world.Run(time.Millisecond)
	tally := attest.NewTally(n.Entropy)
	q := tally.NextQuestion()
	router.Asked(asker, &wire.AskSigners{Question: q})
	router.Asked(other, &wire.AskSigners{Question: q})
	forged := answer(n, 0, q)
	forged.Head.Last++
	for _, m := range []*wire.Attestation{forged, answer(n, 0, q), answer(n, 0, q), answer(n, 1, q), answer(n, 2, tally.NextQuestion())} {
		router.Answered(m)
	}
	if onward.sent != 1 || asker.sent != 2 || other.sent != 0 {
		t.Fatalf("%d questions went on, and %d and %d answers back", onward.sent, asker.sent, other.sent)
	}

	for range 1000 {
		router.Asked(asker, &wire.AskSigners{Question: tally.NextQuestion(), Flood: true})
	}
	passed := onward.sent
	router.Asked(other, &wire.AskSigners{Question: tally.NextQuestion(), Flood: true})
	world.Run(time.Minute)
	router.Asked(asker, &wire.AskSigners{Question: tally.NextQuestion(), Flood: true})
	if passed > 32 || onward.sent != passed+2 {
		t.Errorf("of a flood %d went on, and then %d of two others", passed, onward.sent-passed)
	}
}
