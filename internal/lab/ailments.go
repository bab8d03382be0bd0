package lab

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/worker"
)

// planAilment freezes machines, or makes their disks slow or full.
func (c *conductor) planAilment(o occasion) {
	var victims []*machine
	freezes := o.Do == scenario.FreezeMachines
	if o.Who != scenario.WhoRelays {
		victims = c.fleet.pick(o)
		for _, m := range victims {
			m.troubled = m.troubled || freezes
		}
	}
	begin := func(ctx context.Context, fault *record.Fault) (err error) {
		if o.Who == scenario.WhoRelays {
			if victims, err = c.findRelays(ctx, o.Count); err != nil {
				return err
			}
		}
		fault.Machines = idsOf(victims)
		if freezes {
			c.fleet.update(func(m *machine) { m.stops, m.touched = m.stops+1, true }, victims...)
		}
		return c.byWorker(victims, func(w *remote.Peer, ids []record.MachineID) error {
			return worker.Afflict.Do(ctx, w, worker.Affliction{Event: o.index, Do: o.Do, Machines: ids, Sync: o.SyncTime()})
		})
	}
	cure := func(ctx context.Context) error {
		return each(c.workers, func(w *remote.Peer) error { return worker.Cure.Do(ctx, w, o.index) })
	}
	if !freezes {
		o.overtime = cure // the recorded span covers every call that the fault touched
		c.planSpan(o, begin, func(context.Context, *record.Fault) error { return nil })
		return
	}
	c.planSpan(o, begin, func(ctx context.Context, _ *record.Fault) error {
		defer c.fleet.update(func(m *machine) { m.stops-- }, victims...)
		return cure(ctx)
	})
}

// planSlowness makes some machines' processors slower for the whole run.
func (c *conductor) planSlowness(times int, slow []*machine) {
	const noEvent = -1
	if times <= 1 {
		return
	}
	c.at(0, func(ctx context.Context, _ record.Time) error {
		return c.byWorker(slow, func(w *remote.Peer, ids []record.MachineID) error {
			return worker.Afflict.Do(ctx, w, worker.Affliction{Event: noEvent, Machines: ids, Slower: times})
		})
	})
}

// findRelays asks every machine whom it follows, and picks those on which the most depend.
func (c *conductor) findRelays(ctx context.Context, count int) ([]*machine, error) {
	var mu sync.Mutex
	sources := map[record.MachineID]worker.Upstream{}
	err := each(c.workers, func(w *remote.Peer) error {
		found, err := worker.Sources.Call(ctx, w, remote.None{})
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(sources, found)
		return err
	})
	return c.fleet.relays(sources, count), err
}

// relays goes round the depots, largest first, and takes from each the machine with
// the most dependants that is left. Only the machines in sources are running.
func (f *fleet) relays(sources map[record.MachineID]worker.Upstream, count int) []*machine {
	dependants := f.countDependants(sources)
	running := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool {
		_, runs := sources[m.id]
		return !runs || m.isHandheld() || slices.Contains(f.trafficRelays, m)
	})
	slices.SortStableFunc(running, func(a, b *machine) int { return dependants[b] - dependants[a] })
	round, taken := map[*machine]int{}, map[int]int{}
	for _, m := range running {
		round[m] = taken[m.depot]
		taken[m.depot]++
	}
	slices.SortFunc(running, func(a, b *machine) int {
		return cmp.Or(round[a]-round[b], len(f.byDepot[b.depot])-len(f.byDepot[a.depot]), a.depot-b.depot)
	})
	for _, m := range f.machines[:f.drawable] { // if too few run, the rest are struck once they do
		if _, runs := sources[m.id]; !runs || m.isHandheld() {
			running = append(running, m)
		}
	}
	return running[:count]
}

// countDependants counts for each machine those that follow it, directly or not, and its links to traffic
// relays, through which its depot is reached.
func (f *fleet) countDependants(sources map[record.MachineID]worker.Upstream) map[*machine]int {
	type inside struct {
		depot   int
		address netip.AddrPort
	}
	public, private := map[netip.AddrPort]*machine{}, map[inside]*machine{}
	for _, m := range f.machines {
		if f.nats[m.depot] == scenario.NoNAT {
			public[m.address] = m
		} else {
			private[inside{m.depot, m.address}] = m
		}
	}
	sourceOf := func(m *machine) *machine {
		return cmp.Or(private[inside{m.depot, sources[m.id].Source}], public[sources[m.id].Source])
	}
	dependants := map[*machine]int{}
	for id, upstream := range sources {
		dependants[f.machines[id]] += upstream.RelayLinks
		passed := []*machine{f.machines[id]} // a tree that is changing may show a loop
		for m := sourceOf(passed[0]); m != nil && !slices.Contains(passed, m); m = sourceOf(m) {
			dependants[m]++
			passed = append(passed, m)
		}
	}
	return dependants
}
