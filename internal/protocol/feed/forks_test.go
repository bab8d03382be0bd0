package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// The holder stands for a machine that had another key under that number, and still offers its denial.
func TestADenialWithAnotherBranchsKeyStopsNoOtherDenialOnItsLink(t *testing.T) {
	w := newWorld(t, 3)
	target := func(i int) trust.Target { return w.Credential(w.machines[i]).Target() }
	holder, child := w.source(), w.source()
	holder.Feed.RestoreDenials([]*trust.OldDenial{
		trust.NewDenial(w.ID, 3, trust.GenerateKey(w.Entropy), target(0), 1),
		trust.NewDenial(w.ID, 1, w.Signers[1].Signing, target(1), 1),
	})
	child.Link(holder, feed.Upstream)
	w.await("another signer's denial", time.Second, func() bool { return child.Feed.Denials().Blocks(target(1)) })
	w.Run(time.Minute)
	if err := holder.Feed.Deny(trust.NewDenial(w.ID, 3, w.Signers[3].Signing, target(2), 1)); err != nil {
		t.Fatal(err)
	}
	w.await("a later denial under that number", time.Second, func() bool { return child.Feed.Denials().Blocks(target(2)) })
}

// This is an expected failure. The signers were restored with their memory, and began no run.
func TestAForkWithinOneRunIsTakenUp(t *testing.T) {
	live, lost := newWorld(t, 3), newWorld(t, 3)
	live.BeginRun("founding")
	lost.BeginRun("founding")
	lost.Commit(lost.Revoke(0, lost.machines[1]))
	live.rotate(1)
	server, asked := live.server(), false
	live.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, asks := m.(*wire.AskBranch)
		asked = asked || asks
		return true
	}
	live.add(lost.State).Link(server, feed.Upstream)
	if live.Run(time.Minute); !server.Feed.Forked() {
		t.Error("there is no fork alarm")
	}
	simtest.ExpectFault(t, !asked, "the server does not ask for the roster that has the lost revocation")
}

// This is an expected failure. No node can tell the header from one of the superseded branch.
func TestLiarsRaiseTheAlarmAtAHeightThatASupersededBranchHad(t *testing.T) {
	live, lost := restored(t)
	_, lie := restored(t)
	lost.rotate(3)
	lie.Commit(lie.Revoke(0, lie.machines[1]))
	live.Supersede(lost.State)
	server := live.server()
	live.add(lie.State).Link(server, feed.Upstream)
	if live.Run(time.Minute); server.Feed.Fork() == nil {
		t.Error("the server keeps no evidence")
	}
	simtest.ExpectFault(t, !server.Feed.Forked(), "there is no fork alarm")
}
