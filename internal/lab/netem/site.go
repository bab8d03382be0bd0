// Package netem gives the lab's depots a wide-area network: delay, a shared
// bandwidth cap and cuts, all in userspace and on top of real sockets.
//
// A depot has an uplink and a downlink, and each machine's sockets pass what
// crosses the depot's edge through them. A cut is silent, as a real one is:
// datagrams vanish, and streams and dials stall until it heals. So are a
// firewall, a full queue, and a [Machine] that is frozen or has lost its power.
package netem

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/scenario"
)

// Config describes the network as one process sees it.
type Config struct {
	// Seed draws each depot's round trip, alike in every process.
	Seed   int64
	Depots int
	// Network is nil for no delay and no cap.
	Network *scenario.Network
	// Cuts must be set if Cut will be called.
	Cuts bool
	// OutboundOnly lists the depots that let in only the answers to what they send.
	OutboundOnly []int
	// Servers are the addresses whose hosts stay up, and refuse a dial while nothing listens.
	Servers []netip.AddrPort
	// DepotOf gives the depot of a machine's listener or datagram socket, or -1.
	DepotOf func(netip.AddrPort) int
	// Share gives the part of a depot's machines that this process runs, and so
	// its part of the depot's bandwidth. If it is nil, depots are whole.
	Share func(depot int) float64
}

// A Site is one process's end of the network. It is safe for concurrent use.
type Site struct {
	config Config
	depots []*depot
}

type depot struct {
	gate         gate
	up, down     lane
	received     atomic.Uint64
	outboundOnly bool
}

// NewSite builds the depots' links.
func NewSite(config Config) *Site {
	site, random := &Site{config: config}, scenario.Rand(config.Seed, "round trips")
	for index := range config.Depots {
		d := new(depot)
		d.up.gates, d.down.gates = []*gate{&d.gate}, []*gate{&d.gate}
		if n := config.Network; n != nil {
			d.up.delay = DrawDelay(random, n.RTT)
			d.up.bytesPerSecond = n.DepotMbit * 1e6 / 8
			if config.Share != nil {
				d.up.bytesPerSecond *= config.Share(index)
			}
			d.down.delay, d.down.bytesPerSecond = d.up.delay, d.up.bytesPerSecond
		}
		site.depots = append(site.depots, d)
	}
	for _, index := range config.OutboundOnly {
		site.depots[index].outboundOnly = true
	}
	return site
}

// DrawDelay draws a round trip from a range of milliseconds, and returns half of it.
func DrawDelay(random *rand.Rand, rtt []float64) time.Duration {
	milliseconds := rtt[0] + random.Float64()*(rtt[1]-rtt[0])
	return time.Duration(milliseconds / 2 * float64(time.Millisecond))
}

// Cut cuts a depot off, or with false takes back one cut: they may overlap.
// Every process is told, also those that run none of its machines.
func (s *Site) Cut(depot int, cut bool) { s.depots[depot].gate.set(cut) }

// Received is the number of bytes that this process's machines have read.
func (s *Site) Received() uint64 {
	var total uint64
	for _, d := range s.depots {
		total += d.received.Load()
	}
	return total
}

// Network returns the sockets of a depot's machines.
func (s *Site) Network(depot int) sockets.Network { return &network{s, depot, s.depots[depot]} }

type network struct {
	site  *Site
	index int
	*depot
}

// shaping is false if sockets are only counted.
func (s *Site) shaping() bool {
	return s.config.Network != nil || s.config.Cuts || len(s.config.OutboundOnly) > 0
}

// crosses reports whether traffic with an address goes through the depot's links.
func (n *network) crosses(remote netip.AddrPort) bool {
	return n.site.shaping() && n.site.config.DepotOf(sockets.Unmap(remote)) != n.index
}

// Dial takes a round trip, as the handshake of TCP would. Where no machine
// listens, none has power, so nothing refuses the dial: it goes unanswered.
func (n *network) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	target, _ := netip.ParseAddrPort(address) // a name is in no depot
	crosses := n.crosses(target)
	for {
		again := time.Now().Add(resendDial)
		if !crosses || n.reach(target, ctx.Done()) {
			conn, err := sockets.OS{}.Dial(ctx, source, address)
			if err == nil && !turnAway(conn) {
				return n.dialled(conn, crosses), nil
			} else if err != nil && (!errors.Is(err, syscall.ECONNREFUSED) || slices.Contains(n.site.config.Servers, target)) {
				return nil, err
			}
		}
		if sleep(time.Until(again), ctx.Done()); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// reach sends the first packet of a dial out of the depot. If that gets through, it waits for the answer.
func (n *network) reach(target netip.AddrPort, stop <-chan struct{}) bool {
	left, admitted := n.up.admit(0)
	if !admitted || !n.up.await(left.Add(2*n.up.delay), stop) {
		return false
	}
	index := n.site.config.DepotOf(target)
	if index < 0 {
		return true
	}
	far := n.site.depots[index]
	return !far.outboundOnly && far.down.await(time.Now().Add(2*far.down.delay), stop)
}

func (n *network) dialled(conn net.Conn, crosses bool) net.Conn {
	if crosses {
		conn = shape(conn, &n.up, &n.down)
	} else if n.site.shaping() {
		_, _ = conn.Write([]byte{neighbour}) // a broken stream fails its next use
	}
	return countedConn{conn, &n.received}
}

func (n *network) Listen(address string) (net.Listener, error) {
	inner, err := sockets.OS{}.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener{inner, n}, nil
}

type countedConn struct {
	net.Conn
	received *atomic.Uint64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(uint64(n))
	return n, err
}
