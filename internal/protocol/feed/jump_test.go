package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// scattered returns a world with a change on every page of its roster, and the head before those.
func scattered(t *testing.T) (*world, *trust.State) {
	w := newWorld(t, 3000)
	old := w.State
	for i := range 300 {
		w.Commit(w.Rotate(w.machines[i%24*128]))
	}
	return w, old
}

func TestAFewChangesOnEveryPageCostEntriesAndNotPages(t *testing.T) {
	w, old := scattered(t)
	source, n, sent := w.source(), w.add(old), 0
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		sent += len(wire.Encode(m))
		return true
	}
	n.Link(source, feed.Visit)
	// Each of the 24 changes brings four entries, and 30 bytes of each are its binding.
	if w.awaitHead(n, time.Second); sent > 9000+24*4*30 {
		t.Fatalf("%d bytes in both directions; the pages would be 172,000", sent)
	}
}

func TestPagesServeWhereEntriesAndRunsDoNot(t *testing.T) {
	w, old := scattered(t)
	for name, pass := range map[string]func(wire.Message) bool{
		"a missed entry or a wrong byte": func(m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Changed:
				m.Changes = m.Changes[4:]
			case *wire.Run:
				m.Bytes = append([]byte{^m.Bytes[0]}, m.Bytes[1:]...)
			}
			return true
		},
	} {
		for _, start := range []*trust.State{old, w.Begin()} {
			source, n, pages := w.source(), w.add(start), 0
			w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
				if _, is := m.(*wire.Pages); is {
					pages++
				}
				return pass(m)
			}
			n.Link(source, feed.Visit)
			if w.awaitHead(n, time.Second); pages != 1 || n.Store.Jumps != 1 {
				t.Errorf("%s, from height %d: %d answers with pages, and %d jumps", name, start.Height(), pages, n.Store.Jumps)
			}
		}
	}
}

// An agent of 0.5.0 asks for several runs at once while traffic waits.
func TestAnAskerThatHasLostItsTurnGetsAnAnswerToEachRequest(t *testing.T) {
	w := newWorld(t, int(wire.PagesPerPull*roster.PageSlots)+1) // two runs
	source, slow, runs := w.add(w.State), w.add(w.Begin()), 0
	w.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Run); is && to == slow.Node {
			runs++
		}
		_, is := m.(*wire.Checkpoints)
		return !is // so all sit on their turns
	}
	link := slow.Env().Dial(source.Address().String(), trust.PublicKey{}, slow)
	node.Send(link, &wire.Pull{})
	w.Run(2 * time.Second)
	for range 200 {
		w.add(w.Begin()).Link(source, feed.Visit)
	}
	w.Run(3 * time.Second)
	node.Send(link, &wire.PullRun{First: 0})
	node.Send(link, &wire.PullRun{First: wire.PagesPerPull})
	if w.Run(5 * time.Second); runs != 2 {
		t.Errorf("%d runs were sent", runs)
	}
}

func TestOneMachinesJumpDoesNotSpreadToThoseThatKeepUp(t *testing.T) {
	w := newWorld(t, 10)
	w.rotate(300)
	alone, withSpare := w.add(w.State), w.add(w.State)
	w.rotate(2)
	source, parent := w.source(), w.add(w.Begin())
	alone.Link(parent, feed.Upstream)
	withSpare.Link(parent, feed.Upstream)
	parent.Link(source, feed.Upstream)
	w.awaitHead(parent, time.Second)
	w.Run(time.Second) // the other source's wave is later
	withSpare.Link(source, feed.Visit)
	w.awaitHead(withSpare, 100*time.Millisecond)
	if w.awaitHead(alone, 1500*time.Millisecond); withSpare.Store.Jumps != 0 {
		t.Error("a machine jumped over blocks that another source had")
	}
}

func TestAJumpGoesToTheHeadOfTheLastPullThatItsSourceAnswered(t *testing.T) {
	w := newWorld(t, 10)
	w.rotate(20) // a shorter log is sent as blocks
	source, n, pulls := w.source(), w.add(w.Begin()), 0
	link := n.Env().Dial(source.Address().String(), trust.PublicKey{}, n)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Pull); is {
			if pulls++; pulls == 1 {
				node.Send(link, m) // as one does that has waited too long
			} else if pulls == 2 {
				w.rotate(1)
				w.offer(source)
			}
		}
		return true
	}
	n.Feed.Attach(link, feed.Visit)
	w.awaitHead(n, 100*time.Millisecond)
}
