package signer

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
)

func TestSignersThatStartTogetherFindTheOneRunningMachineWithALaterHead(t *testing.T) {
	for seed, othersRun := range []bool{true, false} {
		r := newSite(t, uint64(seed), 4, 400, 3, 3, 3)
		latest := r.grow()
		r.dateHeadNow()
		r.restore(r.snapshot)
		r.world.Run(time.Second)
		// The holder is one that each signer comes to late.
		holder, late := 0, 0
		for slot := range 400 {
			turn := len(r.members)
			for _, s := range r.signers {
				for i, other := range s.startup.Canvass().Machines(r.old.Roster.Entry(0).Depot) {
					if int(other) == slot {
						turn = min(turn, i)
					}
				}
			}
			if turn > late {
				holder, late = slot, turn
			}
		}
		for i := range r.members {
			if i != holder && (othersRun || i >= 400) {
				r.run(i, r.old)
			}
		}
		r.run(holder, latest)
		r.neverVotes(time.Minute)
	}
}

func TestADepotThatIsOffIsAskedInSeconds(t *testing.T) {
	r := newSite(t, 1, 4, 1000, 1, 1, 1)
	for i := 1000; i < len(r.members); i++ {
		r.run(i, r.old)
	}
	r.restore(r.snapshot)
	r.resumesWithin(20*time.Second, 4)
}

func TestAMachineThatReportsLessThanItKnowsIsStillDialled(t *testing.T) {
	r := newRack(t, "oslo", "oslo")
	r.restore(r.snapshot)
	r.world.Run(time.Second)
	s := r.signers[0]
	askers := wire.Askers{[32]byte(s.sealer.RollNonce())}
	for slot, conditions := range []wire.Condition{wire.KnowsMore, 0} {
		report := wire.Report{Slot: uint32(slot), SyncSummary: wire.SyncSummary{Height: r.old.Height()}, Conditions: conditions}
		report.Signature = r.members[slot].Identity.Sign(report.Statement(r.net.ID, askers.Nonce()))
		s.startup.FromReplica(nil, &wire.MachineAnswers{Askers: askers, Reports: []wire.Report{report}})
	}
	if left := s.startup.Canvass().Unanswered(); len(left) != 1 || left[0] != 0 {
		t.Errorf("it has yet to hear the slots %v", left)
	}
}

func TestAMachineThatCannotStoreVouchesByTheNewestHeadThatItHasSeen(t *testing.T) {
	r := newRack(t, "oslo", "oslo", "oslo")
	r.restore(r.snapshot)
	r.world.Run(time.Second)
	s, head := r.signers[0], r.old.Height()
	askers := wire.Askers{[32]byte(s.sealer.RollNonce())}
	for slot, said := range []struct{ signed, passedOn uint64 }{{head, head}, {head + 1, head + 1}, {head + 1, head}} {
		report := wire.Report{Slot: uint32(slot), SyncSummary: wire.SyncSummary{Height: said.signed}}
		report.Signature = r.members[slot].Identity.Sign(report.SightStatement(r.net.ID, askers.Nonce()))
		report.Height = said.passedOn
		s.startup.FromReplica(nil, &wire.MachineAnswers{Askers: askers, Reports: []wire.Report{report}})
	}
	if left := slices.Sorted(slices.Values(s.startup.Canvass().Unanswered())); !slices.Equal(left, []uint32{1, 2}) {
		t.Errorf("it has yet to hear the slots %v", left)
	}
}

var fullFleet = flag.Bool("full-fleet", false, "start the signers together in a fleet of 40,200 machines")

// startLargeFleet runs the first machines of each depot, which follow a root that finds a replica, and restarts every server.
func startLargeFleet(t *testing.T, depots, size, running int) *rack {
	r := newSite(t, 1, 4, slices.Repeat([]int{size}, depots)...)
	r.restore(r.snapshot)
	for depot := range depots {
		root := r.run(depot*size, r.old)
		root.Distance = 50 * time.Millisecond
		dialsIn(r, root, rand.New(rand.NewPCG(uint64(depot), 0)))
		for i := 1; i < size; i++ {
			if n := r.run(depot*size+i, r.old); i < running {
				n.Distance = root.Distance
				n.Link(root, feed.Upstream)
			} else {
				n.Pause() // so that it refuses no dial
			}
		}
	}
	return r
}

func TestAJointStartHearsALargeFleetInSeconds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		depots, size, running int
		limit                 time.Duration
	}{"all on": {150, 40, 40, 9 * time.Second}, "nearly all off": {100, 100, 1, confirm.Limit}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if *fullFleet {
				c.depots, c.size, c.running = 300, 134, max(1, c.running/c.size*134)
			}
			r := startLargeFleet(t, c.depots, c.size, c.running)
			began := r.world.Elapsed()
			for r.ready() < 4 && r.world.Elapsed()-began < c.limit {
				r.world.Run(500 * time.Millisecond)
			}
			if t.Log("sealing after", r.world.Elapsed()-began); r.ready() < 4 {
				t.Error(r.signers[0].Status().Waiting)
			}
		})
	}
}

func TestASignerKeepsToTheDialsThatItsHostHasRoomFor(t *testing.T) {
	r := startLargeFleet(t, 20, 30, 1)
	s := r.signers[0]
	s.dials = 50
	for s.node.Restart(); !s.sealer.Ready() && r.world.Elapsed() < time.Minute; r.world.Run(250 * time.Millisecond) {
		if open := s.startup.Dialling(); open > s.dials {
			t.Fatalf("%d dials are under way", open)
		}
	}
}
