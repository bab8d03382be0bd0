// Package forwarder has a relay's sockets, and moves its datagrams.
//
// It decides nothing. Package exchange gives it a route for each tag, and it forwards the datagrams
// that come with that tag from that route's address, a batch at a time. It answers
// no datagram itself, and keeps nothing about a sender without a route.
package forwarder

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/circuit/lane"
)

const (
	// maxOutgoing bounds the batches that Send lets wait for the socket.
	maxOutgoing = 4096
	// A port has a socket for each processor, and maxSockets at most.
	maxSockets = 8
	// A datagram that has waited in the socket for longestWait has been sent again, and would only make the copy wait too.
	longestWait = 2 * time.Second
	// readPause follows a failure to read.
	readPause = 10 * time.Millisecond
)

// A Host takes links. A *host.Host is one.
type Host interface {
	Address() netip.AddrPort
	ListenAlso(port uint16) (io.Closer, error)
}

// A Forwarder implements exchange.Forwarder. It is safe for concurrent use.
type Forwarder struct {
	host Host
	// Network, if it is set before Open, replaces the system's sockets.
	Network sockets.Network

	// control is for opening and closing, and never on a datagram's path.
	control   sync.Mutex
	listeners map[uint16]io.Closer
	udp       *udpPort
	closed    bool

	mu     sync.RWMutex
	routes map[lane.Tag]lane.Route
}

type udpPort struct {
	number   uint16
	sockets  []*tunnel.BatchSocket
	outgoing chan tunnel.Run
}

// New returns a Forwarder that has no port open.
func New(host Host) *Forwarder {
	return &Forwarder{host: host, listeners: map[uint16]io.Closer{}, routes: map[lane.Tag]lane.Route{}}
}

// Open takes links on each of the ports, and datagrams on the first, to which all callers send. It closes all others.
func (f *Forwarder) Open(ports []uint16, events lane.Events) (err error) {
	f.control.Lock()
	defer f.control.Unlock()
	if f.closed {
		return net.ErrClosed
	}
	f.closeAllBut(ports)
	own := f.host.Address()
	for _, port := range ports {
		if port != own.Port() && f.listeners[port] == nil {
			if listener, failure := f.host.ListenAlso(port); failure == nil {
				f.listeners[port] = listener
			} else {
				err = errors.Join(err, fmt.Errorf("TCP port %d: %w", port, failure))
			}
		}
	}
	if f.udp == nil && len(ports) > 0 {
		err = errors.Join(err, f.openUDP(netip.AddrPortFrom(own.Addr(), ports[0]), events))
	}
	return err
}

func (f *Forwarder) openUDP(address netip.AddrPort, events lane.Events) error {
	opened, err := tunnel.OpenBatchSockets(f.Network, address, min(runtime.GOMAXPROCS(0), maxSockets))
	if err != nil {
		return fmt.Errorf("UDP port %d: %w", address.Port(), err)
	}
	f.udp = &udpPort{address.Port(), opened, make(chan tunnel.Run, maxOutgoing)}
	for _, socket := range opened {
		go f.read(socket, events)
	}
	go f.udp.write()
	return nil
}

// write sends what Send has queued, all that waits in one batch.
func (p *udpPort) write() {
	for first := range p.outgoing {
		runs := []tunnel.Run{first}
		for range len(p.outgoing) {
			runs = append(runs, <-p.outgoing)
		}
		p.sockets[0].Send(runs)
	}
}

func (f *Forwarder) closeAllBut(ports []uint16) {
	for port, listener := range f.listeners {
		if !slices.Contains(ports, port) {
			listener.Close()
			delete(f.listeners, port)
		}
	}
	if f.udp != nil && slices.Index(ports, f.udp.number) != 0 {
		for _, socket := range f.udp.sockets {
			socket.Close()
		}
		close(f.udp.outgoing)
		f.udp = nil
	}
}

// Close frees the ports for good.
func (f *Forwarder) Close() {
	f.control.Lock()
	defer f.control.Unlock()
	f.closed = true
	f.closeAllBut(nil)
}

// SetRoute says what to do with a tag's datagrams.
func (f *Forwarder) SetRoute(tag lane.Tag, route lane.Route) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routes[tag] = route
}

// DropRoute stops a tag's datagrams. One batch may be on its way out already.
func (f *Forwarder) DropRoute(tag lane.Tag) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.routes, tag)
}

// Send keeps the datagrams, and drops them if the socket is behind.
func (f *Forwarder) Send(to lane.Origin, datagrams [][]byte) {
	f.control.Lock()
	defer f.control.Unlock()
	if f.udp != nil {
		select {
		case f.udp.outgoing <- tunnel.Run{To: to, Datagrams: datagrams}:
		default:
		}
	}
}

func (f *Forwarder) read(socket *tunnel.BatchSocket, events lane.Events) {
	var datagrams [][]byte
	var origins []lane.Origin
	var out gathering
	for {
		var err error
		datagrams, origins, err = socket.Receive(datagrams, origins)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(readPause)
		}
		if waited := socket.Waited(); waited < longestWait {
			f.forward(datagrams, origins, waited, events, out.add)
			socket.Send(out.take())
		}
	}
}

// forward handles a batch in runs, each of one tag from one address.
func (f *Forwarder) forward(datagrams [][]byte, origins []lane.Origin, waited time.Duration, events lane.Events, send func(lane.Origin, [][]byte)) {
	for len(datagrams) > 0 {
		first, origin, tag, n := datagrams[0], origins[0], lane.TagOf(datagrams[0]), 1
		for lane.IsWireGuard(first) && n < len(datagrams) && lane.IsWireGuard(datagrams[n]) && lane.TagOf(datagrams[n]) == tag && origins[n] == origin {
			n++
		}
		f.mu.RLock()
		route, known := f.routes[tag]
		f.mu.RUnlock()
		switch run := datagrams[:n]; {
		case lane.TypeOf(first) == lane.Request:
			events.Requested(origin, first, waited)
		case !known || origin.From != route.From:
		case lane.IsSealed(first):
			events.Stranded(tag, run)
		case !lane.IsWireGuard(first):
		case route.To.From.IsValid():
			if route.Meter.Allow(time.Now, run) {
				route.Tag.Mark(run...)
				send(route.To, run)
			}
		default:
			events.Stranded(tag, run)
		}
		datagrams, origins = datagrams[n:], origins[n:]
	}
}
