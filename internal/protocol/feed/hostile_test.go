package feed_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A staller claims a high head, and answers each Pull just soon enough to seem to be working.
type staller struct {
	env    node.Env
	answer func(*wire.Pull) wire.Message
}

func (s staller) Opened(link node.Link) {
	node.Send(link, &wire.Have{SyncSummary: wire.SyncSummary{Height: 1 << 50}})
}

func (staller) Closed(node.Link, error) {}

func (s staller) Received(link node.Link, message wire.Message) {
	if pull, ok := message.(*wire.Pull); ok && s.answer != nil {
		s.env.After(200*time.Millisecond, func() { node.Send(link, s.answer(pull)) })
	}
}

// stall opens links to a victim.
func (w *world) stall(victim *feedtest.Node, links int, answer func(*wire.Pull) wire.Message) {
	w.Add("staller", netip.MustParseAddrPort("127.8.0.1:1"), trust.PublicKey{2}, func(env node.Env) error {
		for range links {
			env.Dial(victim.Address().String(), trust.PublicKey{}, staller{env, answer})
		}
		return nil
	})
}

// A gossip visit lasts 3 s, so that is all the time that an honest source may have.
func TestStallingSourcesCannotKeepANodeFromAnHonestOne(t *testing.T) {
	w := newWorld(t, 10)
	start, checkpoints := w.State, make([]trust.Checkpoint, w.State.Height()+1)
	for range 600 {
		w.rotate(1)
		checkpoints = append(checkpoints, w.State.Checkpoint)
	}
	for name, attack := range map[string]struct {
		links  int
		answer func(*wire.Pull) wire.Message
	}{
		"one block at a time": {1, func(m *wire.Pull) wire.Message {
			return &wire.Blocks{Blocks: w.Blocks[m.After:][:1], Pulled: true}
		}},
		"one checkpoint at a time": {1, func(m *wire.Pull) wire.Message {
			return &wire.Checkpoints{Checkpoints: checkpoints[m.After+1:][:1], More: true}
		}},
		"many that never answer": {links: 500},
	} {
		t.Run(name, func(t *testing.T) {
			w := &world{World: newWorld(t, 1).World, Network: w.Network, t: t}
			honest, victim := w.source(), w.add(start)
			w.stall(victim, attack.links, attack.answer)
			w.Run(time.Second)
			victim.Link(honest, feed.Visit)
			w.awaitHead(victim, 3*time.Second)
		})
	}
}

// guestHost takes whoever dials it for a mobile machine, as a relay does.
type guestHost struct{ *feedtest.Node }

func (h guestHost) Received(link node.Link, message wire.Message) {
	if h.Node.Received(link, message); !h.Feed.Roams(link) {
		h.Feed.ServeMobile(link, false)
	}
}

// A relay weighs only a few of its mobile machines at once, so they must take turns.
func TestSilentMobileMachinesCannotKeepARelayBehindForGood(t *testing.T) {
	const silent = 200
	w := newWorld(t, 10)
	relay := feedtest.Add(w.World, netip.MustParseAddrPort("127.7.0.1:1"), trust.PublicKey{1}, w.State, func(n *feedtest.Node, env node.Env) { env.Accept(guestHost{n}) })
	w.rotate(3)
	honest := w.source()
	w.stall(relay, silent, nil)
	w.Run(time.Second)
	honest.Link(relay, feed.Visit)
	w.awaitHead(relay, (silent+1)*fetch.Hedge)
}
