package overlay_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

func TestAPollForANewHeadBringsTheLeavesTheirTurnsEarly(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.idleFor(time.Minute)
		f.rotateFor(wave.Round + wave.Every/5) // so the last block waits for its wave
		for _, m := range f.machines {
			m.Feed.HurryForPolls(m.Feed.Waves())
		}
		for _, replica := range f.replicas {
			replica.Feed.Poll(wire.Poll{Nonce: [16]byte{1}, Height: f.network.State.Height()}, func([]wire.Report) {})
		}
		f.expectHead("after the next wave", f.machines, wave.Every*5/4)
	})
}
