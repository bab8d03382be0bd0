package kernel

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// The agent cannot disconnect a guest's UDP socket, and UDP has no SYN. So a cut ends the guests' flows with that address, and an ended
// flow is refused until it shows that it is not the same connected socket. Linux numbers such a socket's datagrams one by one, from a
// random start. An unconnected socket's numbers leap at every pause.
const (
	// A leap beyond longestLoss is another socket's. A shorter one may be datagrams that were lost, unless it happens at leapsOfLoose pauses in a row.
	longestLoss, leapsOfLoose = 1 << 12, 3
	leastPause                = 15 * time.Millisecond
	// trackedFor is how long the host's NAT may still lead to a socket that has sent nothing.
	trackedFor = 3 * time.Minute
)

// A count follows the numbers of a flow's datagrams. It is unset after a restart.
type count struct {
	at     time.Time
	number uint16
	leaps  uint8
}

// goesOn reports whether a datagram may be from the connected socket that sent the last.
func (c *count) goesOn(number uint16, now time.Time) bool {
	step, last := number-c.number, c.at
	c.number, c.at = number, now
	switch {
	case last.IsZero():
	case step > longestLoss:
		return false
	case now.Sub(last) < leastPause:
	case step == 1:
		c.leaps = 0
	default:
		c.leaps++
	}
	return c.leaps < leapsOfLoose
}

// udpOf reports false unless a packet has a UDP header.
func udpOf(ip header.IPv4) (from, to netip.AddrPort, ok bool) {
	if !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.UDPProtocolNumber || ip.FragmentOffset() != 0 || len(ip.Payload()) < header.UDPMinimumSize {
		return from, to, false
	}
	udp := header.UDP(ip.Payload())
	return netip.AddrPortFrom(ipOf(ip.SourceAddressSlice()), udp.SourcePort()), netip.AddrPortFrom(ipOf(ip.DestinationAddressSlice()), udp.DestinationPort()), true
}

// A datagramID is what a datagram's fragments share.
type datagramID struct {
	to     netip.Addr
	number uint16
}

func idOf(ip header.IPv4) datagramID { return datagramID{ipOf(ip.DestinationAddressSlice()), ip.ID()} }

// siftDatagram takes a guest's valid packet other than TCP's. A refusal may have an answer.
func (h *handovers) siftDatagram(ip header.IPv4, now time.Time) (refused bool, answer []byte) {
	own, peer, ok := udpOf(ip)
	if !ok {
		return ip.FragmentOffset() != 0 && idOf(ip) == h.refused, nil
	}
	f := flow{own.Port(), peer}
	e, s := h.datagrams.entry(f), known
	if e != nil && e.stage&ended != 0 && e.count.goesOn(ip.ID(), now) {
		h.datagrams.put(f, e.stage)
		h.refused = idOf(ip)
		return true, portUnreachable(ip)
	} else if e != nil {
		s |= open // so that sockets which send once push out no others
	}
	h.datagrams.put(f, s).count, h.refused = count{at: now, number: ip.ID()}, datagramID{}
	return false, nil
}

// isForEnded reports whether a packet that arrives would reach the socket of an ended flow.
func (h *handovers) isForEnded(ip header.IPv4, now time.Time) bool {
	peer, own, ok := udpOf(ip)
	if !ok {
		return false
	}
	e := h.datagrams.entry(flow{own.Port(), peer})
	return e != nil && e.stage&ended != 0 && now.Sub(e.count.at) < trackedFor
}

// portUnreachable gives a connected socket an error. Others ignore it.
func portUnreachable(refused header.IPv4) []byte {
	quoted := refused[:int(refused.HeaderLength())+header.UDPMinimumSize]
	ip := newPacket(refused.DestinationAddress(), refused.SourceAddress(), header.ICMPv4ProtocolNumber, header.ICMPv4MinimumSize+len(quoted))
	icmp := header.ICMPv4(ip.Payload())
	icmp.SetType(header.ICMPv4DstUnreachable)
	icmp.SetCode(header.ICMPv4PortUnreachable)
	copy(icmp.Payload(), quoted)
	icmp.SetChecksum(^checksum.Checksum(icmp, 0))
	return ip
}
