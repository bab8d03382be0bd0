package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// roamExcuse is how long a handheld has to be connected again after it has roamed.
const roamExcuse = time.Second

// fleet is the record arranged by machine.
type fleet struct {
	machines map[record.MachineID]*machine
	// members are the machines that were legitimate at some time, in order.
	members    []*machine
	byIdentity map[trust.PublicKey]*machine // members only
	cloned     map[trust.PublicKey]bool
	// firstHeld is the earliest time at which any machine held each head, by height.
	firstHeld []held
}

type held struct {
	at     record.Time
	height uint64
}

type machine struct {
	record.Machine
	progress
	starts []record.Start
	stops  []record.Time
	locks  []record.Lock
	proofs map[uint32][]record.Proof // by slot

	// frozen is when an event had it stopped with its power on.
	frozen spans
	// struck is when an event had it stopped or cut off.
	struck spans
	// faulted is the same, but ends with the event and not with the boot that follows.
	faulted spans
	// roaming is when it had just changed its addresses. No time for catching up follows.
	roaming spans
	// absent is when it was not a connected, legitimate machine.
	absent spans
	// behind is when it was catching up, or had yet to start doing so.
	behind spans
	// dismissed is when the update that took it out of the fleet was due, or never.
	dismissed record.Time
	// suspended lasts from when a suspension was due until its resumption was sealed.
	suspended spans
}

// shutOut is when it was first due to be revoked or suspended, or never.
func (m *machine) shutOut() record.Time { return min(m.dismissed, m.suspended.next(always)) }

// unpowered is when m was between a power cut and a boot.
func (m *machine) unpowered() (unpowered spans) {
	for _, stop := range m.stops {
		unpowered = append(unpowered, span{stop, m.startAfter(stop)})
	}
	return unpowered
}

// stopped is when m was not running.
func (m *machine) stopped() spans {
	return slices.Concat(spans{{always, m.startAfter(always)}}, m.unpowered(), m.frozen).merged()
}

func (m *machine) lostPowerBetween(from, to record.Time) bool {
	return slices.ContainsFunc(m.stops, func(stop record.Time) bool { return from <= stop && stop <= to })
}

// catchingUp reports whether m would have been connected at t, but for being behind.
func (m *machine) catchingUp(t record.Time) bool {
	return t < m.dismissed && m.behind.cover(t) && !m.struck.cover(t) && !m.suspended.cover(t)
}

func (m *machine) startAfter(t record.Time) record.Time {
	for _, start := range m.starts {
		if start.At >= t {
			return start.At
		}
	}
	return never
}

// machine returns the machine that an event names. One that was never
// introduced is a gap in the record, and is taken for an intruder.
func (c *checker) machine(id record.MachineID) *machine {
	if c.machines[id] == nil {
		c.complete.failf("machine %d is named but never introduced", id)
		c.machines[id] = &machine{Machine: record.Machine{ID: id, Role: record.Intruder}, dismissed: never}
	}
	return c.machines[id]
}

func (c *checker) indexFleet() {
	c.fleet = &fleet{machines: map[record.MachineID]*machine{}, byIdentity: map[trust.PublicKey]*machine{}, cloned: map[trust.PublicKey]bool{}}
	slices.SortFunc(c.Machines, func(a, b record.Machine) int { return cmp.Compare(a.ID, b.ID) })
	for _, introduced := range c.Machines {
		if c.machines[introduced.ID] != nil {
			c.complete.failf("machine %d is introduced twice", introduced.ID)
			continue
		}
		m := &machine{Machine: introduced, dismissed: never}
		switch c.machines[m.ID] = m; m.Role {
		case record.Member:
			c.members, c.byIdentity[m.Identity] = append(c.members, m), m
		case record.Clone:
			c.cloned[m.Identity] = true
		}
	}
	slices.SortStableFunc(c.Starts, func(a, b record.Start) int { return cmp.Compare(a.At, b.At) })
	for _, start := range c.Starts {
		m := c.machine(start.Machine)
		m.starts = append(m.starts, start)
	}
	for _, stop := range c.Stops {
		m := c.machine(stop.Machine)
		m.stops = append(m.stops, stop.At)
	}
	for _, proof := range c.Proofs {
		m := c.machine(proof.Machine)
		if m.proofs == nil {
			m.proofs = map[uint32][]record.Proof{}
		}
		m.proofs[proof.Slot] = append(m.proofs[proof.Slot], proof)
	}
	slices.SortStableFunc(c.Locks, func(a, b record.Lock) int { return cmp.Compare(a.At, b.At) })
	for _, lock := range c.Locks {
		m := c.machine(lock.Machine)
		m.locks = append(m.locks, lock)
	}
	c.indexHeads()
}

func (c *checker) indexHeads() {
	for _, head := range c.Heads {
		c.firstHeld = append(c.firstHeld, held{never, head.Height})
	}
	for id, p := range c.Progress {
		if p.Any() {
			c.machine(record.MachineID(id)).index(p, c.Heads)
		}
		for _, steps := range [][]record.Step{p.Enforced, p.Adopted, p.Sighted} {
			for _, step := range steps {
				c.firstHeld[step.Subject].at = min(c.firstHeld[step.Subject].at, step.At)
			}
		}
	}
	for _, receipt := range c.Receipts {
		c.firstHeld = append(c.firstHeld, held{receipt.At, receipt.Height})
	}
	slices.SortFunc(c.firstHeld, func(a, b held) int { return cmp.Compare(a.height, b.height) })
	for i := len(c.firstHeld) - 2; i >= 0; i-- { // a head includes those below it
		c.firstHeld[i].at = min(c.firstHeld[i].at, c.firstHeld[i+1].at)
	}
}

// sealedWhen returns the time by which a height is known to have been sealed.
func (f *fleet) sealedWhen(height uint64) record.Time {
	i := sort.Search(len(f.firstHeld), func(i int) bool { return f.firstHeld[i].height >= height })
	if i == len(f.firstHeld) {
		return never
	}
	return f.firstHeld[i].at
}

// sealedBy returns the highest head that is known to have been sealed by t.
func (c *checker) sealedBy(t record.Time) uint64 {
	i := sort.Search(len(c.firstHeld), func(i int) bool { return c.firstHeld[i].at > t })
	if i == 0 {
		return c.run.StartHeight
	}
	return max(c.firstHeld[i-1].height, c.run.StartHeight)
}

// event returns what a fault ran. It is empty for the starting lag.
func (c *checker) event(f record.Fault) scenario.Event {
	if f.Event < 0 || f.Event >= len(c.run.Scenario.Events) {
		return scenario.Event{}
	}
	return c.run.Scenario.Events[f.Event]
}

// affected returns the members that a fault touched.
func (c *checker) affected(f record.Fault) []*machine {
	named := map[record.MachineID]bool{}
	for _, id := range f.Machines {
		named[id] = true
	}
	everyone := f.Event != record.StartingLag && len(f.Machines)+len(f.Depots) == 0
	var affected []*machine
	for _, m := range c.members {
		if everyone || named[m.ID] || slices.Contains(f.Depots, m.Depot) || f.Event == record.StartingLag && m.Lagging {
			affected = append(affected, m)
		}
	}
	return affected
}

// noteFault marks the machines that a fault stopped or cut off, or whose disks it struck.
func (c *checker) noteFault(f record.Fault) {
	e, during := c.event(f), span{f.Start, f.End}
	if len(f.Machines)+len(f.Depots) == 0 {
		return
	}
	extend := func(s *spans) { *s = append(*s, during).merged() }
	for _, m := range c.affected(f) {
		switch e.Do {
		case scenario.CrashMachines:
			extend(&m.faulted)
		case scenario.CutDepots:
			extend(&m.faulted)
			extend(&m.struck)
		case scenario.FreezeMachines:
			extend(&m.faulted)
			extend(&m.struck)
			extend(&m.frozen)
		case scenario.Roam:
			during.to = f.End.Add(roamExcuse)
			extend(&m.faulted)
			extend(&m.roaming)
		case scenario.SlowDisks:
			extend(&m.badDisk)
		case scenario.FullDisks:
			extend(&m.badDisk)
			extend(&m.fullDisk)
		}
	}
}

// findAbsences works out when each member was not connected. Only a stop, a
// cut, a suspension or the starting lag excuses it, and then until it holds what had been
// sealed when that ended.
func (c *checker) findAbsences() {
	for _, f := range c.Faults {
		c.noteFault(f)
	}
	for _, m := range c.members {
		m.struck = append(m.struck, m.unpowered()...).merged()
		admitted, removed := c.log.membership(m.Identity)
		if removed > 0 {
			m.dismissed = min(m.dismissed, c.sealedWhen(removed))
		}
		m.absent = spans{{m.dismissed, never}}
		switch {
		case admitted > c.run.StartHeight:
			m.absent = append(m.absent, span{always, c.sealedWhen(admitted)})
			m.behind = spans{{c.sealedWhen(admitted), m.holds(admitted)}}
		case admitted == 0:
			m.absent = spans{{always, never}}
		case m.Lagging:
			m.behind = spans{{always, m.holds(c.run.StartHeight)}}
		}
		for _, s := range slices.Concat(m.struck, m.suspended) {
			m.behind = append(m.behind, span{s.to, m.holds(c.sealedBy(s.to))})
		}
		m.behind = m.behind.merged()
		m.absent = slices.Concat(m.absent, m.struck, m.suspended, m.roaming, m.behind).merged()
	}
}

// findOutages finds when nothing could be sealed.
func (c *checker) findOutages() {
	var edges []record.Time
	for _, f := range c.Faults {
		edges = append(edges, f.Start, f.End)
	}
	slices.Sort(edges)
	for i := 1; i < len(edges); i++ {
		between := span{edges[i-1], edges[i]}
		stopped, unreachable, signers := map[int]bool{}, map[int]bool{}, map[int]bool{}
		for _, f := range c.Faults {
			if f.Start > between.from || f.End <= between.from {
				continue
			}
			switch c.event(f).Do {
			case scenario.KillReplica, scenario.PauseReplica, scenario.WipeReplica, scenario.RollbackReplica:
				mark(stopped, f.Replicas)
				mark(unreachable, f.Replicas)
			case scenario.IsolateReplica:
				mark(unreachable, f.Replicas)
			case scenario.KillSigners, scenario.WipeSigners, scenario.RollbackSigners:
				mark(signers, f.Signers)
			}
		}
		noQuorum := !c.log.authorityAt(c.sealedBy(between.from)).canSealWithout(signers)
		if noQuorum || len(stopped) > scenario.Replicas/2 {
			c.outages = append(c.outages, between)
		}
		if noQuorum || len(unreachable) > scenario.Replicas/2 {
			c.stalls = append(c.stalls, between)
		}
	}
	c.outages, c.stalls = c.outages.merged(), c.stalls.merged()
}

func mark(set map[int]bool, members []int) {
	for _, member := range members {
		set[member] = true
	}
}
