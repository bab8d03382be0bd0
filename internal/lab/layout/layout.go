// Package layout decides where everything in a run lives: which host holds
// each replica and signer, which worker process holds each machine, and the
// address of each.
//
// Addresses are part of the signed history, which is cached. So the same hosts
// and the same fleet always get the same layout.
package layout

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

const (
	// A worker's sockets leave a quarter of a limit of 20,000 open files for what cannot be foreseen.
	// Under a lower limit it is that much smaller.
	usualFiles                           = 20000
	machinesPerWorker, socketsPerMachine = 1666, 9
	socketsPerWorker                     = machinesPerWorker * socketsPerMachine

	// A host's ports run from firstPort to below lastPort, clear of the
	// ephemeral range. A node takes two: a machine's second is for WireGuard,
	// and a replica's is where it hides when the lab stands in front of it.
	firstPort = 2000
	lastPort  = 16384
)

// A Layout places one run. Hosts are named by their index in the list given to New.
type Layout struct {
	Replicas [scenario.Replicas]Replica
	// Signers holds each signer's host.
	Signers []int
	Workers []Worker
	// Gone is an address at which nothing listens, for machines that do not run.
	Gone netip.AddrPort

	hosts []remote.Hello
	lane  *Lane
	used  []int // addresses given out on each host
}

// Replica is the place of one replica.
type Replica struct {
	Host    int
	Address netip.AddrPort
}

// Fleet is what has to be placed.
type Fleet struct {
	// Depots holds each machine's depot, in ascending order.
	Depots []int
	// Contacts, if set, holds how many more sockets and files each machine may keep open.
	Contacts []float64
	// Newcomers is about how many more machines will start during the run.
	Newcomers int
	Signers   int
	// DataCentre and Relays count the last machines, in that order. The whole fleet calls on them.
	DataCentre, Relays int
}

// New places a fleet. With a lane there is one host, and each node gets a
// loopback address of its own. Without, nodes get ports on their host's address.
func New(hosts []remote.Hello, lane *Lane, fleet Fleet) (*Layout, error) {
	l := &Layout{hosts: hosts, lane: lane, used: make([]int, len(hosts))}
	replicas := l.withRole(remote.RoleReplica, remote.RoleServers, remote.RoleAll)
	signers := l.withRole(remote.RoleSigners, remote.RoleServers, remote.RoleAll)
	machines := l.withRole(remote.RoleMachines, remote.RoleAll)
	switch {
	case len(replicas) == 0:
		return nil, errors.New(`no host can hold the replicas: give one the role "replica" or "servers"`)
	case len(signers) == 0:
		return nil, errors.New(`no host can hold the signers: give one the role "signers" or "servers"`)
	case len(machines) == 0:
		return nil, errors.New(`no host can hold the machines: give one the role "machines"`)
	}
	var err error
	for i := range l.Replicas {
		l.Replicas[i].Host = replicas[i%len(replicas)]
		if l.Replicas[i].Address, err = l.Allocate(l.Replicas[i].Host); err != nil {
			return nil, err
		}
	}
	if l.Gone, err = l.Allocate(machines[0]); err != nil {
		return nil, err
	}
	for i := range fleet.Signers {
		l.Signers = append(l.Signers, signers[i%len(signers)])
	}
	l.placeMachines(machines, fleet)
	return l, nil
}

func (l *Layout) withRole(roles ...remote.Role) (hosts []int) {
	for _, role := range roles {
		for i, host := range l.hosts {
			if host.Role == role {
				hosts = append(hosts, i)
			}
		}
	}
	return hosts
}

// Allocate returns a fresh address on a host. The port after it is free too.
func (l *Layout) Allocate(host int) (netip.AddrPort, error) {
	n := l.used[host]
	l.used[host]++
	if l.lane != nil {
		return l.lane.address(n)
	}
	port := firstPort + 2*n
	if taken := l.hosts[host].Taken; slices.Contains(taken, uint16(port)) || slices.Contains(taken, uint16(port+1)) {
		return l.Allocate(host)
	}
	if port+1 >= lastPort {
		return netip.AddrPort{}, fmt.Errorf("host %s has ports for only %d machines: add hosts", l.hosts[host].Address, n)
	}
	return netip.AddrPortFrom(l.hosts[host].Address, uint16(port)), nil
}

// Unused returns an address at which nothing will listen. Only a lane has enough to give each caller its own.
func (l *Layout) Unused() (netip.AddrPort, error) {
	if l.lane == nil {
		return l.Gone, nil
	}
	return l.Allocate(0)
}

// Replace puts a host in the place of the one that was assumed for it, unless
// another program there uses a port that has been allocated.
func (l *Layout) Replace(host int, actual remote.Hello) (port uint16, clash bool) {
	assumed := l.hosts[host].Taken
	for _, port := range actual.Taken {
		skipped := slices.Contains(assumed, port) || slices.Contains(assumed, port^1)
		if !skipped && int(port) < firstPort+2*l.used[host] {
			return port, true
		}
	}
	l.hosts[host] = actual
	return 0, false
}

// Second returns the other port that comes with an allocated address.
func Second(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr(), address.Port()+1)
}
