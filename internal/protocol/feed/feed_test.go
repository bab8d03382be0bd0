package feed_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

type world struct {
	*sim.World
	*trusttest.Network
	t        *testing.T
	machines []*trusttest.Machine
	nodes    int
}

func newWorld(t *testing.T, machines int) *world {
	simtest.Parallel(t)
	n := trusttest.New(1, 4)
	n.Verifier = nil
	return &world{World: sim.NewWorld(1), Network: n, t: t, machines: n.Enrol(0, "oslo", machines)}
}

func (w *world) add(head *trust.State) *feedtest.Node {
	w.nodes++
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, byte(w.nodes >> 8), byte(w.nodes)}), 1)
	return feedtest.Add(w.World, address, trust.PublicKey{1}, head, nil)
}

// source returns a node that holds the whole log.
func (w *world) source() *feedtest.Node {
	n := w.add(w.Begin())
	w.offer(n)
	return n
}

func (w *world) offer(n *feedtest.Node) {
	w.t.Helper()
	for _, block := range w.Blocks[n.Height():] {
		if err := n.Feed.Offer([]trust.SealedBlock{block}); err != nil {
			w.t.Fatal(err)
		}
	}
}

func (w *world) rotate(times int) {
	for range times {
		w.Commit(w.Rotate(w.machines[0]))
	}
}

func (w *world) await(what string, limit time.Duration, done func() bool) {
	w.t.Helper()
	if !w.RunUntil(limit, done) {
		w.t.Fatalf("%s: not within %v", what, limit)
	}
}

func (w *world) awaitHead(n *feedtest.Node, limit time.Duration) {
	w.t.Helper()
	w.await("the head", limit, func() bool { return n.Store.Head.Head() == w.State.Head() })
}

func isRoster(m wire.Message) bool {
	switch m.(type) {
	case *wire.Pages, *wire.Run, *wire.Changed:
		return true
	}
	return false
}

func TestSyncCostDoesNotGrowWithTheLog(t *testing.T) {
	w := newWorld(t, 1000)
	starts := []*trust.State{w.Begin(), w.State}
	w.Commit(w.Remove(0, 1, 1, false))
	w.rotate(600)
	w.Commit(w.Remove(1, 2, 1, false))
	starts = append(starts, w.State)
	w.rotate(3)
	source, received := w.source(), 0
	w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if from == source.Node {
			received += len(wire.Encode(m))
		}
		return true
	}
	const bindings = 29 * 128
	// Eight pages or one, of 7,168 bytes, with three checkpoints; three blocks; a mark.
	for i, limit := range []int{33000 + 8*bindings, 7500 + bindings, 2500, 50} {
		n := w.add(append(starts, w.State)[i])
		received = 0
		n.Link(source, feed.Visit)
		w.Run(time.Second)
		w.awaitHead(n, 0)
		if received > limit || (n.Store.Jumps == 1) != (i < 2) {
			t.Errorf("start %d: %d bytes and %d jumps; the limit is %d bytes", i, received, n.Store.Jumps, limit)
		}
	}
	whole := w.add(w.Begin())
	whole.WholeLog = true
	whole.Restart()
	source.Link(whole, feed.Visit)
	w.awaitHead(whole, time.Second)
}

func TestAPatientLinkLeavesOnlyAFewBlocksToAWorkingTree(t *testing.T) {
	for name, c := range map[string]struct {
		sinceWave      time.Duration
		behind         int
		hurried, waits bool
	}{
		"waves are coming":  {behind: 3, waits: true},
		"the gate needs it": {behind: 3, hurried: true},
		"far behind":        {behind: 40},
		"no wave of late":   {behind: 3, sinceWave: 3 * time.Second},
	} {
		w := newWorld(t, 2)
		n := w.add(w.State)
		w.Commit(w.Revoke(0, w.machines[1]))
		w.offer(n)
		w.rotate(c.behind)
		source := w.source()
		w.Run(c.sinceWave)
		link := n.Env().Dial(source.Address().String(), trust.PublicKey{}, n)
		if n.Feed.Attach(link, feed.Patient); c.hurried {
			n.Feed.Hurry(link)
		}
		if w.Run(200 * time.Millisecond); (n.Height() < w.State.Height()) != c.waits {
			t.Errorf("%s: at height %d of %d", name, n.Height(), w.State.Height())
		}
		w.awaitHead(n, 3*time.Second)
	}
}

func TestSpoiltAnswersAreRefusedAndAnotherSourceIsAsked(t *testing.T) {
	for name, spoil := range map[string]func(wire.Message) bool{
		"silence":  func(m wire.Message) bool { _, have := m.(*wire.Have); return have },
		"no pages": func(m wire.Message) bool { return !isRoster(m) },
		"bytes": func(m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Pages:
				m.Pages[0] = append([]byte{1, 2, 3}, m.Pages[0][3:]...)
			case *wire.Run:
				m.Bytes = append([]byte{1, 2, 3}, m.Bytes[3:]...)
			case *wire.Blocks:
				m.Blocks[len(m.Blocks)-1].Seal.Round++
			}
			return true
		},
		"summary and height": func(m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Checkpoints:
				m.Checkpoints[0].Summary.Roster[0]++
			case *wire.Blocks:
				m.Blocks = nil
			case *wire.Have:
				m.Height = 1 << 60
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10)
			w.rotate(20)
			near := w.State
			w.rotate(3)
			liar, honest := w.source(), w.source()
			w.Intercept = func(from, _ *sim.Node, m wire.Message) bool { return from != liar.Node || spoil(m) }
			empty, behind := w.add(w.Begin()), w.add(near)
			empty.Link(liar, feed.Upstream)
			behind.Link(liar, feed.Upstream)
			w.Run(time.Second)
			if empty.Verified != 0 || name != "no pages" && behind.Verified != 0 {
				t.Fatal("a spoilt head was enforced")
			}
			for _, n := range []*feedtest.Node{empty, behind} {
				n.Link(honest, feed.Visit)
				w.awaitHead(n, 2*time.Second)
			}
		})
	}
}

func TestACrowdOfEmptyMachinesTakesTurns(t *testing.T) {
	w := newWorld(t, 200)
	w.rotate(20)
	source, underWay, most := w.source(), 0, 0
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Checkpoints:
			underWay++
		case *wire.Run:
			underWay--
		}
		most = max(most, underWay)
		return true
	}
	var crowd []*feedtest.Node
	for range 400 {
		crowd = append(crowd, w.add(w.Begin()))
		crowd[len(crowd)-1].Link(source, feed.Upstream)
	}
	w.Run(2 * time.Millisecond)
	w.rotate(1)
	w.offer(source)
	for _, n := range crowd {
		w.awaitHead(n, time.Second)
	}
	if most == 0 || most > 64 {
		t.Errorf("%d transfers were under way at once", most)
	}
}

func TestAHeadThatTheStoreDoesNotTakeIsNeitherEnforcedNorRelayed(t *testing.T) {
	w := newWorld(t, 2)
	source, middle, leaf := w.source(), w.add(w.State), w.add(w.State)
	middle.Link(source, feed.Upstream)
	leaf.Link(middle, feed.Upstream)
	w.Run(time.Second)
	middle.Store.Err = errors.New("off the pinned path")
	w.rotate(2)
	w.offer(source)
	w.Run(5 * time.Second)
	if middle.Verified != 0 || middle.Feed.SyncSummary().Height != 1 || leaf.Height() != 1 {
		t.Fatalf("enforced %d, claimed %d, relayed %d; want 0, 1, 1", middle.Verified, middle.Feed.SyncSummary().Height, leaf.Height())
	}
	middle.Store.Err = nil
	w.awaitHead(leaf, 10*time.Second)
}

func TestHeadsAndDenialsAlsoTravelUpstream(t *testing.T) {
	w := newWorld(t, 2)
	top, middle, leaf, late := w.source(), w.add(w.State), w.add(w.State), w.add(w.State)
	middle.Link(top, feed.Upstream)
	leaf.Link(middle, feed.Upstream)
	w.Run(time.Second)
	w.Commit(w.Remove(3, 2, 0, false))
	w.offer(leaf)
	w.awaitHead(top, time.Second)
	w.rotate(1)
	w.offer(leaf)
	w.awaitHead(top, 3*time.Second) // a routine block first gives the tree its time

	victim := w.Credential(w.machines[1])
	if err := leaf.Feed.Deny(w.Deny(1, victim.Target())); err != nil {
		t.Fatal(err)
	}
	w.Run(time.Second)
	top.Restart()
	late.Link(top, feed.Upstream)
	w.await("the denial", time.Second, func() bool { return late.Feed.Blocklist().Refuses(victim) != nil })
	w.Commit(w.Revoke(1, w.machines[1]))
	w.offer(top)
	w.await("its settlement", time.Second, func() bool { return len(late.Store.Denials()) == 0 })
}

func TestRivalSealsRaiseAnAlarmWithEvidence(t *testing.T) {
	for ahead := range 4 {
		ours, theirs := newWorld(t, 2), newWorld(t, 2)
		ours.rotate(1)
		theirs.Commit(theirs.Leave(theirs.machines[1]))
		theirs.rotate(ahead)
		theirs.World, theirs.nodes = ours.World, 100
		a, b, bystander := ours.source(), theirs.source(), ours.source()
		a.Link(b, feed.Visit)
		ours.Run(time.Second)
		bystander.Link(a, feed.Upstream)
		ours.Run(time.Second)
		for _, n := range []*feedtest.Node{a, b, bystander} {
			if n.Feed.Fork() == nil || ours.Begin().CheckFork(new(trust.Verifier), n.Feed.Fork()) != nil {
				t.Fatalf("%d ahead: %s has no evidence that the genesis verifies", ahead, n.Name)
			}
		}
		ours.awaitHead(a, 0)
		ours.Commit(ours.Revoke(0, ours.machines[1]))
		ours.offer(a)
		ours.awaitHead(bystander, time.Second)
	}
}

func TestOnlyANewQuorumBeaconKeepsANodeFresh(t *testing.T) {
	w := newWorld(t, 1)
	source, n := w.source(), w.add(w.State)
	n.Link(source, feed.Upstream)
	beacon := trust.Beacon{Head: w.State.Head(), Time: 1}
	beacon.Votes = w.Quorum(beacon.Statement(w.ID))
	for _, wantStale := range []bool{false, true} {
		w.Run(feed.StaleAfter + time.Second)
		if !n.Feed.Stale() {
			t.Fatal("signs of life alone kept it fresh")
		}
		if err := source.Feed.OfferBeacon(beacon); err != nil {
			t.Fatal(err)
		}
		if w.Run(time.Second); n.Feed.Stale() != wantStale {
			t.Fatalf("stale is %v, want %v", n.Feed.Stale(), wantStale)
		}
	}
	beacon.Time++
	if err := n.Feed.OfferBeacon(beacon); !errors.Is(err, trust.ErrBadSignature) {
		t.Fatalf("a beacon with a changed time: %v", err)
	}
}

func TestASlowMachineThatLostItsTurnKeepsItsPages(t *testing.T) {
	w := newWorld(t, 200)
	w.rotate(20)
	source, starts := w.source(), 0
	w.Run(5 * time.Second) // so that no wave of blocks brings them up instead
	w.After(6*time.Second, w.Heal)
	var crowd []*feedtest.Node
	for range 100 {
		crowd = append(crowd, w.add(w.Begin()))
		crowd[len(crowd)-1].Link(source, feed.Upstream)
	}
	w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if _, ok := m.(*wire.Checkpoints); ok {
			if starts++; starts <= 64 {
				w.Cut(to, from) // holds up its request for pages
			}
		}
		return true
	}
	for _, n := range crowd {
		w.awaitHead(n, 10*time.Second)
	}
	if starts != len(crowd) {
		t.Errorf("%d transfers for %d machines", starts, len(crowd))
	}
}

func TestAFarBehindNodeSparesAContactWhileItsSourceCanServeIt(t *testing.T) {
	w := newWorld(t, 10)
	old := w.State
	w.rotate(300)
	source, contact, sent := w.source(), w.source(), 0
	w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if isRoster(m) && from == contact.Node {
			sent++
		}
		return true
	}
	source.Pause()
	n := w.add(old)
	n.Link(source, feed.Upstream)
	n.Link(contact, feed.Patient)
	w.Run(time.Second)
	source.Resume()
	if w.awaitHead(n, time.Second); sent != 0 {
		t.Fatal("the contact served the roster")
	}
	source.Pause()
	n = w.add(old)
	n.Link(source, feed.Upstream)
	n.Link(contact, feed.Patient)
	w.awaitHead(n, 3*time.Second)
}
