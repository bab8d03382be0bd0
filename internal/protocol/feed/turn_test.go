package feed_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestADownloadOutlastsItsLinks(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, 3)
			w.World = sim.NewWorld(seed)
			n := w.add(w.State)
			n.Uplink = &sim.Uplink{BytesPerSecond: 10_000}
			w.Enrol(0, "oslo", 800)
			size, wanted := len(w.Blocks[len(w.Blocks)-1].Body), w.State.Height()
			// No link lasts for half of the block, and each source has one more behind it.
			for links := 0; n.Height() < wanted && links < 8; links++ {
				source := w.source()
				w.Run(2 * time.Second)
				n.Link(source, feed.Visit)
				w.Run(6*time.Second + time.Duration(w.Rand().Int64N(int64(2*time.Second))))
				n.ResetLinks()
				w.rotate(1)
			}
			if n.Height() < wanted || n.Uplink.In > size*5/4 {
				t.Errorf("it is at height %d of %d, after %d bytes for a block of %d", n.Height(), wanted, n.Uplink.In, size)
			}
		})
	}
}

// A promiser says for ever that it is fetching a newer head.
type promiser struct {
	cheat
	mark wire.SyncSummary
}

func (p *promiser) Opened(link node.Link) {
	node.Send(link, &wire.Have{SyncSummary: p.mark})
	node.Every(p.env, 200*time.Millisecond, 400*time.Millisecond, func() { node.Send(link, &wire.Coming{Height: p.mark.Height + 1}) })
}

func TestFalseWordOfADownloadDoesNotHoldAMachineForEverOnASlowLine(t *testing.T) {
	w := newWorld(t, 3)
	n, address := w.add(w.State), netip.MustParseAddrPort("127.8.0.1:1")
	parent := &promiser{mark: n.Feed.SyncSummary()}
	n.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
	w.Add("parent", address, trust.PublicKey{2}, func(env node.Env) error {
		parent.env = env
		env.Accept(parent)
		return nil
	}).Uplink = n.Uplink
	n.Feed.Attach(n.Env().Dial(address.String(), trust.PublicKey{}, n), feed.Upstream)
	w.Enrol(0, "oslo", 800)
	n.Link(w.source(), feed.Visit)
	w.awaitHead(n, 3*time.Minute)
}

// The line carries less than the log grows by, as one stream does on a line that is full.
func TestAMachineWhoseLineCannotCarryTheLogStaysWithinAMinuteOfIt(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, 3)
		w.World = sim.NewWorld(seed)
		source, n := w.source(), w.add(w.State)
		source.WholeLog = true
		source.Restart()
		n.Uplink = &sim.Uplink{BytesPerSecond: 1500}
		w.Enrol(0, "oslo", 400)
		w.offer(source)
		link := n.Env().Dial(source.Address().String(), trust.PublicKey{}, n)
		n.Feed.Far(link)
		n.Feed.Attach(link, feed.Upstream)
		wanted := w.State.Height()
		for range 110 {
			w.rotate(1)
			w.offer(source)
			w.Run(500 * time.Millisecond)
		}
		if n.Height() < wanted {
			t.Errorf("seed %d: it is at height %d, and %d is nearly a minute old", seed, n.Height(), wanted)
		}
	}
}

// A cheat answers nothing.
type cheat struct {
	env  node.Env
	sent uint32
}

func (*cheat) Received(node.Link, wire.Message) {}

func (*cheat) Closed(node.Link, error) {}

// A claimer says for ever that it has one more denial.
type claimer struct {
	cheat
	mark wire.SyncSummary
}

func (c *claimer) Opened(link node.Link) {
	node.Send(link, &wire.Have{SyncSummary: c.mark})
	node.Every(c.env, 200*time.Millisecond, 400*time.Millisecond, func() {
		c.sent++
		node.Send(link, &wire.Announcement{Stage: wire.AnnouncementHeld, Denial: trust.Hash{byte(c.sent), byte(c.sent >> 8)}})
	})
}

// belowALiar returns a machine that is no head of its depot, and follows a liar behind the same line.
func (w *world) belowALiar(bytesPerSecond int, liar func(node.Env, wire.SyncSummary) node.Handler) *feedtest.Node {
	n, address := w.add(w.State), netip.MustParseAddrPort("127.8.0.1:1")
	n.Uplink = &sim.Uplink{BytesPerSecond: bytesPerSecond}
	n.Feed.SetRank(3)
	w.Add("parent", address, trust.PublicKey{2}, func(env node.Env) error {
		env.Accept(liar(env, n.Feed.SyncSummary()))
		return nil
	}).Uplink = n.Uplink
	n.Feed.Attach(n.Env().Dial(address.String(), trust.PublicKey{}, n), feed.Upstream)
	return n
}

func TestAllWordOfDenialsSharesOneWait(t *testing.T) {
	w := newWorld(t, 3)
	n := w.belowALiar(20_000, func(env node.Env, mark wire.SyncSummary) node.Handler { return &claimer{cheat{env: env}, mark} })
	w.Enrol(0, "oslo", 800)
	n.Link(w.source(), feed.Visit)
	w.awaitHead(n, time.Minute)
}
