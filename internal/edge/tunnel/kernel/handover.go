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
	mu    sync.Mutex
	flows flowTable
}

// Recall keeps the record of cut addresses in a file, and takes up what an earlier run left there.
// The file should last as long as the host's sockets do.
func (d *Device) Recall(path string) {
	d.handovers.mu.Lock()
	defer d.handovers.mu.Unlock()
	d.handovers.flows.load(path)
}

func (h *handovers) cut(gone ...netip.Prefix) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flows.cut(gone)
}

func (h *handovers) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flows.close()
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
	if len(h.flows.wasCut) == 0 {
		return packets, nil
	}
	return slices.DeleteFunc(packets, func(packet []byte) bool {
		tcp, own, peer := tcpOf(packet)
		if tcp == nil || !h.flows.wasCut[netip.PrefixFrom(peer.Addr(), 32)] && !h.flows.wasCut[trust.MeshPrefix] {
			return false
		}
		f := flow{own.Port(), peer}
		if tcp.Flags().Contains(header.TCPFlagSyn) { // only this end's, since the peer's would prove nothing
			h.flows.begin(f)
			return false
		}
		if h.flows.follow(f, tcp.Flags(), sentFIN) || tcp.Flags().Contains(header.TCPFlagRst) {
			return false
		}
		resets = append(resets, segment(peer, own, header.TCPFlagRst, tcp.AckNumber(), 0))
		return true
	}), resets
}

// watch learns from what arrives which connections are open.
func (h *handovers) watch(buffers [][]byte, offset int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.flows.places) == 0 {
		return
	}
	for _, buffer := range buffers {
		if tcp, peer, own := tcpOf(buffer[offset:]); tcp != nil && !tcp.Flags().Contains(header.TCPFlagSyn) {
			h.flows.follow(flow{own.Port(), peer}, tcp.Flags(), gotFIN)
		}
	}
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
