package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// A fleet's machines stand in numbered sites. The depots come first, then the data centre if there
// is one, and then one site for each traffic relay. Machines are numbered in the order of their sites.
// A handheld is numbered with its depot, but stands in a site of its own, after all of those.

// MaxSites is how many sites the lab has addresses for, those of handhelds included.
const MaxSites = 1<<17 - 1

// NATShares gives the share of the depots that is behind each kind of NAT.
type NATShares struct {
	Easy   float64 `json:"easy"`
	Random float64 `json:"random"`
	NoUDP  float64 `json:"no_udp"`
}

// NAT is the kind of translation at a depot's edge.
type NAT uint8

// The kinds of NAT.
const (
	NoNAT     NAT = iota
	EasyNAT       // gives a socket one outside port for every destination
	RandomNAT     // gives a socket another outside port for each destination
	NoUDP         // passes only the streams that the depot's machines dial
)

// Sites counts the depots, the data centre and the sites of the traffic relays.
func (f Fleet) Sites() int { return f.Depots + min(f.DataCentre, 1) + f.TrafficRelays }

// Members is how many machines the roster holds at the start.
func (f Fleet) Members() int { return f.Machines + f.TrafficRelays }

// Booted is how many members run.
func (f Fleet) Booted() int { return cmp.Or(f.Running, f.Machines) + f.TrafficRelays }

// Drawable is how many of the running members are in depots. Only those lag, or are drawn at random by an event.
func (f Fleet) Drawable() int { return f.Booted() - f.DataCentre - f.TrafficRelays }

// SiteSizes gives the number of members in each site. Depot 0 is the largest depot.
func (f Fleet) SiteSizes() []int {
	sizes := NewZipf(f.Depots, f.DepotSkew).Split(f.Machines - f.DataCentre)
	if f.DataCentre > 0 {
		sizes = append(sizes, f.DataCentre)
	}
	for range f.TrafficRelays {
		sizes = append(sizes, 1)
	}
	return sizes
}

// RunningSizes gives the number of members that run in each site. They are whole depots, none above a quarter
// of their number. If no choice found adds up, the last is a part. The data centre and the traffic relays always run.
func (s *Scenario) RunningSizes() ([]int, error) {
	if s.Fleet.Booted() == s.Fleet.Members() {
		return s.Fleet.SiteSizes(), nil
	}
	wanted, sizes, running := s.Fleet.Running, s.Fleet.SiteSizes(), s.Fleet.SiteSizes()
	clear(running[:s.Fleet.Depots])
	small := slices.DeleteFunc(Rand(s.Seed, "running depots").Perm(s.Fleet.Depots), func(depot int) bool { return 4*sizes[depot] > wanted })
	left, spare := s.Fleet.Drawable(), map[int]int{} // a depot of each size that did not fit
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
	return running, nil
}

// HandheldsAmong counts the handhelds among a depot's first so many machines.
func (f Fleet) HandheldsAmong(machines int) int { return int(float64(machines)*f.Roaming + 1e-9) }

// handhelds counts those that run.
func (s *Scenario) handhelds() (count int) {
	sizes, _ := s.RunningSizes() // a fleet that cannot run has none
	for _, size := range sizes[:min(len(sizes), s.Fleet.Depots)] {
		count += s.Fleet.HandheldsAmong(size)
	}
	return count
}

// OutboundOnlyDepots draws the depots that cannot be dialled from outside.
func (s *Scenario) OutboundOnlyDepots() []int {
	return s.shuffledDepots()[:s.depotsIn(s.Fleet.OutboundOnly)]
}

// NATs draws the NAT of each site. It takes its depots from the other end of the list than OutboundOnlyDepots does.
func (s *Scenario) NATs() []NAT {
	nats, depots, shares := make([]NAT, s.Fleet.Sites()), s.shuffledDepots(), s.Fleet.NAT
	taken, total := 0, 0.0
	for kind, share := range []float64{EasyNAT: shares.Easy, RandomNAT: shares.Random, NoUDP: shares.NoUDP} {
		for total += share; taken < s.depotsIn(total); taken++ {
			nats[depots[len(depots)-1-taken]] = NAT(kind)
		}
	}
	return nats
}

func (s *Scenario) shuffledDepots() []int { return Rand(s.Seed, "outbound only").Perm(s.Fleet.Depots) }

func (s *Scenario) depotsIn(share float64) int {
	return int(math.Round(share * float64(s.Fleet.Depots)))
}
