package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// MinRandomMachines leaves a random schedule enough machines to revoke and clone.
const MinRandomMachines = 100

const (
	randomSigners = 12
	// tolerance is how many of those may lie. A signer that has lost its votes
	// may vote twice, so it counts as one, and so does a stolen key.
	tolerance = (randomSigners - 1) / 3
	// largeFleet is the size from which a schedule gets a large fleet's history and load.
	largeFleet = 5000
)

// Random draws a schedule of overlapping faults and lies, within the signers'
// tolerance and under a skewed load. The same arguments give the same scenario.
//
// It has 6 to 12 events. At most three of the twelve signers are wiped, rolled back, slowed or stolen, and no valid secret is
// presented. From 5,000 machines up it has the length and rates of steady.json, and no slow network.
func Random(seed int64, machines int) *Scenario {
	d := &draft{random: Rand(seed, "schedule"), Scenario: &Scenario{Name: fmt.Sprint("random-", seed), Seed: seed}}
	d.drawFleet(machines)
	d.drawSites(Rand(seed, "sites"))
	for count := d.between(6, 12); len(d.Events) < count; {
		if event := d.drawEvent(); d.allows(event) {
			d.Events = append(d.Events, event)
		}
	}
	if seed >= firstSeedWithRules {
		d.drawRules()
	}
	if seed >= firstSeedWithHandhelds {
		d.drawHandhelds()
	}
	if seed >= firstSeedWithServers {
		d.drawDisturbance()
	}
	slices.SortStableFunc(d.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return d.Scenario
}

// A draft is a scenario that is being drawn.
type draft struct {
	*Scenario
	random *rand.Rand
}

func (d *draft) between(low, high int) int { return low + d.random.IntN(high-low+1) }

// tenths draws from a range, to one decimal.
func (d *draft) tenths(low, high float64) float64 {
	return math.Round(10*(low+(high-low)*d.random.Float64())) / 10
}

func oneOf[T any](d *draft, choices ...T) T { return choices[d.random.IntN(len(choices))] }

func (d *draft) drawFleet(machines int) {
	d.Duration = 12
	d.Fleet = Fleet{Machines: machines, Depots: max(6, machines*3/400), Signers: randomSigners, History: 5 * machines}
	d.Load = Load{Joins: 0.5, Rotations: 1.5, Revocations: 1, Exchanges: 30}
	if machines >= largeFleet {
		d.Duration, d.Fleet.History, d.Load.Exchanges = 30, machines*15/2, 500
	}
	d.Fleet.DepotSkew, d.Fleet.SignerSkew = d.tenths(0.5, 1.2), d.tenths(0.8, 1.6)
	d.Load.PeerSkew, d.Load.RotationSkew = d.tenths(0.8, 1.3), d.tenths(0.5, 1.5)
	if d.random.IntN(2) == 0 {
		share := min(0.1, 400/float64(machines))
		d.Lag = []Lag{{share, Behind(d.between(1, d.Fleet.History/2))}, {share / 2, BehindAll}}
	}
	if machines < largeFleet && d.random.IntN(3) == 0 {
		d.Network = &Network{RTT: []float64{5, float64(d.between(10, 80))}, DepotMbit: 100}
	}
}

// drawSites has numbers of its own, so that it leaves a seed's events as they are.
func (d *draft) drawSites(random *rand.Rand) {
	if random.IntN(2) == 0 {
		d.Fleet.DataCentre = 1 + random.IntN(min(d.Fleet.Machines/10, 60))
	}
	if d.Network != nil && random.IntN(2) == 0 {
		d.Network.Loss = float64(1+random.IntN(10)) / 1000
	}
}

// These let the lower seeds keep the schedules on which earlier results rest.
const firstSeedWithRules, firstSeedWithHandhelds, firstSeedWithServers = 400, 480, 490

// drawHandhelds gives half of the schedules handhelds, relays for them, and one change of their addresses.
func (d *draft) drawHandhelds() {
	if d.random.IntN(2) == 0 {
		d.Fleet.Roaming, d.Fleet.TrafficRelays = d.tenths(0.1, 0.5), 3
		d.Events = append(d.Events, Event{At: Seconds(d.tenths(1, float64(d.Duration)-2)), Do: Roam, Count: d.between(1, d.handhelds())})
	}
}

// drawDisturbance has the busiest peer rotate or restart in half of the schedules. Other events leave it enough callers.
func (d *draft) drawDisturbance() {
	if d.random.IntN(2) == 0 {
		how := []string{HowRotate, HowRestart}[d.random.IntN(2)]
		d.Events = append(d.Events, Event{At: Seconds(d.tenths(6, float64(d.Duration)-2)), Do: DisturbServers, Count: 1, How: how, Callers: d.between(1, max(1, min(d.Fleet.Drawable()/16, 200)))})
	}
}

// drawRules gives half of the schedules access rules, and one change of them.
func (d *draft) drawRules() {
	if d.random.IntN(2) == 0 {
		d.Fleet.Tags = d.between(minTags, 6)
		d.Events = append(d.Events, Event{At: Seconds(d.tenths(6, float64(d.Duration)-2)), Do: ChangeRules, Count: d.between(1, 3)})
	}
}

// randomActions repeats those that are drawn more often.
var randomActions = []Action{
	KillReplica, PauseReplica, IsolateReplica, WipeReplica, RollbackReplica, KillSigners, WipeSigners, RollbackSigners,
	CutDepots, CrashMachines, CrashMachines, CloneMachines, SkewClocks, ConcurrentSigners, RemoveSigner,
	RevokeMachines, SuspendMachines, BurstJoins, Lie, Lie, Lie, Intruders, Disable, FreezeMachines, SlowDisks, SlowDisks, FullDisks,
}

func (d *draft) drawEvent() Event {
	e := Event{At: Seconds(d.tenths(1, float64(d.Duration)-2)), Do: oneOf(d, randomActions...)}
	if e.Do.Takes("for_s") {
		e.For = Seconds(d.tenths(0.5, float64(d.Duration)/2))
	}
	if e.Do.Takes("to_s") {
		e.To = Seconds(d.tenths(0, float64(e.At)-0.5))
	}
	if e.Do.Takes("replica") {
		e.Replica = oneOf(d, 0, 1, 2, Leader, Leader, AllReplicas)
	}
	d.drawArguments(&e)
	return e
}

func (d *draft) drawArguments(e *Event) {
	machines := d.Fleet.Machines
	switch e.Do {
	case KillSigners:
		e.Count = d.between(1, randomSigners)
	case WipeSigners, RollbackSigners:
		e.Count = d.between(1, tolerance)
	case CutDepots:
		e.Count = d.between(1, min(d.Fleet.Depots/2, 30))
	case CrashMachines:
		e.Count, e.During = d.between(1, min(machines/3, 1000)), oneOf(d, DuringAny, DuringRotation)
		if e.During == DuringRotation {
			e.Count = min(e.Count, 20) // each is an update
		}
	case FreezeMachines, FullDisks:
		e.Who, e.Count = oneOf(d, WhoMachines, WhoRelays), d.between(1, min(machines/5, 1000))
	case SlowDisks:
		e.Who, e.SyncMS = oneOf(d, WhoMachines, WhoRelays, WhoSigners, WhoLeader), oneOf[float64](d, 30, 200, 500, 2000, 15000)
		e.Count = d.between(1, min(machines/5, 1000))
		switch e.Who {
		case WhoSigners:
			e.Count = d.between(1, tolerance)
		case WhoLeader:
			e.Count = 1
		}
	case SkewClocks:
		e.Count, e.By = d.between(1, machines/3), oneOf[Seconds](d, -1.7e9, -86400, -90, 90, 86400, 3.15e8)
	case CloneMachines:
		e.Count = d.between(1, 3)
	case RevokeMachines, SuspendMachines, BurstJoins, Intruders:
		e.Count = d.between(3, 15)
	case ConcurrentSigners:
		e.Signers, e.UpdatesEach = d.between(2, randomSigners), d.between(1, 2)
	case RemoveSigner:
		e.Signer, e.Mode = d.random.IntN(4), oneOf(d, Retire, Compromised)
	case Lie:
		e.Mode, e.Machines = oneOf(d, Withhold, Rollback, Forge, SplitView, FakeDisable), d.between(machines/10, machines/2)
		// It needs time, and a whole depot: in part of one there may be nobody who listens to a replica.
		e.For, e.Machines = max(e.For, 4), max(e.Machines, machines/d.Fleet.Depots)
	case Disable:
		e.Secret = WrongSecret // a valid one would end the checks of the gate
	}
}

// allows keeps the schedule within the tolerance and the fleet's size.
func (d *draft) allows(next Event) bool {
	doubted, slowed, used := 0, 0, 0
	for _, e := range append(slices.Clone(d.Events), next) {
		switch {
		case e.Do == WipeSigners || e.Do == RollbackSigners:
			doubted += e.Count
		case e.Do == RemoveSigner && e.Mode == Compromised:
			doubted++
		case e.Who == WhoSigners:
			slowed += e.Count
		case e.Do == RevokeMachines || e.Do == SuspendMachines || e.Do == CloneMachines || e.Do == ConcurrentSigners:
			used += e.Count + e.Signers
		}
	}
	return doubted+slowed <= tolerance && used <= d.Fleet.Machines/3 && !slices.ContainsFunc(d.Events, func(e Event) bool {
		return e.Do == RemoveSigner && next.Do == RemoveSigner && e.Signer == next.Signer || e.silences(next) || next.silences(e)
	})
}

// silences reports whether e could keep a lie from being told, which would fail
// the run for want of a test. A machine talks to one liar at a time, a liar
// that is isolated throughout reaches nobody, and a split view needs a coordinator
// and signers that are voting.
func (e Event) silences(lie Event) bool {
	if lie.Do != Lie || e.At > lie.At+lie.For || lie.At > e.At+e.For {
		return false
	}
	onServers := e.Do.Takes("replica") || e.Do == KillSigners || e.Do == WipeSigners || e.Do == RollbackSigners ||
		e.Who == WhoSigners || e.Who == WhoLeader
	isolates := e.Do == IsolateReplica && e.Replica == AllReplicas && e.At <= lie.At && e.At+e.For >= lie.At+lie.For
	return e.Do == Lie || isolates || lie.Mode == SplitView && onServers
}
