package layout

import (
	"cmp"
	"math"
	"sort"

	"meshlock/internal/lab/remote"
)

const (
	// A host with busy workers keeps one in so many of its cores for them, and has a worker of the data centre for each.
	coresPerReserved = 8
	// busyProcessors is the most machines of a busy worker that verify at once.
	busyProcessors = 4
)

// Worker is the place of one process, which holds the fleet's machines from First to before End.
type Worker struct {
	Host, First, End int
	// Busy marks a process that holds one traffic relay, or only machines of the data centre.
	Busy bool
}

// placeMachines gives every host a part of the depots and of the data centre, and of the traffic relays unless those have their own hosts.
func (l *Layout) placeMachines(hosts []int, fleet Fleet) {
	machines := len(fleet.Depots)
	relaysFrom := machines - fleet.Relays
	ordinary := relaysFrom - fleet.DataCentre
	sockets := make([]float64, machines+1) // of the machines before each
	for id := range machines {
		sockets[id+1] = sockets[id] + socketsPerMachine
		if fleet.Contacts != nil {
			sockets[id+1] += fleet.Contacts[id]
		}
	}
	for _, part := range l.shareOut(hosts, 0, ordinary) {
		// Newcomers count in whole workers' worth, so a few do not change the layout.
		newcomers := fleet.Newcomers * (part.End - part.First) / ordinary
		forThem := int(float64(newcomers) / (l.workerSize(part.Host) * machinesPerWorker))
		l.divide(part, l.workersFor(part, sockets)+forThem, fleet.Depots[:ordinary], sockets)
	}
	for _, part := range l.shareOut(hosts, ordinary, relaysFrom) {
		part.Busy = true
		l.divide(part, max(l.workersFor(part, sockets), l.hosts[part.Host].Cores/coresPerReserved), fleet.Depots[:relaysFrom], sockets)
	}
	if own := l.withRole(remote.RoleRelays); len(own) > 0 {
		hosts = own
	}
	for _, part := range l.shareOut(hosts, relaysFrom, machines) {
		for id := part.First; id < part.End; id++ {
			l.Workers = append(l.Workers, Worker{Host: part.Host, First: id, End: id + 1, Busy: true})
		}
	}
}

// shareOut splits the machines from first to before end among hosts, by their cores. It leaves out empty parts.
func (l *Layout) shareOut(hosts []int, first, end int) (parts []Worker) {
	allCores, cores := 0, 0
	for _, host := range hosts {
		allCores += l.hosts[host].Cores
	}
	from := first
	for _, host := range hosts {
		cores += l.hosts[host].Cores
		if to := first + (end-first)*cores/allCores; to > from {
			parts, from = append(parts, Worker{Host: host, First: from, End: to}), to
		}
	}
	return parts
}

// workerSize is the part of the usual sockets that a worker on that host can hold.
func (l *Layout) workerSize(host int) float64 {
	return min(1, float64(cmp.Or(l.hosts[host].Files, usualFiles))/usualFiles)
}

func (l *Layout) workersFor(part Worker, sockets []float64) int {
	return int(math.Ceil((sockets[part.End] - sockets[part.First]) / (l.workerSize(part.Host) * socketsPerWorker)))
}

// divide shares a host's part among about so many workers, by their sockets. To keep a depot
// whole, the last may reach into the next host's part.
func (l *Layout) divide(part Worker, workers int, depots []int, sockets []float64) {
	first, most := part.First, l.workerSize(part.Host)*mostSockets
	if len(l.Workers) > 0 {
		first = l.Workers[len(l.Workers)-1].End
	}
	for first < part.End {
		end := nextCut(depots, sockets, first, part.End, workers, most)
		l.Workers = append(l.Workers, Worker{Host: part.Host, First: first, End: end, Busy: part.Busy})
		first, workers = end, max(workers-1, int(math.Ceil((sockets[max(end, part.End)]-sockets[end])/most)))
	}
}

// mostSockets is how far a worker may go over its share to keep a depot whole.
const mostSockets = socketsPerWorker * 17 / 16

// nextCut ends the first of so many workers, which share the machines from first to before to.
// A machine that is too busy for any worker gets one to itself.
func nextCut(depots []int, sockets []float64, first, to, workers int, most float64) int {
	within := func(limit float64) int { // the furthest end, give or take the rounding
		return max(first+1, sort.SearchFloat64s(sockets, sockets[first]+limit+0.5)-1)
	}
	cut := min(within((sockets[to]-sockets[first])/float64(workers)), to)
	if edge := nearDepotEdge(depots, cut, (cut-first)/16); edge <= within(most) && (workers > 1 || edge >= cut) {
		return edge
	}
	return cut
}

// nearDepotEdge moves a cut by at most slack, if that keeps a depot whole.
func nearDepotEdge(depots []int, cut, slack int) int {
	if cut == len(depots) {
		return cut
	}
	before, after := sort.SearchInts(depots, depots[cut]), sort.SearchInts(depots, depots[cut]+1)
	switch {
	case cut-before <= min(slack, after-cut):
		return before
	case after-cut <= slack:
		return after
	}
	return cut
}

// MachinesOn returns how many of the fleet's machines a host holds.
func (l *Layout) MachinesOn(host int) (count int) {
	for _, w := range l.Workers {
		if w.Host == host {
			count += w.End - w.First
		}
	}
	return count
}

// Processors says on how many processors a worker verifies, and how many of its host's cores it leaves to the busy workers.
// An ordinary worker gets half as much again as its share, so that one with more to do can use the time that another leaves.
func (l *Layout) Processors(w Worker) (processors, reserved int) {
	cores, ordinary := l.hosts[w.Host].Cores, 0
	if l.hosts[w.Host].Role == remote.RoleRelays {
		return max(1, min(cores/l.MachinesOn(w.Host), busyProcessors)), 0
	}
	if w.Busy {
		return min(cores, w.End-w.First, busyProcessors), 0
	}
	for _, other := range l.Workers {
		switch {
		case other.Host != w.Host:
		case other.Busy:
			reserved = min(reserved+1, cores/coresPerReserved)
		default:
			ordinary++
		}
	}
	cores -= reserved
	return min(cores, max(1, 3*cores/ordinary/2)), reserved
}
