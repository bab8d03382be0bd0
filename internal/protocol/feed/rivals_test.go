package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// restored returns two worlds with the same first blocks. The servers of live were then restored, and began a run.
func restored(t *testing.T) (live, lost *world) {
	live, lost = newWorld(t, 3), newWorld(t, 3)
	live.BeginRun("founding")
	lost.BeginRun("founding")
	live.BeginRun("restored")
	return live, lost
}

func (w *world) server() *feedtest.Node {
	n := w.source()
	n.WholeLog = true
	n.Restart()
	return n
}

func TestAMachineJumpsToNoHigherRivalWhateverItsDatesAndSequences(t *testing.T) {
	updates := map[string]func(*world) trust.Update{
		"revocation": func(w *world) trust.Update { return w.Revoke(0, w.machines[1]) },
		"newcomer":   func(w *world) trust.Update { return w.Admit(1, w.NewMachine("oslo")) },
		"rotation":   func(w *world) trust.Update { return w.Rotate(w.machines[1]) },
		"departure":  func(w *world) trust.Update { return w.Leave(w.machines[1]) },
	}
	for name, update := range updates {
		for _, date := range []uint64{1, 1 << 40} {
			live, lost := restored(t)
			lost.Commit(lost.Revoke(0, lost.machines[2]))
			lost.Enrol(0, "bath", 2)
			lost.rotate(8)
			live.commitAt(date, update(live))
			healthy := live.add(live.State)
			healthy.Link(live.add(lost.State), feed.Visit)
			if live.Run(time.Minute); healthy.Store.Head != live.State {
				t.Errorf("after a %s dated %d, it has left its head for one at height %d", name, date, healthy.Height())
			}
		}
	}
}

func TestAMachineLeavesItsBranchOnlyOnceThatIsSuperseded(t *testing.T) {
	for _, liveChangesAuthority := range []bool{false, true} {
		live, lost := restored(t)
		lost.Enrol(0, "bath", 200) // the live roster has fewer slots, and fewer pages
		lost.rotate(8)
		if liveChangesAuthority {
			live.Commit(live.Recover())
		}
		for range 20 {
			live.Commit()
		}
		stranded := live.add(lost.State)
		stranded.Link(live.add(live.State), feed.Visit)
		if live.Run(time.Minute); stranded.Store.Head != lost.State {
			t.Fatalf("it has moved to height %d of a mere rival", stranded.Height())
		}
		live.Supersede(lost.State)
		stranded.Link(live.add(live.State), feed.Visit)
		live.awaitHead(stranded, time.Second)
	}
}

func TestAHigherRivalDoesNotStopAServerAndAHigherDescendantDoes(t *testing.T) {
	live, lost := restored(t)
	lost.rotate(10)
	server := live.server()
	live.add(lost.State).Link(server, feed.Upstream)
	if live.Run(time.Minute); server.Feed.Shown() != nil {
		t.Fatal("the server takes a rival's blocks for its own, and waits for them")
	}
	live.rotate(10)
	live.add(live.State).Link(server, feed.Upstream)
	if live.Run(20 * time.Second); server.Feed.Lost() == nil || server.Feed.Lost().Superseding {
		t.Errorf("the server holds %+v", server.Feed.Lost())
	}
}

func TestAServerOnASupersededBranchStops(t *testing.T) {
	live, lost := restored(t)
	lost.rotate(5)
	live.Supersede(lost.State)
	server := lost.server()
	lost.add(live.State).Link(server, feed.Upstream)
	if lost.Run(20 * time.Second); server.Feed.Lost() == nil || !server.Feed.Lost().Superseding {
		t.Errorf("the server holds %+v", server.Feed.Lost())
	}
}

func TestABranchThatOnlyFormerSignersSealedIsNotFetched(t *testing.T) {
	live, forged := restored(t)
	for id := range trust.SignerID(3) {
		live.Commit(live.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, live.NewSigner()) }))
		live.Commit(live.Remove(id, 3, live.State.Height(), false))
	}
	forged.Commit(forged.Order(forged.machines...))
	server, asked := live.server(), false
	live.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, asks := m.(*wire.AskBranch)
		asked = asked || asks
		return true
	}
	live.add(forged.State).Link(server, feed.Upstream)
	live.Run(10 * time.Second)
	if height, _ := server.Feed.Foreign(); asked || height != forged.State.Height() {
		t.Errorf("the server asked for the roster: %t; it reports a foreign head at height %d", asked, height)
	}
}

func TestTheForkAlarmEndsOnceTheBranchIsSupersededAndALaterForkRaisesItAgain(t *testing.T) {
	live, lost := restored(t)
	lost.rotate(1)
	server, machine := live.server(), live.add(lost.State)
	require := func(when string, forked bool) {
		t.Helper()
		live.Run(10 * time.Second)
		for _, n := range []*feedtest.Node{server, machine} {
			if n.Feed.Forked() != forked || n.Feed.Fork() == nil || !forked && n.Feed.Rival() != 0 {
				t.Fatalf("%s, %s has the alarm: %t, and the evidence: %t", when, n.Name, n.Feed.Forked(), n.Feed.Fork() != nil)
			}
		}
	}
	offer := func() {
		t.Helper()
		if err := server.Feed.Offer(live.Blocks[server.Height():]); err != nil {
			t.Fatal(err)
		}
	}
	machine.Link(server, feed.Upstream)
	require("on two branches", true)
	live.Supersede(lost.State)
	offer()
	live.add(lost.State).Link(server, feed.Upstream)
	require("on one branch", false)

	lie := trusttest.Must(live.Propose(live.Revoke(0, live.machines[1])))
	rival, _ := lie.Adopt(live.Seal(&lie.Block))
	live.Commit()
	offer()
	live.add(rival).Link(server, feed.Upstream)
	require("after a second fork", true)
}
