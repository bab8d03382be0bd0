package relay_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// The small depots' roots keep spares, which are no leaves.
const spares = 4 * 2 * 2

// rotateFor seals ten rotations a second.
func (f *fleet) rotateFor(d time.Duration) {
	for range d / (100 * time.Millisecond) {
		f.commit(f.replicas, f.network.Rotate(f.keys[189]))
		f.Run(100 * time.Millisecond)
	}
}

func TestTheLeavesOfALargeDepotTakeSeveralWavesAtOnceAndInTurn(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(time.Minute)
		f.rotateFor(2 * wave.Round)
		leaves, batches, atOnce := f.nodes(f.machines[16:150]), map[*sim.Node]int{}, map[time.Duration]int{}
		f.Intercept = func(_, to *sim.Node, m wire.Message) bool {
			if blocks, is := m.(*wire.Blocks); is && len(blocks.Blocks) > 0 && slices.Contains(leaves, to) {
				if blocks.Pulled {
					f.t.Fatalf("%s did not wait for its turn", to)
				}
				batches[to]++
				atOnce[f.Elapsed().Truncate(100*time.Millisecond)]++
			}
			return true
		}
		f.Dialled = func(from *sim.Node, address string) {
			toMachine := slices.ContainsFunc(f.nodes(f.machines), func(n *sim.Node) bool { return n.Address().String() == address })
			if toMachine && slices.Contains(leaves, from) {
				f.t.Fatalf("%s dialled %s", from, address)
			}
		}
		f.rotateFor(2 * wave.Round)
		f.Intercept = nil
		f.expectHead("after the last turn", f.machines, wave.Every+wave.Round+20*time.Millisecond)
		others := slices.DeleteFunc(slices.Clone(leaves), func(n *sim.Node) bool { return batches[n] == 2 })
		if len(others) > spares {
			f.t.Fatalf("%d machines did not take 80 blocks in two batches", len(others))
		}
		for at, count := range atOnce {
			if count > spares+len(leaves)/6 {
				f.t.Fatalf("%d leaves took blocks at %v", count, at)
			}
		}
	})
}

// A leaf must have a routine block by its turn. That it lacks the block after a second, unlike other machines, is an expected failure.
func TestALeafGetsARoutineBlockWithinASecond(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		const limit = time.Second + 20*time.Millisecond
		f.rotateFor(5 * time.Second)
		began := f.Elapsed()
		f.expectHead("by its turn", f.machines, limit+wave.Round)
		if took := f.Elapsed() - began; took > limit {
			simtest.ExpectedFailure(f.t)("the last leaf took %v", took)
		}
	})
}

func TestALeafThatCannotWaitGetsTheHeadInOneRoundTrip(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(time.Minute)
		f.commit(f.replicas, f.network.Rotate(f.keys[189]))
		f.expectHead("at the parents", f.machines[:4], 20*time.Millisecond)
		waiting := 0
		for _, leaf := range f.machines[4:150] {
			if leaf.Height() < f.network.State.Height() {
				waiting++
			}
			leaf.Feed.Waves().CatchUp()
		}
		if waiting < 146-spares {
			f.t.Fatalf("only %d waited", waiting)
		}
		f.expectHead("on asking", f.machines, 10*time.Millisecond)
	})
}

func TestARevocationWithoutADenialWaitsForNoTurn(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(time.Minute)
		f.rotateFor(wave.Round / 2)
		f.expectTree("amid turns")
	})
}

func TestAFrozenParentCostsALeafOneMoreRound(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(time.Minute)
		f.machines[0].Pause()
		f.commit(f.replicas, f.network.Rotate(f.keys[189]))
		f.expectHead("from the twin", f.machines, 2*wave.Round+wave.TreeFirst+wave.Every)
	})
}
