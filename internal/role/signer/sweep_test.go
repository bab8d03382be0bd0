package signer

import (
	"testing"
	"time"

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
				for i, other := range s.canvass.Machines(r.old.Roster.Entry(0).Depot) {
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
	askers := wire.Askers{[32]byte(s.voting.rollCall.Nonce)}
	for slot, conditions := range []wire.Condition{wire.KnowsMore, 0} {
		report := wire.Report{Slot: uint32(slot), Mark: wire.Mark{Height: r.old.Height()}, Conditions: conditions}
		report.Signature = r.members[slot].Identity.Sign(report.Statement(r.net.ID, askers.Nonce()))
		s.receiveAnswers(&wire.MachineAnswers{Askers: askers, Reports: []wire.Report{report}})
	}
	if left := s.canvass.Unanswered(); len(left) != 1 || left[0] != 0 {
		t.Errorf("it has yet to hear the slots %v", left)
	}
}
