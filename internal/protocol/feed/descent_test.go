package feed_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
)

// oneRun returns two worlds with the same first blocks. The signers of live were then restored with their memory, and began no run.
func oneRun(t *testing.T) (live, lost *world) {
	live, lost = newWorld(t, 3), newWorld(t, 3)
	live.BeginRun("founding")
	lost.BeginRun("founding")
	return live, lost
}

// replica returns a server that has a replica's key, and the whole log in a ledger.
func (w *world) replica() *feedtest.Node {
	return w.replicaOn(trusttest.Must(ledger.Open(kvtest.NewMemory(), w.Genesis, new(trust.Verifier))))
}

// recoveredReplica seals a recovery, and returns a server that has lost every block before it.
func (w *world) recoveredReplica() *feedtest.Node {
	log, order := trusttest.Must(ledger.Open(kvtest.NewMemory(), w.Genesis, new(trust.Verifier))), w.Recover()
	if err := log.Cross(w.State, &order); err != nil {
		w.t.Fatal(err)
	}
	w.Commit(order)
	return w.replicaOn(log)
}

func (w *world) replicaOn(log *ledger.Ledger) *feedtest.Node {
	for i := int(log.State().Height()); i < len(w.Blocks); i++ {
		next, applied, err := log.State().Replay(new(trust.Verifier), w.Blocks[i:i+1])
		if err := errors.Join(err, log.Append(next, applied)); err != nil {
			w.t.Fatal(err)
		}
	}
	address, key := netip.MustParseAddrPort("127.8.0.1:1"), w.State.Authority().Coordinators[0].Key
	return feedtest.Add(w.World, address, key, log.State(), func(n *feedtest.Node, env node.Env) {
		n.Feed = feed.New(env, new(trust.Verifier), log, feed.Config{})
	})
}

// holder returns a machine that has the blocks of a branch.
func (w *world) holder(branch *world) *feedtest.Node {
	n := w.add(w.Begin())
	branch.offer(n)
	return n
}

func (w *world) requireRival(server *feedtest.Node, head *trust.State) {
	w.t.Helper()
	if rivals := server.Feed.Rivals(); len(rivals) != 1 || rivals[0].Head() != head.Head() {
		w.t.Fatalf("the server holds %d rivals, and not just the roster at height %d", len(rivals), head.Height())
	}
}

func TestAForkWithinOneRunIsTakenUp(t *testing.T) {
	for _, blocks := range []struct{ live, lost int }{{1, 1}, {1, 2}, {9, 2}, {2, 9}, {400, 2}} {
		live, lost := oneRun(t)
		lost.Commit(lost.Revoke(0, lost.machines[1]))
		lost.rotate(blocks.lost - 1)
		live.rotate(blocks.live)
		server := live.replica()
		live.holder(lost).Link(server, feed.Upstream)
		if live.Run(time.Minute); !server.Feed.Forked() || server.Feed.Shown() != nil {
			t.Errorf("%+v: the server has the fork alarm: %t, and waits for %+v", blocks, server.Feed.Forked(), server.Feed.Shown())
		}
		live.requireRival(server, lost.State)
	}
}

func TestAHigherForkWithinOneRunIsTakenUpByItsEpochs(t *testing.T) {
	live, lost := oneRun(t)
	lost.reweigh(2)
	lost.rotate(9)
	live.rotate(3)
	server := live.replica()
	live.add(lost.State).Link(server, feed.Upstream)
	live.Run(time.Minute)
	live.requireRival(server, lost.State)
}

func TestAServerTakesNoHeadOfItsOwnFutureForARival(t *testing.T) {
	live, _ := oneRun(t)
	server := live.replica()
	live.rotate(9)
	live.add(live.State).Link(server, feed.Upstream)
	if live.Run(time.Minute); server.Feed.Lost() == nil || len(server.Feed.Rivals()) > 0 {
		t.Errorf("the server has stopped: %t, and holds %d rivals", server.Feed.Lost() != nil, len(server.Feed.Rivals()))
	}
}

func TestAMachineKeepsTheHeadThatItJumpedFromUntilAServerProvesIt(t *testing.T) {
	live, _ := oneRun(t)
	left := live.State
	machine := live.add(left)
	live.rotate(400)
	machine.Link(live.add(live.State), feed.Visit)
	live.awaitHead(machine, time.Second)
	if anchor := machine.Feed.Anchor(); anchor == nil || anchor.State != left || anchor.Suspect {
		t.Fatalf("the anchor is %+v", anchor)
	}
	live.rotate(400)
	server := live.replica()
	machine.Link(server, feed.Upstream)
	if live.Run(time.Second); machine.Height() != live.State.Height() || machine.Feed.Anchor() != nil || len(server.Feed.Rivals()) > 0 {
		t.Errorf("at height %d the anchor is %+v, and the server holds %d rivals", machine.Height(), machine.Feed.Anchor(), len(server.Feed.Rivals()))
	}
}

// No server can prove a block from before a recovery, so the machine would show its own ancestor as a rival.
func TestARecoveryEndsAnAnchorThatShutsNobodyOut(t *testing.T) {
	for _, suspect := range []bool{false, true} {
		live, left := oneRun(t)
		if suspect {
			left.Commit(left.Revoke(0, left.machines[1]))
		}
		live.rotate(400)
		machine := live.add(left.State)
		machine.Link(live.add(live.State), feed.Visit)
		if live.awaitHead(machine, time.Second); machine.Feed.Anchor() == nil {
			t.Fatal("the jump left no anchor")
		}
		live.Commit(live.Recover())
		if live.offer(machine); (machine.Feed.Anchor() != nil) != suspect {
			t.Errorf("an anchor that shuts a machine out: %t; kept: %t", suspect, !suspect)
		}
	}
}

// A resumption makes a true descendant look like another branch, and after a recovery no server can prove that it is none.
func TestAnAnchorFromBeforeARecoveryIsHealedAndIsABranchOnlyIfItIsKnownToBe(t *testing.T) {
	for _, forked := range []bool{false, true} {
		live, lost := restored(t)
		left := map[bool]*world{false: live, true: lost}[forked]
		left.Commit(left.Suspension(1, 0, left.machines[2]).Update(nil))
		anchor := left.State
		if !forked {
			live.Commit(live.Resume(1, live.machines[2]))
		}
		live.rotate(400)
		server := live.recoveredReplica()
		live.add(anchor).Link(server, feed.Upstream)
		live.Run(time.Minute)
		if live.requireRival(server, anchor); (len(server.Feed.Branches()) > 0) != forked {
			t.Errorf("the anchor is of another branch: %t, and is called one: %t", forked, !forked)
		}
	}
}

func TestAMachineThatJumpedOffALostBranchRefusesItsEndsUntilThatIsHealed(t *testing.T) {
	live, lost := oneRun(t)
	lost.Commit(lost.Revoke(0, lost.machines[1]), lost.Suspension(1, 0, lost.machines[2]).Update(nil))
	live.rotate(400)
	machine := live.add(lost.State)
	machine.Link(live.add(live.State), feed.Visit)
	live.awaitHead(machine, time.Second)
	anchor := machine.Feed.Anchor()
	if anchor == nil || !anchor.Suspect {
		t.Fatalf("the anchor is %+v", anchor)
	}
	for i, want := range []error{nil, trust.ErrNoSuchMachine, trust.ErrSuspended} {
		if err := anchor.Objects(live.Credential(live.machines[i]), machine.Feed.Sight()); !errors.Is(err, want) {
			t.Errorf("machine %d: got %v, want %v", i, err, want)
		}
	}
	live.Supersede(lost.State)
	machine.Link(live.source(), feed.Upstream)
	if live.awaitHead(machine, time.Second); machine.Feed.Anchor() != nil {
		t.Error("the machine keeps a head that the log has named")
	}
}

func TestLiarsRaiseTheAlarmAtAHeightThatASupersededBranchHad(t *testing.T) {
	live, lost := restored(t)
	_, lie := restored(t)
	lost.rotate(3)
	lie.Commit(lie.Revoke(0, lie.machines[1]))
	live.Supersede(lost.State)
	server := live.replica()
	live.add(lost.State).Link(server, feed.Upstream)
	if live.Run(time.Minute); server.Feed.Forked() {
		t.Fatal("the superseded head raises the alarm")
	}
	live.add(lie.State).Link(server, feed.Upstream)
	if live.Run(time.Minute); server.Feed.Fork() == nil || !server.Feed.Forked() {
		t.Errorf("the server keeps evidence: %t, and has the fork alarm: %t", server.Feed.Fork() != nil, server.Feed.Forked())
	}
	live.requireRival(server, lie.State)
}
