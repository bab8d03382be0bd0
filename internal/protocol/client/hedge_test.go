package client_test

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

func TestAFarClientDialsOneReplicaAndANearOneSoonLeavesAFrozenOne(t *testing.T) {
	for seed := range uint64(10) {
		for _, roundTrip := range []time.Duration{150 * time.Millisecond, 600 * time.Millisecond} {
			f, dials := newFixture(seed, false), 0
			f.Network.Delay, f.Dialled = roundTrip/2, func(*sim.Node, string) { dials++ }
			for _, s := range f.standIns {
				s.script = proving(f.network.Blocks[1])
			}
			f.submit()
			f.Run(5 * time.Second)
			if f.answers != 1 || dials != 1 {
				t.Errorf("seed %d, round trip %v: %d answers after %d dials", seed, roundTrip, f.answers, dials)
			}
		}
		f := newFixture(seed, false)
		f.standIns[1].script, f.standIns[2].script = proving(f.network.Blocks[1]), proving(f.network.Blocks[1])
		f.nodes[0].Pause()
		f.submit()
		f.Run(250 * time.Millisecond)
		if f.answers != 1 {
			t.Errorf("seed %d: no answer beside a frozen replica", seed)
		}
	}
}
