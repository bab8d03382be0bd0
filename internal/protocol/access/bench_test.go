package access_test

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/access/accesstest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A bare Env and link do nothing, which leaves the guard's own work.
type bareEnv struct {
	node.Env
	door node.Handler
}

func (e *bareEnv) Accept(h node.Handler) { e.door = h }
func (*bareEnv) Post(f func())           { f() }

type bareLink struct {
	node.Link
	key     trust.PublicKey
	handler node.Handler
	sent    int
}

func (l *bareLink) Peer() trust.PublicKey { return l.key }
func (l *bareLink) Handle(h node.Handler) { l.handler = h }
func (l *bareLink) Send(wire.Frame)       { l.sent++ }

type keeper struct {
	accesstest.Snoop
	links []node.Link
}

func (k *keeper) Opened(link node.Link) { k.links = append(k.links, link) }

// BenchmarkWave is the cost of a new head and one frame to each of 40,000 readers.
func BenchmarkWave(b *testing.B) {
	network := trusttest.New(1, 4)
	network.Verifier = nil
	machines := network.Enrol(0, "depot", 40_000)
	env, role := new(bareEnv), new(keeper)
	guard := access.New(env, new(trust.Verifier), access.Config{Head: func() *trust.Sight { return &network.State.Sight }})
	guard.Accept(role)
	var last *bareLink
	for _, m := range machines {
		last = &bareLink{key: m.Identity.Public()}
		env.door.Opened(last)
		last.handler.Received(last, &wire.Introduce{Credentials: []trust.Credential{*network.Credential(m)}})
	}
	frame := wire.Encode(&wire.Blocks{})
	for b.Loop() {
		guard.Review()
		for _, link := range role.links {
			link.Send(frame)
		}
	}
	if last.sent == 0 {
		b.Fatal("a reader got nothing")
	}
}
