package fleet

import (
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

// firstWideSeed starts the seeds in which machines fall far behind in a large roster.
const firstWideSeed = 3_000_000_000

// talkTime is P6's 5 s, and the 2 s for which a machine that has just started asks what it has missed.
const talkTime = 7 * time.Second

var wideWork = []action{
	{6, (*fleet).rotate},
	{8, (*fleet).talk},
	{2, (*fleet).join},
	{2, (*fleet).revoke},
	{1, (*fleet).leave},
	{1, (*fleet).backUp},
	{1, (*fleet).query},
}

var wideFaults = []action{
	{4, (*fleet).showSome},
	{3, (*fleet).hauntSome},
	{2, (*fleet).withholdFromSome},
	{3, (*fleet).interruptFill},
	{3, (*fleet).restartMachine},
	{2, (*fleet).fillDisk},
	{2, (*fleet).flood},
	{2, (*fleet).intrude},
	{2, (*fleet).partition},
	{1, (*fleet).crash},
	{1, (*fleet).pause},
	{1, (*fleet).degradeNetwork},
	{1, (*fleet).resetLinks},
	{1, (*fleet).failMachineDisk},
	{1, (*fleet).cutPowerInRotation},
	{1, (*fleet).restoreMachine},
	{1, (*fleet).hijack},
}

func (f *fleet) populateWide() {
	f.populate(pick(f, []*founding{mostlyOff(), mostlyOut()}), 4+f.random.IntN(3))
}

// wideStorm has the log leap once or twice amid work and faults, and then leaves machines to themselves.
func (f *fleet) wideStorm() {
	f.run(time.Second)
	work, faults := append(some(f, wideWork), wideWork[:2]...), append(some(f, wideFaults), wideFaults[0])
	for range 1 + f.random.IntN(2) {
		span := 2*time.Second + time.Duration(f.random.Int64N(int64(4*time.Second)))
		if !f.oneIn(4) {
			f.withholdFromSome()
		}
		f.repeat(span, 200*time.Millisecond, work)
		f.repeat(span, pick(f, []time.Duration{300 * time.Millisecond, time.Second}), faults)
		before := f.upTo(span / 2)
		f.run(before)
		if f.RunUntil(span-before, f.mayLeap) && !f.failed() {
			f.leap(f.writeSome)
		}
		f.run(span - before)
	}
	f.maroon()
}

// writeSome puts in a leap what a machine may then learn of by halves.
func (f *fleet) writeSome() {
	signer, other := f.signers[f.random.IntN(2)], f.signers[2]
	if f.oneIn(2) && !signer.removed {
		f.commitRevocation(signer.id, pick(f, f.machines[2:]))
	}
	switch kind := f.random.IntN(6); {
	case kind == 0:
		f.commit(f.network.Change(func(*trust.Change) {}))
	case len(f.newest().signers) < foundingSigners:
	case kind == 1:
		f.note("retirement in a leap", "%s", signer.Name)
		f.commitRetirement(signer, other)
	case kind == 2:
		f.note("theft in a leap", "%s", signer.Name)
		f.commitTheft(signer, other, append(some(f, f.machines[2:]), f.machines[:2]...)...)
	}
}

func (f *fleet) restartMachine() {
	m := pick(f, f.machines)
	f.note("restart", "%s", m.Name)
	m.cutPower()
	m.Restart()
}

func (f *fleet) fillDisk() { f.fill(pick(f, f.machines)) }

// fill leaves a machine's disk no free byte, until everything is repaired.
func (f *fleet) fill(m *machine) {
	f.note("full disk", "%s", m.Name)
	d := m.disk
	d.SetCapacity(d.Size())
	f.repairs = append(f.repairs, &repair{func() { d.SetCapacity(-1) }})
}

// maroon ends every fault and every source at one instant, and leaves the machines in pairs with
// whatever they know. Outsiders go on calling. Knowing more must have locked nobody out, and let nobody back.
func (f *fleet) maroon() {
	full := slices.DeleteFunc(slices.Clone(f.machines), func(*machine) bool { return !f.oneIn(6) })
	f.repairAll()
	f.Network = calm
	for _, m := range full {
		f.fill(m)
	}
	var shuffled []*machine
	for _, i := range f.random.Perm(len(f.machines)) {
		shuffled = append(shuffled, f.machines[i])
	}
	pairs := slices.Collect(slices.Chunk(shuffled, 2))
	for _, pair := range pairs {
		f.note("marooned", "%v", nodesOf(pair))
		f.Isolate(nodesOf(pair)...)
	}
	f.repairAfter(deadline, f.Heal)
	if f.oneIn(2) {
		f.lieTo(f.machines, nodesOf(f.machines), noWholeHead)
	}
	for range f.random.IntN(3) {
		f.showSome()
	}
	f.run(2 * time.Second)
	for _, m := range some(f, f.machines) {
		m.cutPower()
		m.Restart()
	}
	for range 2 {
		f.hauntSome()
	}
	f.awaitPairs(slices.DeleteFunc(pairs, func(pair []*machine) bool { return len(pair) < 2 }))
}

// awaitPairs has every pair try to talk, and requires it of those that need no third.
func (f *fleet) awaitPairs(pairs [][]*machine) {
	talked := make([]bool, len(pairs))
	f.within(talkTime, "V2 and V5", func() (err error) {
		for i, pair := range pairs {
			a, b := pair[0], pair[1]
			there, back := f.send(a, b), f.send(b, a)
			if talked[i] = talked[i] || there || back; !talked[i] && f.needNoThird(a, b) {
				err = fmt.Errorf("%s cannot talk to %s", describe(a), describe(b))
			}
		}
		return err
	})
	for i, pair := range pairs {
		if a, b := pair[0].tunnel, pair[1].tunnel; talked[i] && max(a.known.whole, b.known.whole) < f.newest().height {
			f.result.Counts["talk between two that are behind"]++
		}
	}
}

// needNoThird leaves out the limits that remain. A disk that was rolled back may lack its key, one that booted read-only needs the signers, and a
// machine that has never had a roster as new as its own admission needs a source for its peer's page.
func (f *fleet) needNoThird(a, b *machine) bool {
	t, whole := f.newest(), max(a.tunnel.whole, b.tunnel.whole)
	return !slices.ContainsFunc([]*machine{a, b}, func(m *machine) bool {
		slot, _ := t.find(m.Key)
		return !f.belongs(m, t) || !m.Up() || m.needsSigners() || m.restored && m.agent.Status().NoTraffic != nil || m.agent.Status().Standing == agent.StandingJoining || t.slots[slot].admitted > whole
	})
}
