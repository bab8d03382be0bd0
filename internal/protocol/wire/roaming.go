package wire

import (
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages between a relay and a machine that may be away from its depot's site.
const (
	kindPulse Kind = 83 + iota
	kindBearings
)

// MaxNearMates is the most machines that a relay names in Bearings.
const MaxNearMates = 4

func init() {
	define[Pulse](32)
	define[Bearings](MaxNearMates*24 + 8)
}

// A Gait is what a Pulse makes of its link.
type Gait uint8

// The gaits.
const (
	// Asking is from a machine that has yet to find out whether it is mobile.
	Asking Gait = iota
	// Awake is from a mobile machine that has traffic, and so wants every wave.
	Awake
	// Resting is from one that wants routine blocks and beacons only in answer to a Pulse.
	Resting
)

// A Pulse asks a relay for Bearings, and for what it has held back. Address is where the sender listens now.
type Pulse struct {
	Gait    Gait
	Address netip.AddrPort
}

// Kind implements Message.
func (*Pulse) Kind() Kind { return kindPulse }

// Code implements codec.Value.
func (m *Pulse) Code(c *codec.Coder) {
	if codec.Uint(c, &m.Gait); m.Gait > Resting {
		c.Reject("unknown gait")
	}
	c.Address(&m.Address)
}

// Bearings are what a relay can tell of where the sender of a Pulse is.
type Bearings struct {
	// Dialable says that the relay has reached it at its own address, and Pending that it is still trying.
	Dialable, Pending bool
	// Mates are the addresses that machines of its depot have behind the same NAT, if that may be a site of the depot's.
	Mates []netip.AddrPort
}

// Kind implements Message.
func (*Bearings) Kind() Kind { return kindBearings }

// Code implements codec.Value.
func (m *Bearings) Code(c *codec.Coder) {
	c.Bool(&m.Dialable)
	c.Bool(&m.Pending)
	codec.ListOf(c, &m.Mates, MaxNearMates, (*codec.Coder).Address)
}

// A MateProbe is a datagram that looks for a machine of the sender's depot with no NAT in between, or the answer, which is no longer.
type MateProbe struct {
	Network [4]byte
	// Slot is that of the machine which asks.
	Slot uint32
	// Nonce is repeated in the answer, and Seen is set there to the IP address from which the question came.
	Nonce  [8]byte
	Answer bool
	Seen   [16]byte
}

// MateTag returns a MateProbe's Network.
func MateTag(network trust.Hash) [4]byte { return [4]byte(network[28:]) }

// Code implements codec.Value.
func (m *MateProbe) Code(c *codec.Coder) {
	c.Fixed(m.Network[:])
	codec.Uint(c, &m.Slot)
	c.Fixed(m.Nonce[:])
	c.Bool(&m.Answer)
	c.Fixed(m.Seen[:])
}
