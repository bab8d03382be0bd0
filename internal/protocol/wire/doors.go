package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages of a depot's doors, which are its ways in. Agents of 0.9.1 skip them.
const (
	kindDoor Kind = 180 + iota
	kindDoorsBelow
	kindDoors
	kindSignedRing
)

const kindRingTaken, kindOnward Kind = 113, 114

// MaxDoors is how many doors a depot wants.
const MaxDoors = 8

func init() {
	define[Door](2 << 10)
	define[DoorsBelow](64)
	define[Doors](64)
	define[SignedRing](1 << 10)
	define[RingTaken](8)
	define[Onward](512)
}

// Door is the message of a link that a door keeps to the outside, and that carries no heads. The door sends an
// empty one at first and whenever it wants a sign of life, and gets an empty one back. Any other brings it denials.
type Door struct{ Denials []trust.Denial }

// Code implements codec.Value.
func (m *Door) Code(c *codec.Coder) { codec.ListOf(c, &m.Denials, MaxBroadcast, trust.CodeDenial) }

// DoorsBelow tells a parent the lowest slots that are doors, of the sender and of the machines below it.
// It replaces the last one on its link.
type DoorsBelow struct{ Slots []uint32 }

// Code implements codec.Value.
func (m *DoorsBelow) Code(c *codec.Coder) { codec.ListOf(c, &m.Slots, MaxDoors, codec.Uint[uint32]) }

// Doors tells a child the lowest slots that are doors, of the whole depot. Only a depot that wants doors sends it.
type Doors struct {
	Slots []uint32
	// ShutIn says that nothing outside the depot even takes a root's connections.
	ShutIn bool
}

// Code implements codec.Value.
func (m *Doors) Code(c *codec.Coder) {
	codec.ListOf(c, &m.Slots, MaxDoors, codec.Uint[uint32])
	c.Bool(&m.ShutIn)
}

// A SignedRing is a ring that proves which relay made it, so that a door can pass it to the callee in a datagram.
type SignedRing struct {
	Ringer    Ringer
	Signature trust.Signature
}

// Statement returns what the relay signs with its identity key.
func (m *SignedRing) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("ring", network, codec.Func(m.codeRinger))
}

// Code implements codec.Value.
func (m *SignedRing) Code(c *codec.Coder) {
	m.codeRinger(c)
	c.Fixed(m.Signature[:])
}

func (m *SignedRing) codeRinger(c *codec.Coder) {
	_, bringsCall := m.Ringer.(*DatagramRing)
	c.Bool(&bringsCall)
	switch {
	case m.Ringer != nil:
	case bringsCall:
		m.Ringer = new(DatagramRing)
	default:
		m.Ringer = new(Ring)
	}
	m.Ringer.Code(c)
}

// RingTaken tells a relay that a ring has entered the depot, so that the relay need not try the other doors.
type RingTaken struct{}

// Code implements codec.Value.
func (*RingTaken) Code(*codec.Coder) {}

// Kind implements Message.
func (*RingTaken) Kind() Kind { return kindRingTaken }

// Onward says that the sender is a relay that passes rings on, and names the other such relays whose rings reach it.
type Onward struct{ From []uint32 }

// Code implements codec.Value.
func (m *Onward) Code(c *codec.Coder) { codec.ListOf(c, &m.From, trust.MaxRelays, codec.Uint[uint32]) }

// Kind implements Message.
func (*Onward) Kind() Kind { return kindOnward }

// RingTag returns the bytes that come before a SignedRing in a datagram.
func RingTag(network trust.Hash) [4]byte { return [4]byte(network[20:]) }

// Kind implements Message.
func (*Door) Kind() Kind { return kindDoor }

// Kind implements Message.
func (*DoorsBelow) Kind() Kind { return kindDoorsBelow }

// Kind implements Message.
func (*Doors) Kind() Kind { return kindDoors }

// Kind implements Message.
func (*SignedRing) Kind() Kind { return kindSignedRing }
