package kernel

import (
	"net/netip"
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

// handovers enforces one rule: once an address is cut, only the TCP connections that began since may send to it.
// Older ones need not be found, as a container's cannot always be. What they send is answered with a reset.
type handovers struct {
	mu      sync.Mutex
	flows   flowTable
	tracker tracker
}

// Recall keeps the record of cut addresses in a file, and takes up what an earlier run left there.
// The file should last as long as the host's sockets do.
func (d *Device) Recall(path string) {
	d.handovers.mu.Lock()
	defer d.handovers.mu.Unlock()
	d.handovers.flows.load(path)
}

// cut takes single addresses, and any wider range for the whole mesh.
func (h *handovers) cut(gone ...netip.Prefix) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := cutSet{}
	for _, p := range gone {
		if !p.IsSingleIP() {
			p = trust.MeshPrefix
		}
		now[p] = true
		h.flows.markCut(p)
	}
	for f, place := range h.flows.places {
		if now.has(f.peer.Addr()) {
			h.flows.forget(place)
		}
	}
}

func (h *handovers) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flows.close()
	h.tracker.close()
}

// tcpOf returns nil unless a packet has a TCP header.
func tcpOf(packet []byte) (tcp header.TCP, from, to netip.AddrPort) {
	ip := header.IPv4(packet)
	if !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.TCPProtocolNumber || ip.FragmentOffset() != 0 || len(ip.Payload()) < header.TCPMinimumSize {
		return nil, from, to
	}
	tcp = ip.Payload()
	return tcp, netip.AddrPortFrom(ipOf(ip.SourceAddressSlice()), tcp.SourcePort()), netip.AddrPortFrom(ipOf(ip.DestinationAddressSlice()), tcp.DestinationPort())
}

// sift returns the packets that may leave, and the resets for the others.
func (h *handovers) sift(packets [][]byte) (passed, resets [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(packets, func(packet []byte) (refused bool) {
		var reset []byte
		if tcp, own, peer := tcpOf(packet); tcp != nil {
			refused, reset = h.siftSegment(tcp, own, peer)
		}
		if reset != nil {
			resets = append(resets, reset)
		}
		return refused
	}), resets
}

func (h *handovers) siftSegment(tcp header.TCP, own, peer netip.AddrPort) (refused bool, reset []byte) {
	f, flags := flow{own.Port(), peer}, tcp.Flags()
	if flags.Contains(header.TCPFlagSyn) { // only this end's, since the peer's would prove nothing
		var from origin
		if !flags.Contains(header.TCPFlagAck) {
			from = h.tracker.origin(originOf(own, peer))
		}
		h.flows.begin(f, from, tcp)
	} else if e := h.flows.find(f, positionOf(tcp)); e != nil {
		if flags.Contains(header.TCPFlagAck) {
			e.last, e.fresh = positionOf(tcp), true
		}
		h.flows.follow(e, flags, sentFIN)
	} else if h.isStale(f, tcp) {
		return true, segment(peer, own, header.TCPFlagRst, tcp.AckNumber(), 0)
	}
	return false, nil
}

func (h *handovers) isStale(f flow, tcp header.TCP) bool {
	return h.flows.wasCut.has(f.peer.Addr()) && !tcp.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagRst) && h.flows.find(f, positionOf(tcp)) == nil
}

// Doubt tells that an address may have had another holder before the record began. Only the connections that are on record may send to it.
func (d *Device) Doubt(address netip.Addr) {
	d.handovers.mu.Lock()
	defer d.handovers.mu.Unlock()
	d.handovers.flows.markCut(netip.PrefixFrom(address, 32))
}

// Stale reports whether a packet that passed earlier may no longer leave. It does not wait for the Tunnel.
func (d *Device) Stale(packet []byte) bool {
	d.handovers.mu.Lock()
	defer d.handovers.mu.Unlock()
	tcp, own, peer := tcpOf(packet)
	return tcp != nil && d.handovers.isStale(flow{own.Port(), peer}, tcp)
}

// watch learns from what arrives which connections are open.
func (h *handovers) watch(buffers [][]byte, offset int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, buffer := range buffers {
		if tcp, peer, own := tcpOf(buffer[offset:]); tcp != nil && !tcp.Flags().Contains(header.TCPFlagSyn) {
			if e := h.flows.find(flow{own.Port(), peer}, position{tcp.AckNumber(), tcp.SequenceNumber()}); e != nil {
				h.flows.follow(e, tcp.Flags(), gotFIN)
			}
		}
	}
}

// keepAlives returns one for each connection that may still receive from some sorted addresses, and whose numbers are known.
func (h *handovers) keepAlives(own netip.Addr, addresses []netip.Addr) (segments [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for e := range h.flows.open() {
		if _, found := slices.BinarySearchFunc(addresses, e.peer.Addr(), netip.Addr.Compare); found && e.fresh && e.stage&gotFIN == 0 {
			segments = append(segments, segment(netip.AddrPortFrom(own, e.port), e.peer, header.TCPFlagAck, e.last.Number-1, e.last.Acknowledged))
		}
	}
	return segments
}

// resetting passes on all but what older connections send to an address that was cut.
func (d *Device) resetting(send func(packets [][]byte)) func(packets [][]byte) {
	return func(packets [][]byte) {
		packets, resets := d.handovers.sift(packets)
		for _, reset := range resets {
			d.deliver(reset)
		}
		if len(packets) > 0 {
			send(packets)
		}
	}
}
