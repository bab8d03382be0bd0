package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// sealNow seals an admission in a block with the present date, and lets a second pass.
func (f *fleet) sealNow() {
	f.publishDated(f.replica.Env().Now())
	f.world.Run(time.Second)
}

// drip gives a machine the next true block, as its slow sources do.
func (m *machine) drip() {
	if height := m.State().Height(); height < m.fleet.net.State.Height() {
		must(m.Feed().Offer([]trust.SealedBlock{m.fleet.net.Blocks[height]}))
	}
}

// stale-1.
func TestP2AMachineIsStaleByHowFarItsHeadLagsWhateverItsClockSays(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour, time.Hour} {
		f := newFleet(t, 1, 1)
		m := f.machines[0]
		m.node.Skew = skew
		for range 40 {
			if f.sealNow(); m.Status().Stale {
				t.Fatalf("with a skew of %v it is stale at the head", skew)
			}
		}
		f.world.Isolate(m.node)
		for second := range 800 {
			if f.sealNow(); second%4 == 0 {
				m.drip()
			}
			if lag := f.net.State.Height() - m.State().Height(); lag > 45 && !m.Status().Stale {
				t.Fatalf("with a skew of %v it lags by %d s, and is not stale", skew, lag)
			}
		}
		f.world.Heal()
		f.sealNow()
		f.awaitHead(m)
		if f.sealNow(); m.Status().Stale {
			t.Errorf("with a skew of %v it stays stale at the head", skew)
		}
	}
}

func TestAStepOfTheServersClocksLeavesNoMachineStale(t *testing.T) {
	for _, c := range []struct{ silence, step, within, skew time.Duration }{
		{0, -time.Hour, 0, 0}, {0, time.Hour, 0, 0}, {2 * time.Minute, -time.Minute, 6 * time.Minute, 0}, {2 * time.Minute, -time.Minute, 6 * time.Minute, time.Hour},
	} {
		f := newFleet(t, 1, 1)
		f.machines[0].node.Skew = c.skew
		f.beacon(f.replica.Env().Now().Add(-c.step))
		f.world.Run(c.silence)
		for waited := time.Duration(0); waited <= c.within; waited += 10 * time.Second {
			f.sealNow()
			f.world.Run(9 * time.Second)
		}
		if f.machines[0].Status().Stale {
			t.Errorf("with a skew of %v it is stale %v after a step of %v", c.skew, c.within, c.step)
		}
	}
}

// keepNewsFrom has some sources keep their links to a machine alive, and tell it no news.
func (f *fleet) keepNewsFrom(m *machine, sources []*sim.Node) {
	f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		if to != m.node || !slices.Contains(sources, from) {
			return true
		}
		switch message := message.(type) {
		case *wire.Have:
			message.SyncSummary = m.Feed().SyncSummary()
		case *wire.Blocks:
			message.Blocks = nil
		case *wire.Fresh, *wire.Announcement, *wire.Manifest:
			return false
		}
		return true
	}
	for _, source := range sources {
		source.Env().AcceptProbes(func(netip.AddrPort, []byte) {})
	}
}

// stale-1. A machine that has been asleep has no earlier head by which to tell how late its relays are.
func TestP2AHandheldGetsPastRelaysThatDripTheLog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		skew  time.Duration
		every int
		late  bool
	}{
		"at a quarter of its speed":  {every: 4},
		"with its own clock wrong":   {every: 4, skew: -time.Hour},
		"late from a start or sleep": {every: 1, late: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 1, 0)
			relays := nodesOf(w.hubs(2, "york")...)
			van, _ := w.driver(5)
			m := van.m
			m.node.Skew = c.skew
			for range 60 {
				w.sealNow()
			}
			w.keepNewsFrom(m, relays)
			if c.late {
				m.node.PowerOff()
				for range 200 {
					w.sealNow()
				}
				m.node.Restart()
			}
			wanted := w.net.State.Height() + 20
			for second := 0; m.State().Height() < wanted; second++ {
				if second > 20+60 {
					t.Fatalf("after a minute it is at height %d of %d", m.State().Height(), wanted)
				}
				if w.sealNow(); second%c.every == 0 {
					m.drip()
				}
			}
		})
	}
}
