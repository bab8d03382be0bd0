package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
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
	if w.awaitHead(n, time.Second); sent > 9000 {
		t.Fatalf("%d bytes in both directions; the pages would be 83,000", sent)
	}
}

func TestPagesServeWhereEntriesAndRunsDoNot(t *testing.T) {
	w, old := scattered(t)
	for name, pass := range map[string]func(wire.Message) bool{
		"an older source": func(m wire.Message) bool {
			switch m.(type) {
			case *wire.Offer, *wire.PullRun, *wire.PullChanges:
				return false
			}
			return true
		},
		"a missed entry or a wrong byte": func(m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Changes:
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

func TestOnlyAContactThatWaitsAsksAheadForPages(t *testing.T) {
	w := newWorld(t, int(wire.PagesPerPull*roster.PageSlots)+1) // two runs
	w.World.Network.Delay, w.World.Network.Jitter = 100*time.Millisecond, 0
	source := w.add(w.State)
	contact := func(n *feedtest.Node) {
		link := n.Env().Dial(source.Address().String(), trust.PublicKey{}, n)
		n.Feed.Attach(link, feed.Patient)
		n.Feed.Hurry(link)
	}
	took := func(attach func(*feedtest.Node)) time.Duration {
		n, began := w.add(w.Begin()), w.Elapsed()
		attach(n)
		w.awaitHead(n, 5*time.Second)
		return w.Elapsed() - began
	}
	visit := took(func(n *feedtest.Node) { n.Link(source, feed.Visit) })
	if saved := visit - took(contact); saved != 2*w.World.Network.Delay {
		t.Errorf("a contact saved %v, not one round trip", saved)
	}

	// It loses its turn, so both of its requests wait for the next.
	slow, runs := w.add(w.Begin()), 0
	w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Checkpoints:
			if to == slow.Node {
				w.Cut(to, from)
				w.After(5*time.Second, w.Heal)
			}
			return to == slow.Node // the others sit on their turns
		case *wire.Run:
			runs++
		}
		return true
	}
	contact(slow)
	w.Run(2 * time.Second)
	for range 200 {
		w.add(w.Begin()).Link(source, feed.Visit)
	}
	if w.awaitHead(slow, 10*time.Second); runs != 2 {
		t.Errorf("%d runs were sent", runs)
	}
}

// An older source keeps only the last request of an asker that has lost its turn.
func TestAskingAheadSurvivesASourceThatAnswersOnlyTheLastRequest(t *testing.T) {
	w := newWorld(t, int(wire.PagesPerPull*roster.PageSlots)+1) // two runs
	old := w.State
	for i := range 300 {
		w.Commit(w.Rotate(w.machines[len(w.machines)-1-i*50]))
	}
	source := w.add(w.State)
	for _, start := range []*trust.State{w.Begin(), old} {
		n, dropped := w.add(start), false
		w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			switch m.(type) {
			case *wire.PullRun, *wire.PullChanges:
				if !dropped {
					dropped = true
					return false
				}
			}
			return true
		}
		link := n.Env().Dial(source.Address().String(), trust.PublicKey{}, n)
		n.Feed.Attach(link, feed.Patient)
		n.Feed.Hurry(link)
		if w.awaitHead(n, time.Second); !dropped {
			t.Error("no request was dropped")
		}
	}
}
