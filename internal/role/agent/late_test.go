package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

func TestAfterOneCallersProofAnotherWaitsOnlyForItsOwn(t *testing.T) {
	f := newWideFleet(t, 5, 4, 5)
	callee, rotated, other := f.machines[1], f.machines[2], f.machines[3]
	calling := rotated
	f.starve(callee, func(from *sim.Node, m wire.Message) bool {
		_, front := m.(*wire.Front)
		return front && from != calling.node
	})
	for range 20 {
		f.commit(f.net.Rotate(f.beside[3]))
	}
	f.rotate(rotated)
	f.talk(rotated, callee)
	if callee.Head().Known.Knows(other.slot()) {
		t.Fatal("the callee has the page already")
	}
	calling = other
	began := f.world.Elapsed()
	must(f.reach(other, callee.Status().Address))
	if took := f.world.Elapsed() - began; took > 500*time.Millisecond {
		t.Errorf("the contact took %v", took)
	}
}

func TestACallToANewMachineWaitsForNoDownload(t *testing.T) {
	for _, rank := range []int{0, 3} {
		f := newWideFleet(t, 1, 4, 5)
		caller, line := f.machines[rank], &sim.Uplink{BytesPerSecond: 30_000}
		for _, m := range f.machines {
			m.node.Uplink = line
		}
		f.net.Enrol(0, "elsewhere", 2500)
		newcomer := f.enrol(1, "south", 1)[0]
		f.awaitHead(newcomer)
		f.world.Run(time.Second)
		if err := f.reach(caller, newcomer.Status().Address); err != nil || caller.whole() {
			t.Errorf("rank %d: the call gave %v; the download is over: %t", rank, err, caller.whole())
		}
	}
}

func TestAMachineThatStaysFarBehindDoesNotFetchPagesForEveryBlock(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, revoked := f.machines[2], f.machines[3]
	proofs := 0
	m.config.Observer.Evidence = func(_ *trust.Sight, stored bool) {
		if !stored {
			proofs++
		}
	}
	m.powerCycle()
	f.talk(m, revoked)
	f.starve(m, nil)
	f.leap()
	for range 300 {
		f.commit(f.net.Rotate(f.beside[3]))
		f.world.Run(200 * time.Millisecond)
	}
	if proofs == 0 || proofs > 25 || m.whole() {
		t.Errorf("in a minute it took %d proofs, and has the roster: %t", proofs, m.whole())
	}
	f.commit(f.net.Revoke(0, revoked.keys)) // with no denial
	f.await(5*time.Second, "the revocation", func() bool { return len(m.Status().Peers) == 0 })
}

// farApart returns two machines at the round trip of a full router, and counts the pages that the first is sent.
func farApart(t *testing.T, passes func(wire.Message) bool) (f *fleet, late, other *machine, pages *int) {
	f, pages = newFleet(t, 1, 1), new(int)
	late, other = f.machines[0], f.enrol(0, "south", 1)[0]
	f.world.Run(10 * time.Second)
	late.node.Distance = 300 * time.Millisecond
	f.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		if front, is := m.(*wire.Front); is && to == late.node {
			*pages += len(front.Pages)
		}
		return to != late.node || passes(m)
	}
	return f, late, other, pages
}

// reachCountingPages makes a call, and returns how many pages had come after 3 s.
func reachCountingPages(f *fleet, from, to *machine, pages *int) (early int, err error) {
	f.world.After(3*time.Second, func() { early = *pages })
	err = f.reach(from, to.Status().Address)
	return early, err
}

func TestAMachineOnAFullLineGivesItsDepotsDownloadOnlyAHeadStart(t *testing.T) {
	f, late, rotated, pages := farApart(t, func(wire.Message) bool { return true })
	late.node.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
	for range 20 {
		f.net.Enrol(0, "absent", 50)
	}
	f.publish()
	f.awaitHead(rotated)
	f.rotate(rotated)
	f.world.Run(2 * time.Second)
	if early, err := reachCountingPages(f, rotated, late, pages); early > 0 || err != nil || late.atHead() {
		t.Errorf("%d pages came at once, and the call gave %v; the download is over: %t", early, err, late.atHead())
	}
	f.await(time.Minute, "the head", late.atHead)
	f.talk(rotated, late)
}

func TestAMachineOnAFullLineIsHandedItsPageOnlyIfNoBlocksCome(t *testing.T) {
	f, late, caller, pages := farApart(t, func(m wire.Message) bool {
		switch m.(type) {
		case *wire.Blocks, *wire.Checkpoints, *wire.Proof, *wire.Receipt:
			return false
		}
		return true
	})
	for range 20 {
		f.net.Enrol(0, "absent", 1)
	}
	f.publish()
	late.Rotate(func(agent.Rotation, error) {})
	f.world.Run(5 * time.Second)
	if early, err := reachCountingPages(f, caller, late, pages); early > 0 || err != nil {
		t.Errorf("%d pages came at once, and the call gave %v", early, err)
	}
	// The path may be slow by nature, and the caller all that the machine can reach.
	f.world.Partition([]*sim.Node{late.node}, []*sim.Node{f.replica})
	late.node.PowerOff()
	f.world.Run(10 * time.Second)
	f.world.Intercept, caller.node.Sheds = nil, func() bool { return true }
	late.node.Restart()
	f.world.Run(5 * time.Second)
	must(f.reach(caller, late.Status().Address))
}

func TestAMachineThatHasMissedAFewHundredBlocksFetchesItsRosterBesideItsFirstPages(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m := f.machines[3]
	m.node.PowerOff()
	f.leap()
	f.awaitHead(f.machines[:3]...)
	m.node.Distance = 50 * time.Millisecond
	m.node.Restart()
	f.await(5*time.Second, "the checkpoint", m.knowsHead)
	f.await(500*time.Millisecond, "the roster", m.whole)
}
