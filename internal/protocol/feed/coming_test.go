package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestADownloadIsAskedForElsewhereOnlyOnceItStallsOrDrips(t *testing.T) {
	for name, c := range map[string]struct {
		bytesPerSecond int
		cut            bool
		asks           bool
		within         time.Duration
	}{
		"slow":     {5000, false, false, 8 * time.Second},
		"stalled":  {5000, true, true, 8 * time.Second},
		"dripping": {800, false, true, 23 * time.Second},
	} {
		w := newWorld(t, 3)
		source, other, n := w.source(), w.source(), w.add(w.State)
		source.WholeLog = true // a server offers large blocks in chunks, and only those hold a machine
		source.Restart()
		source.Uplink = &sim.Uplink{BytesPerSecond: c.bytesPerSecond}
		n.Link(source, feed.Upstream)
		n.Link(other, feed.Visit)
		w.Run(10 * time.Second)
		asked := false
		w.Intercept = func(_, to *sim.Node, m wire.Message) bool {
			_, pulls := m.(*wire.Pull)
			asked = asked || pulls && to == other.Node
			return true
		}
		w.Enrol(0, "oslo", 120)
		w.offer(source)
		w.offer(other)
		if w.Run(time.Second); c.cut {
			w.Cut(source.Node, n.Node)
		}
		if w.awaitHead(n, c.within); asked != c.asks {
			t.Errorf("%s: the other source was asked: %v", name, asked)
		}
	}
}
