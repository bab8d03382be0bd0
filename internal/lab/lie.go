package lab

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
)

const maxLieOvertime = 8 * time.Second

func (c *conductor) planLie(o occasion) {
	lie := servers.Lie{Event: o.index, Mode: o.Mode, Signers: []netip.Addr{localhost}}
	for _, id := range c.signerIDs() {
		lie.Signers = append(lie.Signers, c.serverSites()[id].Address)
	}
	var victims []*machine
	victims, lie.Victims = c.pickDupes(o)
	hosts := c.hostsOf(c.replicaIDs())
	o.overtime = func(ctx context.Context) error {
		c.awaitFirstLie(ctx, hosts, o.index)
		return nil
	}
	c.planSpan(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Machines = idsOf(victims)
		lie.Splitter = (c.findLeader(ctx) + 1) % scenario.Replicas
		return each(hosts, func(host *remote.Peer) error { return servers.StartLie.Do(ctx, host, lie) })
	}, func(ctx context.Context, fault *record.Fault) error {
		var mu sync.Mutex
		return each(hosts, func(host *remote.Peer) error {
			result, err := servers.StopLie.Call(ctx, host, o.index)
			mu.Lock()
			defer mu.Unlock()
			fault.Lies += result.Lies
			fault.RivalVotes += result.RivalVotes
			return err
		})
	})
}

// awaitFirstLie keeps up a lie that other faults have kept from all its victims.
func (c *conductor) awaitFirstLie(ctx context.Context, hosts []*remote.Peer, event int) {
	told := func(host *remote.Peer) bool {
		result, err := servers.CountLies.Call(ctx, host, event)
		return err != nil || result.Lies > 0 // ending the lie reports the error
	}
	for began := c.clock.Now(); !slices.ContainsFunc(hosts, told) && c.clock.Since(began) < maxLieOvertime; {
		if !remote.Sleep(ctx, retryPause) {
			return
		}
	}
}

// pickDupes picks the machines that are lied to: whole depots while any fits,
// then part of one. The liar knows them by their IP addresses, so behind NAT it lies to whole
// depots. On several hosts it lies to whole hosts, and the depots are neighbours to keep those few.
func (c *conductor) pickDupes(o occasion) (victims []*machine, addresses []netip.Addr) {
	depots := c.fleet.drawDepots(o.random)
	if first := depots[0]; c.options.Hosts > 0 {
		slices.Sort(depots)
		at := slices.Index(depots, first)
		depots = slices.Concat(depots[at:], depots[:at])
	}
	var picked, spare []*machine
	for _, depot := range depots {
		if members := c.fleet.byHome[depot]; len(picked)+len(members) <= o.Machines {
			picked = append(picked, members...)
		} else if spare == nil {
			spare = members
		}
	}
	chosen := map[netip.Addr]bool{}
	for _, m := range append(picked, spare[:o.Machines-len(picked)]...) {
		for _, source := range m.sources() {
			chosen[source] = true
		}
	}
	for _, m := range c.fleet.machines[:c.fleet.founders] {
		if chosen[m.sources()[0]] {
			victims = append(victims, m)
		}
	}
	return victims, slices.Collect(maps.Keys(chosen))
}

// checkFronts refuses a layout in which a front could not tell a replica's links from others'.
func (c *conductor) checkFronts() error {
	if c.options.Hosts == 0 || !c.needsFronts() {
		return nil
	}
	hosts := c.hostsOf(c.replicaIDs())
	if len(hosts) < scenario.Replicas || slices.ContainsFunc(hosts, func(host *remote.Peer) bool { return host.Role != remote.RoleReplica }) {
		return errors.New(`lies and isolated replicas need three hosts with the role "replica"`)
	}
	return nil
}

func (c *conductor) needsFronts() bool { return c.has(scenario.IsolateReplica) || c.has(scenario.Lie) }
