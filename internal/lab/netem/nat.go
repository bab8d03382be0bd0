package netem

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/lab/scenario"
)

// A machine behind NAT knows only its inside address, which a machine of every other such depot has too.
// Its sockets really lie at an address of their own, and this package translates both ways.
//
// Replicas are real programs that may dial what a machine says of itself. So the private range and the
// outside addresses are both parts of the loopback range in which nothing listens, and no packet leaves the host.
var (
	privateRange = netip.MustParsePrefix("127.192.0.0/16")
	outsideRange = netip.MustParsePrefix("127.224.0.0/11")
)

const (
	// insidePort is every hidden machine's. It is privileged, so no test on the host listens there on all addresses.
	insidePort = 1018
	// A NAT gives out the ports from firstOutsidePort on. With MostHidden machines, each socket still has two.
	firstOutsidePort, outsidePorts = 1024, 1<<16 - 1024
	// MostHidden is how many machines fit behind one NAT.
	MostHidden = outsidePorts / 4
	// portsBytes is the size of the outside ports and then the attachments, source and destination, that go in front of a
	// datagram between two machines if either is behind NAT. So processes share no state.
	portsBytes = 6
)

// InsideAddress is the address of a depot's nth machine behind NAT.
func InsideAddress(n int) netip.AddrPort {
	return netip.AddrPortFrom(nthOf(privateRange, n), insidePort)
}

// OutsideAddress is the one address that the world sees of a depot behind NAT.
func OutsideAddress(depot int) netip.Addr { return nthOf(outsideRange, depot) }

func nthOf(addresses netip.Prefix, n int) netip.Addr {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], numberOf(addresses.Addr())+1+uint32(n))
	return netip.AddrFrom4(ip)
}

func numberOf(ip netip.Addr) uint32 { return binary.BigEndian.Uint32(ip.AsSlice()) }

// Hidden is one address of a machine behind NAT, and the real one at which its sockets lie.
type Hidden struct {
	Depot        int
	Inside, Real netip.AddrPort
}

// A nat is the router of one depot.
type nat struct {
	kind     scenario.NAT
	attached atomic.Pointer[attachment]
	// sockets is in the same order in every process. Of every len(sockets) outside ports, each socket owns one.
	sockets []*hiddenSocket
	inside  map[netip.AddrPort]*hiddenSocket
}

// A hiddenSocket is one inside address with its mappings, which outlast the machine's restarts.
type hiddenSocket struct {
	Hidden
	nat   *nat
	index int

	mu       sync.Mutex
	mappings map[netip.AddrPort]mapping // by the remote address
	pruned   time.Time
	turn     int // which of its outside ports it took last
}

type mapping struct {
	port uint16
	used time.Time // by the last datagram, in either direction
}

func (s *Site) buildNATs() {
	s.hidden, s.routers = map[netip.AddrPort]*hiddenSocket{}, map[int]*nat{}
	for index, kind := range s.config.NATs {
		if kind != scenario.NoNAT {
			router := &nat{kind: kind, inside: map[netip.AddrPort]*hiddenSocket{}}
			router.attached.Store(new(attachment))
			s.depots[index].nat, s.routers[index] = router, router
		}
	}
	for _, hidden := range s.config.Hidden {
		router := s.depots[hidden.Depot].nat
		socket := &hiddenSocket{Hidden: hidden, nat: router, index: len(router.sockets), turn: rand.IntN(outsidePorts)}
		router.sockets, router.inside[hidden.Inside], s.hidden[hidden.Real] = append(router.sockets, socket), socket, socket
	}
}

// mapTo returns the outside port of a datagram that goes out to a remote address.
func (h *hiddenSocket) mapTo(remote netip.AddrPort, now time.Time) uint16 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.mappings == nil {
		h.mappings = map[netip.AddrPort]mapping{}
	}
	if now.Sub(h.pruned) > flowLife {
		maps.DeleteFunc(h.mappings, func(_ netip.AddrPort, m mapping) bool { return now.Sub(m.used) > flowLife })
		h.pruned = now
	}
	m := h.mappings[remote]
	if now.Sub(m.used) > flowLife {
		if h.nat.kind == scenario.RandomNAT {
			h.turn++
		}
		sockets := len(h.nat.sockets)
		m.port = uint16(firstOutsidePort + h.index + sockets*(h.turn%(outsidePorts/sockets)))
	}
	h.mappings[remote] = mapping{m.port, now}
	return m.port
}

// admits reports whether a datagram from a remote address gets in at an outside port. A server's names no port.
func (h *hiddenSocket) admits(remote netip.AddrPort, port uint16, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.mappings[remote]
	mapped := now.Sub(m.used) <= flowLife && (port == m.port || port == 0)
	if mapped {
		h.mappings[remote] = mapping{m.port, now}
	}
	return mapped
}

// bind returns the real address for a socket that a machine opens, and its place behind the NAT if it has one.
func (n *network) bind(address netip.AddrPort) (netip.AddrPort, *hiddenSocket, error) {
	if n.nat == nil {
		return address, nil, nil
	}
	if socket := n.nat.inside[address]; socket != nil {
		return socket.Real, socket, nil
	}
	return address, nil, fmt.Errorf("%v is not one of the two addresses of a machine behind the NAT of depot %d: %w", address, n.index, errors.ErrUnsupported)
}

// locate returns the real address of the socket that an address means in this depot. It finds none for
// another depot's inside, for a NAT's outside address, or for the real address of a hidden socket.
func (n *network) locate(address netip.AddrPort) (_ netip.AddrPort, found bool) {
	switch ip := address.Addr(); {
	case len(n.site.routers) == 0:
		return address, true
	case n.nat != nil && n.nat.inside[address] != nil:
		return n.nat.inside[address].Real, true
	default:
		return address, !privateRange.Contains(ip) && !carrierRange.Contains(ip) && !outsideRange.Contains(ip) && n.site.hidden[address] == nil
	}
}

// translatesOut returns the real destination of a datagram that c sends, and the bytes to send there, unless no router would pass it.
func (c *packetConn) translatesOut(packet []byte, to netip.AddrPort, now time.Time) (_ []byte, actual netip.AddrPort, passes bool) {
	n, source, ownTurn := c.network, uint16(0), uint8(0)
	actual, found := n.locate(to)
	if found && !n.crosses(actual) {
		return packet, actual, true
	}
	farSite, farTurn, behindNAT := siteBehind(to.Addr())
	if c.hidden != nil {
		if n.nat.kind == scenario.NoUDP || behindNAT && farSite == n.index { // there is no hairpin
			return nil, actual, false
		}
		source, ownTurn = c.hidden.mapTo(to, now), n.nat.attached.Load().turn
	}
	if far := n.site.routers[farSite]; behindNAT && far != nil && len(far.sockets) > 0 && to.Port() >= firstOutsidePort {
		actual, found = far.sockets[int(to.Port()-firstOutsidePort)%len(far.sockets)].Real, true
	}
	if found && c.carriesPorts(actual) {
		ports := binary.BigEndian.AppendUint16(make([]byte, 0, portsBytes+len(packet)), source)
		packet = append(append(binary.BigEndian.AppendUint16(ports, to.Port()), ownTurn, farTurn), packet...)
	}
	return packet, actual, found
}

// carriesPorts reports whether the datagrams between c and a real address in another site start with their outside ports.
func (c *packetConn) carriesPorts(actual netip.AddrPort) bool {
	site := c.network.site
	return site.hidden[actual] != nil || c.hidden != nil && site.config.DepotOf(actual) >= 0
}

// translatesIn returns a datagram from another site as c's machine sees it, unless that machine's router drops it.
func (c *packetConn) translatesIn(d datagram, now time.Time) (_ datagram, passes bool) {
	var port uint16
	if c.carriesPorts(d.from) {
		if len(d.data) < portsBytes {
			return d, false
		}
		if far := c.network.site.hidden[d.from]; far != nil {
			d.from = netip.AddrPortFrom(outsideAt(far.Depot, d.data[4]), binary.BigEndian.Uint16(d.data))
		}
		if c.hidden != nil && c.hidden.nat.attached.Load().turn != d.data[5] {
			return d, false
		}
		port, d.data = binary.BigEndian.Uint16(d.data[2:]), d.data[portsBytes:]
	}
	return d, c.hidden == nil || c.hidden.admits(d.from, port, now)
}

// A translatedConn shows a machine behind NAT the addresses that it knows a stream by.
type translatedConn struct {
	net.Conn
	local, remote netip.AddrPort
}

func (c translatedConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c translatedConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }
