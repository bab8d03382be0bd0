package kernel

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A tap is a server inside the device. Its packets never enter the tunnel, so no peer can reach it or answer for it.
type tap struct {
	addresses atomic.Pointer[tapped]
	take      func(packet []byte)
	// own is the machine's mesh address, which is the only one that may ask at a private address.
	own atomic.Pointer[netip.Addr]
	// mayUseHost says that the rule of answerChain is in force.
	mayUseHost atomic.Bool
}

type tapped struct{ private, open []netip.Addr }

// Tap hands over the packets that the host sends to the DNS port of some mesh addresses, which take must copy. It returns the way back.
// It must come before Start, and so must a first TapAt.
func (d *Device) Tap(take func(packet []byte)) (answer func(packet []byte)) {
	d.tap.take = take
	return func(packet []byte) { // past the record, which would take it for a peer's
		ip := header.IPv4(packet)
		standsIn := d.tap.mayUseHost.Load() && slices.Contains(d.tap.addresses.Load().open, netip.AddrFrom4(ip.SourceAddress().As4()))
		if !standsIn || ip.Protocol() != unix.IPPROTO_UDP || ip.More() || ip.FragmentOffset() != 0 || sendFromHost(ip) != nil {
			_, _ = d.current().Write([][]byte{append(make([]byte, headroom), packet...)}, headroom) // the client asks again
		}
	}
}

// fromHost is the priority of what sendFromHost sends.
const fromHost = leaving + 1

// answerChain gives those datagrams the DNS port, which the agent may not bind.
func (c config) answerChain() chain {
	const udpChecksum = 6
	answers := chain{Chain: nftables.Chain{Name: "answer", Hooknum: nftables.ChainHookOutput, Priority: beforeJoining}}
	if len(c.spared.services) > 0 && !c.mayNotRewrite {
		answers.rules = [][]expr.Any{slices.Concat(hasPriority(fromHost), isProtocol(expr.CmpOpEq, unix.IPPROTO_UDP), []expr.Any{
			&expr.Immediate{Register: 1, Data: []byte{0, dnsPort}},
			&expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 2, CsumType: expr.CsumTypeInet, CsumOffset: udpChecksum},
		})}
	}
	return answers
}

// sendFromHost sends a datagram with its source, but from the host itself. A firewall that expects a network's answers on the uplink
// would drop them at the mesh's interface.
func sendFromHost(ip header.IPv4) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	udp := header.UDP(ip.Payload())
	if err := errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_IP, unix.IP_TRANSPARENT, 1),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PRIORITY, fromHost),
		unix.Bind(socket, &unix.SockaddrInet4{Addr: ip.SourceAddress().As4()}),
	); err != nil {
		return err
	}
	return unix.Sendto(socket, udp.Payload(), 0, &unix.SockaddrInet4{Addr: ip.DestinationAddress().As4(), Port: int(udp.DestinationPort())})
}

// TapAt replaces those addresses. The open ones also take what the host forwards without masquerading it.
func (d *Device) TapAt(private, open []netip.Addr) { d.tap.addresses.Store(&tapped{private, open}) }

func (t *tapped) wants(ip header.IPv4) bool {
	if len(ip) < header.IPv4MinimumSize || !isForAny(ip, t.private) && !isForAny(ip, t.open) || !ip.IsValid(len(ip)) {
		return false
	}
	return ip.FragmentOffset() == 0 && len(ip.Payload()) >= header.UDPMinimumSize && header.UDP(ip.Payload()).DestinationPort() == dnsPort // TCP has its port there too
}

func isForAny(packet []byte, addresses []netip.Addr) bool {
	return slices.Contains(addresses, netip.AddrFrom4([4]byte(packet[destination:])))
}

func (d *Device) tapping(send func(packets [][]byte)) func(packets [][]byte) {
	if d.tap.take == nil {
		return send
	}
	return func(packets [][]byte) {
		rest, at := packets[:0], d.tap.addresses.Load()
		for _, packet := range packets {
			if !at.wants(packet) {
				rest = append(rest, packet)
			} else if own := d.tap.own.Load(); own != nil && netip.AddrFrom4([4]byte(packet[source:])) == *own || isForAny(packet, at.open) {
				d.tap.take(packet)
			}
		}
		if len(rest) > 0 {
			send(rest)
		}
	}
}
