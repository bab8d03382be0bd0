package tunnel

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"

	"meshlock/internal/edge/sockets"
)

// A watchedBind shows a Tunnel the handshakes that pass through a conn.Bind,
// and lets packets out only to its peers.
type watchedBind struct {
	conn.Bind
	tunnel *Tunnel
}

func (b watchedBind) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
	receivers, port, err := b.Bind.Open(port)
	for i, receive := range receivers {
		receivers[i] = func(datagrams [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
			n, err := receive(datagrams, sizes, from)
			for j := range n {
				if sizes[j] > 0 && !b.passes(datagrams[j][:sizes[j]], from[j]) {
					sizes[j] = 0
				}
			}
			return n, err
		}
	}
	return receivers, port, err
}

func (b watchedBind) passes(datagram []byte, from conn.Endpoint) bool {
	switch {
	case len(datagram) == device.MessageInitiationSize && datagram[0] == device.MessageInitiationType:
		return !b.tunnel.keepEarly(from, datagram) && !b.tunnel.takeInitiation(from, datagram)
	case len(datagram) == device.MessageResponseSize && datagram[0] == device.MessageResponseType:
		b.tunnel.receivedResponse(addressOf(from))
	case len(datagram) == device.MessageCookieReplySize && datagram[0] == device.MessageCookieReplyType:
		b.tunnel.receivedCookie(addressOf(from), datagram)
	}
	return true
}

func (b watchedBind) Send(datagrams [][]byte, to conn.Endpoint) error {
	if len(datagrams) == 0 {
		return nil
	}
	if carriesPacket(datagrams[0]) { // a batch is for one peer
		r := b.tunnel.letOut(datagrams[0])
		if r == nil {
			return nil
		}
		defer r.passing.RUnlock()
	}
	if b.tunnel.anyOpening.Load() {
		b.tunnel.sentOpening(addressOf(to), datagrams[0])
	}
	return b.Bind.Send(datagrams, to)
}

func addressOf(endpoint conn.Endpoint) netip.AddrPort {
	if standard, ok := endpoint.(*conn.StdNetEndpoint); ok {
		return sockets.Unmap(standard.AddrPort)
	}
	return netip.AddrPort{}
}

// receiveBuffer is what WireGuard's own bind asks for. Linux's default holds only some 200 datagrams.
const receiveBuffer = 7 << 20

// A plainBind moves one datagram at a time through one socket of a Network.
// It needs a hundredth of the memory of WireGuard's batching bind.
type plainBind struct {
	network sockets.Network
	ip      netip.Addr

	mu     sync.Mutex
	socket sockets.PacketConn
}

func (b *plainBind) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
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
		for err != nil { // WireGuard would stop reading for good at any error
			if errors.Is(err, net.ErrClosed) {
				return 0, err
			}
			time.Sleep(10 * time.Millisecond)
			n, sender, err = socket.ReadFromUDPAddrPort(datagrams[0])
		}
		sizes[0], from[0] = n, &conn.StdNetEndpoint{AddrPort: sockets.Unmap(sender)}
		return 1, nil
	}
	return []conn.ReceiveFunc{receive}, port, nil
}

func (b *plainBind) Send(datagrams [][]byte, to conn.Endpoint) error {
	b.mu.Lock()
	socket := b.socket
	b.mu.Unlock()
	if socket == nil {
		return net.ErrClosed
	}
	for _, datagram := range datagrams {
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

func (b *plainBind) ParseEndpoint(text string) (conn.Endpoint, error) {
	address, err := netip.ParseAddrPort(text)
	return &conn.StdNetEndpoint{AddrPort: address}, err
}

func (b *plainBind) SetMark(uint32) error { return nil }
func (b *plainBind) BatchSize() int       { return 1 }
