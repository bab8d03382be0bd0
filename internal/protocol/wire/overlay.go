package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[Spare](1)
	define[DialBack](8)
	define[DialledBack](1)
}

// Spare says that the sender keeps this link without following it. Both ends then
// send a mark with each wave, and blocks only when they are pulled.
type Spare struct {
	// Twin says that it stands by for a parent with other sources, so marks need not come at once.
	Twin bool
}

// Kind implements Message.
func (*Spare) Kind() Kind { return 124 }

// Code implements codec.Value.
func (m *Spare) Code(c *codec.Coder) { c.Bool(&m.Twin) }

// DialBack asks whether the sender can be dialled at the address that the roster has for its slot.
type DialBack struct{ Slot uint32 }

// Kind implements Message.
func (*DialBack) Kind() Kind { return 125 }

// Code implements codec.Value.
func (m *DialBack) Code(c *codec.Coder) { codec.Uint(c, &m.Slot) }

// DialledBack answers DialBack.
type DialledBack struct{ Reached bool }

// Kind implements Message.
func (*DialledBack) Kind() Kind { return 126 }

// Code implements codec.Value.
func (m *DialledBack) Code(c *codec.Coder) { c.Bool(&m.Reached) }

// A Broadcast is a denial as a datagram.
type Broadcast struct {
	// Network is from yet further on in the hash than a SourcesProbe's.
	Network [4]byte
	// Abroad says that it comes from another depot, so the receiver's may not have heard.
	Abroad bool
	Denial trust.Denial
}

// BroadcastTag returns a Broadcast's Network.
func BroadcastTag(network trust.Hash) [4]byte { return [4]byte(network[8:]) }

// Code implements codec.Value.
func (m *Broadcast) Code(c *codec.Coder) {
	c.Fixed(m.Network[:])
	c.Bool(&m.Abroad)
	m.Denial.Code(c)
}
