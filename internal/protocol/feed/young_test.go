package feed_test

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A manifest of blocks ends with the first epoch, and a token pins a later one.
func TestAnEmptyMachineReachesItsPinInAYoungLog(t *testing.T) {
	for _, machines := range []int{30, 300} { // the larger blocks are replayed in slices
		for _, offersBlocks := range []bool{false, true} { // as a source of 0.9.0 does
			w := newWorld(t, machines)
			var log strings.Builder
			w.LogTo = &log
			w.Commit(w.Remove(0, 1, 1, false))
			w.Commit(w.Remove(1, 2, 1, false))
			source, empty := w.source(), w.add(w.Begin())
			empty.Store.Pin = w.State.Height()
			link := empty.Env().Dial(source.Address().String(), trust.PublicKey{}, empty)
			w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
				if pull, is := m.(*wire.Pull); !is || !offersBlocks || pull.Mode == wire.PullCheckpoints {
					return true
				}
				empty.Env().Post(func() { empty.Feed.Handle(link, &wire.Blocks{Blocks: w.Blocks[:len(w.Blocks)-1], Pulled: true}) })
				return false
			}
			empty.Feed.Attach(link, feed.Upstream)
			w.awaitHead(empty, 3*time.Second)
			if refused := strings.Contains(log.String(), "pinned"); refused != offersBlocks {
				t.Errorf("blocks were offered: %t; the log has:\n%s", offersBlocks, &log)
			}
		}
	}
}
