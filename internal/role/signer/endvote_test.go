package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestASignerGivesItsWordOnlyOnAnAdmissionThatEndedAndIsOlderThanARecovery(t *testing.T) {
	r := newRack(t, "oslo")
	r.keepPasts()
	lost := r.enrol(0, 1)[0]
	r.grow()
	r.world.Run(time.Second)
	r.restore(r.snapshot)
	r.world.Run(time.Second)
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.settle()
	later := r.enrol(0, 1)[0]
	r.revoke(0, later).must()
	r.settle()
	for target, want := range map[trust.Target]bool{lost: true, later: false, r.net.Credential(r.members[0]).Target(): false} {
		if got := r.signers[0].ask(&wire.AskEnd{Target: target}) != nil; got != want {
			t.Errorf("slot %d, admitted at %d: got a vote: %t", target.Slot, target.Admitted, got)
		}
	}
}

func TestBlocksThatAreSlowlyArrivingAreToldFromLostOnes(t *testing.T) {
	r := newRack(t, "oslo")
	r.run(0, r.growLarge())
	whole := r.replicas[0].db
	r.restore(r.snapshot)
	r.world.Run(10 * time.Second)
	stuck := func(fetching bool) bool {
		return slices.ContainsFunc(r.signers, func(s *testSigner) bool { return s.feed.Lost() != nil && s.feed.Fetching() == fetching })
	}
	if !stuck(false) || stuck(true) {
		t.Fatal("blocks that nobody has are said to be arriving")
	}
	r.replicas[0].node.Crash()
	r.replicas[0].db, r.replicas[0].node.Uplink = whole, &sim.Uplink{BytesPerSecond: 20_000}
	r.replicas[0].node.Restart()
	r.await("a signer to see the blocks arrive", func() bool { return stuck(true) })
}
