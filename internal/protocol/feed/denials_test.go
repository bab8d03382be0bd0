package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func (w *world) deny(n *feedtest.Node, d trust.Denial) {
	w.t.Helper()
	if err := n.Feed.Deny(d); err != nil {
		w.t.Fatal(err)
	}
}

// fill gives a node a hold on each of signer 1's tickets, of the machines from the given one on.
func (w *world) fill(n *feedtest.Node, first int) {
	for i, m := range w.machines[first:][:w.State.Budget(1)] {
		w.deny(n, w.Hold(1, i, m))
	}
}

func TestVR2NodesWithRivalHoldsFallSilentUntilTheLogDecides(t *testing.T) {
	w := newWorld(t, 40)
	a, b, told := w.source(), w.source(), 0
	w.fill(a, 0)
	w.fill(b, 16)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if wire.DenialIn(m) != nil {
			told++
		}
		return true
	}
	b.Link(a, feed.Upstream)
	for range 30 {
		w.rotate(1)
		w.offer(a)
		w.Run(10 * time.Second)
	}
	if a.Feed.Blocklist().Digest() == b.Feed.Blocklist().Digest() || told == 0 || told > 2*32 {
		t.Fatalf("in five minutes they told each other %d denials", told)
	}
	for _, d := range a.Feed.Blocklist().Open() {
		w.Commit(d.(*trust.Hold).Update(nil))
	}
	w.offer(a)
	w.await("the loss of the other node's tickets", 5*time.Second, func() bool { return len(b.Feed.Blocklist().Open()) == 0 })
	told = 0
	if w.Run(time.Minute); len(b.Feed.Blocklist().Trouble().Stale) != 16 || a.Feed.Blocklist().InForce() > 0 || told > 0 {
		t.Errorf("it reports %+v, and they told each other %d denials", b.Feed.Blocklist().Trouble(), told)
	}
	w.Commit(w.Burn(1))
	w.offer(a)
	w.await("the end of its holds", 5*time.Second, func() bool { return b.Feed.Blocklist().InForce() == 0 })
}

func TestVR4AStolenSignersRemovalWithABurnLiftsItsHoldsOnEveryNode(t *testing.T) {
	w := newWorld(t, 40)
	a, linked, late := w.source(), w.source(), w.source()
	w.fill(linked, 0)
	w.fill(late, 16)
	linked.Link(a, feed.Upstream)
	w.Run(time.Second)
	change := w.Remove(1, 0, w.State.Height(), true).Change
	change.Burn = []trust.SignerID{1}
	w.deny(a, w.Denial(w.Approved(change)))
	late.Link(linked, feed.Upstream)
	w.Run(5 * time.Second)
	late.Restart()
	for i, n := range []*feedtest.Node{a, linked, late} {
		if list := n.Feed.Blocklist(); len(list.Cases()) > 0 || !list.Stolen(1) || list.Digest() != a.Feed.Blocklist().Digest() {
			t.Errorf("node %d holds %+v", i, list.Cases())
		}
	}
}

// The other node is a spare, which would hear of the new head only with a later wave.
func TestVR3AHoldOnATicketThatANodeHasYetToSeeWaitsForNoWave(t *testing.T) {
	w := newWorld(t, 40)
	a, behind := w.source(), w.source()
	behind.Link(a, feed.Visit)
	w.Run(time.Second)
	w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		_, isMark := m.(*wire.Have)
		return !isMark || from != a.Node
	}
	w.Commit(w.Revoke(1, w.machines[0]))
	w.Commit(w.Return(1))
	w.offer(a)
	w.Run(5 * time.Second)
	w.Intercept = nil
	if behind.Feed.State().Height() == w.State.Height() {
		t.Fatal("the node is not behind")
	}
	victim := w.Credential(w.machines[1]).Target()
	w.deny(a, w.Deny(1, victim))
	w.await("the hold", 100*time.Millisecond, func() bool { return behind.Feed.Blocklist().Blocks(victim) })
}
