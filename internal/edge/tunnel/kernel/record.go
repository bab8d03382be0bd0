package kernel

import (
	"net/netip"
	"slices"
	"sync"

	"meshlock/internal/edge/tunnel/filter"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A flowRecord follows the TCP connections that pass the device, since those of containers cannot be reached in any other way.
// It serves to keep them alive, to put them back after the interface has been down, and to reset them when their machine goes.
// A connection that it has no record of passes, unless it is among the partedSockets.
type flowRecord struct {
	mu      sync.Mutex
	flows   flowTable
	tracker tracker
	// answered is set by OnAnswer.
	answered func(netip.AddrPort)
}

// OnAnswer has f told of each peer's port that takes a TCP call from this host, and of each that sends it DNS over UDP. Packets wait for f.
func (d *Device) OnAnswer(f func(netip.AddrPort)) {
	d.record.mu.Lock()
	defer d.record.mu.Unlock()
	d.record.answered = f
}

// Recall keeps the record of connections in a file, and takes up what an earlier run left there.
// The file should last as long as the host's sockets do.
func (d *Device) Recall(path string) {
	d.record.mu.Lock()
	defer d.record.mu.Unlock()
	d.record.flows.load(path)
}

// cut ends the connections with some ranges. What each sends next is answered with a reset.
func (h *flowRecord) cut(gone ...netip.Prefix) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range slices.Collect(h.flows.open()) {
		if slices.ContainsFunc(gone, func(p netip.Prefix) bool { return p.Contains(e.peer.Addr()) }) {
			h.flows.put(e.flow, e.stage|ended)
		}
	}
}

// cutGuests has the device refuse whatever the containers' sockets that are connected to some ranges send.
func (h *flowRecord) cutGuests(gone ...netip.Prefix) {
	existing := guestSockets() // which is too slow to hold up the packets
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flows.part(existing, gone)
}

func (h *flowRecord) close() {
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
func (h *flowRecord) sift(packets [][]byte) (passed, resets [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(packets, func(packet []byte) (refused bool) {
		var reset []byte
		if tcp, own, peer := tcpOf(packet); tcp != nil {
			refused, reset = h.siftSegment(tcp, own, peer)
		} else {
			refused, reset = h.siftDatagram(packet)
		}
		if reset != nil {
			resets = append(resets, reset)
		}
		return refused
	}), resets
}

func (h *flowRecord) siftSegment(tcp header.TCP, own, peer netip.AddrPort) (refused bool, reset []byte) {
	f, flags := flow{own.Port(), peer}, tcp.Flags()
	refused = !flags.Contains(header.TCPFlagRst) && !h.accountsFor(f, tcp) && h.refusesSegment(tcp, own, peer)
	if refused {
		if !flags.Contains(header.TCPFlagAck) {
			return true, filter.Segment(peer, own, header.TCPFlagRst|header.TCPFlagAck, 0, tcp.SequenceNumber()+1)
		}
		return true, filter.Segment(peer, own, header.TCPFlagRst, tcp.AckNumber(), 0)
	}
	if flags.Contains(header.TCPFlagSyn) { // only this end's, since the peer's would prove nothing
		var from origin
		if !flags.Contains(header.TCPFlagAck) {
			from = h.tracker.origin(originOf(own, peer))
		}
		h.flows.begin(f, from, tcp)
		return false, nil
	}
	switch e := h.flows.find(f, positionOf(tcp)); {
	case e == nil && h.flows.inheritsCut(peer.Addr()) && !flags.Contains(header.TCPFlagRst):
		return true, filter.Segment(peer, own, header.TCPFlagRst, tcp.AckNumber(), 0)
	case e == nil:
	case e.stage&retried != 0 && tcp.SequenceNumber()-e.last.Number < firstFlight:
		e.last = positionOf(tcp)
		h.flows.follow(h.flows.put(f, known), flags, sentFIN)
	case e.stage&ended != 0 && !flags.Contains(header.TCPFlagRst):
		return true, filter.Segment(peer, own, header.TCPFlagRst, tcp.AckNumber(), 0)
	default:
		if flags.Contains(header.TCPFlagAck) {
			e.last, e.fresh = positionOf(tcp), true
		}
		h.flows.follow(e, flags, sentFIN)
	}
	return false, nil
}

// accountsFor reports whether the record can judge a segment by itself. Its ports do not say whose it is, since the host's NAT
// may give them to another connection, and give an old connection new ones.
func (h *flowRecord) accountsFor(f flow, tcp header.TCP) bool {
	e := h.flows.entry(f)
	return e != nil && !tcp.Flags().Contains(header.TCPFlagSyn) && (e.stage&ended != 0 || positionOf(tcp).near(e.last))
}

// watch learns from what arrives which connections are open.
func (h *flowRecord) watch(buffers [][]byte, offset int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, buffer := range buffers {
		switch tcp, peer, own := tcpOf(buffer[offset:]); {
		case tcp == nil:
			if ip := header.IPv4(buffer[offset:]); h.answered != nil && isFromResolver(ip) {
				h.answered(netip.AddrPortFrom(ipOf(ip.SourceAddressSlice()), dnsPort))
			}
		case !tcp.Flags().Contains(header.TCPFlagSyn):
			if e := h.flows.find(flow{own.Port(), peer}, position{tcp.AckNumber(), tcp.SequenceNumber()}); e != nil && e.stage&ended == 0 {
				h.flows.follow(e, tcp.Flags(), gotFIN)
			}
		case h.answered != nil && tcp.Flags().Contains(header.TCPFlagAck) && h.flows.entry(flow{own.Port(), peer}) != nil:
			h.answered(peer)
		}
	}
}

func isFromResolver(ip header.IPv4) bool {
	return ip.IsValid(len(ip)) && ip.TransportProtocol() == header.UDPProtocolNumber && ip.FragmentOffset() == 0 &&
		len(ip.Payload()) >= header.UDPMinimumSize && header.UDP(ip.Payload()).SourcePort() == dnsPort
}

// keepAlives returns one for each connection that may still receive from some sorted addresses, and whose numbers are known.
func (h *flowRecord) keepAlives(own netip.Addr, addresses []netip.Addr) (segments [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for e := range h.flows.open() {
		if _, found := slices.BinarySearchFunc(addresses, e.peer.Addr(), netip.Addr.Compare); found && e.fresh && e.stage&gotFIN == 0 {
			segments = append(segments, filter.Segment(netip.AddrPortFrom(own, e.port), e.peer, header.TCPFlagAck, e.last.Number-1, e.last.Acknowledged))
		}
	}
	return segments
}

// resetting passes on all but what ended connections send.
func (d *Device) resetting(send func(packets [][]byte)) func(packets [][]byte) {
	return func(packets [][]byte) {
		packets, resets := d.record.sift(packets)
		for _, reset := range resets {
			d.deliver(reset)
		}
		if len(packets) > 0 {
			send(packets)
		}
	}
}
