package feed_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// The clock starts only once the bytes are arriving, so no case passes by asking before the download has begun.
func TestW2ADownloadThatHasBegunHoldsOffAnotherSourceForTwentySecondsAtMost(t *testing.T) {
	for seed := range uint64(10) {
		for name, c := range map[string]struct {
			joins          int
			cut, asks      bool
			atLeast, until time.Duration
		}{
			"slow":     {120, false, false, 5 * time.Second, 7 * time.Second},
			"stalled":  {120, true, true, 0, 8 * time.Second},
			"dripping": {600, false, true, 15 * time.Second, 20 * time.Second},
		} {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				w := newWorld(t, 3)
				w.World = sim.NewWorld(seed)
				source, other, n := w.source(), w.source(), w.add(w.State)
				source.WholeLog = true // a server passes large blocks on at once
				source.Restart()
				source.Uplink = &sim.Uplink{BytesPerSecond: 5000}
				n.Link(source, feed.Upstream)
				n.Link(other, feed.Visit)
				w.Run(10 * time.Second)
				asked := false
				w.Intercept = func(_, to *sim.Node, m wire.Message) bool {
					_, pulls := m.(*wire.Pull)
					asked = asked || pulls && to == other.Node
					return true
				}
				w.Enrol(0, "oslo", c.joins)
				w.offer(source)
				w.offer(other)
				if w.Run(500 * time.Millisecond); c.cut {
					w.Cut(source.Node, n.Node)
				}
				began := w.Elapsed()
				w.awaitHead(n, c.until)
				if took := w.Elapsed() - began; asked != c.asks || took < c.atLeast {
					t.Errorf("the head came after %v, and the other source was asked: %v", took, asked)
				}
			})
		}
	}
}
