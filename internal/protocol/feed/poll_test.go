package feed_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// pollers returns nodes that all follow each other, and a machine follows the first.
func (w *world) pollers(count int) (nodes []*feedtest.Node) {
	for range count {
		n := w.add(w.State)
		for _, other := range nodes {
			n.Link(other, feed.Upstream)
			other.Link(n, feed.Upstream)
		}
		nodes = append(nodes, n)
	}
	machine := w.add(w.State)
	machine.Feed.AnswerPolls(w.machines[0].Identity, func() (wire.Report, bool) { return wire.Report{SyncSummary: machine.Feed.SyncSummary()}, true })
	machine.Link(nodes[0], feed.Upstream)
	w.Run(time.Second)
	return nodes
}

func TestNodesThatPollWithoutPauseGetEveryPollAnswered(t *testing.T) {
	for _, count := range []int{1, 3, 15} {
		w := newWorld(t, 1)
		w.World.Network = sim.Network{Delay: 20 * time.Millisecond, Jitter: 20 * time.Millisecond}
		nodes, sent, answered := w.pollers(count), 0, 0
		for range 60 * 5 * count { // each tries five times a second
			n := nodes[w.Rand().IntN(count)]
			if n.Feed.Poll(wire.Poll{Nonce: [16]byte{byte(sent), byte(sent >> 8)}}, func([]wire.Report) { answered++ }) {
				sent++
			}
			if w.Run(200 * time.Millisecond / time.Duration(count)); n.Feed.PollsCrowded() {
				t.Fatalf("%d nodes: crowded after %d polls", count, sent)
			}
		}
		if w.Run(time.Second); answered != sent || sent < 50 {
			t.Errorf("%d nodes: %d of %d polls were answered", count, answered, sent)
		}
	}
}

func TestNodesKnowWhenCrossingPollsUsedUpTheAllowance(t *testing.T) {
	w := newWorld(t, 1)
	nodes := w.pollers(5)
	for i := range 8 * len(nodes) {
		nodes[i/8].Feed.Poll(wire.Poll{Nonce: [16]byte{byte(i)}}, func([]wire.Report) {})
	}
	for _, after := range []time.Duration{time.Second, 17 * time.Second} {
		w.Run(after)
		for i, n := range nodes {
			if crowded := n.Feed.PollsCrowded(); crowded != (after == time.Second) {
				t.Errorf("node %d after %v: crowded %t", i, after, crowded)
			}
		}
	}
}

func TestAMachineThatCannotStoreAlsoSignsTheHeightThatItHasSeen(t *testing.T) {
	for conditions, want := range map[wire.Condition]int{0: 1, wire.KnowsMore: 1, wire.DiskFailing: 1, wire.KnowsMore | wire.DiskFailing: 2} {
		w := newWorld(t, 1)
		asker, machine, identity := w.add(w.State), w.add(w.State), w.machines[0].Identity
		machine.Feed.AnswerPolls(identity, func() (wire.Report, bool) { return wire.Report{Conditions: conditions}, true })
		machine.Link(asker, feed.Upstream)
		w.Run(time.Second)
		var reports []wire.Report
		poll, v := wire.Poll{Nonce: [16]byte{1}, Height: w.State.Height()}, new(trust.Verifier)
		asker.Feed.Poll(poll, func(more []wire.Report) { reports = append(reports, more...) })
		if w.Run(time.Second); len(reports) != want {
			t.Fatalf("with the conditions %b it gives %+v", conditions, reports)
		}
		for _, seen := range reports[1:] {
			if seen.Height != w.State.Height() || !v.Verify(identity.Public(), seen.SightStatement(w.State.Network, poll.Nonce), seen.Signature) {
				t.Errorf("its sight is %+v", seen)
			}
			if v.Verify(identity.Public(), seen.Statement(w.State.Network, poll.Nonce), seen.Signature) {
				t.Error("its sight passes for a stored head")
			}
		}
	}
}

func TestAMachineWhoseParentHangsAnswersOnceByItsTwin(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		w := newWorld(t, 3)
		asker := w.add(w.State)
		var machines []*feedtest.Node
		for i := range 3 {
			m := w.add(w.State)
			m.Feed.AnswerPolls(w.machines[i].Identity, func() (wire.Report, bool) {
				return wire.Report{SyncSummary: m.Feed.SyncSummary(), Slot: uint32(i)}, true
			})
			machines = append(machines, m)
		}
		parent, twin, child := machines[0], machines[1], machines[2]
		parent.Link(asker, feed.Upstream)
		twin.Link(asker, feed.Upstream)
		var links [2]node.Link
		for i, to := range machines[:2] {
			links[i] = child.Env().Dial(to.Address().String(), trust.PublicKey{}, child)
		}
		child.Feed.Attach(links[0], feed.Upstream)
		child.Feed.Spare(links[1], true)
		child.Feed.Twin(links)
		if w.Run(time.Second); hangs {
			parent.Pause()
		}
		answers := 0
		asker.Feed.Poll(wire.Poll{Nonce: [16]byte{1}}, func(reports []wire.Report) {
			answers += len(slices.DeleteFunc(reports, func(r wire.Report) bool { return r.Slot != 2 }))
		})
		if w.Run(time.Second); answers != 1 {
			t.Errorf("with a parent that hangs (%t), it answered %d times", hangs, answers)
		}
	}
}

func TestAReportWhoseLinkHasClosedGoesUpAnotherThatBroughtThePoll(t *testing.T) {
	for closed := range 2 {
		w := newWorld(t, 1)
		asker, machine, reports := w.add(w.State), w.add(w.State), 0
		machine.Feed.AnswerPolls(w.machines[0].Identity, func() (wire.Report, bool) { return wire.Report{SyncSummary: machine.Feed.SyncSummary()}, true })
		var links [2]node.Link
		for i := range links {
			links[i] = machine.Env().Dial(asker.Address().String(), trust.PublicKey{}, machine)
			machine.Feed.Attach(links[i], feed.Upstream)
		}
		w.Run(time.Second)
		asker.Feed.Poll(wire.Poll{Nonce: [16]byte{1}}, func(more []wire.Report) { reports += len(more) })
		w.Run(10 * time.Millisecond)
		machine.Feed.Detach(links[closed])
		links[closed].Close()
		if w.Run(time.Second); reports != 1 {
			t.Errorf("with link %d closed, %d reports came", closed, reports)
		}
	}
}

func TestARootAnswersByItsFarSpareOnlyWhileItHearsNoSource(t *testing.T) {
	for name, c := range map[string]struct {
		cut      bool
		after    time.Duration
		answered int
	}{
		"its source is heard":  {false, 5 * time.Second, 0},
		"its source is silent": {true, 5 * time.Second, 2},
		"no signer is heard":   {true, 20 * time.Second, 0},
	} {
		if answered := answersByAFarSpare(t, c.cut, c.after); answered != c.answered {
			t.Errorf("%s: %d of the depot answered, want %d", name, answered, c.answered)
		}
	}
}

// answersByAFarSpare polls a depot of two through its root's spare, some time after that root's source may have stopped.
func answersByAFarSpare(t *testing.T, cut bool, after time.Duration) int {
	w := newWorld(t, 3)
	asker, source := w.add(w.State), w.add(w.State)
	var machines []*feedtest.Node
	for i := range 3 {
		m := w.add(w.State)
		m.Feed.AnswerPolls(w.machines[i].Identity, func() (wire.Report, bool) {
			return wire.Report{SyncSummary: m.Feed.SyncSummary(), Slot: uint32(i)}, true
		})
		machines = append(machines, m)
	}
	far, root, child := machines[0], machines[1], machines[2]
	far.Link(asker, feed.Upstream)
	child.Link(root, feed.Upstream)
	up, spare := root.Env().Dial(source.Address().String(), trust.PublicKey{}, root), root.Env().Dial(far.Address().String(), trust.PublicKey{}, root)
	root.Feed.Far(up)
	root.Feed.Follow(up, 1)
	root.Feed.Far(spare)
	root.Feed.Spare(spare, false)
	if w.Run(time.Second); cut {
		source.Pause()
	}
	w.Run(after)
	next := root.Env().Dial(source.Address().String(), trust.PublicKey{}, root) // a dial that is under way is no source
	root.Feed.Far(next)
	root.Feed.Follow(next, 1)
	answered := 0
	asker.Feed.Poll(wire.Poll{Nonce: [16]byte{1}}, func(reports []wire.Report) {
		answered += len(slices.DeleteFunc(reports, func(r wire.Report) bool { return r.Slot == 0 }))
	})
	w.Run(time.Second)
	return answered
}
