// Package filter holds the packets between a machine and one peer to the access rules. It has no I/O, clock or lock.
//
// A packet passes if it belongs to a flow whose caller may call the other end's port. The filter remembers who called,
// and never a verdict, so new rules apply to old flows at once. It follows flows in a network without rules too,
// so that the first rules disturb nothing that they allow.
//
// A TCP connection's caller is decided by this machine's own segments alone: its SYN, or its answer to the peer's.
// A connection can outlast the filter's memory of it, by a restart or because the peer makes the filter forget.
// A segment from the middle of an unknown connection is therefore taken up by what [Ports] knows of the machine's port.
package filter

import (
	"net/netip"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/rules"
)

// A Direction is the way that a packet goes. It also names the end that sent the packet.
type Direction uint8

// Out is from this machine, and In is from the peer.
const (
	Out Direction = iota
	In
)

// Back returns the other direction.
func (d Direction) Back() Direction { return 1 - d }

// A Filter judges the packets of one peer. The zero value passes them all.
type Filter struct {
	// Ports may be shared by a machine's filters, which add to it.
	Ports Ports

	access *rules.Access
	flows  flowTable
	// split are the latest packets whose first fragment has passed, the oldest first.
	split []splitPacket
}

type splitPacket struct {
	id       uint16
	protocol uint8
}

// maxSplit is how many packets' fragments the host may interleave.
const maxSplit = 64

// Pass judges an IPv4 packet at an uptime. The peer's fragments must have been joined, since they could overlap.
func (f *Filter) Pass(d Direction, packet []byte, now time.Duration) bool {
	return f.allows(d, packet, now) || f.access == nil
}

func (f *Filter) allows(d Direction, ip header.IPv4, now time.Duration) bool {
	switch {
	case !ip.IsValid(len(ip)):
		return false
	case !ip.More() && ip.FragmentOffset() == 0:
		return f.allowsStart(d, ip, now)
	case d == In:
		return false
	}
	whole := splitPacket{ip.ID(), ip.Protocol()}
	if ip.FragmentOffset() != 0 {
		return slices.Contains(f.split, whole)
	}
	f.split = slices.DeleteFunc(f.split, func(earlier splitPacket) bool { return earlier == whole })
	if !f.allowsStart(d, ip, now) {
		return false
	}
	f.split = append(slices.Delete(f.split, 0, len(f.split)/maxSplit), whole)
	return true
}

// allowsStart judges a whole packet, or its first fragment.
func (f *Filter) allowsStart(d Direction, ip header.IPv4, now time.Duration) bool {
	protocol, body := rules.Protocol(ip.Protocol()), ip.Payload()
	if protocol == rules.ICMP && isError(body) {
		return f.allowsError(d, ip, body[header.ICMPv4MinimumSize:])
	}
	key, valid := keyOf(d, protocol, body)
	switch {
	case !valid:
		return false
	case protocol == rules.TCP:
		return len(body) >= header.TCPMinimumSize && f.allowsSegment(d, key, body, now)
	}
	flow := f.flows.find(key, now)
	isEchoReply := protocol == rules.ICMP && header.ICMPv4(body).Type() == header.ICMPv4EchoReply
	switch {
	case isEchoReply:
		if flow == nil || !f.permitsCaller(flow, d.Back()) {
			return false
		}
	case flow != nil && protocol != rules.ICMP && f.permits(flow):
	case !f.mayCall(d, key):
		return false
	case flow == nil:
		flow = f.flows.add(key, now)
		flow.ends[d].called = true
	case key.ports[Out] == key.ports[In]: // with such ports, either end may call at any time
		flow.ends[d].called = true
	default: // it answers a call that the rules have since forbidden
		return false
	}
	flow.used = now
	return true
}

func (f *Filter) allowsSegment(d Direction, key flowKey, tcp header.TCP, now time.Duration) bool {
	if f.Ports == nil {
		f.Ports = Ports{}
	}
	flags, flow, port := tcp.Flags(), f.flows.find(key, now), key.ports[Out]
	switch handshake := flags & (header.TCPFlagSyn | header.TCPFlagAck); {
	case handshake == header.TCPFlagSyn && d == In: // the host may ignore it, so it begins no flow
		return f.mayCall(In, key)
	case handshake == header.TCPFlagSyn:
		f.Ports.noteCall(port, tcp.SequenceNumber(), now)
		flow = f.begin(Out, key, now)
	case handshake == header.TCPFlagSyn|header.TCPFlagAck && d == Out:
		if accepts := f.Ports.noteAnswer(port, tcp.SequenceNumber()); accepts {
			flow = f.begin(In, key, now)
		} else {
			flow = f.begin(Out, key, now)
		}
	case !flags.Intersects(header.TCPFlagAck | header.TCPFlagRst): // only a scanner sends such a segment
		return false
	case flow == nil && flags.Contains(header.TCPFlagRst): // it may refuse a call to a closed port
		return f.mayCall(In, key) || f.mayCall(Out, key)
	case flow == nil:
		if caller, known := f.Ports.caller(port); known && f.mayCall(caller, key) {
			flow = f.begin(caller, key, now)
		}
	}
	if flow == nil || !f.permits(flow) {
		return false
	}
	flow.follow(d, tcp, now)
	return true
}

// begin starts a TCP flow, in place of any on the same ports.
func (f *Filter) begin(caller Direction, key flowKey, now time.Duration) *flow {
	flow := f.flows.add(key, now)
	flow.ends[caller].called = true
	return flow
}

// allowsError passes an ICMP error about a packet that has passed the other way.
func (f *Filter) allowsError(d Direction, ip, quoted header.IPv4) bool {
	if len(quoted) < header.IPv4MinimumSize || quoted.HeaderLength() < header.IPv4MinimumSize || int(quoted.HeaderLength()) > len(quoted) ||
		quoted.SourceAddress() != ip.DestinationAddress() || quoted.DestinationAddress() != ip.SourceAddress() {
		return false
	}
	key, valid := keyOf(d.Back(), rules.Protocol(quoted.Protocol()), quoted[quoted.HeaderLength():])
	flow := f.flows.byKey[key]
	if flow == nil { // the host's firewall may refuse a SYN in this way
		return valid && d == Out && key.protocol == rules.TCP && f.mayCall(In, key)
	}
	return valid && f.permits(flow)
}

// mayCall reports whether one end may call the other end's port.
func (f *Filter) mayCall(d Direction, key flowKey) bool {
	switch {
	case f.access == nil:
		return true
	case d == Out:
		return f.access.Out.Has(key.protocol, key.ports[In])
	default:
		return f.access.In.Has(key.protocol, key.ports[Out])
	}
}

func (f *Filter) permitsCaller(flow *flow, d Direction) bool {
	return flow.ends[d].called && f.mayCall(d, flow.key)
}

func (f *Filter) permits(flow *flow) bool {
	return f.permitsCaller(flow, Out) || f.permitsCaller(flow, In)
}

// Access returns what the filter now allows.
func (f *Filter) Access() *rules.Access { return f.access }

// SetAccess replaces what the filter allows. It returns the packets, by their direction, that reset both ends of
// each TCP connection that this forbids.
func (f *Filter) SetAccess(access *rules.Access, own, peer netip.Addr) (resets [2][][]byte) {
	f.access = access
	for key, flow := range f.flows.byKey {
		if !flow.isOpen() || flow.ended || f.permits(flow) {
			continue
		}
		flow.ended = true
		at := [2]netip.AddrPort{Out: netip.AddrPortFrom(own, key.ports[Out]), In: netip.AddrPortFrom(peer, key.ports[In])}
		for d := range Direction(2) {
			resets[d] = append(resets[d], Segment(at[d], at[d.Back()], header.TCPFlagRst, flow.ends[d.Back()].expects, 0))
		}
	}
	return resets
}

// Idle reports whether the filter remembers no flow that may go on.
func (f *Filter) Idle(now time.Duration) bool {
	f.flows.expire(now)
	return len(f.flows.byKey) == 0
}
