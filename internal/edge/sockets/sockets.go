// Package sockets is where meshlock opens its sockets.
//
// Links, probes and WireGuard all go through a Network, so a test can delay,
// cut or count a node's traffic by wrapping OS.
package sockets

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// These fit the narrowest path that meshlock supports, which has an MTU of
// 1,280, under the header of either IP version.
const (
	// MaxDatagram is the largest UDP payload.
	MaxDatagram = 1280 - 40 - 8
	maxSegment  = 1280 - 40 - 20
)

// A Network opens sockets.
type Network interface {
	// Listen listens for streams on a host:port.
	Listen(address string) (net.Listener, error)
	// ListenPacket opens a datagram socket. An unset IP address means all.
	ListenPacket(address netip.AddrPort) (PacketConn, error)
	// Dial opens a stream to a host:port, from source if that is set.
	Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error)
}

// A PacketConn is the part of a *net.UDPConn that meshlock uses. After Close,
// reads fail with net.ErrClosed.
type PacketConn interface {
	ReadFromUDPAddrPort(packet []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error)
	SetReadDeadline(time.Time) error
	LocalAddr() net.Addr
	Close() error
}

// OS is the operating system's Network.
type OS struct{}

// keepAlive finds a vanished peer on a stream that carries nothing.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 10 * time.Second, Count: 6}

// Listen implements Network.
func (OS) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: fitNarrowPaths}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// ListenPacket implements Network.
func (OS) ListenPacket(address netip.AddrPort) (PacketConn, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// Dial implements Network. It ignores a source that cannot reach the address:
// one of the other IP version, or a loopback source for another host.
func (OS) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(host); err != nil || host == "" || notIP == nil {
		return dial(ctx, source, address)
	}
	addresses, err := Resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, addresses, func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		return dial(ctx, source, net.JoinHostPort(ip.Unmap().String(), port))
	})
}

func dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	if target, err := netip.ParseAddrPort(address); err == nil {
		address = OnWire(target).String()
	}
	dialer := net.Dialer{KeepAliveConfig: keepAlive, Control: fitNarrowPaths}
	if reaches(source, address) {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		dialer.Control = func(network, address string, raw syscall.RawConn) error {
			return errors.Join(raw.Control(choosePortLate), fitNarrowPaths(network, address, raw))
		}
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// fitNarrowPaths keeps both ends of a stream to small segments. Where ICMP is
// dropped, a larger one would be sent again for ever.
func fitNarrowPaths(_, address string, raw syscall.RawConn) error {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return nil
	}
	return raw.Control(limitSegments)
}

func reaches(source netip.Addr, address string) bool {
	if !source.IsValid() || source.IsUnspecified() {
		return false
	}
	target, err := netip.ParseAddrPort(address)
	ip := target.Addr().Unmap()
	return err == nil && ip.Is4() == source.Is4() && ip.IsLoopback() == source.IsLoopback()
}

// AddrPort converts a socket's address. IPv4 is never left mapped into IPv6.
func AddrPort(address net.Addr) netip.AddrPort {
	var converted netip.AddrPort
	if ip, ok := address.(interface{ AddrPort() netip.AddrPort }); ok {
		converted = ip.AddrPort()
	}
	return Unmap(converted)
}

// Unmap is UnmapIP with a port.
func Unmap(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(UnmapIP(address.Addr()), address.Port())
}

// MaxOpen is how many sockets and other files the process may have open.
func MaxOpen() int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 1024
	}
	return int(min(files.Cur, math.MaxInt32))
}
