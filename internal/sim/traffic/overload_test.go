package traffic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim"
)

// A crowdedFleet is machines that share one processor, as virtual machines on a full host do. The servers have their own.
type crowdedFleet struct {
	*site
	machines []*machine
	// work is all that the machines have been given, and owed what each has yet to do. Both are times at a speed of 1.
	speed float64
	work  time.Duration
	owed  map[*machine]time.Duration
	// The slices that stand in the processor's queue end at freeAt, and those of parents at parentsFreeAt.
	freeAt, parentsFreeAt time.Duration
	// slowestDenial is the longest that a single revocation has taken to be enforced by every machine that began at the head.
	slowestDenial time.Duration
}

// share charges each machine for what it receives, at about the costs in journal/roofline.md.
func (f *crowdedFleet) share() {
	const perMessage, perHandshake, perByte = 30 * time.Microsecond, time.Millisecond, 50 * time.Nanosecond
	f.Meter = func(_, to *sim.Node, what sim.Traffic, size int) {
		i := slices.IndexFunc(f.machines, func(m *machine) bool { return m.Node == to })
		if i < 0 {
			return
		}
		m, cost := f.machines[i], perMessage+time.Duration(size)*perByte
		if what == sim.Handshake {
			cost = perHandshake
		}
		idle := f.owed[m] < timeSlice
		f.work, f.owed[m] = f.work+cost, f.owed[m]+cost
		if idle {
			f.runSlice(m)
		}
	}
}

const timeSlice = 500 * time.Microsecond

// runSlice has a machine wait for its turn to work off one time slice. It handles its messages between two of those.
// As in the lab, parents have a queue of their own, with up to half of the time.
func (f *crowdedFleet) runSlice(m *machine) {
	if f.owed[m] < timeSlice {
		return
	}
	takes := time.Duration(float64(timeSlice) / f.speed)
	f.freeAt = max(f.freeAt, f.Elapsed()) + takes
	done := f.freeAt
	if m.agent.Status().Relay.Followers > 0 {
		f.parentsFreeAt = max(f.parentsFreeAt, f.Elapsed()) + 2*takes
		done = min(done, f.parentsFreeAt)
	}
	m.Block(done - f.Elapsed())
	m.Env().After(0, func() {
		f.owed[m] -= timeSlice
		f.runSlice(m)
	})
}

const rushTime = 20 * time.Second

// rush starts a fleet of which a third is far behind. For rushTime there is a revocation every second, and a burst of 300 every four.
// It returns when every machine holds the last head.
func rush(seed uint64, speed float64) (f *crowdedFleet, took time.Duration) {
	const depots, members, absent, missed, burst = 2, 90, 6000, 300, 300
	f = &crowdedFleet{site: emptySite(seed), speed: speed, owed: map[*machine]time.Duration{}}
	f.network = trusttest.New(1, 4)
	f.Network.Delay = 10 * time.Millisecond
	var enrolled []*trusttest.Machine
	for depot := range depots {
		enrolled = append(enrolled, f.network.Enrol(0, fmt.Sprint("depot-", depot), members)...)
	}
	elsewhere, old := f.network.Enrol(0, "absent", absent), f.network.State
	for i := range missed {
		f.network.Commit(f.network.Rotate(elsewhere[i*absent/missed]))
	}
	f.startServers()
	newest := f.network.State
	var late []*trusttest.Machine
	for _, member := range enrolled {
		if f.Rand().IntN(3) == 0 {
			late = append(late, member)
		} else {
			f.machines = append(f.machines, f.startMember(member))
		}
	}
	f.Run(30 * time.Second)

	began, early := f.Elapsed(), f.machines
	f.share()
	f.network.State = old
	for _, member := range late {
		f.machines = append(f.machines, f.startMember(member))
	}
	f.network.State = newest
	var slots []uint32
	for _, m := range elsewhere {
		slots = append(slots, f.network.Credential(m).Slot)
	}
	for second := range int(rushTime / time.Second) {
		f.revokeOne(second, slots[second], early)
		if second%4 == 0 {
			f.revokeMany(slots[(1+second/4)*burst:][:burst])
		}
		f.Run(time.Second)
	}
	f.RunUntil(10*rushTime, allHold(f.machines, f.issuer.Ledger().State().Height()))
	f.RunUntil(10*rushTime, func() bool { return f.freeAt < f.Elapsed() })
	return f, f.Elapsed() - began
}

func (f *crowdedFleet) revokeOne(turn int, slot uint32, enforcers []*machine) {
	target, began := f.network.Directory.Slot(slot).Target(), f.Elapsed()
	f.issuers[turn%len(f.issuers)].Revoke([]trust.Target{target}, func(ledger.Receipt, error) {})
	lacks := func(m *machine) bool { return !m.agent.Denials().Blocks(target) && !m.agent.Head().Gone(target) }
	var look func()
	look = func() {
		f.slowestDenial = max(f.slowestDenial, f.Elapsed()-began)
		if slices.ContainsFunc(enforcers, lacks) {
			f.After(50*time.Millisecond, look)
		}
	}
	look()
}

// The same rush runs twice: on a processor that is never short, and on one that has a third of what the first run used.
func TestF6ThreeTimesTheLoadThatFitsCostsTimeInProportion(t *testing.T) {
	t.Parallel()
	eachOutcomeSeed(t, "processor", func(t *testing.T, seed uint64) {
		const overload, usefulShare, normalAfter = 3, 0.9, 5 * time.Second
		best, _ := rush(seed, 1000)
		starved, took := rush(seed, best.work.Seconds()/rushTime.Seconds()/overload)
		t.Logf("the rush needs %v of work; starved, it made %v and took %v, and the slowest denial %v", best.work, starved.work, took, starved.slowestDenial)
		if (took - normalAfter).Seconds() > overload*rushTime.Seconds()/usefulShare {
			t.Error("the overload made more work")
		}
		if backlog := took - rushTime; starved.slowestDenial > backlog/3 {
			t.Error("a denial waited behind the backlog")
		}
	})
}
