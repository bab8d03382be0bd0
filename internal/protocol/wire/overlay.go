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

// A Route says how a Broadcast has come.
type Route uint8

const (
	// ShoutAtHome is a late copy from the receiver's own depot, for machines whose links may be dead.
	ShoutAtHome Route = iota
	// ShoutAbroad is such a copy from another depot, so the receiver's may not have heard.
	ShoutAbroad
	// FromSigner is a first copy, on its way into a depot.
	FromSigner
	// FromParent is a first copy, on its way down a depot's tree.
	FromParent
)

// MaxBroadcast is the most denials in one Broadcast.
const MaxBroadcast = 16

// A Broadcast is denials as a datagram. A shout has no count.
type Broadcast struct {
	// Network is from yet further on in the hash than a SourcesProbe's.
	Network [4]byte
	Route   Route
	Denials []*trust.Denial
}

// IsShout reports whether m is a late copy.
func (m *Broadcast) IsShout() bool { return m.Route <= ShoutAbroad }

// BroadcastTag returns a Broadcast's Network.
func BroadcastTag(network trust.Hash) [4]byte { return [4]byte(network[8:]) }

// Code implements codec.Value.
func (m *Broadcast) Code(c *codec.Coder) {
	c.Fixed(m.Network[:])
	codec.Uint(c, &m.Route)
	if m.Route > FromParent {
		c.Reject("unknown route %d", m.Route)
	}
	if !m.IsShout() {
		codec.ListOf(c, &m.Denials, MaxBroadcast, codeDenial)
		return
	}
	if c.Decoding() {
		m.Denials = make([]*trust.Denial, 1)
	}
	for i := 0; i < len(m.Denials); i++ {
		codeDenial(c, &m.Denials[i])
		if c.Decoding() && !c.AtEnd() && len(m.Denials) < MaxBroadcast {
			m.Denials = append(m.Denials, nil)
		}
	}
}

func codeDenial(c *codec.Coder, d **trust.Denial) {
	if c.Decoding() {
		*d = new(trust.Denial)
	}
	(*d).Code(c)
}
