package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestASourceKeepsUpWhileOnlyTheLastOfSeveralHeadsIsOnItsWay(t *testing.T) {
	w := newWorld(t, 3)
	n, source, other := w.add(w.State), w.source(), w.source()
	follow := func(to *feedtest.Node) node.Link {
		link := n.Env().Dial(to.Address().String(), trust.PublicKey{}, n)
		n.Feed.Follow(link, 1)
		return link
	}
	slow, quick := follow(source), follow(other)
	w.Run(time.Second)
	// The source never hears that it is late, so it pushes every head.
	w.Intercept = func(_, to *sim.Node, _ wire.Message) bool { return to != source.Node }
	expect := func(when string, want bool) {
		t.Helper()
		if w.Run(200 * time.Millisecond); n.Feed.KeepsUp(slow, quick) != want {
			t.Fatalf("%s: keeps up is %v", when, !want)
		}
	}
	revoke := func(machine int) {
		w.Commit(w.Revoke(0, w.machines[machine]))
		w.offer(other)
		w.awaitHead(n, time.Second)
	}

	revoke(0)
	expect("without the only head", false)
	w.offer(source)
	expect("with it", true)
	revoke(1)
	expect("without the last of two", true)
	revoke(2)
	expect("without the last two", false)
}

func TestOnlyABlockOverTwoKiBIsLeftToTheTree(t *testing.T) {
	seen := map[bool]bool{}
	for joins := 1; !seen[true]; joins++ {
		w := newWorld(t, 1)
		source, visitor := w.source(), w.add(w.State)
		w.Run(5 * time.Second)
		w.Enrol(0, "oslo", joins)
		w.offer(source)
		visitor.Link(source, feed.Visit)
		w.Run(500 * time.Millisecond)
		size, held := len(w.Blocks[len(w.Blocks)-1].Body), visitor.Height() < source.Height()
		if held != (size > 2<<10) {
			t.Fatalf("a block of %d bytes: held is %v", size, held)
		}
		seen[held] = true
		w.awaitHead(visitor, time.Second)
	}
	if !seen[false] {
		t.Fatal("no block was small")
	}
}
