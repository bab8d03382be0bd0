package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestOneCallersProofHoldsUpNoOtherCaller(t *testing.T) {
	f := newWideFleet(t, 5, 4, 5)
	callee, rotated, other := f.machines[1], f.machines[2], f.machines[3]
	f.starve(callee, func(from *sim.Node, m wire.Message) bool {
		_, front := m.(*wire.Front)
		return front && (from != rotated.node || !callee.Head().Known.Whole())
	})
	for range 20 {
		f.commit(f.net.Rotate(f.beside[3]))
	}
	f.rotate(rotated)
	f.talk(rotated, callee)
	if callee.Head().Known.Knows(other.slot()) {
		t.Fatal("the callee has the page already")
	}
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
