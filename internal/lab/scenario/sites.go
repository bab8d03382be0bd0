package scenario

import (
	"cmp"
	"math"
)

// A fleet's machines stand in numbered sites. The depots come first, then the data centre if there
// is one, and then one site for each traffic relay. Machines are numbered in the order of their sites.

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
