package signer

import (
	"testing"
	"time"
)

// Snapshots with memory: the clocks show the gap as late timers, or only by the date.
var leaps = map[string]func(r *rack, signers []*testSigner){
	"frozen": func(r *rack, signers []*testSigner) {
		for _, s := range signers {
			s.node.Pause()
		}
		r.world.Run(time.Minute)
		for _, s := range signers {
			s.node.Resume()
		}
	},
	"the date leaps": func(_ *rack, signers []*testSigner) {
		for _, s := range signers {
			s.node.Skew += time.Minute
		}
	},
}

func TestSignersThatAreRestoredWithTheirMemoryAskTheMachinesBeforeTheyVote(t *testing.T) {
	t.Parallel()
	for name, leap := range leaps {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "oslo")
			latest := r.grow()
			r.canvassing = false
			r.restore(r.snapshot)
			r.resumesWithin(time.Second, 4)
			leap(r, r.signers)
			r.admit(0, r.net.NewMachine("york"))
			r.world.After(3*time.Second, func() { r.run(0, latest) })
			if r.world.Run(20 * time.Second); r.head().Height() != r.old.Height() {
				t.Error("they sealed a rival block")
			}
		})
	}
}

func TestAPauseOfSignersCostsSecondsThoughEveryDepotIsOff(t *testing.T) {
	for name, leap := range leaps {
		for paused, limit := range map[int]time.Duration{1: 500 * time.Millisecond, 2: 10 * time.Second, 4: 10 * time.Second} {
			r := newRack(t, "oslo", "rome", "bern")
			r.world.Run(time.Second)
			leap(r, r.signers[:paused])
			if r.world.Run(limit); !r.signers[0].sealer.Ready() {
				t.Errorf("%s, %d signers: %s", name, paused, r.signers[0].Status().Waiting)
			}
			r.enrol(0, 1)
		}
	}
}

func TestALeapWhileMachinesAreBeingAskedHarmsNoSigner(t *testing.T) {
	for _, leap := range leaps {
		for _, signers := range []int{1, 4} {
			for after := 500 * time.Millisecond; after < 6*time.Second; after += time.Second {
				r := newRack(t, "oslo", "rome", "bern")
				r.run(0, r.old)
				r.run(1, r.old)
				r.dateHeadNow()
				r.restore(r.snapshot)
				r.world.Run(after)
				leap(r, r.signers[:signers])
				r.world.Run(25 * time.Second)
				r.resumesWithin(time.Second, 4)
			}
		}
	}
}
