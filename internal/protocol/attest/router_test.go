package attest_test

import (
	"flag"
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

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// One machine's flood reaches a node by several neighbours, so the limit for each neighbour does not contain it.
func TestALyingMachineLeavesRoomInTheFloodForOthers(t *testing.T) {
	n, world := trusttest.New(1, 4), sim.NewWorld(1)
	defer world.Close()
	onward := new(countingLink)
	var router *attest.Router
	world.Add("machine", netip.AddrPort{}, trust.PublicKey{}, func(env node.Env) error {
		router = attest.NewRouter(env, attest.Config{
			Head:   func() *trust.Sight { return &n.State.Sight },
			Onward: func(node.Link, bool) []node.Link { return []node.Link{onward} },
		})
		return nil
	})
	world.Run(time.Millisecond)
	tally := attest.NewTally(n.Entropy)
	for i := range 100 {
		router.Asked(&countingLink{peer: trust.PublicKey{0xff, byte(i % 2)}}, &wire.AskSigners{Question: tally.NextQuestion(), Flood: true})
	}
	before := onward.sent
	router.Asked(&countingLink{peer: trust.PublicKey{0xff, 2}}, &wire.AskSigners{Question: tally.NextQuestion(), Flood: true})
	const fault = "an honest machine's question is dropped"
	switch {
	case onward.sent > before:
		t.Log("open, but passed: see docs/known-issues.md")
	case *knownMisses:
		t.Error(fault)
	default:
		t.Log("expected failure:", fault)
	}
}
