// Package netem gives the lab's depots a wide-area network: delay, a shared
// bandwidth cap and cuts, all in userspace and on top of real sockets.
//
// A depot has an uplink and a downlink, and each machine's sockets pass what
// crosses the depot's edge through them. A cut is silent, as a real one is:
// datagrams vanish, and streams and dials stall until it heals.
package netem

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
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
	// Cuts must be set if Cut will be called. Without it and Network, sockets
	// are only counted.
	Cuts bool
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
	gate     gate
	up, down lane
	received atomic.Uint64
}

// NewSite builds the depots' links.
func NewSite(config Config) *Site {
	site, random := &Site{config: config}, scenario.Rand(config.Seed, "round trips")
	for index := range config.Depots {
		d := new(depot)
		d.up.gates, d.down.gates = []*gate{&d.gate}, []*gate{&d.gate}
		if n := config.Network; n != nil {
			milliseconds := n.RTT[0] + random.Float64()*(n.RTT[1]-n.RTT[0])
			d.up.delay = time.Duration(milliseconds / 2 * float64(time.Millisecond))
			d.up.bytesPerSecond = n.DepotMbit * 1e6 / 8
			if config.Share != nil {
				d.up.bytesPerSecond *= config.Share(index)
			}
			d.down.delay, d.down.bytesPerSecond = d.up.delay, d.up.bytesPerSecond
		}
		site.depots = append(site.depots, d)
	}
	return site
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

func (s *Site) shaping() bool { return s.config.Network != nil || s.config.Cuts }

// crosses reports whether traffic with an address goes through the depot's links.
func (n *network) crosses(remote netip.AddrPort) bool {
	return n.site.shaping() && n.site.config.DepotOf(sockets.Unmap(remote)) != n.index
}

// Dial takes a round trip, as the handshake of TCP would.
func (n *network) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	target, _ := netip.ParseAddrPort(address) // a name is in no depot
	crosses := n.crosses(target)
	if crosses {
		path := []*lane{&n.up}
		if far := n.site.config.DepotOf(target); far >= 0 {
			path = append(path, &n.site.depots[far].down)
		}
		for _, l := range path {
			if !l.await(time.Now().Add(2*l.delay), ctx.Done()) {
				return nil, ctx.Err()
			}
		}
	}
	conn, err := sockets.OS{}.Dial(ctx, source, address)
	if err != nil {
		return nil, err
	}
	if crosses {
		conn = shape(conn, &n.up, &n.down)
	} else if n.site.shaping() {
		_, _ = conn.Write([]byte{neighbour}) // a broken stream fails its next use
	}
	return countedConn{conn, &n.received}, nil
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
