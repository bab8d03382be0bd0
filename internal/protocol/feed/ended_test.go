package feed_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A listener follows a node and pulls nothing, as a machine that has been ended is refused every pull.
type listener struct{ height uint64 }

func (*listener) Opened(node.Link)        {}
func (*listener) Closed(node.Link, error) {}
func (l *listener) Received(_ node.Link, message wire.Message) {
	if m, is := message.(*wire.Blocks); is {
		l.height = m.Blocks[len(m.Blocks)-1].Header.Height
	}
}

// A node that catches up keeps only the last seal, so it cannot prove the end.
func TestARevokedMachineGetsNoBlockAfterTheOneThatEndsIt(t *testing.T) {
	for name, hasSeal := range map[string]bool{"from a node with its seal": true, "from one that catches up": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			source := w.source()
			mark := source.Feed.SyncSummary()
			w.rotate(1)
			w.Commit(w.Revoke(0, w.machines[1]))
			end := w.State.Height()
			if hasSeal {
				w.offer(source)
			}
			member, revoked := new(listener), new(listener)
			for i, l := range []*listener{member, revoked} {
				w.Add(fmt.Sprint("follower-", i), netip.AddrPort{}, w.machines[i].Identity.Public(), func(env node.Env) error {
					link := env.Dial(source.Address().String(), trust.PublicKey{}, l)
					node.Send(link, &wire.Upgraded{})
					node.Send(link, &wire.Have{SyncSummary: mark, Follow: 1})
					return nil
				})
			}
			w.Run(3 * time.Second)

			w.rotate(3)
			if err := source.Feed.Offer(w.Blocks[source.Height():]); err != nil {
				t.Fatal(err)
			}
			w.Run(3 * time.Second)
			if member.height != w.State.Height() || revoked.height > end || hasSeal && revoked.height != end {
				t.Errorf("a member was sent height %d of %d, and the machine that height %d revokes was sent %d", member.height, w.State.Height(), end, revoked.height)
			}
		})
	}
}
