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
	"meshlock/internal/sim/simtest"
)

func TestAServerThatAsksWithoutEndTakesNobodyElsesRoom(t *testing.T) {
	n, world := trusttest.New(1, 4), sim.NewWorld(1)
	defer world.Close()
	var router *attest.Router
	world.Add("signer", netip.AddrPort{}, trust.PublicKey{}, func(env node.Env) error {
		router = attest.NewRouter(env, attest.Config{
			Head:   func() *trust.Sight { return &n.State.Sight },
			Answer: func(q wire.Question) *wire.Attestation { return answer(n, 0, q) },
		})
		return nil
	})
	world.Run(time.Millisecond)
	liar := &countingLink{peer: n.State.Authority().Coordinators[0].Key}
	server, machine := &countingLink{peer: n.Signers[1].Sealing.Public()}, &countingLink{peer: trust.PublicKey{0xff}}
	tally := attest.NewTally(n.Entropy)
	for range 2000 {
		router.Asked(liar, &wire.AskSigners{Question: tally.NextQuestion(), Flood: true})
	}
	router.Asked(server, &wire.AskSigners{Question: tally.NextQuestion()})
	router.Asked(machine, &wire.AskSigners{Question: tally.NextQuestion(), Flood: true})
	if liar.sent != 1024 || server.sent != 1 || machine.sent != 1 {
		t.Errorf("the liar has %d answers, another server %d and a machine %d", liar.sent, server.sent, machine.sent)
	}
}

func signedBy(n *trusttest.Network, m *trusttest.Machine, q wire.Question) *wire.SignedQuestion {
	signed := &wire.SignedQuestion{Question: q, Time: uint64(q.Attempt), Asker: *n.Credential(m)}
	signed.Signature = m.Identity.Sign(signed.Statement(n.ID))
	return signed
}

// One machine's flood reaches a node by several neighbours, so the limit for each neighbour does not contain it.
// The honest question comes by one of the same neighbours.
func TestALyingMachineLeavesRoomInTheFloodForOthers(t *testing.T) {
	for _, role := range []string{"machine", "signer"} {
		n, world := trusttest.New(1, 4), sim.NewWorld(1)
		defer world.Close()
		members, onward := n.Enrol(0, "north", 2), new(countingLink)
		liar, honest := members[0], members[1]
		cfg := attest.Config{
			Verifier: n.Verifier, Head: func() *trust.Sight { return &n.State.Sight },
			Onward: func(node.Link, bool) []node.Link { return []node.Link{onward} },
		}
		if role == "signer" {
			cfg.Answer = func(q wire.Question) *wire.Attestation { return answer(n, 0, q) }
		}
		var router *attest.Router
		world.Add(role, netip.AddrPort{}, trust.PublicKey{}, func(env node.Env) error {
			router = attest.NewRouter(env, cfg)
			return nil
		})
		world.Run(time.Millisecond)
		neighbour, direct := &countingLink{peer: trust.PublicKey{0xff}}, &countingLink{peer: liar.Identity.Public()}
		lies, tally := attest.NewTally(n.Entropy), attest.NewTally(n.Entropy)
		var recorded []*wire.SignedQuestion
		for i := range 10 {
			recorded = append(recorded, signedBy(n, honest, tally.NextQuestion()))
			router.AskedSigned(neighbour, recorded[i])
			world.Run(time.Minute)
		}
		question := signedBy(n, honest, tally.NextQuestion())
		router.Asked(direct, &wire.AskSigners{Question: question.Question, Flood: true})
		for i := range 100 {
			forged, stranger := signedBy(n, liar, lies.NextQuestion()), signedBy(n, liar, lies.NextQuestion())
			key := trust.GenerateKey(n.Entropy)
			forged.Asker, stranger.Asker.Identity, stranger.Signature = question.Asker, key.Public(), key.Sign(stranger.Statement(n.ID))
			for _, m := range []*wire.SignedQuestion{recorded[i%len(recorded)], forged, stranger} {
				router.AskedSigned(direct, m)
			}
			for _, link := range []node.Link{neighbour, direct} {
				router.Asked(link, &wire.AskSigners{Question: lies.NextQuestion(), Flood: true})
				router.AskedSigned(link, signedBy(n, liar, lies.NextQuestion()))
			}
		}
		if onward.sent > len(recorded)+64+2 {
			t.Errorf("the %s has passed on %d questions", role, onward.sent)
		}
		before := neighbour.sent
		if router.AskedSigned(neighbour, question); role == "machine" {
			router.Answered(answer(n, 0, question.Question))
		}
		if neighbour.sent != before+1 {
			t.Errorf("the %s gives %d answers to the honest question", role, neighbour.sent-before)
		}
	}
}

// This is an expected failure. Each member has two of the 32 places for signed questions.
func TestSixteenLyingMachinesLeaveRoomInTheFloodForOthers(t *testing.T) {
	n, world := trusttest.New(1, 4), sim.NewWorld(1)
	defer world.Close()
	members, neighbour, onward := n.Enrol(0, "north", 17), new(countingLink), new(countingLink)
	var router *attest.Router
	world.Add("machine", netip.AddrPort{}, trust.PublicKey{}, func(env node.Env) error {
		router = attest.NewRouter(env, attest.Config{
			Verifier: n.Verifier, Head: func() *trust.Sight { return &n.State.Sight },
			Onward: func(node.Link, bool) []node.Link { return []node.Link{onward} },
		})
		return nil
	})
	world.Run(time.Millisecond)
	questions := attest.NewTally(n.Entropy)
	for range 3 {
		for _, liar := range members[1:] {
			router.AskedSigned(neighbour, signedBy(n, liar, questions.NextQuestion()))
		}
	}
	before := onward.sent
	router.AskedSigned(neighbour, signedBy(n, members[0], questions.NextQuestion()))
	simtest.ExpectFault(t, onward.sent == before, "the honest question is not passed on")
}
