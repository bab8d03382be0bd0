package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

const (
	// An Inquiry names at most MaxInquired machines, and has at most MaxInquiryGroups in its set of slots.
	MaxInquired, MaxInquiryGroups = 64, 1024
	// refusesBit is the top bit of a report's height. Agents of 0.8.0 relay only the reports that they can read, so the answer travels there.
	refusesBit = 1 << (heightBits - 1)
)

func init() { define[Inquiry](16 << 10) }

// An Inquiry is a poll that also asks each machine whether it refuses some others, by a stored denial or a stored head.
// A machine that does so need not wait for Height. Its Poll follows it on every link, for nodes that do not know this kind.
type Inquiry struct {
	Salt    [16]byte
	Height  uint64
	Refused []trust.Target
	// Only, unless it is empty, has the machines that are to answer.
	Only SlotSet
}

// Kind implements Message.
func (*Inquiry) Kind() Kind { return 253 }

// Code implements codec.Value.
func (m *Inquiry) Code(c *codec.Coder) {
	c.Fixed(m.Salt[:])
	codec.Uint(c, &m.Height)
	codec.List(c, &m.Refused, MaxInquired)
	codec.List(c, (*[]SlotGroup)(&m.Only), MaxInquiryGroups)
}

// Poll returns the poll that the reports answer. Its nonce follows from the inquiry, so no relay can have another question answered instead.
func (m *Inquiry) Poll() Poll {
	hash := trust.HashOf("inquiry", m)
	poll := Poll{Nonce: [16]byte(hash[:]), Height: m.Height}
	AskReleases(&poll.Nonce)
	return poll
}

// PutRefuses has a report that is yet to be signed say that its machine refuses all those of an Inquiry.
func (r *Report) PutRefuses() { r.Height |= refusesBit }

// TakeRefuses undoes PutRefuses, once the signature has been verified.
func (r *Report) TakeRefuses() bool {
	refuses := r.Height&refusesBit != 0
	r.Height &^= refusesBit
	return refuses
}
