package feed_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A fullLink has megabytes queued.
type fullLink struct{ node.Link }

func (fullLink) Backlog() int { return 3 << 20 }

func TestARequestOnAFullLinkIsRefusedAndNotDropped(t *testing.T) {
	for _, c := range []struct{ request, answer wire.Message }{
		{&wire.Get{Tag: 1}, &wire.Piece{}},
		{&wire.Pull{After: 1}, &wire.Blocks{}},
		{&wire.PullManifest{}, &wire.Pages{}},
		{&wire.AskFront{}, &wire.Front{}},
		{&wire.Inventory{Wanted: true, Names: make([]wire.DenialName, 1)}, &wire.Inventory{}},
	} {
		w := newWorld(t, 300)
		w.rotate(3)
		source, asker := w.source(), w.source()
		link := source.Env().Dial(asker.Address().String(), trust.PublicKey{}, source)
		w.Run(time.Second)
		size := 0
		w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			if fmt.Sprintf("%T", m) == fmt.Sprintf("%T", c.answer) {
				size += len(wire.Encode(m))
			}
			return false
		}
		source.Feed.Handle(fullLink{link}, c.request)
		w.Run(time.Second)
		if size == 0 || size > 100 {
			t.Errorf("%T drew an answer of %d bytes", c.request, size)
		}
	}
}

// A source of 0.9.0 drops the requests that come while its link is full.
func TestADownloadSurvivesRequestsThatItsSourceDrops(t *testing.T) {
	for name, c := range map[string]struct {
		drops  func(nth int, elapsed time.Duration) bool
		within time.Duration
	}{
		"one":            {func(nth int, _ time.Duration) bool { return nth == 2 }, 5 * time.Second},
		"a whole window": {func(_ int, elapsed time.Duration) bool { return elapsed < 5*time.Second }, 70 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			n, gets := w.add(w.State), 0
			w.Enrol(0, "oslo", 400)
			began := n.Env().Uptime()
			w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
				if _, is := m.(*wire.Get); !is {
					return true
				}
				gets++
				return !c.drops(gets, n.Env().Uptime()-began)
			}
			n.Link(w.source(), feed.Visit)
			w.awaitHead(n, c.within)
			if gets < 3 {
				t.Errorf("the download took %d requests", gets)
			}
		})
	}
}

func TestALinkIsAskedForAProofAgainAfterItHasDroppedAQuestion(t *testing.T) {
	w := newWorld(t, 3)
	n, contact, asked := w.source(), w.source(), 0
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, asks := m.(*wire.AskFront)
		if asks {
			asked++
		}
		return !asks
	}
	link := n.Env().Dial(contact.Address().String(), trust.PublicKey{}, n)
	n.Feed.Attach(link, feed.Upstream)
	for range 30 {
		n.Feed.AskProof(link, 0)
		w.Run(time.Second)
	}
	if asked != 2 {
		t.Errorf("in 30 s the link was asked %d times", asked)
	}
}

// The source takes those blocks as sent, and leaves them out of its next wave.
func TestBlocksThatAnswerAPingAreKept(t *testing.T) {
	w := newWorld(t, 3)
	source, n := w.source(), w.source()
	link := n.Env().Dial(source.Address().String(), trust.PublicKey{}, n)
	n.Feed.Follow(link, 6)
	w.Run(time.Second)
	w.rotate(1)
	w.offer(source) // which holds the block for its next wave
	if !n.Feed.Ping(link) {
		t.Fatal("no ping was sent")
	}
	w.awaitHead(n, time.Second)
}
