package relay_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A wholeSender answers as 0.7.0 does, which knows nothing of parts.
type wholeSender struct{ *feedtest.Node }

func (s wholeSender) Received(link node.Link, message wire.Message) {
	if _, asksForParts := message.(*wire.Allow); !asksForParts {
		s.Node.Received(link, message)
	}
}

func TestSecondSourcesThatSendWholeDoNotFillAThinLine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, line := layOut(t, seed, []depot{{size: 5}}, false), &sim.Uplink{BytesPerSecond: 12_000}
			for _, replica := range f.replicas {
				replica.Restart()
				replica.Env().Accept(wholeSender{replica})
			}
			for _, m := range f.machines {
				m.Uplink = line
			}
			f.Run(20 * time.Second)
			f.admitElsewhere(1500)
			f.expectHead("beside replicas of 0.7.0", f.machines, time.Minute)
		})
	}
}
