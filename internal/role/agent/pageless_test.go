package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestP6OnlyAPeerThatCanBeReachedKeepsANewcomerWaitingForItsPage(t *testing.T) {
	for _, runs := range []bool{true, false} {
		f := newWideFleet(t, 1, 4, 5)
		m, live := f.machines[2], f.machines[3]
		f.talk(m, live)
		f.starve(m, func(_ *sim.Node, message wire.Message) bool {
			if front, is := message.(*wire.Front); is {
				front.Proof = f.net.State.Prove(f.net.State.Roster.Slots()-1, 0).Proof
			}
			return false
		})
		f.leap()
		newcomer := f.enrol(1, "south", 1)[0]
		if !runs {
			live.node.PowerOff()
			f.await(25*time.Second, "the newcomer's call", func() bool { return f.send(newcomer, m) })
			continue
		}
		for range 300 {
			f.send(newcomer, m)
			if f.world.Run(100 * time.Millisecond); !f.send(m, live) {
				t.Fatal("a live peer was dropped")
			}
		}
	}
}
