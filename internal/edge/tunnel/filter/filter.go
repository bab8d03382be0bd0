// Package filter holds the packets between a machine and one peer to the access rules. It has no I/O, clock or lock.
//
// A packet passes if it belongs to a flow whose caller may call the other end's port. The filter remembers who called,
// and never a verdict, so new rules apply to old flows at once. It follows flows in a network without rules too,
// so that the first rules disturb nothing that they allow.
//
// A TCP connection's caller is decided by this machine's own segments alone: its SYN, or its answer to the peer's.
// A connection can outlast the filter's memory of it, by a restart or because the peer makes the filter forget.
// A segment from the middle of an unknown connection is therefore taken up by what [Ports] knows of the machine's port.
//
// UDP has no opening, so each end that has sent counts as a caller: see [flow.allowedCall].
//
//	filter.go   the verdict on a packet
//	flows.go    what is remembered of a peer's flows, within bounds
//	ports.go    what is remembered of the machine's TCP ports
//	calls.go    what the filter tells of connections
//	packets.go  reading and making packets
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

// A Machine is what the filters of one machine share.
type Machine struct {
	// Ports must not be nil. The filters add to it.
	Ports Ports
	flows int
}

// A Filter judges the packets of one peer. It passes them all until SetAccess.
type Filter struct {
	machine *Machine
	tell    func(Call)

	// At most one of these is set. What tried forbids passes, and is told.
	enforced, tried *rules.Access
	flows           flowTable
	refused         recentRefusals
	// split are the latest packets whose first fragment has passed, the oldest first.
	split []splitPacket
}

// New returns a filter that tells of the calls that it judges, from inside its methods.
func New(machine *Machine, tell func(Call)) *Filter {
	return &Filter{machine: machine, tell: tell, flows: flowTable{total: &machine.flows}}
}

type splitPacket struct {
	id       uint16
	protocol uint8
}

// maxSplit is how many packets' fragments the host may interleave.
const maxSplit = 64

// Enforces reports whether the filter refuses anything.
func (f *Filter) Enforces() bool { return f.enforced != nil }

// Pass judges an IPv4 packet at an uptime. The peer's fragments must have been joined, since they could overlap.
func (f *Filter) Pass(d Direction, packet []byte, now time.Duration) bool {
	return f.allows(d, packet, now) || f.enforced == nil
}

// StillPasses judges a packet for the peer again, which has passed and has waited since. It changes nothing.
func (f *Filter) StillPasses(packet []byte) bool {
	ip := header.IPv4(packet)
	if f.enforced == nil || !ip.IsValid(len(ip)) || ip.FragmentOffset() != 0 {
		return true
	}
	key, valid := keyOf(Out, rules.Protocol(ip.Protocol()), ip.Payload())
	flow := f.flows.byKey[key]
	isReset := key.protocol == rules.TCP && len(ip.Payload()) >= header.TCPMinimumSize && header.TCP(ip.Payload()).Flags().Contains(header.TCPFlagRst)
	return !valid || flow == nil || isReset || flow.allowedBy(f.enforced)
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
	switch key, valid := keyOf(d, protocol, body); {
	case !valid:
		return false
	case protocol == rules.TCP:
		return len(body) >= header.TCPMinimumSize && f.allowsSegment(d, key, body, now)
	case protocol == rules.ICMP && header.ICMPv4(body).Type() == header.ICMPv4EchoReply:
		flow := f.flows.find(key, now)
		return flow != nil && flow.allowedCall(f.enforced, d.Back())
	default:
		return f.allowsDatagram(d, key, now)
	}
}

// allowsDatagram takes an echo request, or a packet of any protocol but TCP and ICMP.
func (f *Filter) allowsDatagram(d Direction, key flowKey, now time.Duration) bool {
	flow := f.flows.find(key, now)
	answers := flow != nil && key.protocol != rules.ICMP && flow.allowedCall(f.enforced, d.Back())
	switch {
	case answers:
	case !mayCall(f.enforced, d, key), flow != nil && flow.onlyAnswers(f.enforced, d):
		f.tellRefused(d, key, now)
		return false
	case flow == nil:
		flow = f.flows.add(key, d, now)
	}
	flow.ends[d].called, flow.used = true, now
	f.tellPassed(flow)
	return true
}

func (f *Filter) allowsSegment(d Direction, key flowKey, tcp header.TCP, now time.Duration) bool {
	flags, flow, ports, port := tcp.Flags(), f.flows.find(key, now), f.machine.Ports, key.ports[Out]
	switch handshake := flags & (header.TCPFlagSyn | header.TCPFlagAck); {
	case handshake == header.TCPFlagSyn && d == In: // the host may ignore it, so it begins no flow
		if mayCall(f.enforced, In, key) {
			return true
		}
		f.tellRefused(In, key, now)
		return false
	case handshake == header.TCPFlagSyn:
		ports.noteCall(port, tcp.SequenceNumber(), now)
		flow = f.flows.open(key, Out, tcp.SequenceNumber(), now)
	case handshake == header.TCPFlagSyn|header.TCPFlagAck && d == Out:
		caller := Out
		if accepts := ports.noteAnswer(port, tcp.SequenceNumber()); accepts {
			caller = In
		}
		flow = f.flows.open(key, caller, tcp.SequenceNumber(), now)
	case !flags.Intersects(header.TCPFlagAck | header.TCPFlagRst): // only a scanner sends such a segment
		return false
	case flow == nil && flags.Contains(header.TCPFlagRst): // it may refuse a call to a closed port
		return mayCall(f.enforced, In, key) || mayCall(f.enforced, Out, key)
	case flow == nil:
		flow = f.takeUp(key, now)
	}
	if flow == nil {
		return false
	} else if !flow.allowedBy(f.enforced) {
		if !flow.ended {
			f.tellRefused(flow.first, key, now)
		}
		return false
	}
	flow.follow(d, tcp, now)
	if flow.isOpen() || flow.first == In && flags.Contains(header.TCPFlagSyn) { // a caller could have the flow forgotten before it is open
		f.tellPassed(flow)
	}
	return true
}

// takeUp begins the flow of a connection whose opening the filter has not seen, or returns nil.
func (f *Filter) takeUp(key flowKey, now time.Duration) *flow {
	caller, known := f.machine.Ports.caller(key.ports[Out])
	if !known {
		return nil
	} else if !mayCall(f.enforced, caller, key) {
		if _, used := f.machine.Ports[key.ports[Out]]; used { // else the caller is only a guess, as after a crash
			f.tellRefused(caller, key, now)
		}
		return nil
	}
	flow := f.flows.add(key, caller, now)
	flow.told = Accepted // when it opened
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
		return valid && d == Out && key.protocol == rules.TCP && mayCall(f.enforced, In, key)
	}
	return valid && flow.allowedBy(f.enforced)
}

// mayCall reports whether one end may call the other end's port.
func mayCall(access *rules.Access, d Direction, key flowKey) bool {
	switch {
	case access == nil:
		return true
	case d == Out:
		return access.Out.Has(key.protocol, key.ports[In])
	default:
		return access.In.Has(key.protocol, key.ports[Out])
	}
}

// SetAccess replaces what the filter allows. It returns the packets, by their direction, that reset both ends of
// each TCP connection that this forbids.
func (f *Filter) SetAccess(access *rules.Access, own, peer netip.Addr, now time.Duration) (resets [2][][]byte) {
	f.enforced, f.tried = access, nil
	if access != nil && access.ReportOnly {
		f.enforced, f.tried = nil, access
	}
	f.flows.expire(now)
	for key, flow := range f.flows.byKey {
		if flow.told == WouldRefuse {
			flow.told = Accepted
		}
		if !flow.isOpen() || flow.ended {
			continue
		} else if flow.allowedBy(f.enforced) {
			f.tellPassed(flow)
			continue
		}
		flow.ended = true
		f.tell(callOf(Ended, flow.first, key))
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

// Forget drops every flow, since the peer's address may pass to another machine.
func (f *Filter) Forget() { f.flows.drop(func(*flow) bool { return true }) }
