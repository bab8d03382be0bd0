package feed_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// reweigh opens epochs that no proof may leave out.
func (w *world) reweigh(times int) {
	for range times {
		w.Commit(w.Change(func(c *trust.Change) { c.Authority.Signers[0].Votes = 3 - c.Authority.Signers[0].Votes }))
	}
}

func TestAServerAsksForTheRosterOfABranchOfAnyNumberOfEpochs(t *testing.T) {
	const many, more = wire.MaxBranchCheckpoints + 6, wire.MaxCheckpoints + 2*wire.MaxBranchCheckpoints
	for _, changes := range []struct{ lost, live int }{{many, 0}, {many, many}, {more, 0}} {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			live, lost := restored(t)
			lost.reweigh(changes.lost)
			lost.rotate(40)
			live.rotate(20)
			live.reweigh(changes.live)
			server, askedRoster, askedEpochs := live.server(), false, 0
			live.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
				if ask, is := m.(*wire.AskBranch); is {
					askedRoster = ask.Head == lost.State.Head().Hash
				}
				if _, is := m.(*wire.AskEpochs); is && from == server.Node {
					askedEpochs++
				}
				return true
			}
			for range 3 {
				live.add(lost.State).Link(server, feed.Upstream)
				live.Run(10 * time.Second)
			}
			if !askedRoster || askedEpochs > 3 {
				t.Errorf("the server asked for the roster: %t, and %d times for epochs", askedRoster, askedEpochs)
			}
		})
	}
}
