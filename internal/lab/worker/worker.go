package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/lab/child"
	"meshlock/internal/lab/heap"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// Config is a worker's command line.
type Config struct {
	Conductor string
	Address   netip.Addr
	Dir       string
	Number    int
	// Metrics is where to serve the process's own gauges, if anywhere.
	Metrics string
}

// Run serves the conductor until it hangs up.
func Run(ctx context.Context, config Config) error {
	if err := serveGauges(config.Metrics); err != nil {
		return err
	}
	hello := remote.Hello{Role: remote.RoleWorker, Address: config.Address, Worker: config.Number}
	w := &Worker{
		name: fmt.Sprintf("worker-%d", config.Number), number: config.Number, session: remote.NewSession(ctx, hello, config.Dir),
		machines: map[record.MachineID]*machine{}, cures: map[int][]func(){}, gauged: config.Metrics != "",
	}
	w.clock = w.session.Clock
	w.ctx, w.callOff = context.WithCancel(w.session.Context())
	return w.session.Serve(config.Conductor, "Worker", w)
}

// Worker answers the orders of this package.
type Worker struct {
	name    string
	number  int
	session *remote.Session
	clock   *remote.Clock
	gauged  bool
	// ctx ends when the run does, and work is held for what must then still be recorded.
	ctx     context.Context
	callOff context.CancelFunc
	work    sync.RWMutex

	setup     Setup
	genesis   trust.Checkpoint
	network   trust.Hash
	pool      *roster.Pool
	site      *netem.Site
	record    *record.Writer
	log       *slog.Logger
	turns     *turns
	meter     meter
	talks     talks
	intruders sync.Map // the IDs of those introduced

	mu       sync.Mutex
	machines map[record.MachineID]*machine
	cures    map[int][]func() // by event
}

// Prepare answers the order of that name.
func (w *Worker) Prepare(setup Setup, _ *remote.None) (err error) {
	// WireGuard starts three goroutines a device for each processor that the
	// process was born with. So a worker is born on one, and takes the rest here.
	nice := workerNice
	if setup.Busy {
		nice = 0
	}
	if err := child.SpreadLeaving(setup.ReservedCores, nice); err != nil {
		return err
	}
	if runtime.GOMAXPROCS(setup.Processors + spareProcessors); !setup.Busy {
		w.turns = shareProcessors(setup.Processors, setup.RealDisks)
	}
	// WireGuard's pools count as live for two collections, so rare collections would
	// make a gauge measure the lab's own pacing. It gets Go's default, as an agent does.
	// So does a busy worker, whose heap follows its callers and not its few machines.
	if !w.gauged && !setup.Busy {
		heap.Prepare(setup.Heap)
	}
	w.setup = setup
	if err := codec.Decode(setup.Genesis, &w.genesis); err != nil {
		return err
	}
	w.network = w.genesis.Header.Hash()
	if setup.SharePages {
		w.pool = new(roster.Pool)
	}
	level := slog.LevelWarn
	if setup.Verbose {
		level = slog.LevelDebug
	}
	w.log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
	w.site = newSite(setup, w.network)
	dir := filepath.Join(w.session.Dir, record.Dir)
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.MkdirAll(filepath.Join(w.session.Dir, ProfilesFolder), 0o755)); err != nil {
		return err
	}
	w.record, err = record.Create(dir, w.name)
	return err
}

func newSite(setup Setup, network trust.Hash) *netem.Site {
	ofDenials := wire.BroadcastTag(network)
	depots := map[netip.AddrPort]int{}
	var hidden []netem.Hidden
	for _, place := range setup.Places {
		depots[place.Socket], depots[layout.Second(place.Socket)] = place.Depot, place.Depot
		if place.Relaying.IsValid() {
			depots[place.Relaying] = place.Depot
		}
		if place.Address != place.Socket {
			hidden = append(hidden,
				netem.Hidden{Depot: place.Depot, Inside: place.listen(), Real: place.Socket},
				netem.Hidden{Depot: place.Depot, Inside: layout.Second(place.listen()), Real: layout.Second(place.Socket)})
		}
	}
	return netem.NewSite(netem.Config{
		Seed: setup.Seed, Depots: setup.Depots, Network: setup.Network, Cuts: setup.Cuts, OutboundOnly: setup.OutboundOnly, Servers: setup.Replicas,
		Uncapped: setup.Uncapped, Handhelds: setup.Handhelds, NATs: setup.NATs, Hidden: hidden, ServerDelays: setup.ReplicaDelays, SignerDelays: setup.SignerDelays,
		Timed: ofDenials[:],
		DepotOf: func(address netip.AddrPort) int {
			if depot, found := depots[address]; found {
				return depot
			}
			return -1
		},
		Share: func(depot int) float64 { return cmp.Or(setup.Shares[depot], 1) },
	})
}

// Provision answers the order of that name.
func (w *Worker) Provision(batch Batch, _ *remote.None) error {
	state, err := trust.Restore(new(trust.Verifier), w.network, batch.State, nil)
	if err != nil {
		return err
	}
	template := disktest.NewMemory()
	if err := agent.ProvisionHead(template, state); err != nil {
		return err
	}
	return inParallel(w, batch.Machines, func(member Member) error {
		var d disk.Disk = template.Clone()
		if w.setup.RealDisks {
			var err error
			if d, err = w.newDisk(member.ID); err != nil {
				return err
			}
			if err := agent.ProvisionHead(d, state); err != nil {
				return err
			}
		}
		identity := trust.NewKey(member.Identity)
		w.add(member.Place, record.Machine{Role: record.Member, Identity: identity.Public(), Lagging: member.Lagging}, d).credential.Store(&member.Credential)
		return agent.Provision(d, agent.Machine{Identity: identity, NodeSecret: member.Node, Credential: &member.Credential, Genesis: w.genesis})
	})
}

// inParallel calls f on each item, with enough calls under way to keep a disk busy. In the timed
// part it leaves half of the processors to the running machines, which no real neighbour holds up.
func inParallel[T any](w *Worker, items []T, f func(T) error) error {
	var group errgroup.Group
	if group.SetLimit(4 * runtime.GOMAXPROCS(0)); w.meter.begun.Load() {
		group.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2)
	}
	for _, item := range items {
		group.Go(func() error { return f(item) })
	}
	return group.Wait()
}

// add introduces a machine, which has no power yet.
func (w *Worker) add(place Place, about record.Machine, d disk.Disk) *machine {
	about.ID, about.Depot, about.Tunnel = place.ID, place.Depot, place.tunnelSeen()
	about.Worker, about.Address, about.Handheld = w.number, place.Address, place.Handheld
	w.record.Add(about)
	m := &machine{Place: place, worker: w, role: about.Role, identity: about.Identity, disk: d, run: disktest.NewMemory(), cuts: 1}
	m.net = w.site.Machine(place.Depot)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.machines[place.ID] = m
	return m
}

// machine returns nil for one that is elsewhere, or has not started yet.
func (w *Worker) machine(id record.MachineID) *machine {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.machines[id]
}

func (w *Worker) all() []*machine {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.machines))
}

// Boot answers the order of that name.
func (w *Worker) Boot(ids []record.MachineID, _ *remote.None) error {
	var ailing errgroup.Group // each may take until its fault ends, and keeps no other waiting
	err := inParallel(w, ids, func(id record.MachineID) error {
		m := w.machine(id)
		if !m.ailing() {
			return m.powerOn()
		}
		ailing.Go(m.powerOn)
		return nil
	})
	return errors.Join(err, ailing.Wait())
}

// Dismiss answers the order of that name.
func (w *Worker) Dismiss(ids []record.MachineID, _ *remote.None) error {
	for _, id := range ids {
		w.machine(id).dismissed.Store(true)
	}
	return nil
}

// Resume answers the order of that name.
func (w *Worker) Resume(ids []record.MachineID, _ *remote.None) error {
	for _, id := range ids {
		w.machine(id).resumed.Store(true)
		w.machine(id).dismissed.Store(false)
	}
	return nil
}

// Survey answers the order of that name.
func (w *Worker) Survey(height uint64, found *Stragglers) error {
	for _, m := range w.all() {
		l := m.life.Load()
		if l == nil || m.role != record.Member || m.dismissed.Load() {
			continue
		}
		if l.stored.Load() < height {
			found.Behind++
		}
		if has, err := l.hasSource(); err != nil {
			return fmt.Errorf("machine %d has stopped by itself: %w", m.ID, err)
		} else if !has {
			found.Unconnected++
		}
	}
	return nil
}

// Skew answers the order of that name.
func (w *Worker) Skew(skewing Skewing, _ *remote.None) error {
	for _, id := range skewing.Machines {
		w.machine(id).skew.Add(int64(skewing.By))
	}
	return nil
}

// Cut answers the order of that name.
func (w *Worker) Cut(cutting Cutting, _ *remote.None) error {
	for _, depot := range cutting.Depots {
		w.site.Cut(depot, cutting.On)
	}
	return nil
}

// Disable answers the order of that name.
func (w *Worker) Disable(disabling Disabling, _ *remote.None) error {
	for _, id := range disabling.Machines {
		if l := w.machine(id).life.Load(); l != nil {
			l.host.Post(func() { _ = l.agent.Disable(disabling.Secret) }) // the record shows if the lock goes off
		}
	}
	return nil
}

// Describe answers the order of that name.
func (w *Worker) Describe(id record.MachineID, target *Target) error {
	m := w.machine(id)
	credential := m.credential.Load()
	if credential == nil {
		return nil
	}
	*target = Target{Peer: Peer{id, credential.Host()}, Identity: credential.Identity, Key: credential.NodeKey, Fingerprint: credential.Fingerprint(), Address: m.Address}
	if l := m.life.Load(); l != nil {
		target.Height = l.stored.Load()
	}
	return nil
}
