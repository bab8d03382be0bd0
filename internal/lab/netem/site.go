// Package netem gives the lab's depots a wide-area network: delay, a shared
// bandwidth cap, loss, NAT and cuts, all in userspace and on top of real sockets.
//
// A depot has an uplink and a downlink, and each machine's sockets pass what
// crosses the depot's edge through them. A cut is silent, as a real one is:
// datagrams vanish, and streams and dials stall until it heals. So are a
// firewall, a full queue, and a [Machine] that is frozen or has lost its power.
//
// Loopback loses nothing, so the package acts out what TCP would do:
//
//   - A machine without power leaves dials unanswered and streams silent. Once it is back, an old stream is reset when a packet
//     next reaches it.
//   - A capped link queues up to 500 ms of traffic, and loses the rest. Into a queue of over 125 ms a stream sends one packet
//     at a time, which is slower than TCP.
//   - A stream's lost packet comes a round trip late if later data shows the gap, and otherwise 0.2 s later still. The
//     congestion window is halved, and grows as in Reno. There is no slow start, and acknowledgements are free and never lost.
//
// A depot behind NAT has one outside address and no hairpin, and all such depots use one private range. A datagram gets in only
// from the address and port that its mapping was made for, until 30 s after the last datagram. So two depots with an easy NAT
// can punch a hole, and a depot with a random NAT can punch only to a public machine. Unlike with a real NAT, a stream's
// mapping never expires, a replica's dial back is refused instead of ignored, and a depot has at most 16,128 machines.
//
// A depot that spans processes has its bandwidth split among them.
package netem

import (
	"math/rand/v2"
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
	// Uncapped counts the further sites, numbered after the depots, that have no cap and the lowest delay, and are never cut.
	Uncapped int
	// Handhelds gives the depot of each handheld. Their sites are numbered last.
	Handhelds []int
	// Network is nil for no delay and no cap.
	Network *scenario.Network
	// Cuts must be set if Cut will be called.
	Cuts bool
	// OutboundOnly lists the depots that let in only the answers to what they send.
	OutboundOnly []int
	// NATs is indexed by depot, and Hidden lists the addresses of all machines behind them, alike in every process.
	NATs   []scenario.NAT
	Hidden []Hidden
	// Servers are the addresses whose hosts stay up, and refuse a dial while nothing listens.
	Servers []netip.AddrPort
	// ServerDelays holds what a server's own site adds each way. Its Front acts that out.
	ServerDelays map[netip.AddrPort]time.Duration
	// SignerDelays holds the same for the signers, by their IP addresses. They have no Front, so machines act it out.
	SignerDelays map[netip.Addr]time.Duration
	// Timed starts the datagrams that LastArrival tells of.
	Timed []byte
	// DepotOf gives the depot of a machine's listener or datagram socket by its real address, or -1.
	DepotOf func(netip.AddrPort) int
	// Share gives the part of a depot's machines that this process runs, and so
	// its part of the depot's bandwidth. If it is nil, depots are whole.
	Share func(depot int) float64
}

// A Site is one process's end of the network. It is safe for concurrent use.
type Site struct {
	config Config
	depots []*depot
	loss   float64
	// hidden goes by real addresses, and routers by site.
	hidden  map[netip.AddrPort]*hiddenSocket
	routers map[int]*nat
}

type depot struct {
	gate         gate
	line         lanes
	handheld     bool
	uncapped     bool
	received     atomic.Uint64
	outboundOnly bool
	nat          *nat // nil if it has none
}

type lanes struct{ up, down lane }

// NewSite builds the depots' links.
func NewSite(config Config) *Site {
	site := &Site{config: config}
	if config.Network != nil {
		site.loss = config.Network.Loss
	}
	for index, delay := range config.Delays() {
		d := &depot{handheld: index >= config.Depots+config.Uncapped}
		d.uncapped = index >= config.Depots && !d.handheld
		up, down := &d.line.up, &d.line.down
		up.gates, down.gates = []*gate{&d.gate}, []*gate{&d.gate}
		up.delay, down.delay = delay, delay
		if n := config.Network; n != nil && index < config.Depots {
			up.bytesPerSecond = n.DepotMbit * 1e6 / 8
			if config.Share != nil {
				up.bytesPerSecond *= config.Share(index)
			}
			down.bytesPerSecond = up.bytesPerSecond
		}
		site.depots = append(site.depots, d)
	}
	for _, index := range config.OutboundOnly {
		site.depots[index].outboundOnly = true
	}
	site.buildNATs()
	return site
}

// Delays gives each site's delay, each way, to everything outside it.
func (c Config) Delays() []time.Duration {
	delays, random := make([]time.Duration, c.Depots+c.Uncapped), scenario.Rand(c.Seed, "round trips")
	for index := 0; index < len(delays) && c.Network != nil; index++ {
		rtt := c.Network.RTT
		if index >= c.Depots {
			rtt = []float64{rtt[0], rtt[0]}
		}
		delays[index] = DrawDelay(random, rtt)
	}
	for _, depot := range c.Handhelds {
		delays = append(delays, delays[depot]+carrierDelay)
	}
	return delays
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
func (s *Site) Network(depot int) sockets.Network { return s.network(depot) }

func (s *Site) network(depot int) *network {
	return &network{site: s, index: depot, depot: s.depots[depot], lanes: &s.depots[depot].line, arrivals: new(arrivals)}
}

type network struct {
	site  *Site
	index int
	*depot
	*lanes
	arrivals *arrivals
}

// shaping is false if sockets are only counted.
func (s *Site) shaping() bool {
	return s.config.Network != nil || s.config.Cuts || len(s.config.OutboundOnly) > 0 || len(s.routers) > 0
}

// crosses reports whether traffic with a real address goes through the depot's links.
func (n *network) crosses(remote netip.AddrPort) bool {
	return n.site.shaping() && n.site.config.DepotOf(sockets.Unmap(remote)) != n.index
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
