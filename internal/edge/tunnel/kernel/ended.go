package kernel

import (
	"net/netip"
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A flow is a TCP connection from this machine's mesh address.
type flow struct {
	port uint16
	peer netip.AddrPort
}

// ended holds the connections that were cut and whose sockets are out of reach, such as a container's.
// What they send is answered with a reset, and never goes to the address's next holder.
type ended struct {
	mu    sync.Mutex
	flows map[flow]bool
}

func (e *ended) add(f flow) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.flows == nil {
		e.flows = map[flow]bool{}
	}
	for old := range e.flows {
		if len(e.flows) < mostTracked {
			break
		}
		delete(e.flows, old)
	}
	e.flows[f] = true
}

// sift returns the packets that may leave, and the resets for the others.
func (e *ended) sift(packets [][]byte) (passed, resets [][]byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.flows) == 0 {
		return packets, nil
	}
	return slices.DeleteFunc(packets, func(packet []byte) bool {
		ip := header.IPv4(packet)
		if !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.TCPProtocolNumber || ip.FragmentOffset() != 0 || len(ip.Payload()) < header.TCPMinimumSize {
			return false
		}
		tcp := header.TCP(ip.Payload())
		f := flow{tcp.SourcePort(), netip.AddrPortFrom(ipOf(ip.DestinationAddressSlice()), tcp.DestinationPort())}
		if tcp.Flags().Contains(header.TCPFlagSyn) { // a new connection has the same ports
			delete(e.flows, f)
		}
		if e.flows[f] && !tcp.Flags().Contains(header.TCPFlagRst) {
			resets = append(resets, segment(f.peer, netip.AddrPortFrom(ipOf(ip.SourceAddressSlice()), f.port), header.TCPFlagRst, tcp.AckNumber(), 0))
		}
		return e.flows[f]
	}), resets
}

// resetting passes on all but what ended connections send.
func (d *Device) resetting(send func(packets [][]byte)) func(packets [][]byte) {
	return func(packets [][]byte) {
		packets, resets := d.ended.sift(packets)
		for _, reset := range resets {
			d.deliver(reset)
		}
		if len(packets) > 0 {
			send(packets)
		}
	}
}
