package kernel

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	ipsum "gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// partedSockets holds the containers' sockets that were connected to a machine when it went. The device refuses what they send,
// for as long as they exist. It never guesses: connection tracking names a packet's sender, and /proc says whether that is still
// the same socket. A packet whose sender cannot be established passes.
type partedSockets struct {
	sockets map[socketKey]*partedSocket
	// destinations counts the sockets by where they send, so that other packets cost one look-up.
	destinations map[destinationKey]int

	// verdicts holds whether each flow of datagrams is refused. It is emptied every verdictLife.
	verdicts map[flow]bool
	emptied  time.Time
	// fragmented is the latest refused datagram that has more fragments.
	fragmented datagramID
}

// verdictLife bounds the questions to the kernel about one flow. A new socket that takes a parted one's port can lose datagrams for that long.
const verdictLife = time.Second

type partedSocket struct {
	guestSocket
	// record is its place in the flowTable's file, and process is where in /proc it was last seen.
	record  int64
	process string
}

type destinationKey struct {
	protocol uint8
	peer     netip.AddrPort
}

type datagramID struct {
	to     netip.Addr
	number uint16
}

func (k socketKey) destination() destinationKey {
	return destinationKey{k.protocol, netip.AddrPortFrom(netip.AddrFrom4(k.ends.To), k.ends.ToPort)}
}

func newPartedSockets() partedSockets {
	return partedSockets{sockets: map[socketKey]*partedSocket{}, destinations: map[destinationKey]int{}, verdicts: map[flow]bool{}}
}

func (p *partedSockets) add(socket guestSocket, record int64) {
	if p.sockets[socket.socketKey] == nil {
		p.destinations[socket.destination()]++
	}
	p.sockets[socket.socketKey] = &partedSocket{guestSocket: socket, record: record}
}

// is allows for a TCP socket that a program has accepted or closed since it was listed.
func (s *partedSocket) is(other guestSocket) bool {
	return other.socketKey == s.socketKey && other.namespace == s.namespace && (other.inode == s.inode || other.inode == 0 || s.inode == 0)
}

func (s *partedSocket) exists() bool {
	if namespaceOf(s.process) != s.namespace {
		s.process = otherNamespaces()[s.namespace]
	}
	for range 2 { // a list that changes while it is read can skip a row
		if slices.ContainsFunc(socketsOf(s.process, s.namespace, s.protocol), s.is) {
			return true
		}
	}
	return false
}

// part takes all the containers' sockets. It notes those that are connected to some ranges, and forgets any that no longer exist.
func (t *flowTable) part(existing []guestSocket, gone []netip.Prefix) {
	listed := map[socketKey]guestSocket{}
	for _, socket := range existing {
		listed[socket.socketKey] = socket
	}
	for key, socket := range t.parted.sockets {
		if !socket.is(listed[key]) && (key.protocol == unix.IPPROTO_TCP || !socket.exists()) {
			t.forgetSocket(socket)
		}
	}
	for _, socket := range existing {
		peer := socket.destination().peer.Addr()
		if t.parted.sockets[socket.socketKey] == nil && slices.ContainsFunc(gone, func(p netip.Prefix) bool { return p.Contains(peer) }) {
			at := t.freeRecord()
			t.parted.add(socket, at)
			t.write(at, record{Protocol: socket.protocol, Origin: socket.ends, Last: position{socket.inode, uint32(socket.namespace)}})
		}
	}
	clear(t.parted.verdicts)
}

func (r record) socket() guestSocket {
	return guestSocket{socketKey{r.Protocol, r.Origin}, namespaceID(r.Last.Acknowledged), r.Last.Number}
}

func (t *flowTable) forgetSocket(socket *partedSocket) {
	delete(t.parted.sockets, socket.socketKey)
	destination := socket.destination()
	t.parted.destinations[destination]--
	if t.parted.destinations[destination] == 0 {
		delete(t.parted.destinations, destination)
	}
	t.write(socket.record, record{})
	t.free = append(t.free, socket.record)
}

// partedAt returns the parted socket whose ends a packet had before it came to leave the host with these, or nil.
func (h *flowRecord) partedAt(protocol uint8, own, peer netip.AddrPort) *partedSocket {
	if h.flows.parted.destinations[destinationKey{protocol, peer}] == 0 {
		return nil
	}
	return h.flows.parted.sockets[socketKey{protocol, h.tracker.sender(protocol, originOf(own, peer))}]
}

// refusesSegment reports whether a parted socket has sent a segment. Segments can wait in the device's queue for longer than their socket
// lasts, or than the kernel tracks it. So only a SYN can show that another socket has its ends, and the refusal goes on record for the flow.
func (h *flowRecord) refusesSegment(tcp header.TCP, own, peer netip.AddrPort) bool {
	socket := h.partedAt(unix.IPPROTO_TCP, own, peer)
	if socket == nil {
		return false
	}
	if tcp.Flags().Contains(header.TCPFlagSyn) && !socket.exists() {
		h.flows.forgetSocket(socket)
		return false
	}
	f := flow{own.Port(), peer}
	if e := h.flows.entry(f); e == nil || e.stage&open == 0 {
		h.flows.put(f, known|open|wasOpen|ended)
	}
	return true
}

// siftDatagram takes any packet without a TCP header. It answers with an error only when it has just seen that the parted socket exists.
func (h *flowRecord) siftDatagram(ip header.IPv4) (refused bool, answer []byte) {
	p := &h.flows.parted
	if len(p.sockets) == 0 || !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.UDPProtocolNumber {
		return false, nil
	}
	id, udp := datagramID{ipOf(ip.DestinationAddressSlice()), ip.ID()}, header.UDP(ip.Payload())
	if ip.FragmentOffset() != 0 || len(udp) < header.UDPMinimumSize {
		return id == p.fragmented, nil
	}
	f := flow{udp.SourcePort(), netip.AddrPortFrom(id.to, udp.DestinationPort())}
	if id == p.fragmented {
		p.fragmented = datagramID{}
	}
	if p.destinations[destinationKey{unix.IPPROTO_UDP, f.peer}] == 0 {
		return false, nil
	}
	if time.Since(p.emptied) > verdictLife {
		clear(p.verdicts)
		p.emptied = time.Now()
	}
	refused, judged := p.verdicts[f]
	if !judged {
		socket := h.partedAt(unix.IPPROTO_UDP, netip.AddrPortFrom(ipOf(ip.SourceAddressSlice()), f.port), f.peer)
		refused, p.verdicts[f] = socket != nil, socket != nil
		if refused && socket.exists() {
			answer = portUnreachable(ip)
		} else if refused { // the datagram may be the last that it sent
			h.flows.forgetSocket(socket)
			p.emptied = time.Now()
		}
	}
	if refused && ip.More() {
		p.fragmented = id
	}
	return refused, answer
}

// portUnreachable returns the error that gives a datagram's socket ECONNREFUSED.
func portUnreachable(datagram header.IPv4) []byte {
	quoted := datagram[:int(datagram.HeaderLength())+header.UDPMinimumSize]
	ip := append(make(header.IPv4, header.IPv4MinimumSize+header.ICMPv4MinimumSize), quoted...)
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(ip)), TTL: 64, Protocol: uint8(header.ICMPv4ProtocolNumber), SrcAddr: datagram.DestinationAddress(), DstAddr: datagram.SourceAddress(),
	})
	ip.SetChecksum(^ip.CalculateChecksum())
	icmp := header.ICMPv4(ip.Payload())
	icmp.SetType(header.ICMPv4DstUnreachable)
	icmp.SetCode(header.ICMPv4PortUnreachable)
	icmp.SetChecksum(^ipsum.Checksum(icmp, 0))
	return ip
}
