package tunnel

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
)

// readPause follows a failure to read. Only closing ends a reader, or the machine would be deaf for good.
const readPause = 10 * time.Millisecond

// A receiveFunc waits for datagrams, and gives each one a buffer, a size and a sender. A size may be zero.
type receiveFunc func(datagrams [][]byte, sizes []int, from []conn.Endpoint) (n int, err error)

// A transport is the part of a conn.Bind that has the socket.
type transport interface {
	Open(port uint16) ([]receiveFunc, uint16, error)
	send(datagrams [][]byte, to conn.Endpoint, within *ration) error
	Close() error
	BatchSize() int
	// opened returns the socket, between Open and Close.
	opened() sockets.PacketConn
	// awaitNews waits for a moment if the process has just been frozen.
	awaitNews()
}

// A watchedBind is a conn.Bind that shows a Tunnel the handshakes that pass
// through it, and lets packets out only to its peers.
type watchedBind struct {
	transport
	tunnel *Tunnel
	outbox *outbox
	peers  *locations
}

// longestBatch is one train. Each peer keeps two lists of that length.
const longestBatch = trainLength - 1

func (b watchedBind) BatchSize() int { return min(longestBatch, b.transport.BatchSize()) }

func (b watchedBind) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
	receivers, port, err := b.transport.Open(port)
	var watched []conn.ReceiveFunc
	for _, receive := range receivers {
		watched = append(watched, b.watch(receive))
	}
	return watched, port, err
}

// watch gives each datagram an equal part of WireGuard's slab.
func (b watchedBind) watch(receive receiveFunc) conn.ReceiveFunc {
	batch := b.BatchSize()
	datagrams, sizes, from := make([][]byte, batch), make([]int, batch), make([]conn.Endpoint, batch)
	return func(slab []byte, packets []conn.ReceivedPacket) (passed int, err error) {
		room := len(slab) / batch
		for i := range datagrams {
			datagrams[i] = slab[i*room:][:room]
		}
		n, err := receive(datagrams, sizes, from)
		if err != nil && !errors.Is(err, net.ErrClosed) {
			time.Sleep(readPause)
			return 0, nil
		}
		var last *sender
		for i := range n {
			datagram := datagrams[i][:sizes[i]]
			if len(datagram) < device.MinMessageSize || !b.passes(datagram, from[i]) {
				continue
			}
			if last == nil || last.endpoint != from[i] || datagram[0] != device.MessageTransportType {
				last = b.peers.senderOf(datagram, from[i])
			}
			packets[passed] = conn.ReceivedPacket{Offset: i * room, Size: len(datagram), Endpoint: last}
			passed++
		}
		return passed, err
	}
}

func (b watchedBind) passes(datagram []byte, from conn.Endpoint) bool {
	switch {
	case len(datagram) == device.MessageInitiationSize && datagram[0] == device.MessageInitiationType:
		return !b.tunnel.keepEarly(from, datagram) && !b.tunnel.takeInitiation(from, datagram)
	case len(datagram) == device.MessageResponseSize && datagram[0] == device.MessageResponseType:
		return b.tunnel.receivedResponse(addressOf(from), datagram)
	case len(datagram) == device.MessageCookieReplySize && datagram[0] == device.MessageCookieReplyType:
		if b.tunnel.takeRecall(addressOf(from), datagram) {
			return false
		}
		b.tunnel.receivedCookie(addressOf(from), datagram)
	}
	return true
}

// Send takes the labels off WireGuard's own list, which it uses no further.
func (b watchedBind) Send(datagrams [][]byte, peer conn.Endpoint, offset int) error {
	if len(datagrams) == 0 {
		return nil
	}
	last := labelOf(datagrams[len(datagrams)-1])
	for i := range datagrams {
		datagrams[i] = datagrams[i][offset:]
	}
	to := resolve(peer, datagrams[0])
	if to == nil {
		return nil
	}
	var within *ration
	if carriesPacket(datagrams[0]) { // a batch is for one peer
		r := b.tunnel.letOut(last)
		if r == nil {
			return nil
		}
		defer r.passing.RUnlock()
		within = &r.ration
		r.session.Store(sessionOf(datagrams[0]))
	} else if isHandshake(datagrams[0]) {
		b.tunnel.noteSession(datagrams[0])
	}
	if b.tunnel.anyOpening.Load() {
		// If the session began while WireGuard was still taking the held packets, two of its goroutines would send them, in any order.
		if b.tunnel.sentOpening(addressOf(to), datagrams[0]) && datagrams[0][0] == device.MessageInitiationType {
			initiation := slices.Clone(datagrams[0])
			b.outbox.afterPopped(func() { b.tunnel.afterDatagrams(func() { b.sendFirst(initiation, to) }) })
			return nil
		}
	}
	if datagrams[0][0] != device.MessageTransportType {
		return b.sendHandshake(datagrams[0], to)
	}
	return b.send(datagrams, to, within)
}

// sendFirst sends a first initiation, however much later, only if the peer is still there.
func (b watchedBind) sendFirst(initiation []byte, to conn.Endpoint) {
	if r, _ := b.tunnel.passAt(addressOf(to)); r != nil {
		defer r.passing.RUnlock()
		_ = b.send([][]byte{initiation}, to, nil) // as if it were lost
	}
}

// sendHandshake sends nothing to a peer that has been removed since WireGuard began on the datagram.
func (b watchedBind) sendHandshake(datagram []byte, to conn.Endpoint) error {
	r, removed := b.tunnel.passAt(addressOf(to))
	if r != nil {
		defer r.passing.RUnlock()
	}
	if removed || r == nil && b.tunnel.isForRemoved(datagram) {
		return nil
	}
	return b.send([][]byte{datagram}, to, nil)
}

// ParseEndpoint is how a peer gets its location. The text is the peer's key.
func (b watchedBind) ParseEndpoint(text string) (conn.Endpoint, error) {
	var key device.NoisePublicKey
	if err := key.FromHex(text); err != nil {
		return nil, err
	} else if l := b.peers.of(trust.NodeKey(key)); l != nil {
		return l, nil
	}
	return nil, errors.New("no peer has that key")
}

func (watchedBind) SetMark(uint32) error { return nil }

// receiveBuffer is what WireGuard's own bind asks for. Linux's default holds only some 200 datagrams.
const receiveBuffer = 7 << 20

// A plainBind moves one datagram at a time through one socket of a Network.
// It needs a hundredth of the memory that batches take.
type plainBind struct {
	network sockets.Network
	ip      netip.Addr

	mu     sync.Mutex
	socket sockets.PacketConn
}

func (b *plainBind) Open(port uint16) ([]receiveFunc, uint16, error) {
	socket, err := b.network.ListenPacket(netip.AddrPortFrom(b.ip, port))
	if err != nil {
		return nil, 0, err
	}
	if sized, ok := socket.(interface{ SetReadBuffer(bytes int) error }); ok {
		_ = sized.SetReadBuffer(receiveBuffer) // it fails only if closed
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.socket = socket
	receive := func(datagrams [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
		n, sender, err := socket.ReadFromUDPAddrPort(datagrams[0])
		if err != nil {
			return 0, err
		}
		sizes[0], from[0] = n, &endpoint{to: sockets.Unmap(sender)}
		return 1, nil
	}
	return []receiveFunc{receive}, port, nil
}

func (b *plainBind) send(datagrams [][]byte, to conn.Endpoint, within *ration) error {
	socket := b.opened()
	if socket == nil {
		return net.ErrClosed
	}
	for i, datagram := range datagrams {
		if within.take(datagrams[i:i+1], socket) == nil {
			continue
		}
		if _, err := socket.WriteToUDPAddrPort(datagram, addressOf(to)); err != nil {
			return err
		}
	}
	return nil
}

func (b *plainBind) Close() error {
	b.mu.Lock()
	socket := b.socket
	b.socket = nil
	b.mu.Unlock()
	if socket == nil {
		return nil
	}
	return socket.Close()
}

func (b *plainBind) opened() sockets.PacketConn {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.socket
}

func (b *plainBind) awaitNews() {}

func (b *plainBind) BatchSize() int { return 1 }
