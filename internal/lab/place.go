package lab

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"meshlock/internal/lab/history"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
)

const (
	// Above these numbers of machines on a host, disks are in memory and rosters share pages.
	mostRealDisks, mostOwnRosters = 5000, 40000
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
	placed := layout.Fleet{Depots: depots, Newcomers: countNewcomers(s), Signers: s.Fleet.Signers, Contacts: c.fleet.contacts(s.Load.Exchanges * contactSeconds)}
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
			if m.address, err = c.layout.Allocate(place.Host); err != nil {
				return err
			}
		}
	}
	// Machines that are switched off make the others' rosters larger.
	c.setup.Disk, c.setup.SharedPages = scenario.RealDisk, most*s.Fleet.Machines > mostOwnRosters*s.Fleet.Booted()
	if most > mostRealDisks {
		c.setup.Disk = scenario.MemoryDisk
	}
	c.setup.Disk = cmp.Or(c.options.Disk, s.Disk, c.setup.Disk)
	return nil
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

// pickBooted lists in order the machines that run, given the depot of each. They are whole
// depots, none above a quarter of their number. If no choice found adds up, the last is a part.
func pickBooted(s *scenario.Scenario, depots []int) (booted []int, err error) {
	wanted := s.Fleet.Booted()
	if wanted == len(depots) {
		return indexes(depots), nil
	}
	sizes, running := make([]int, s.Fleet.Depots), make([]int, s.Fleet.Depots)
	for _, depot := range depots {
		sizes[depot]++
	}
	small := slices.DeleteFunc(scenario.Rand(s.Seed, "running depots").Perm(len(sizes)), func(depot int) bool { return 4*sizes[depot] > wanted })
	left, spare := wanted, map[int]int{} // a depot of each size that did not fit
	for _, depot := range small {
		if sizes[depot] <= left {
			running[depot], left = sizes[depot], left-sizes[depot]
		} else {
			spare[sizes[depot]] = depot
		}
	}
	for _, depot := range small {
		if larger, found := spare[sizes[depot]+left]; found && running[depot] > 0 && left > 0 {
			running[depot], running[larger], left = 0, sizes[larger], 0
		}
	}
	if part := slices.IndexFunc(small, func(depot int) bool { return running[depot] == 0 }); left > 0 && part >= 0 {
		running[small[part]] = left
	} else if left > 0 {
		return nil, fmt.Errorf("fleet.running is %d, but the depots of at most a quarter of that hold only %d machines: add depots", wanted, wanted-left)
	}
	for index, depot := range depots {
		if running[depot]--; running[depot] >= 0 {
			booted = append(booted, index)
		}
	}
	return booted, nil
}

// pickOutboundOnly draws the depots that cannot be dialled from outside.
func pickOutboundOnly(s *scenario.Scenario) []int {
	count := int(math.Round(s.Fleet.OutboundOnly * float64(s.Fleet.Depots)))
	return scenario.Rand(s.Seed, "outbound only").Perm(s.Fleet.Depots)[:count]
}

// rosterAddresses gives the address of every machine in the roster, also of those that are switched off.
func (c *conductor) rosterAddresses() (addresses []netip.AddrPort, err error) {
	addresses = make([]netip.AddrPort, c.scenario.Fleet.Machines)
	for id, index := range c.booted {
		addresses[index] = c.fleet.machines[id].address
	}
	for index := range addresses {
		if !addresses[index].IsValid() {
			if addresses[index], err = c.layout.Unused(); err != nil {
				return nil, err
			}
		}
	}
	return addresses, nil
}

// serverSites draws each server's delay, alike at every call.
func (c *conductor) serverSites() map[servers.ID]servers.Site {
	sites, random := map[servers.ID]servers.Site{}, c.random("servers' round trips")
	for i, id := range append(c.replicaIDs(), c.signerIDs()...) {
		site := servers.Site{Address: c.hostOf(id).Address}
		if i < scenario.Replicas {
			site.Address = c.layout.Replicas[i].Address.Addr()
		}
		if c.serversAreApart() {
			site.Delay = netem.DrawDelay(random, c.scenario.Network.ServersRTT)
		}
		sites[id] = site
	}
	return sites
}

func (c *conductor) serversAreApart() bool {
	return c.scenario.Network != nil && c.scenario.Network.ServersRTT != nil
}
