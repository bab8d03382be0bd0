package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// vans returns a depot's machines, once all but the first few have become mobile, each at another moment.
func (w *wan) vans(depot string, count int) (vans, rest []*site) {
	const stay = 4
	machines := w.hidden(depot, stay+count)
	for i, van := range machines[stay:] {
		van.m.node.Distance = oneWay
		van.unplug().moveTo(w.carrier(), netip.AddrFrom4([4]byte{10, byte(i), 0, 2}))
		if w.world.Run(20 * time.Second / time.Duration(count)); i%(count/4) == 0 {
			w.commit()
		}
	}
	w.keepFresh(5 * time.Second)
	if slices.ContainsFunc(machines[stay:], func(s *site) bool { return !s.isMobile() }) {
		w.Fatal("a van is not mobile")
	}
	return machines[stay:], machines[:stay]
}

// rush seals five rotations a second, of a machine that does not run.
func (w *wan) rush(lasting time.Duration) {
	other := w.net.Enrol(2, "elsewhere", 1)[0]
	for range lasting / time.Second {
		for range 5 {
			w.net.Commit(w.net.Rotate(other))
		}
		w.publish()
		w.world.Run(time.Second)
	}
}

// An order counts only in its own epoch, so a resting machine must first get all the blocks that were held back from it.
func TestACrowdOfRestingMachinesEnforcesAnOrderOfANewEpochAtOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		frozen int
		limit  time.Duration
	}{
		"from the relays that they follow": {0, 3 * roundTrip},
		"from their spares":                {1, 10 * roundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 1, 0)
			relays := w.hubs(3, "york")
			vans, york := w.vans("york", 200)
			w.rush(30 * time.Second)
			for _, relay := range relays[:c.frozen] {
				relay.m.node.Pause()
			}
			w.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
				if _, asks := m.(*wire.Get); asks && slices.Contains(nodesOf(vans...), from) {
					t.Error("a van has asked for a chunk")
				}
				return true
			}
			began := w.world.Elapsed()
			w.commit(w.net.Set(func(*trust.Settings) {}))
			w.world.Run(roundTrip)
			for _, relay := range relays[c.frozen:] {
				must(relay.m.Deny(w.net.Denial(w.net.Order(york[3].m.keys))))
			}
			lacks := func(s *site) bool { return s.m.Blocklist().Refuses(york[3].credential()) == nil }
			w.await(20*time.Second, "the order", func() bool { return !slices.ContainsFunc(vans, lacks) })
			if took := w.world.Elapsed() - began; took > c.limit {
				t.Errorf("the last van took %v", took)
			}
		})
	}
}

// The machines are more than their one parent has turns, and the blocks more than one slice of replay.
func TestATurnEndsAsSoonAsItsBlocksAreReplayed(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 1, 0)
	york := w.hidden("york", 130)
	leaves := york[2:]
	york[1].m.node.Crash()
	w.keepFresh(5 * time.Second)
	for _, s := range leaves {
		s.m.flush()
		s.m.node.PowerOff()
	}
	w.rush(30 * time.Second)
	for _, s := range leaves {
		s.m.node.Restart()
	}
	pulls := 0
	w.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Pull); is {
			pulls++
		}
		return true
	}
	w.await(8*roundTrip, "the head", func() bool {
		return !slices.ContainsFunc(leaves, func(s *site) bool { return s.m.State().Height() < w.net.State.Height() })
	})
	if pulls > len(leaves) {
		t.Errorf("%d machines made %d pulls", len(leaves), pulls)
	}
}

func TestAwakeMobileMachinesTakeRoutineBlocksInTurns(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 1, 0)
	w.hubs(3, "york")
	vans, york := w.vans("york", 60)
	const lasting = 20 * time.Second
	for at := time.Duration(0); at < lasting+10*time.Second; at += time.Second {
		w.world.After(at, func() {
			for _, van := range vans {
				van.m.Reach(york[3].address, func(agent.Peer, error) {})
				van.sendPacket(york[3])
			}
		})
	}
	w.rush(10 * time.Second)
	frames := 0
	w.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		if _, blocks := m.(*wire.Blocks); blocks && slices.Contains(nodesOf(vans...), to) {
			frames++
		}
		return true
	}
	w.rush(lasting)
	if each, turns := frames/len(vans), int(lasting/wave.Round); each < turns-1 || each > turns+1 {
		t.Errorf("each got %d frames of blocks in %d turns", each, turns)
	}
	w.await(wave.Round+wave.Every, "the head", func() bool { return !slices.ContainsFunc(vans, func(s *site) bool { return !s.m.atHead() }) })
	w.commit(w.net.Revoke(0, york[0].m.keys))
	w.await(time.Second/2, "an urgent block", func() bool { return !slices.ContainsFunc(vans, func(s *site) bool { return !s.m.atHead() }) })
}

// ledgerman-9. The poll follows the seal at once, so it may pass the block's wave, or come behind it.
func TestAPollBringsAwakeMobileMachinesItsBlockOutOfTurn(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, wave.Every + roundTrip} {
		w := newWAN(t, 1, 0)
		w.hubs(3, "york")
		vans, york := w.vans("york", 60)
		for _, van := range vans {
			van.m.Reach(york[3].address, func(agent.Peer, error) {})
		}
		w.rush(3 * time.Second)
		other := w.net.Enrol(2, "elsewhere", 1)[0]
		w.publish()
		w.commit(w.net.Rotate(other))
		w.world.Run(after)
		confirmed, height := map[uint32]bool{}, w.net.State.Height()
		w.feed.Poll(wire.Poll{Nonce: [16]byte{1}, Height: height}, func(reports []wire.Report) {
			for _, report := range reports {
				confirmed[report.Slot] = confirmed[report.Slot] || report.Height == height
			}
		})
		w.await(wave.Every+time.Second/2-after/2, "the reports", func() bool {
			return !slices.ContainsFunc(vans, func(s *site) bool { return !confirmed[s.credential().Slot] })
		})
	}
}
