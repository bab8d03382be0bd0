// Package lane holds the formats of the datagrams between a relay and one end of a circuit.
//
// A full WireGuard packet already fills the narrowest path, so there is no room for a header.
// WireGuard's first byte is a type and the next three are zero. Those three carry a Tag on the
// way to and from a relay, and are cleared again before WireGuard sees them.
//
// A relay forwards a tag's datagrams only from the address that the tag was sent to.
package lane

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"net/netip"
	"time"
)

// A Tag names one end of one circuit at a relay. It has 24 bits, and zero means no relay.
type Tag uint32

// MaxTag is the largest Tag.
const MaxTag Tag = 1<<24 - 1

// The types of WireGuard's datagrams run from 1 to 4, and its shortest is a keep-alive.
const lastWireGuardType, shortestWireGuard = 4, 32

// IsWireGuard reports whether a datagram could be one of WireGuard's, with or without a tag.
func IsWireGuard(datagram []byte) bool {
	return len(datagram) >= shortestWireGuard && datagram[0] >= 1 && datagram[0] <= lastWireGuardType
}

// TagOf returns a datagram's tag, or zero if it is too short for one.
func TagOf(datagram []byte) Tag {
	if len(datagram) < 4 {
		return 0
	}
	return Tag(binary.LittleEndian.Uint32(datagram) >> 8)
}

// Runs yields a list's datagrams with their tags. WireGuard's come in runs of one tag, and any other comes alone.
func Runs(datagrams [][]byte) iter.Seq2[Tag, [][]byte] {
	return func(yield func(Tag, [][]byte) bool) {
		for rest := datagrams; len(rest) > 0; {
			tag, n := TagOf(rest[0]), 1
			for IsWireGuard(rest[0]) && n < len(rest) && IsWireGuard(rest[n]) && TagOf(rest[n]) == tag {
				n++
			}
			if !yield(tag, rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Mark writes the tag into datagrams of at least four bytes each.
func (t Tag) Mark(datagrams ...[]byte) {
	for _, datagram := range datagrams {
		datagram[1], datagram[2], datagram[3] = byte(t), byte(t>>8), byte(t>>16)
	}
}

// Sum is HMAC-SHA256.
func Sum(key *[32]byte, message []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(message)
	return mac.Sum(nil)
}

// standIns is the IPv6 prefix that is reserved for discarding, so no real host has such an address.
var standIns = netip.MustParsePrefix("100::/64")

// StandIn returns an address that only stands for a number. WireGuard knows a relayed peer by its
// slot's stand-in, so peers behind one relay do not collide and a peer's path can change unnoticed.
func StandIn(number uint64) netip.AddrPort {
	ip := standIns.Addr().As16()
	binary.BigEndian.PutUint64(ip[8:], number)
	return netip.AddrPortFrom(netip.AddrFrom16(ip), 1)
}

// IsStandIn reports whether StandIn could have made an address.
func IsStandIn(address netip.AddrPort) bool { return standIns.Contains(address.Addr()) }

// NumberOf returns the number that a stand-in stands for.
func NumberOf(standIn netip.AddrPort) uint64 {
	ip := standIn.Addr().As16()
	return binary.BigEndian.Uint64(ip[8:])
}

// A Path is one way to a peer, as the machine's tunnel sees it.
// Its functions are called on the tunnel's goroutines, keep nothing and do not block.
type Path struct {
	// To is the relay's UDP address, if it has one. On a path without a Tag it is the peer's own.
	To  netip.AddrPort
	Tag Tag
	// At, if set, is the address of this host's that the other end calls.
	At netip.Addr
	// Trial gives the path a copy of each handshake message. Unproved says that what comes from To need not be the peer's.
	Trial, Unproved bool
	// Bound says that the path is by UDP. Otherwise datagrams leave by Carry.
	Bound bool
	Carry func(datagrams [][]byte)
}

// An Origin is where an end's datagrams come from, and which of the relay's addresses they call.
type Origin struct {
	From netip.AddrPort
	At   netip.Addr
}

// A Route tells a relay's forwarder what to do with one tag's datagrams.
type Route struct {
	// From is the only address that they are taken from.
	From netip.AddrPort
	// To is the other end, and Tag is that end's. If To is unset, they go to Events.Stranded.
	To  Origin
	Tag Tag
	// Meter is the sender's. It is for the datagrams that go straight to To.
	Meter *Meter
}

// Events are what a forwarder hands to its relay. They are called on the forwarder's goroutines, keep nothing and do not block.
type Events struct {
	// Requested gets each datagram that has the type of a Request, from anyone, and the least time that it has waited in the socket.
	Requested func(origin Origin, datagram []byte, waited time.Duration)
	// Stranded gets a tag's datagrams while its route has no To, and always gets those that the ends have sealed for each other.
	Stranded func(tag Tag, datagrams [][]byte)
}
