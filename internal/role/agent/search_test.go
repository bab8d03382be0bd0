package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// A busyHost loses the processor for a moment in its first dial to one address, and drops probes while it is told to.
type busyHost struct {
	node.Env
	stallsAt string
	stalled  time.Duration
	dropping bool
}

func (h *busyHost) Uptime() time.Duration { return h.Env.Uptime() + h.stalled }

func (h *busyHost) Dial(address string, peer trust.PublicKey, handler node.Handler) node.Link {
	if address == h.stallsAt {
		h.stalled = 3 * time.Millisecond
	}
	return h.Env.Dial(address, peer, handler)
}

func (h *busyHost) SendProbe(to netip.AddrPort, probe []byte) {
	if !h.dropping {
		h.Env.SendProbe(to, probe)
	}
}

// moveUnseen moves a machine while the replica is down, so that the seeker can find it only through its keepers.
func (f *fleet) moveUnseen(mover, seeker *machine) *busyHost {
	host := &busyHost{}
	seeker.wrap = func(env node.Env) node.Env {
		host.Env = env
		return host
	}
	f.awaitHead(f.machines...)
	f.replica.PowerOff()
	seeker.node.PowerOff()
	old := mover.node.Address()
	mover.node.Move(f.spareAddress())
	f.world.AddStopped("nobody", old, trust.PublicKey{}, nil).PowerOff() // so that dials there get no answer
	mover.powerCycle()
	f.world.Run(25 * time.Second)
	seeker.node.Restart()
	return host
}

func TestAStallInADialDoesNotPassForAnAnswer(t *testing.T) {
	for seed := range uint64(5) {
		f := newFleet(t, seed, 7)
		mover, seeker := f.machines[0], f.enrol(0, "south", 4)[3]
		old := mover.node.Address()
		host := f.moveUnseen(mover, seeker)
		f.world.Run(15 * time.Second)
		host.stallsAt = old.String()
		f.talk(seeker, mover)
	}
}

func TestAMovedMachineIsFoundInTimeAfterABurstOfProbesIsLost(t *testing.T) {
	for seed := range uint64(5) {
		f := newFleet(t, seed, 7)
		mover, seeker := f.machines[0], f.enrol(0, "south", 4)[3]
		first := f.net.State.Roster.Slots()
		f.net.Enrol(1, "dark", 60)
		f.net.Enrol(1, "darker", 3)
		f.publish()
		host := f.moveUnseen(mover, seeker)
		var poll func(i uint32)
		poll = func(i uint32) { // leaves no dials for keepers that are silent
			if i%60 <= i/10 {
				seeker.tunnel.events.Need(trust.HostAddress(roster.SlotHost(first + i%60)))
			}
			f.world.After(time.Second/60, func() { poll(i + 1) })
		}
		poll(0)
		f.world.Run(15 * time.Second)
		host.dropping = true
		f.world.After(2300*time.Millisecond, func() { host.dropping = false })
		f.talk(seeker, mover)
	}
}
