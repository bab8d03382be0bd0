package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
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

// A slowHost gives its agent about a twentieth of a core: each system call takes twenty times as long.
type slowHost struct {
	node.Env
	machine *machine
}

func (h slowHost) SendProbe(to netip.AddrPort, probe []byte) {
	h.machine.node.Block(200 * time.Microsecond)
	h.Env.SendProbe(to, probe)
}

func (h slowHost) Dial(address string, peer trust.PublicKey, handler node.Handler) node.Link {
	h.machine.node.Block(time.Millisecond)
	return h.Env.Dial(address, peer, handler)
}

func TestAMachineWithTooLittleTimeForThoseThatAreOffReachesThoseThatAreOn(t *testing.T) {
	t.Parallel()
	const count = 3000
	f := newFleet(t, 1, 6)
	m, first, sent := f.machines[0], f.net.State.Roster.Slots(), 0
	for range count / 250 {
		f.net.Enrol(1, "dark", 250)
	}
	f.publish()
	m.wrap = func(env node.Env) node.Env { return slowHost{env, m} }
	m.node.Restart()
	f.awaitHead(f.machines...)
	var poll func()
	poll = func() { // the tunnel asks for each once a second
		for range count / 10 {
			m.tunnel.events.Need(trust.HostAddress(roster.SlotHost(first + uint32(sent%count))))
			sent++
		}
		f.world.After(100*time.Millisecond, poll)
	}
	poll()
	for i, healthy := range f.machines[1:] {
		f.world.Run(time.Second + time.Duration(i)*2*time.Second) // the first comes just behind all the first attempts
		began := f.world.Elapsed()
		for !f.send(m, healthy) {
			if f.world.Run(time.Second); f.world.Elapsed()-began > 2*time.Second {
				t.Fatalf("%s is not reached", healthy.node.Name)
			}
		}
	}
}
