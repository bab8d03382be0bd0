package feed_test

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// requestsToJump has a machine at an old head catch up, and counts its requests for blocks or the roster. Alter may spoil the entries.
func (w *world) requestsToJump(source *feedtest.Node, old *trust.State, alter func(*wire.Changed)) (requests int) {
	n := w.add(old)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Pull, *wire.PullManifest, *wire.Get, *wire.PullPages, *wire.PullRun:
			requests++
		case *wire.Changed:
			alter(m)
		}
		return true
	}
	n.Link(source, feed.Visit)
	w.awaitHead(n, time.Second)
	return requests
}

func intact(*wire.Changed) {}

func TestAMachineCatchesUpWithOneRequest(t *testing.T) {
	w, old := scattered(t)
	w.Enrol(1, "bergen", 40)
	w.Commit(w.Remove(2, 1, 1, false))
	w.Commit(w.Revoke(0, w.machines[7]))
	source := w.source()
	if requests := w.requestsToJump(source, old, intact); requests != 1 {
		t.Errorf("%d requests to a source that replayed the blocks", requests)
	}
	jumped := w.add(old)
	jumped.Link(source, feed.Visit)
	w.awaitHead(jumped, time.Second)
	if requests := w.requestsToJump(jumped, old, intact); requests != 1 {
		t.Errorf("%d requests to a source that jumped", requests)
	}
}

func TestASourceThatStartedLaterStillSparesMostPages(t *testing.T) {
	w := newWorld(t, 3000)
	old := w.State
	w.rotate(1)
	source := w.add(w.State)
	for i := range 300 {
		w.Commit(w.Rotate(w.machines[(1+i%23)*128]))
	}
	w.offer(source)
	if requests := w.requestsToJump(source, old, intact); requests != 3 {
		t.Errorf("%d requests, and not one each for the changes, the manifest and the page that the source never saw change", requests)
	}
}

func TestFalseChangesCostOnlyTime(t *testing.T) {
	w, old := scattered(t)
	source := w.source()
	for name, alter := range map[string]func(*wire.Changed){
		"one is missing":      func(m *wire.Changed) { m.Changes = m.Changes[1:] },
		"one is wrong":        func(m *wire.Changed) { m.Changes[3].Fingerprint[0]++ },
		"one is a stranger":   func(m *wire.Changed) { m.Changes[3].Slot++ },
		"one is beyond reach": func(m *wire.Changed) { m.Changes[3].Slot = 1 << 30 },
	} {
		if requests := w.requestsToJump(source, old, alter); requests == 1 {
			t.Errorf("%s: the entries were taken as they came", name)
		}
	}
}

// A machine may pull again while the answer to its first pull is on its way. The source then drops the head of that answer.
func TestASourceThatHasMovedOnToALaterPullIsNotCalledFalse(t *testing.T) {
	w, old := scattered(t)
	var log strings.Builder
	w.LogTo = &log
	source, n, declined := w.source(), w.add(old), 0
	link := n.Env().Dial(source.Address().String(), trust.PublicKey{}, n)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Changed:
			if declined == 0 {
				node.Send(link, &wire.Pull{After: w.State.Height(), Mode: wire.PullBlocks})
			}
			return false
		case *wire.Blocks:
			return false
		case *wire.Pages:
			if len(m.Pages) == 0 {
				declined++
			}
		}
		return true
	}
	n.Feed.Attach(link, feed.Upstream)
	w.awaitHead(n, 5*time.Second)
	if declined == 0 || strings.Contains(log.String(), "refused") {
		t.Errorf("the source declined %d times, and the log has:\n%s", declined, &log)
	}
}
