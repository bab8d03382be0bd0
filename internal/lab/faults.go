package lab

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
	"meshlock/internal/lab/worker"
)

// An occasion is one event of the scenario, with random numbers of its own.
type occasion struct {
	scenario.Event
	index  int
	random *rand.Rand
	// overtime, if set, returns once a fault whose time is up may end.
	overtime func(context.Context) error
}

// A phase begins or ends a fault, and notes in it what was struck.
type phase func(ctx context.Context, fault *record.Fault) error

var harms = map[scenario.Action]servers.Harm{
	scenario.KillReplica: servers.Kill, scenario.KillSigners: servers.Kill,
	scenario.WipeReplica: servers.Wipe, scenario.WipeSigners: servers.Wipe,
	scenario.RollbackReplica: servers.Rollback, scenario.RollbackSigners: servers.Rollback,
	scenario.PauseReplica: servers.Pause, scenario.IsolateReplica: servers.Isolate, scenario.SlowDisks: servers.Slow,
}

func (c *conductor) planEvent(o occasion) error {
	switch o.Do {
	case scenario.KillReplica, scenario.PauseReplica, scenario.IsolateReplica, scenario.WipeReplica, scenario.RollbackReplica:
		c.planServerFault(o, c.replicaIDs(), c.pickReplicas)
	case scenario.KillSigners, scenario.WipeSigners, scenario.RollbackSigners:
		c.planServerFault(o, c.signerIDs(), c.pickSigners)
	case scenario.CutDepots:
		c.planCut(o)
	case scenario.CrashMachines:
		c.planCrash(o)
	case scenario.FreezeMachines, scenario.SlowDisks, scenario.FullDisks:
		c.planByWho(o)
	case scenario.Roam:
		c.planRoam(o)
	case scenario.DisturbServers:
		c.planDisturbance(o)
	case scenario.CloneMachines:
		return c.planClones(o)
	case scenario.SkewClocks:
		c.planSkew(o)
	case scenario.ConcurrentSigners:
		return c.planConcurrentSigners(o)
	case scenario.RemoveSigner:
		return c.planRemoval(o)
	case scenario.RevokeMachines:
		return c.planMassRevocation(o)
	case scenario.SuspendMachines:
		return c.planSuspension(o)
	case scenario.BurstJoins:
		return c.planBurst(o)
	case scenario.Lie:
		c.planLie(o)
	case scenario.Intruders:
		return c.planIntruders(o)
	case scenario.ChangeRules:
		c.planRulesChange(o)
	case scenario.Disable:
		c.planDisable(o)
	default:
		return fmt.Errorf("the lab cannot run %q", o.Do)
	}
	return nil
}

func (c *conductor) planByWho(o occasion) {
	switch o.Who {
	case scenario.WhoSigners:
		c.planServerFault(o, c.signerIDs(), c.pickSigners)
	case scenario.WhoLeader:
		o.Replica = scenario.Leader
		c.planServerFault(o, c.replicaIDs(), c.pickReplicas)
	default:
		c.planAilment(o)
	}
}

// planOnce plans an event that is over when act returns.
func (c *conductor) planOnce(o occasion, act phase) {
	c.at(o.At.Duration(), func(ctx context.Context, due record.Time) error {
		c.logf("%s", o.Do)
		fault := record.Fault{Event: o.index, Start: due}
		err := act(ctx, &fault)
		fault.End = c.clock.Now()
		c.record.Add(fault)
		return err
	})
}

// planSpan plans a fault that lasts for_s. Its recorded end is the moment
// before the lab undoes it, so that a slow start counts as slow recovery.
func (c *conductor) planSpan(o occasion, begin, end phase) {
	c.lastFaultEnds = max(c.lastFaultEnds, (o.At + o.For).Duration())
	c.at(o.At.Duration(), func(ctx context.Context, due record.Time) error {
		c.logf("%s for %v", o.Do, o.For.Duration())
		fault := record.Fault{Event: o.index, Start: due}
		if err := begin(ctx, &fault); err != nil {
			return fmt.Errorf("%s: %w", o.Do, err)
		}
		c.clock.SleepUntil(ctx, due.Add(o.For.Duration()))
		if o.overtime != nil {
			if err := o.overtime(ctx); err != nil {
				return fmt.Errorf("end of %s: %w", o.Do, err)
			}
		}
		fault.End = c.clock.Now()
		fault.Marker = c.submitMarker(ctx, fault.End)
		if err := end(ctx, &fault); err != nil {
			return fmt.Errorf("end of %s: %w", o.Do, err)
		}
		c.record.Add(fault)
		return nil
	})
}

// planLag boots the lagging machines at time 0.
func (c *conductor) planLag() {
	lagging := c.fleet.members(func(m *machine) bool { return m.behind != 0 })
	if len(lagging) == 0 {
		return
	}
	c.at(0, func(ctx context.Context, due record.Time) error {
		marker := c.submitMarker(ctx, due)
		c.record.Add(record.Fault{Event: record.StartingLag, Start: due, End: due, Machines: idsOf(lagging), Marker: marker})
		return c.boot(ctx, lagging)
	})
}

func (c *conductor) boot(ctx context.Context, machines []*machine) error {
	return c.byWorker(machines, func(w *remote.Peer, ids []record.MachineID) error { return worker.Boot.Do(ctx, w, ids) })
}

// planServerFault harms the servers that pick names when the event fires. Any
// of the candidates may be picked, so a rollback keeps the disks of them all.
func (c *conductor) planServerFault(o occasion, candidates []servers.ID, pick func(context.Context, occasion, *record.Fault) []servers.ID) {
	order := func(ctx context.Context, order remote.Order[servers.Fault, remote.None], ids []servers.ID) error {
		return each(c.faultsOf(o, ids), func(fault servers.Fault) error { return order.Do(ctx, c.hostOf(fault.Server), fault) })
	}
	kept := make(chan struct{})
	if harms[o.Do] != servers.Rollback {
		close(kept)
	} else {
		c.at(o.To.Duration(), func(ctx context.Context, _ record.Time) error {
			defer close(kept)
			return order(ctx, servers.Snapshot, candidates)
		})
	}
	var struck []servers.ID
	down := 1
	if o.Do == scenario.SlowDisks {
		down = 0 // a slow signer keeps its share of the load
	}
	c.planSpan(o, func(ctx context.Context, fault *record.Fault) error {
		<-kept
		struck = pick(ctx, o, fault)
		c.signers.countDown(fault.Signers, +down)
		return order(ctx, servers.Strike, struck)
	}, func(ctx context.Context, fault *record.Fault) error {
		defer c.signers.countDown(fault.Signers, -down)
		return order(ctx, servers.Spare, struck)
	})
}

// faultsOf spells an event out. A replica is isolated only once the others no longer hear it either.
func (c *conductor) faultsOf(o occasion, ids []servers.ID) (faults []servers.Fault) {
	for _, id := range ids {
		faults = append(faults, servers.Fault{Server: id, Harm: harms[o.Do], Event: o.index, Sync: o.SyncTime()})
		for _, other := range c.replicaIDs() {
			if o.Do == scenario.IsolateReplica && other != id {
				faults = append(faults, servers.Fault{Server: other, Harm: servers.Deafen, To: c.layout.Replicas[id.Index].Address.Addr()})
			}
		}
	}
	return faults
}

func (c *conductor) pickReplicas(ctx context.Context, o occasion, fault *record.Fault) []servers.ID {
	ids := c.replicaIDs()
	switch o.Replica {
	case scenario.AllReplicas:
	case scenario.Leader:
		ids = ids[c.findLeader(ctx):][:1]
	default:
		ids = ids[o.Replica:][:1]
	}
	for _, id := range ids {
		fault.Replicas = append(fault.Replicas, id.Index)
	}
	return ids
}

func (c *conductor) pickSigners(_ context.Context, o occasion, fault *record.Fault) (ids []servers.ID) {
	for _, s := range sampleOf(o.random, c.signers.current(), o.Count) {
		ids, fault.Signers = append(ids, s.id()), append(fault.Signers, s.index)
	}
	return ids
}

// sampleOf picks count of the items, or all if there are fewer.
func sampleOf[T any](random *rand.Rand, items []T, count int) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(count, len(items))]
}

func (c *conductor) planCut(o occasion) {
	depots := c.fleet.drawDepots(o.random)
	depots = depots[:min(o.Count, len(depots))]
	for _, depot := range depots {
		for _, m := range c.fleet.byDepot[depot] {
			m.troubled = true
		}
	}
	tell := func(ctx context.Context, on bool) error {
		return each(c.workers, func(w *remote.Peer) error { return worker.Cut.Do(ctx, w, worker.Cutting{Depots: depots, On: on}) })
	}
	c.planSpan(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Depots = depots
		c.fleet.cut(depots, +1)
		return tell(ctx, true)
	}, func(ctx context.Context, _ *record.Fault) error {
		defer c.fleet.cut(depots, -1)
		return tell(ctx, false)
	})
}

func (c *conductor) planCrash(o occasion) {
	victims := c.fleet.pick(o)
	for _, m := range victims {
		m.troubled = true
	}
	c.planSpan(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Machines = idsOf(victims)
		c.fleet.update(func(m *machine) { m.stops, m.touched = m.stops+1, true }, victims...)
		return each(victims, func(m *machine) error {
			order := worker.PowerCut{Machine: m.id, Seed: c.randomFor(fmt.Sprint("crash ", o.index), m).Uint64()}
			if o.During == scenario.DuringRotation {
				order.During = &worker.Rotation{Machine: m.id, Submission: c.nextID(), Due: fault.Start, MayFail: true}
			}
			return worker.Crash.Do(ctx, c.workers[m.worker], order)
		})
	}, func(ctx context.Context, _ *record.Fault) error {
		defer c.fleet.update(func(m *machine) { m.stops-- }, victims...)
		return c.boot(ctx, victims)
	})
}

func (c *conductor) planClones(o occasion) error {
	var originals []*machine
	copies := map[*machine]*machine{}
	for range o.Count {
		original := c.fleet.reserve()
		if original == nil {
			return errFleetUsedUp
		}
		clone, err := c.newcomer(original)
		if err != nil {
			return err
		}
		originals, copies[original] = append(originals, original), clone
	}
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Machines = idsOf(originals)
		c.fleet.update(func(m *machine) { m.inUse = false }, originals...)
		return each(originals, func(original *machine) error {
			w := c.workers[original.worker]
			if err := worker.Clone.Do(ctx, w, worker.Cloning{Original: original.id, Copy: copies[original].place()}); err != nil {
				return err
			}
			for _, m := range []*machine{original, copies[original]} {
				rotation := worker.Rotation{Machine: m.id, Submission: c.nextID(), Due: fault.Start, MayFail: true}
				c.launch(ctx, func() error {
					_, err := c.rotate(ctx, m, rotation)
					return err
				})
			}
			return nil
		})
	})
	return nil
}

func (c *conductor) planSkew(o occasion) {
	victims := c.fleet.sample(o.random, o.Count)
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Machines = idsOf(victims)
		return c.byWorker(victims, func(w *remote.Peer, ids []record.MachineID) error {
			return worker.Skew.Do(ctx, w, worker.Skewing{Machines: ids, By: o.By.Duration()})
		})
	})
}

func (c *conductor) planBurst(o occasion) error {
	for range o.Count {
		if err := c.planJoin(o.At.Duration(), o.random); err != nil {
			return err
		}
	}
	c.planOnce(o, func(context.Context, *record.Fault) error { return nil })
	return nil
}
