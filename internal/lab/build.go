package lab

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/home"
	"meshlock/internal/lab/heap"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
	"meshlock/internal/lab/worker"
	"meshlock/internal/operator/control"
)

// startTimeout is how long servers get to become ready, and then machines to connect.
const startTimeout = 5 * time.Minute

// build does everything that comes before time 0.
func (c *conductor) build(ctx context.Context, stage *stage) error {
	if err := c.gatherHosts(ctx, stage); err != nil {
		return err
	}
	if err := c.place(stage.lane); err != nil {
		return err
	}
	if err := c.checkFronts(); err != nil {
		return err
	}
	if err := c.openHistory(ctx); err != nil {
		return err
	}
	if err := c.plan(); err != nil {
		return err
	}
	c.logf("starting %d replicas, %d signers, and %d machines in %d processes",
		scenario.Replicas, len(c.signers.all), c.fleet.founders, len(c.layout.Workers))
	starts := []func() error{
		func() error { return c.startServers(ctx) },
		func() error { return c.provisionFleet(ctx, stage) },
	}
	if len(c.options.Late) > 0 {
		if err := c.startServers(ctx); err != nil {
			return err
		}
		if err := c.gatherLateHosts(ctx, stage); err != nil {
			return err
		}
		starts = starts[1:]
	}
	c.setup.Hosts = len(c.hosts)
	for _, host := range c.hosts {
		c.setup.Cores += host.Cores
	}
	if err := each(starts, func(start func() error) error { return start() }); err != nil {
		return err
	}
	if err := c.connectFleet(ctx); err != nil {
		return err
	}
	return c.withWitnesses(func() error { return c.awaitServers(ctx) }) // signers that start together wait for machines
}

func (c *conductor) openHistory(ctx context.Context) (err error) {
	spec := history.Spec{Seed: c.scenario.Seed, Fleet: c.scenario.Fleet, Gone: c.layout.Gone, CacheDir: c.options.Cache}
	for _, lag := range c.scenario.Lag {
		if lag.Behind > 0 {
			spec.Behind = append(spec.Behind, int(lag.Behind))
		}
	}
	if spec.Machines, err = c.rosterAddresses(); err != nil {
		return err
	}
	for _, relay := range c.fleet.trafficRelays {
		spec.Relays = append(spec.Relays, relay.relaying)
	}
	for i, replica := range c.layout.Replicas {
		spec.Replicas[i] = replica.Address.String()
	}
	c.logf("opening a history of %d updates, which is generated unless it is cached", c.scenario.Fleet.History)
	opened := make(chan error, 1)
	go func() { // generating can take minutes, and an interrupt must not wait for it
		var err error
		c.history, err = history.Open(spec)
		opened <- err
	}()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case err := <-opened:
		if err != nil {
			return err
		}
	}
	c.history.Narrow(c.booted)
	for id, behind := range c.history.Lagging(c.scenario.Lag) {
		m, credential := c.fleet.machines[id], &c.history.Machines[id].Credential
		m.behind, m.touched, m.host, m.voucher = behind, behind != 0, credential.Host(), int(credential.Voucher)
	}
	c.signers.skew = scenario.NewZipf(c.scenario.Fleet.Signers, c.scenario.Fleet.SignerSkew)
	for i := range c.scenario.Fleet.Signers {
		c.signers.all = append(c.signers.all, &signer{index: i, name: c.history.Head.Authority().Signers[i].Name})
	}
	return c.history.LinkLog(filepath.Join(c.options.Out, record.Dir))
}

func (c *conductor) startServers(ctx context.Context) error {
	ids := append(c.replicaIDs(), c.signerIDs()...)
	err := each(c.hostsOf(ids), func(host *remote.Peer) error {
		if c.options.Hosts == 0 {
			return c.history.LinkLedger(filepath.Join(c.options.Out, servers.LedgerFolder))
		}
		return host.Send(ctx, c.history.LedgerDir(), servers.LedgerFolder)
	})
	if err != nil {
		return err
	}
	if err := each(ids, func(id servers.ID) error { return servers.Install.Do(ctx, c.hostOf(id), c.specOf(id)) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return each(ids, func(id servers.ID) error {
		return c.insist(ctx, "starting "+id.String(), func() error {
			status, err := ask(ctx, c, id, control.StatusRoute, control.None{})
			if err == nil && status.Authority == nil { // it is still loading the log
				return control.Errorf(control.Unavailable, "%s", status.Problem)
			}
			return err
		})
	})
}

// awaitServers waits until updates can be sealed, and takes a token from each signer.
func (c *conductor) awaitServers(ctx context.Context) error {
	ids := append(c.replicaIDs(), c.signerIDs()...)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := each(ids, func(id servers.ID) error { return c.awaitReady(ctx, id) }); err != nil {
		return err
	}
	c.logf("the servers are ready")
	return each(c.signers.all, func(s *signer) error { return c.issueTokens(ctx, s) })
}

func (c *conductor) specOf(id servers.ID) servers.Spec {
	spec := servers.Spec{ID: id, Genesis: codec.Encode(&c.history.Genesis), Braked: c.slows(id.Role)}
	if id.Role == home.Signer {
		keys := c.history.Signers[id.Index]
		spec.Name, spec.Key, spec.SealingKey = c.signers.all[id.Index].name, keys.Signing.Seed(), keys.Sealing.Seed()
		if c.serversAreApart() {
			spec.Source = c.serverSites()[id].Address
		}
		return spec
	}
	spec.Key, spec.Address = c.history.Replicas[id.Index].Seed(), c.layout.Replicas[id.Index].Address
	if c.serversAreApart() {
		spec.Loss = c.scenario.Network.Loss
	}
	if c.needsFronts() || c.serversAreApart() {
		spec.Fronted, spec.Sites = true, c.serverSites()
		for _, replica := range c.layout.Replicas {
			spec.Replicas = append(spec.Replicas, replica.Address.Addr())
		}
	}
	return spec
}

// has reports whether the scenario has such an event.
func (c *conductor) has(action scenario.Action) bool {
	return slices.ContainsFunc(c.scenario.Events, func(e scenario.Event) bool { return e.Do == action })
}

// slows reports whether an event slows the disk of a server in that role.
func (c *conductor) slows(role home.Role) bool {
	who := map[home.Role]string{home.Replica: scenario.WhoLeader, home.Signer: scenario.WhoSigners}[role]
	return slices.ContainsFunc(c.scenario.Events, func(e scenario.Event) bool { return e.Who == who })
}

func (c *conductor) awaitReady(ctx context.Context, id servers.ID) error {
	_, err := c.readyStatus(ctx, "starting "+id.String(), id)
	return err
}

func (c *conductor) readyStatus(ctx context.Context, what string, id servers.ID) (status control.Status, err error) {
	err = c.insist(ctx, what, func() (err error) {
		if status, err = ask(ctx, c, id, control.StatusRoute, control.None{}); err == nil && !status.Ready {
			return control.Errorf(control.Unavailable, "%s", status.Problem)
		}
		return err
	})
	return status, err
}

func (c *conductor) provisionFleet(ctx context.Context, stage *stage) error {
	if err := c.startWorkers(ctx, stage); err != nil {
		return err
	}
	if doubt, err := c.compareClocks(ctx, true); err != nil {
		return err
	} else if doubt > 0 {
		c.logf("the hosts' clocks are set to within %v", doubt)
	}
	snapshots := map[scenario.Behind][]byte{0: c.history.Head.Snapshot()}
	for _, m := range c.fleet.machines[:c.fleet.founders] {
		if snapshots[m.behind] == nil {
			snapshots[m.behind] = c.history.State(m.behind).Snapshot()
		}
	}
	common := c.workerSetup()
	// Most of the time goes on the workers' own disks, so the limit is only for the orders' memory.
	return eachAtMost(256, c.workers, func(w *remote.Peer) error {
		place := c.layout.Workers[w.Worker]
		setup, batches := common, map[scenario.Behind][]worker.Member{}
		setup.Busy, setup.Shares = place.Busy, map[int]float64{}
		setup.Processors, setup.ReservedCores = c.layout.Processors(place)
		size := c.heapOfMachine(len(snapshots[0]))
		setup.Heap = heap.Plan{Own: (place.End - place.First) * size, Host: c.layout.MachinesOn(place.Host) * size, Cap: c.options.HeapCap}
		if !c.setup.SharedPages {
			setup.Heap.Rosters = (place.End - place.First) * len(snapshots[0])
		}
		for _, m := range c.fleet.machines[place.First:place.End] {
			setup.Shares[m.depot] += 1 / float64(len(c.fleet.byDepot[m.depot]))
			batches[m.behind] = append(batches[m.behind], worker.Member{Place: m.place(), Keys: keysOf(&c.history.Machines[m.id]), Lagging: m.behind != 0})
		}
		err := worker.Prepare.Do(ctx, w, setup)
		for behind, members := range batches {
			if err == nil {
				err = worker.Provision.Do(ctx, w, worker.Batch{State: snapshots[behind], Machines: members})
			}
		}
		return err
	})
}

func keysOf(m *history.Machine) worker.Keys {
	return worker.Keys{Identity: m.IdentitySeed, Node: m.NodeSecret, Credential: m.Credential}
}

func (c *conductor) workerSetup() worker.Setup {
	s := c.scenario
	setup := worker.Setup{
		Seed: s.Seed, Genesis: codec.Encode(&c.history.Genesis), RealDisks: c.setup.Disk == scenario.RealDisk, SharePages: c.setup.SharedPages,
		Direct: c.options.Direct, Profile: c.options.Profile, Verbose: c.options.Verbose,
		Depots: s.Fleet.Depots, Network: s.Network, Cuts: c.has(scenario.CutDepots), OutboundOnly: s.OutboundOnlyDepots(),
		Uncapped: s.Fleet.Sites() - s.Fleet.Depots, NATs: c.fleet.nats, Handhelds: c.fleet.homesOfHandhelds(), ReplicaDelays: map[netip.AddrPort]time.Duration{},
	}
	sites := c.serverSites()
	for _, id := range c.replicaIDs() {
		address := c.layout.Replicas[id.Index].Address
		setup.Replicas, setup.ReplicaDelays[address] = append(setup.Replicas, address), sites[id].Delay
	}
	setup.SignerDelays = map[netip.Addr]time.Duration{}
	for _, id := range c.signerIDs() {
		site := sites[id] // signers that share an address all get the longest delay, so that no sample is too good
		setup.SignerDelays[site.Address] = max(setup.SignerDelays[site.Address], site.Delay)
	}
	if setup.Network != nil || setup.Cuts || len(setup.OutboundOnly) > 0 || len(setup.Handhelds) > 0 || s.Fleet.NAT != (scenario.NATShares{}) {
		for _, m := range c.fleet.machines {
			setup.Places = append(setup.Places, m.place())
		}
	}
	return setup
}

// heapOfMachine is a generous guess, from the size of a head.
func (c *conductor) heapOfMachine(head int) int {
	const besides = 512 << 10
	if c.setup.SharedPages {
		return besides
	}
	return head*5/4 + besides
}

// connectFleet boots the machines that start at the head, and waits until each follows a source.
func (c *conductor) connectFleet(ctx context.Context) error {
	current := c.fleet.members(func(m *machine) bool { return m.behind == 0 })
	c.logf("booting %d machines", len(current))
	if err := c.boot(ctx, current); err != nil {
		return err
	}
	c.logf("waiting for them to connect")
	for began := c.clock.Now(); ; remote.Sleep(ctx, 200*time.Millisecond) {
		stragglers, err := c.survey(ctx, 0)
		if err != nil || stragglers.Unconnected == 0 {
			return err
		}
		if c.clock.Since(began) > startTimeout {
			return fmt.Errorf("%d machines found no source in %v", stragglers.Unconnected, startTimeout)
		}
	}
}
