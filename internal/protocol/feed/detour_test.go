package feed_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
)

// The first three servers are replicas, which follow each other, and the other two are signers, which follow replicas.
func TestAPollReachesTheMachinesOfEveryServerToWhichAnyPathLeads(t *testing.T) {
	paths := [][2]int{{0, 1}, {0, 2}, {1, 2}, {3, 0}, {3, 1}, {3, 2}, {4, 0}, {4, 1}, {4, 2}}
	for cut := range 1 << len(paths) {
		w := newWorld(t, 1)
		var servers []*feedtest.Node
		for i, key := range []trust.PrivateKey{w.Replicas[0], w.Replicas[1], w.Replicas[2], w.Signers[0].Sealing, w.Signers[1].Sealing} {
			n := feedtest.Add(w.World, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 8, 0, byte(i + 1)}), 1), key.Public(), w.State, nil)
			n.WholeLog = true
			n.Crash()
			n.Restart()
			servers = append(servers, n)
		}
		machine := w.add(w.State)
		machine.Feed.AnswerPolls(w.machines[0].Identity, func() (wire.Report, bool) { return wire.Report{SyncSummary: machine.Feed.SyncSummary()}, true })
		machine.Link(servers[0], feed.Upstream)
		reaches := [5]int{1}
		for round := range servers {
			for i, path := range paths {
				if cut>>i&1 == 1 {
					continue
				}
				a, b := path[0], path[1]
				reaches[a] |= reaches[b]
				if reaches[b] |= reaches[a]; round == 0 {
					if servers[a].Link(servers[b], feed.Upstream); a < 3 {
						servers[b].Link(servers[a], feed.Upstream)
					}
				}
			}
		}
		w.Run(time.Second)
		var answers [5]int
		for i, n := range servers {
			n.Feed.Poll(wire.Poll{Nonce: [16]byte{byte(i)}}, func(reports []wire.Report) { answers[i] += len(reports) })
		}
		if w.Run(time.Second); answers != reaches {
			t.Fatalf("with the paths %09b cut, the servers got %v answers, want %v", cut, answers, reaches)
		}
	}
}
