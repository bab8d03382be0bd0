package overlay_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestNoLeafIsSentBlocksWhileADenialGoesDown(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(time.Minute)
		f.commit(f.replicas, f.network.Rotate(f.keys[189]))
		f.Run(time.Second)
		machines := f.nodes(f.machines)
		f.expectDenial(f.replicas[0], 140, 20*time.Millisecond)
		f.Intercept = func(_, to *sim.Node, m wire.Message) bool {
			if blocks, is := m.(*wire.Blocks); is && len(blocks.Blocks) > 0 && slices.Contains(machines, to) {
				f.t.Fatalf("%s was sent blocks", to)
			}
			return true
		}
		f.Run(neighbour.Lull - 20*time.Millisecond)
		f.Intercept = nil
		f.expectHead("within the same round", f.machines, wave.Round-time.Second)
	})
}

func TestDenialsThatKeepComingDoNotStopTheTurns(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(time.Minute)
		f.commit(f.replicas, f.network.Rotate(f.keys[189]))
		f.Run(20 * time.Millisecond)
		behind := func() (count int) {
			for _, n := range f.machines {
				if n.Height() < f.network.State.Height() {
					count++
				}
			}
			return count
		}
		before := behind()
		for i := range 12 { // which takes half a round
			f.expectDenial(f.replicas[0], 130+i, 20*time.Millisecond)
			f.Run(neighbour.Lull - 30*time.Millisecond)
		}
		if left := behind(); left > before*3/4 {
			f.t.Fatalf("%d of %d leaves are still behind", left, before)
		}
	})
}
