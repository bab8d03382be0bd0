package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sync/errgroup"

	"meshlock/internal/lab/child"
	"meshlock/internal/lab/heap"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

const (
	// A worker has the priority, the processors and the pacing of collections that one of the lab's has.
	workerNice, spareProcessors = 5, 2
	machineHeap                 = 256 << 10
	// connecting is how many of a worker's machines set up their watches at a time. That is not timed.
	connecting = 128
)

// The orders that a worker takes.
const (
	startProxies  = remote.Order[*Plan, remote.None]("Worker.StartProxies")
	startMachines = remote.Order[remote.None, remote.None]("Worker.StartMachines")
	freezeProxies = remote.Order[bool, remote.None]("Worker.FreezeProxies")
	collect       = remote.Order[int, [][]record.Time]("Worker.Collect")
)

// serve runs a member or a worker until the conductor hangs up.
func serve(ctx context.Context, o options) error {
	session := remote.NewSession(ctx, remote.Hello{Role: remote.Role(o.role), Worker: o.number}, "")
	if remote.Role(o.role) == remote.RoleReplica {
		return session.Serve(o.conductor, "Member", &Member{o.number})
	}
	return session.Serve(o.conductor, "Worker", &Worker{session: session, number: o.number})
}

// A Worker is a process that holds some machines, and the proxies of the depots that begin among them.
type Worker struct {
	session *remote.Session
	number  int

	plan *Plan
	// depots holds the depot of each machine in the fleet.
	depots       []int
	site         *netem.Site
	tls          *tls.Config
	firstProxies []*netem.Machine
	machines     []*machine
}

// StartProxies comes first.
func (w *Worker) StartProxies(plan *Plan, _ *remote.None) (err error) {
	w.plan, w.depots = plan, history.Depots(plan.Scenario.Fleet)
	own, cores := plan.Workers[w.number], runtime.NumCPU()
	if err := child.Spread(workerNice); err != nil {
		return err
	}
	runtime.GOMAXPROCS(min(cores, max(1, 3*cores/len(plan.Workers)/2)) + spareProcessors)
	heap.Prepare(heap.Plan{Own: (own.End - own.First) * machineHeap, Host: len(w.depots) * machineHeap})
	if w.tls, err = plan.tls(); err != nil {
		return err
	}
	w.site = w.newSite()
	var group errgroup.Group
	for id := own.First; id < own.End && plan.System != etcdDirect; id++ {
		depot := w.depots[id]
		if id > 0 && w.depots[id-1] == depot {
			continue
		}
		for i, address := range plan.Proxies[depot] {
			host, members := w.site.Machine(depot), plan.Members[:]
			if plan.System == etcdTwin {
				members = members[(depot+i)%scenario.Replicas:][:1]
			}
			if i == 0 {
				w.firstProxies = append(w.firstProxies, host)
			}
			group.Go(func() error { return startProxy(w.session.Context(), host.PowerOn(), address, members, w.tls) })
		}
	}
	return group.Wait()
}

// newSite builds this process's end of the lab's network.
func (w *Worker) newSite() *netem.Site {
	s, own := &w.plan.Scenario, w.plan.Workers[w.number]
	config := netem.Config{Seed: s.Seed, Depots: s.Fleet.Depots, Network: s.Network, ServerDelays: map[netip.AddrPort]time.Duration{}}
	for i, delay := range netem.ServerDelays(s)[:scenario.Replicas] {
		address := w.plan.Members[i].Clients
		config.Servers, config.ServerDelays[address] = append(config.Servers, address), delay
	}
	depotAfter := map[netip.AddrPort]int{} // counted from one, so that a member's address gives no depot
	for depot, pair := range w.plan.Proxies {
		depotAfter[pair[0]], depotAfter[pair[1]] = depot+1, depot+1
	}
	config.DepotOf = func(address netip.AddrPort) int { return depotAfter[address] - 1 }
	if w.plan.System == etcdDirect { // otherwise only the proxies use a depot's uplink, and they have all of it
		shares, sizes := map[int]float64{}, s.Fleet.SiteSizes()
		for _, depot := range w.depots[own.First:own.End] {
			shares[depot] += 1 / float64(sizes[depot])
		}
		config.Share = func(depot int) float64 { return cmp.Or(shares[depot], 1) }
	}
	return netem.NewSite(config)
}

// StartMachines returns once every machine watches.
func (w *Worker) StartMachines(remote.None, *remote.None) error {
	s, own := &w.plan.Scenario, w.plan.Workers[w.number]
	var keys []ed25519.PublicKey
	for signer := range s.Fleet.Signers {
		keys = append(keys, ed25519.PublicKey(signerKey(signer)[ed25519.SeedSize:]))
	}
	var group errgroup.Group
	group.SetLimit(connecting)
	count := len(revocations(s))
	for id := own.First; id < own.End; id++ {
		m := &machine{network: w.site.Machine(w.depots[id]).PowerOn(), tls: w.tls, clock: w.session.Clock, enforced: make([]record.Time, count)}
		w.machines = append(w.machines, m)
		group.Go(func() (err error) {
			if m.verifier, err = newVerifier(keys); err != nil {
				return err
			}
			if m.file, err = newLogFile(); err != nil {
				return err
			}
			w.connect(m, id)
			return nil
		})
	}
	err := group.Wait()
	heap.Warm()
	return err
}

// connect returns once a machine has each watch that its system gives it.
func (w *Worker) connect(m *machine, id int) {
	var watches [][]netip.AddrPort
	m.pingAfter = pingAfter
	switch members := w.plan.Members; w.plan.System {
	case etcdDirect:
		watches = [][]netip.AddrPort{{members[0].Clients, members[1].Clients, members[2].Clients}}
	case etcdProxy:
		watches = [][]netip.AddrPort{w.plan.Proxies[w.depots[id]][:]}
	default:
		pair := w.plan.Proxies[w.depots[id]]
		watches, m.pingAfter = [][]netip.AddrPort{pair[:1], pair[1:]}, twinPingAfter
	}
	for _, sources := range watches {
		watching := make(chan struct{})
		go m.follow(w.session.Context(), sources, id, sync.OnceFunc(func() { close(watching) }))
		<-watching
	}
}

// FreezeProxies freezes the first proxy of each depot, or thaws them.
func (w *Worker) FreezeProxies(on bool, _ *remote.None) error {
	for _, host := range w.firstProxies {
		host.Freeze(on)
	}
	return nil
}

// Collect waits until every machine has stored so many updates, and returns when each enforced each revocation.
func (w *Worker) Collect(updates int, enforced *[][]record.Time) error {
	const promised = time.Minute
	deadline := time.Now().Add(promised)
	for _, m := range w.machines {
		for m.updates() != updates {
			if time.Now().After(deadline) {
				return fmt.Errorf("a machine holds %d updates of %d, %v after the last", m.updates(), updates, promised)
			}
			time.Sleep(100 * time.Millisecond)
		}
		*enforced = append(*enforced, m.enforced)
	}
	return nil
}
