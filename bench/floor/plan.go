package main

import (
	"net/netip"
	"slices"
	"sort"

	"meshlock/internal/lab/scenario"
)

const (
	// fanOut is how many machines of its depot each one passes a denial to.
	fanOut = 64
	// copies is how many datagrams cross the WAN to each depot, each to a root of its own.
	copies    = 2
	firstPort = 3000
)

// A Plan says where each machine runs, and so who sends to whom. Machines are numbered in the order of their sites.
type Plan struct {
	Scenario scenario.Scenario
	// Starts holds the first machine of each site, and then the number of machines.
	Starts []int
	// Hidden marks the sites that only a relay can reach.
	Hidden []bool
	Shares []Share
}

// A Share is one process's machines, from First to before End. They have consecutive ports.
type Share struct {
	Address    netip.AddrPort
	First, End int
}

func newPlan(s *scenario.Scenario, processes []netip.Addr) (*Plan, error) {
	sizes, err := s.RunningSizes()
	if err != nil {
		return nil, err
	}
	p := &Plan{Scenario: *s, Starts: []int{0}}
	p.Scenario.Events = nil
	outboundOnly := s.OutboundOnlyDepots()
	for site, nat := range s.NATs() {
		p.Starts = append(p.Starts, p.Starts[site]+sizes[site])
		closed := nat != scenario.NoNAT || slices.Contains(outboundOnly, site)
		p.Hidden = append(p.Hidden, closed && s.Fleet.TrafficRelays > 0)
	}
	portsUsed := map[netip.Addr]int{}
	for i, address := range processes {
		first, end := p.machines()*i/len(processes), p.machines()*(i+1)/len(processes)
		p.Shares = append(p.Shares, Share{netip.AddrPortFrom(address, uint16(firstPort+portsUsed[address])), first, end})
		portsUsed[address] += end - first
	}
	return p, nil
}

func (p *Plan) machines() int { return p.Starts[len(p.Starts)-1] }

func (p *Plan) siteOf(machine int) int { return sort.SearchInts(p.Starts, machine+1) - 1 }

func (p *Plan) address(machine int) netip.AddrPort {
	share := p.Shares[sort.Search(len(p.Shares), func(i int) bool { return p.Shares[i].End > machine })]
	return netip.AddrPortFrom(share.Address.Addr(), share.Address.Port()+uint16(machine-share.First))
}

// signer stands for any signer as a sender.
const signer = -1

// routes lists where each sender passes a denial.
func (p *Plan) routes() map[int][]netip.AddrPort {
	routes := map[int][]netip.AddrPort{}
	add := func(from, to int) { routes[from] = append(routes[from], p.address(to)) }
	relays := p.Scenario.Fleet.TrafficRelays
	firstRelay := p.machines() - relays
	for i := range copies * relays {
		add(signer, firstRelay+i%relays)
	}
	for site, hidden := range p.Hidden {
		first, end := p.Starts[site], p.Starts[site+1]
		if first == end || first >= firstRelay {
			continue
		}
		for i := range copies {
			from, root := signer, min(first+i, end-1)
			if hidden {
				from = firstRelay + (site+i)%relays
			}
			add(from, root)
			if root != first {
				add(root, first)
			}
		}
		for rank := 1; rank < end-first; rank++ {
			add(first+(rank-1)/fanOut, first+rank)
		}
	}
	return routes
}
