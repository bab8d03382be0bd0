package lab

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sort"

	"meshlock/internal/lab/history"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
)

const (
	// Above so many machines on a host, disks are in memory.
	mostRealDisks = 5000
	// Above so many entries in all of a host's rosters, they share pages. These take 45 GB, and the heap needs as much again.
	mostOwnEntries = 20000 * 40000
	heapPerEntry   = 2 * 45_000_000_000 / mostOwnEntries
	// contactSeconds is how long an exchange can keep a socket open at each end, on a host that is behind with its work.
	contactSeconds = 12
	// congestedSockets is how many more a machine keeps open while laggards fill its depot's link.
	congestedSockets = 4
)

// place lays the run out on its hosts.
func (c *conductor) place(lane *layout.Lane) (err error) {
	s := c.scenario
	var hosts []remote.Hello
	for _, host := range c.hosts {
		hosts = append(hosts, host.Hello)
	}
	everyDepot := history.Depots(s.Fleet)
	if c.booted, err = pickBooted(s, everyDepot); err != nil {
		return err
	}
	depots := make([]int, len(c.booted))
	for id, index := range c.booted {
		depots[id] = everyDepot[index]
	}
	c.fleet = newFleet(s, depots)
	placed := layout.Fleet{
		Depots: depots, Newcomers: countNewcomers(s), Signers: s.Fleet.Signers, Contacts: c.fleet.contacts(s.Load.Exchanges * contactSeconds),
		DataCentre: s.Fleet.DataCentre, Relays: s.Fleet.TrafficRelays,
	}
	for id := range placed.Contacts {
		if s.Network != nil && len(s.Lag) > 0 {
			placed.Contacts[id] += congestedSockets
		}
		if disk := cmp.Or(c.options.Disk, s.Disk); disk == scenario.RealDisk || disk == "" && len(depots) <= mostRealDisks*len(hosts) {
			placed.Contacts[id]++ // its journal
		}
	}
	if c.layout, err = layout.New(hosts, lane, placed); err != nil {
		return err
	}
	most := 0
	for w, place := range c.layout.Workers {
		most = max(most, c.layout.MachinesOn(place.Host))
		for _, m := range c.fleet.machines[place.First:place.End] {
			m.worker = w
			if err := c.giveAddress(m, c.booted[m.id]-sort.SearchInts(everyDepot, m.home)); err != nil {
				return err
			}
		}
	}
	// Machines that are switched off make the others' rosters larger.
	c.setup.Disk, c.setup.SharedPages = scenario.RealDisk, sharesPages(most*s.Fleet.Members(), c.options.HeapCap)
	if most > mostRealDisks {
		c.setup.Disk = scenario.MemoryDisk
	}
	c.setup.Disk = cmp.Or(c.options.Disk, s.Disk, c.setup.Disk)
	return nil
}

// sharesPages reports whether a host's rosters, with so many entries in all, are too large for each to have its own pages.
func sharesPages(entries, heapCap int) bool {
	return entries > mostOwnEntries || heapCap > 0 && entries*heapPerEntry > heapCap
}

// giveAddress places the nth machine of its depot on its worker's host.
func (c *conductor) giveAddress(m *machine, n int) (err error) {
	m.socket, err = c.layout.Allocate(c.layout.Workers[m.worker].Host)
	if err == nil && slices.Contains(c.fleet.trafficRelays, m) {
		var spare netip.AddrPort
		spare, err = c.layout.Allocate(c.layout.Workers[m.worker].Host)
		m.relaying = netip.AddrPortFrom(m.socket.Addr(), spare.Port())
	}
	if m.address = m.socket; c.fleet.nats[m.depot] == scenario.NoNAT {
		return err
	}
	if m.isHandheld() {
		m.address = netem.HandheldAddress(m.depot)
		return err
	}
	if n >= netem.MostHidden {
		return fmt.Errorf("depot %d has more than the %d machines that fit behind one NAT: add depots", m.depot, netem.MostHidden)
	}
	m.address = netem.InsideAddress(n)
	return err
}

func countNewcomers(s *scenario.Scenario) int {
	newcomers := int(s.Load.Joins * float64(s.Duration))
	for _, event := range s.Events {
		if event.Do == scenario.BurstJoins || event.Do == scenario.CloneMachines || event.Do == scenario.Intruders {
			newcomers += event.Count
		}
	}
	return newcomers
}

// pickBooted lists in order the machines that run, given the depot of each.
func pickBooted(s *scenario.Scenario, depots []int) (booted []int, err error) {
	running, err := s.RunningSizes()
	if err != nil {
		return nil, err
	}
	for index, depot := range depots {
		if running[depot]--; running[depot] >= 0 {
			booted = append(booted, index)
		}
	}
	return booted, nil
}

// rosterAddresses gives the address of every machine in the roster, also of those that are switched off.
func (c *conductor) rosterAddresses() (addresses []netip.AddrPort, err error) {
	depots := history.Depots(c.scenario.Fleet)
	addresses = make([]netip.AddrPort, len(depots))
	for id, index := range c.booted {
		addresses[index] = c.fleet.machines[id].address
	}
	for index, depot := range depots {
		switch {
		case addresses[index].IsValid():
		case c.fleet.nats[depot] != scenario.NoNAT:
			addresses[index] = netem.InsideAddress((index - sort.SearchInts(depots, depot)) % netem.MostHidden)
		default:
			if addresses[index], err = c.layout.Unused(); err != nil {
				return nil, err
			}
		}
	}
	return addresses, nil
}

// serverSites draws each server's delay, alike at every call.
func (c *conductor) serverSites() map[servers.ID]servers.Site {
	sites, delays := map[servers.ID]servers.Site{}, netem.ServerDelays(c.scenario)
	for i, id := range append(c.replicaIDs(), c.signerIDs()...) {
		site := servers.Site{Address: c.hostOf(id).Address, Delay: delays[i]}
		if i < scenario.Replicas {
			site.Address = c.layout.Replicas[i].Address.Addr()
		} else if site.Address.IsLoopback() && c.serversAreApart() {
			site.Address = netem.SignerAddress(id.Index)
		}
		sites[id] = site
	}
	return sites
}

// delays lists what the scenario's network puts on the way out of each site and each signer.
func (c *conductor) delays() (delays record.Delays) {
	s, sites := c.scenario, c.serverSites()
	network := netem.Config{Seed: s.Seed, Depots: s.Fleet.Depots, Uncapped: s.Fleet.Sites() - s.Fleet.Depots, Network: s.Network, Handhelds: c.fleet.homesOfHandhelds()}
	for _, delay := range network.Delays() {
		delays.Depots = append(delays.Depots, delay.Microseconds())
	}
	for _, id := range c.signerIDs() {
		delays.Signers = append(delays.Signers, sites[id].Delay.Microseconds())
	}
	return delays
}

func (c *conductor) serversAreApart() bool {
	return c.scenario.Network != nil && c.scenario.Network.ServersRTT != nil
}
