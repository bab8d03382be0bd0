package access_test

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

type diallingEnv struct {
	bareEnv
	last *bareLink
}

func (e *diallingEnv) Dial(_ string, _ trust.PublicKey, h node.Handler) node.Link {
	e.last = &bareLink{handler: h}
	return e.last
}

// A host finishes the handshake of a link that is closed with anything queued.
func TestADialQueuesNothingUntilItIsUsedOrOpen(t *testing.T) {
	network, env := trusttest.New(1, 4), new(diallingEnv)
	guard := access.New(env, network.Verifier, access.Config{Head: func() *trust.Sight { return &network.State.Sight }})
	guard.Dial("127.0.0.1:1", trust.PublicKey{}, new(keeper))
	if env.last.sent != 0 {
		t.Error("hanging up would not end the dial")
	}
	env.last.handler.Opened(env.last)
	if env.last.sent != 1 {
		t.Errorf("an open link has had %d introductions", env.last.sent)
	}

	node.Send(guard.Dial("127.0.0.1:1", trust.PublicKey{}, new(keeper)), &wire.Have{})
	if env.last.sent != 2 {
		t.Error("the first frame has no introduction before it")
	}
}
