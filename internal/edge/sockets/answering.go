package sockets

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// A caller is remembered for at least answerWithin, unless more than maxCallers follow it.
const answerWithin, maxCallers = 5 * time.Second, 1 << 15

// An answering socket listens on all of the host's addresses, and sends to each recent caller from the one that it called.
// Linux would choose by route, and the caller, its NAT or its firewall would take the answer for a stranger's.
type answering struct {
	*net.UDPConn
	control [128]byte // for the only reader

	mu            sync.Mutex
	recent, older map[netip.AddrPort]call
	turned        time.Time
}

type call struct {
	to netip.Addr
	at time.Time
}

// Answering has a socket of the system's that is bound to no address answer from the address that was called.
func Answering(socket PacketConn) PacketConn {
	conn, plain := socket.(*net.UDPConn)
	if !plain || !AddrPort(conn.LocalAddr()).Addr().IsUnspecified() {
		return socket
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // the socket may have one IP version only
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
		})
	}
	return &answering{UDPConn: conn}
}

// FromSource returns the control message that sends a datagram from an address, or nil if that is unset.
func FromSource(source netip.Addr) []byte {
	switch {
	case source.Is4():
		return (&ipv4.ControlMessage{Src: source.AsSlice()}).Marshal()
	case source.Is6():
		return (&ipv6.ControlMessage{Src: source.AsSlice()}).Marshal()
	}
	return nil
}

// CalledAddress returns the host's address that a control message names, if it names one.
func CalledAddress(head unix.Cmsghdr, data []byte, caller netip.Addr) (netip.Addr, bool) {
	switch {
	case head.Level == unix.IPPROTO_IP && head.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
		return netip.AddrFrom4([4]byte(data[4:])), true // after the interface's index
	case head.Level == unix.IPPROTO_IPV6 && head.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo && caller.Is6():
		return netip.AddrFrom16([16]byte(data)), true
	}
	return netip.Addr{}, false
}

func (a *answering) note(caller netip.AddrPort, control []byte) {
	caller, now := Unmap(caller), time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.recent) >= maxCallers || now.Sub(a.turned) >= answerWithin {
		a.recent, a.older, a.turned = map[netip.AddrPort]call{}, a.recent, now
	}
	messages, _ := unix.ParseSocketControlMessage(control) // the kernel wrote them
	for _, m := range messages {
		if to, named := CalledAddress(m.Header, m.Data, OnWire(caller).Addr()); named {
			a.recent[caller] = call{to, now}
		}
	}
}

func (a *answering) controlFor(caller netip.AddrPort) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	last, found := a.recent[caller]
	if !found {
		last = a.older[caller]
	}
	if time.Since(last.at) >= answerWithin || last.to.Is4() != OnWire(caller).Addr().Is4() {
		return nil
	}
	return FromSource(last.to)
}

func (a *answering) ReadFromUDPAddrPort(packet []byte) (int, netip.AddrPort, error) {
	n, controlSize, _, from, err := a.ReadMsgUDPAddrPort(packet, a.control[:])
	if err == nil {
		a.note(from, a.control[:controlSize])
	}
	return n, from, err
}

func (a *answering) TryReceive(packet []byte) (int, netip.AddrPort, bool) {
	n, control, from := receiveNow(a.UDPConn, packet, a.control[:])
	if from.IsValid() {
		a.note(from, control)
	}
	return n, from, from.IsValid()
}

func (a *answering) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	control, to := a.controlFor(to), OnWire(to)
	n, _, err := a.WriteMsgUDPAddrPort(packet, control, to)
	if err != nil && control != nil && !errors.Is(err, net.ErrClosed) { // the host may have lost that address
		return a.UDPConn.WriteToUDPAddrPort(packet, to)
	}
	return n, err
}

func (a *answering) TrySend(packet []byte, to []netip.AddrPort) int {
	messages := batchOf(packet, to)
	for i := range messages {
		messages[i].OOB = a.controlFor(to[i])
	}
	return sendBatch(a.UDPConn, messages)
}
