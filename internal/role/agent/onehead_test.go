package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// doubts-5, for a machine that would jump and for one that would replay.
func TestP1AMachineThatHasLetANewcomerInRefusesWhomEarlierBlocksRevoked(t *testing.T) {
	for _, blocks := range []int{20, 300} {
		f := newWideFleet(t, 1, 4, 5)
		m, revoked := f.machines[2], f.machines[3]
		for _, off := range f.machines {
			off.node.PowerOff()
		}
		f.net.Commit(f.net.Revoke(0, revoked.keys))
		revokedAt := f.net.State.Height()
		f.net.Enrol(0, "elsewhere", 600)
		f.churn(blocks)
		newcomer := f.enrol(1, "south", 1)[0]
		f.cutOff()
		f.starve(m, nil)
		m.node.Restart()
		f.world.Run(3 * time.Second)
		f.talk(newcomer, m)
		newcomer.node.PowerOff()
		revoked.node.Restart()
		for _, when := range []string{"before", "after"} {
			if f.mute(revoked, m); m.Status().Head.Height <= revokedAt || m.whole() {
				t.Errorf("%s a power cut, it reports height %d; it has the roster: %t", when, m.Status().Head.Height, m.whole())
			}
			m.powerCycle()
		}
	}
}

func TestP6ACheckpointWithWithheldPagesStopsNoTraffic(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, live, later := f.machines[1], f.machines[2], f.machines[3]
	f.talk(m, live)
	before := m.Status().Head
	f.cutOff()
	f.leap()
	f.show(m, m.slot(), live.slot())
	for _, peer := range []*machine{live, later, f.machines[0]} {
		f.talk(peer, m)
	}
	m.powerCycle()
	if f.allTalk(f.machines...); m.Status().Head != before {
		t.Errorf("it reports height %d", m.Status().Head.Height)
	}
}

func TestP6ANewcomerGetsInWithThePagesOfTheLivePeersAndPartsNone(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, live := f.machines[2], f.machines[3]
	f.talk(m, live)
	withheld := true
	f.starve(m, func(_ *sim.Node, message wire.Message) bool {
		if front, is := message.(*wire.Front); is && withheld {
			front.Proof = f.net.State.Prove(f.net.State.Roster.Slots()-1, 0).Proof
		}
		return false
	})
	f.leap()
	newcomer := f.enrol(1, "south", 1)[0]
	calls := func() bool {
		if !f.send(m, live) {
			t.Fatal("a live peer was dropped")
		}
		return f.send(newcomer, m)
	}
	for range 100 {
		if f.world.Run(50 * time.Millisecond); calls() {
			t.Fatal("the machine judges its two peers by different heads")
		}
	}
	withheld = false
	f.await(5*time.Second, "the newcomer's call", calls)
	if f.world.Run(time.Second); m.Status().Head != f.net.State.Head() || m.whole() {
		t.Errorf("it reports height %d; it has the roster: %t", m.Status().Head.Height, m.whole())
	}
}

// The server's tree is late, so its callers are its only sources.
func TestABusyServerTakesBlocksForARotatedCallerAndNotThePagesOfAllItsPeers(t *testing.T) {
	t.Parallel()
	f := newWideFleet(t, 1, 24, 2)
	server, rotated := f.machines[23], f.enrol(1, "south", 1)[0]
	f.awaitHead(f.machines...)
	for _, peer := range f.machines[2:22] {
		f.talk(peer, server)
	}
	pages := 0
	f.drop = func(from, to *sim.Node, message wire.Message) bool {
		if front, is := message.(*wire.Front); is && to == server.node {
			pages += len(front.Pages)
		}
		_, blocks := message.(*wire.Blocks)
		return to == server.node && from != rotated.node && (blocks || isFill(message))
	}
	for _, other := range f.beside {
		f.commit(f.net.Rotate(other))
	}
	f.rotate(rotated)
	f.talk(rotated, server)
	if f.talk(f.machines[22], server); pages > 2 || !server.whole() {
		t.Errorf("the server took %d pages; it has the head: %t", pages, server.whole())
	}
}
