package wire

import "meshlock/internal/core/codec"

// Messages between a machine and its parents, which keep a way open for rings.
const (
	kindRingReport Kind = 178 + iota
	kindDepute
)

func init() {
	define[RingReport](8)
	define[Depute](8)
}

// RingReport tells a parent what part the sender has in passing rings on. It replaces the last one on its link.
type RingReport struct {
	// Parent says that other machines keep links to the sender. Relayed answers a Depute: relays can ring the sender.
	Parent, Relayed bool
}

// Code implements codec.Value.
func (m *RingReport) Code(c *codec.Coder) {
	c.Bool(&m.Parent)
	c.Bool(&m.Relayed)
}

// Depute is sent only by agents of 0.9.1. It asks a machine to keep links to the relays in its parent's place, or to stop.
type Depute struct{ On bool }

// Code implements codec.Value.
func (m *Depute) Code(c *codec.Coder) { c.Bool(&m.On) }

// Kind implements Message.
func (*RingReport) Kind() Kind { return kindRingReport }

// Kind implements Message.
func (*Depute) Kind() Kind { return kindDepute }
