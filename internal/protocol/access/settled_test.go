package access_test

import (
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
)

// The page comes, and the caller speaks, before the guard's posted review has run.
func TestAReaderThatANewPageProvesStaysOneUntilTheGuardHasSettled(t *testing.T) {
	network := trusttest.New(1, 4)
	head := &network.State.Sight
	caller := network.Enrol(0, "depot", 3*roster.PageSlots)[2*roster.PageSlots]
	learn := func(slot uint32) {
		front := feed.FrontOf(&network.State.Sight, &wire.AskFront{Wants: roster.Wants([]uint32{slot})})
		head = trusttest.Must(head.Learn(network.Verifier, &trust.Evidence{Checkpoints: front.Checkpoints, Proof: front.Proof}))
	}
	env, role := new(bareEnv), new(keeper)
	guard := access.New(env, network.Verifier, access.Config{Head: func() *trust.Sight { return head }})
	guard.Accept(role)
	learn(0)
	guard.Review()

	link := &bareLink{key: caller.Identity.Public()}
	env.door.Opened(link)
	learn(network.Credential(caller).Slot)
	link.handler.Received(link, &wire.Introduce{Credentials: []trust.Credential{*network.Credential(caller)}})
	role.links[0].Send(wire.Encode(&wire.Blocks{}))
	guard.Review()
	if link.sent != 1 {
		t.Errorf("the reader was sent %d frames", link.sent)
	}
}

// getsWave reports whether a reader is sent a wave that ends it, and has some later blocks.
func getsWave(network *trusttest.Network, key trust.PublicKey, end trust.Update, later int) bool {
	head := new(network.State.Sight)
	env, role := new(bareEnv), new(keeper)
	guard := access.New(env, network.Verifier, access.Config{Head: func() *trust.Sight { return head }})
	guard.Accept(role)
	guard.Review()
	link := &bareLink{key: key}
	env.door.Opened(link)
	link.handler.Received(link, &wire.Introduce{})

	network.Commit(end)
	for range later {
		network.Enrol(0, "depot", 1)
	}
	head = new(network.State.Sight)
	role.links[0].Send(wire.Encode(&wire.Blocks{}))
	return link.sent > 0
}

func TestARetiredSignerGetsNoBlockAfterTheOneThatEndsIt(t *testing.T) {
	for later, want := range []bool{true, false} {
		network := trusttest.New(1, 5)
		key := network.State.Authority().Signers[4].SealingKey
		if got := getsWave(network, key, network.Remove(4, 0, 0, false), later); got != want {
			t.Errorf("with %d later blocks, it got the wave: %t", later, got)
		}
	}
}
