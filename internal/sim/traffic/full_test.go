package traffic

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

const (
	// callPatience is how long a program tries to reach a peer, and callLimit is what P6 allows.
	callPatience, callLimit = 10 * time.Second, 5 * time.Second
	// Meanwhile it sends a packet again and again. The tunnel holds the last few, and each gets a reply.
	resendAfter, packetSize, heldPackets = 200 * time.Millisecond, 125, 5
	// With the heads and the first packets, callsPerSecond take a third of the line.
	callsPerSecond, lineRate = 50, 3 * thin
)

// A busyDepot has a line with a bounded queue. Its machines call the rest of the fleet and
// are called by it, whether or not earlier calls have worked, and revocations and rotations go on.
type busyDepot struct {
	*site
	line            *sim.Uplink
	inside, outside []*machine
	// absent are the machines that are yet to be revoked.
	absent []uint32

	calls, denials, heads []*wait
	// dials counts the handshakes that have crossed the line.
	dials int
}

// A wait is over once its end is set.
type wait struct{ began, ended time.Duration }

func newBusyDepot(seed uint64, inside int) *busyDepot {
	const outside, depots, absent = 60, 6, 2000
	b := &busyDepot{site: emptySite(seed), line: &sim.Uplink{BytesPerSecond: lineRate, Queue: 500 * time.Millisecond}}
	b.network = trusttest.New(1, 12, func(a *trust.Authority) { a.Policy.Rest = 0 })
	b.Network.Delay, b.Network.Jitter = 30*time.Millisecond, 10*time.Millisecond
	members := b.network.Enrol(0, "busy", inside)
	for depot := range depots {
		members = append(members, b.network.Enrol(0, fmt.Sprint("depot-", depot), outside/depots)...)
	}
	for _, m := range b.network.Enrol(0, "absent", absent) {
		b.absent = append(b.absent, b.network.Credential(m).Slot)
	}
	b.Rand().Shuffle(absent, func(i, j int) { b.absent[i], b.absent[j] = b.absent[j], b.absent[i] })
	bystanders := b.network.Enrol(0, "bystanders", 4)
	b.startServers()
	for _, member := range bystanders {
		b.rotateAmong(time.Second, b.startMember(member))
	}
	for i, member := range members {
		if m := b.startMember(member); i < inside {
			m.Uplink, b.inside = b.line, append(b.inside, m)
		} else {
			b.outside = append(b.outside, m)
		}
	}
	b.Run(10 * time.Second)
	b.Meter = func(from, to *sim.Node, what sim.Traffic, _ int) {
		if what == sim.Handshake && from.Uplink != to.Uplink {
			b.dials++
		}
	}
	b.repeat(time.Second/callsPerSecond, b.call)
	b.repeat(time.Second, b.revoke)
	b.rotateAmong(5*time.Second, slices.Concat(b.inside, b.outside)...)
	return b
}

func (b *busyDepot) rotateAmong(gap time.Duration, machines ...*machine) {
	b.repeat(gap, func() {
		if m := b.pick(machines); m.Up() {
			m.agent.Rotate(func(agent.Rotation, error) {})
		}
	})
}

func (b *busyDepot) pick(from []*machine) *machine { return from[b.Rand().IntN(len(from))] }

// repeat does something at random times, which are on average a gap apart.
func (b *busyDepot) repeat(gap time.Duration, do func()) {
	b.After(time.Duration(b.Rand().Int64N(int64(2*gap))), func() {
		do()
		b.repeat(gap, do)
	})
}

// await ends a new wait once a condition holds.
func (b *busyDepot) await(list *[]*wait, over func() bool) {
	w := &wait{began: b.Elapsed()}
	*list = append(*list, w)
	var look func()
	look = func() {
		if over() {
			w.ended = b.Elapsed()
		} else {
			b.After(50*time.Millisecond, look)
		}
	}
	look()
}

// call does what a tunnel with packets would. The two forget each other afterwards, as if the fleet were too large for a pair to meet again.
func (b *busyDepot) call() {
	from, to := b.pick(b.inside), b.pick(b.outside)
	if b.Rand().IntN(2) == 0 {
		from, to = to, from
	}
	if !from.Up() || !to.Up() {
		return
	}
	caller, callee := from.agent.Status().Address, to.agent.Status().Address
	began, remindAt := b.Elapsed(), b.Elapsed()
	b.await(&b.calls, func() bool {
		if _, met := from.agent.PeerAt(callee); met {
			for range 2 + min(heldPackets, (b.Elapsed()-began)/resendAfter) {
				b.carry(packetSize)
			}
			from.tunnel.Idle(callee)
			to.tunnel.Idle(caller)
			return true
		}
		if now := b.Elapsed(); now >= remindAt {
			remindAt = now + time.Second
			from.tunnel.Need(callee)
		}
		return b.Elapsed()-began >= callPatience
	})
}

func (b *busyDepot) revoke() {
	target, sealedAt := b.network.Directory.Slot(b.absent[0]).Target(), uint64(0)
	b.absent = b.absent[1:]
	b.issuers[len(b.absent)%len(b.issuers)].Revoke([]trust.Target{target}, func(r ledger.Receipt, err error) {
		sealedAt = trusttest.Must(r, err).Head.Height
	})
	sealed := func(m *machine) bool { return sealedAt > 0 && m.agent.State().Height() >= sealedAt }
	everywhere := func(holds func(*machine) bool) func() bool {
		return func() bool {
			return !slices.ContainsFunc(b.inside, func(m *machine) bool { return m.Up() && !holds(m) })
		}
	}
	b.await(&b.heads, everywhere(sealed))
	b.await(&b.denials, everywhere(func(m *machine) bool { return sealed(m) || m.agent.Blocklist().Blocks(target) }))
}

// carry offers the line a datagram each way.
func (b *busyDepot) carry(size int) {
	b.Carry(b.inside[0].Node, b.outside[0].Node, size)
	b.Carry(b.outside[0].Node, b.inside[0].Node, size)
}

// flood offers the line, for a while, other traffic that would fill it alone.
func (b *busyDepot) flood(lasting time.Duration) {
	const size, headers = 425, 75
	for at := time.Duration(0); at < lasting; at += time.Duration(b.Rand().ExpFloat64() * float64((size+headers)*time.Second/lineRate)) {
		b.After(at, func() { b.carry(size) })
	}
	b.Run(lasting)
}

// reboot has some machines lose their power for a while.
func (b *busyDepot) reboot(machines []*machine, off time.Duration) {
	for _, m := range machines {
		m.PowerOff()
		b.After(off, m.Restart)
	}
}

// longest returns the longest of the waits that began at some time or later.
func (b *busyDepot) longest(waits []*wait, from time.Duration) (longest time.Duration) {
	for _, w := range waits {
		if w.began >= from {
			longest = max(longest, cmp.Or(w.ended, b.Elapsed())-w.began)
		}
	}
	return longest
}

// within returns the share of the waits, begun from one time to another, that were over within a limit.
func within(limit time.Duration, waits []*wait, from, to time.Duration) float64 {
	waits = slices.DeleteFunc(slices.Clone(waits), func(w *wait) bool { return w.began < from || w.began >= to })
	begun := len(waits)
	waits = slices.DeleteFunc(waits, func(w *wait) bool { return w.ended == 0 || w.ended-w.began > limit })
	return float64(len(waits)) / float64(begun)
}

// Other traffic alone would fill the line for a while. Early in that, 100 machines are revoked.
func TestAFullUplinkSlowsADepotOnlyWhileItIsOverloaded(t *testing.T) {
	t.Parallel()
	const early = 4 * time.Second
	for seed, c := range []struct {
		size, rebooted           int
		overload, head, recovery time.Duration
	}{
		{10, 0, 8 * time.Second, 8 * time.Second, 5 * time.Second},
		{60, 0, 8 * time.Second, 8 * time.Second, 5 * time.Second},
		{200, 60, 8 * time.Second, 8 * time.Second, 5 * time.Second},
		{60, 0, 30 * time.Second, 15 * time.Second, 5 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d machines, %d rebooted, for %v", c.size, c.rebooted, c.overload), func(t *testing.T) {
			t.Parallel()
			b := newBusyDepot(uint64(seed), c.size)
			b.Run(2 * time.Second)
			began, earlierDials, earlierCalls := b.Elapsed(), b.dials, len(b.calls)
			b.reboot(b.inside[:c.rebooted], early)
			b.flood(early)
			b.revokeMany(b.absent[:100])
			b.absent = b.absent[100:]
			b.flood(c.overload - early)
			ended := b.Elapsed()
			b.Run(c.recovery)
			dials := float64(b.dials-earlierDials) / float64(len(b.calls)-earlierCalls)
			b.Run(2 * callLimit)

			denial, head, call := b.longest(b.denials, 0), b.longest(b.heads, 0), b.longest(b.calls, ended+c.recovery)
			worked := within(callLimit, b.calls, began, ended)
			t.Logf("the slowest denial took %v and head %v; %.2f dials a call, and %.2f of them in time; afterwards the slowest took %v", denial, head, dials, worked, call)
			if denial > 2*time.Second || head >= c.overload {
				t.Error("the news waited behind the contacts")
			}
			if dials > 1.2 || worked < 0.5 {
				t.Error("delay made more dials, or stopped the depot")
			}
			if b.Run(c.overload - c.recovery); b.longest(b.calls, ended+c.overload) > callLimit || b.longest(b.heads, 0) >= c.overload {
				t.Error("the line takes longer to clear than it took to fill")
			}
			report := t.Errorf
			if c.overload > c.head {
				report = simtest.ExpectedFailure(t)
			}
			if head >= c.head {
				report("a head took %v, and the limit is %v: see journal/bugs/bug-9.1-late-depot-never-catches-up.md", head, c.head)
			}
			if call > callLimit {
				report("the line has stayed full: a call took %v", call)
			}
		})
	}
}
