package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

func TestTrafficForAddressesThatDoNotAnswerKeepsOutNoMachineThatDoes(t *testing.T) {
	t.Parallel()
	const count, step = 5000, 100 * time.Millisecond
	for name, deadAddress := range map[string]func(f *fleet) func(i int) netip.Addr{
		"a sweep of unused addresses": func(*fleet) func(int) netip.Addr {
			return func(i int) netip.Addr { return trust.HostAddress(roster.SlotHost(uint32(1000 + i))) }
		},
		"members that are off": func(f *fleet) func(int) netip.Addr {
			first := f.net.State.Roster.Slots()
			for range count / 250 {
				f.net.Enrol(1, "dark", 250)
			}
			f.publish()
			f.awaitHead(f.machines...)
			return func(i int) netip.Addr { return trust.HostAddress(roster.SlotHost(first + uint32(i%count))) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 6)
			m, dead, sent := f.machines[0], deadAddress(f), 0
			var poll func()
			poll = func() {
				for range 125 {
					m.tunnel.events.Need(dead(sent))
					sent++
				}
				f.world.After(step, poll)
			}
			poll()
			for _, healthy := range f.machines[1:] {
				f.world.Run(2300 * time.Millisecond)
				began := f.world.Elapsed()
				for !f.send(m, healthy) { // the tunnel asks once a second
					if f.world.Run(time.Second); f.world.Elapsed()-began > 2*time.Second {
						t.Fatalf("%s is not reached", healthy.node.Name)
					}
				}
			}
		})
	}
}
