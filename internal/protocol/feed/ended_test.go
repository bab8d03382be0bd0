package feed_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A listener follows a node and pulls nothing, as a machine that has been ended is refused every pull.
type listener struct{ last *trust.SealedBlock }

func (*listener) Opened(node.Link)        {}
func (*listener) Closed(node.Link, error) {}
func (l *listener) Received(_ node.Link, message wire.Message) {
	if m, is := message.(*wire.Blocks); is {
		l.last = &m.Blocks[len(m.Blocks)-1]
	}
}

func TestARevokedMachineGetsNoBlockAfterTheOneThatEndsIt(t *testing.T) {
	w := newWorld(t, 3)
	source := w.source()
	member := w.add(w.State)
	member.Link(source, feed.Upstream)
	revoked := new(listener)
	w.World.Add("revoked", netip.AddrPort{}, w.machines[1].Identity.Public(), func(env node.Env) error {
		link := env.Dial(source.Address().String(), trust.PublicKey{}, revoked)
		node.Send(link, &wire.Upgraded{})
		node.Send(link, &wire.Have{SyncSummary: source.Feed.SyncSummary(), Follow: 1})
		return nil
	})
	w.Run(time.Second)

	from := w.State.Height()
	w.rotate(1)
	w.Commit(w.Revoke(0, w.machines[1]))
	end := w.State.Head()
	w.rotate(3)
	if err := source.Feed.Offer(w.Blocks[from:]); err != nil {
		t.Fatal(err)
	}
	w.awaitHead(member, 5*time.Second)
	w.Run(time.Second)
	if revoked.last == nil || revoked.last.Head() != end || revoked.last.Seal.Empty() {
		t.Errorf("the last block that it was sent is not the sealed one at height %d: %+v", end.Height, revoked.last)
	}
}
