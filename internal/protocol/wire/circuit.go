package wire

import (
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages that set up and use a circuit through a relay:
//
//	caller --Call--> relay --Ring--> the depot's roots --Ring--> callee
//	                 relay <--Call, with the ticket------------- callee
//	caller <-Joined- relay --Joined----------------------------> callee
//
// From then on the relay passes each Spliced and Carried to the other end.
const (
	kindCall Kind = 170 + iota
	kindRing
	kindJoined
	kindDeclined
	kindSpliced
	kindCarried
	kindDatagramRing
	kindCompare
)

const (
	// MaxSpliced is the most bytes in one Spliced.
	MaxSpliced = 16 << 10
	// MaxCarried is the most datagrams in one Carried, and MaxCarriedSize the largest of them.
	MaxCarried, MaxCarriedSize = 32, 1500
)

func init() {
	define[Call](1 << 10)
	define[Ring](32)
	define[DatagramRing](1 << 10)
	define[Compare](8)
	define[Joined](1 << 10)
	define[Declined](8)
	define[Spliced](MaxSpliced + 16)
	define[Carried](MaxCarried*(MaxCarriedSize+2) + 8)
}

// Call asks a relay for a circuit. The credential's identity must be the link's key.
type Call struct {
	Credential trust.Credential
	// Callee is the slot that is wanted. The callee itself gives the Ticket of a Ring, and a caller gives zero.
	Callee uint32
	Ticket uint64
}

// Code implements codec.Value.
func (m *Call) Code(c *codec.Coder) {
	m.Credential.Code(c)
	codec.Uint(c, &m.Callee)
	codec.Uint(c, &m.Ticket)
}

// Ring tells the machine in the slot Callee that a call waits at the relay in the slot Relay. It proves nothing.
type Ring struct {
	Relay, Callee uint32
	Ticket        uint64
}

// Code implements codec.Value.
func (m *Ring) Code(c *codec.Coder) {
	codec.Uint(c, &m.Relay)
	codec.Uint(c, &m.Callee)
	codec.Uint(c, &m.Ticket)
}

// A Ringer is a message that goes down a depot's tree to one machine.
type Ringer interface {
	Message
	Route() Ring
}

// Route implements Ringer.
func (m *Ring) Route() Ring { return *m }

// DatagramRing is a Ring that brings the first datagram of a contact, so that the callee can answer without a link.
type DatagramRing struct {
	Ring
	// Name is the relay's, and From is the address from which the relay saw the call come.
	Name string
	From netip.AddrPort
	Call []byte
}

// Code implements codec.Value.
func (m *DatagramRing) Code(c *codec.Coder) {
	m.Ring.Code(c)
	c.String(&m.Name, trust.MaxName)
	c.Address(&m.From)
	c.Bytes(&m.Call, MaxCarriedSize)
}

// Compare opens a link between two machines that are peers already, to even out their heads and denials.
type Compare struct {
	// Slot is the sender's.
	Slot uint32
}

// Code implements codec.Value.
func (m *Compare) Code(c *codec.Coder) { codec.Uint(c, &m.Slot) }

// Joined tells one end that the other has come.
type Joined struct {
	// Relay is the relay's own credential, from which the end learns its name.
	Relay trust.Credential
	// Port, Tag and Key are set only by a relay of 0.9.1, for agents of that release which move their ends to UDP.
	Port uint16
	Tag  uint32
	Key  [32]byte
}

// Code implements codec.Value.
func (m *Joined) Code(c *codec.Coder) {
	m.Relay.Code(c)
	codec.Uint(c, &m.Port)
	codec.Uint(c, &m.Tag)
	c.Fixed(m.Key[:])
}

// Declined says why a relay makes no circuit, or ends one. It is also an error.
type Declined struct{ Reason DeclineReason }

// A DeclineReason is a relay's word, which nothing proves.
type DeclineReason uint8

// The reasons.
const (
	NotRelaying DeclineReason = iota + 1
	NotServed
	TooManyCalls
	NoWayToCallee
	NoAnswer
)

// Code implements codec.Value.
func (m *Declined) Code(c *codec.Coder) { codec.Uint(c, &m.Reason) }

func (m *Declined) Error() string {
	switch m.Reason {
	case NotRelaying:
		return "that machine is not relaying"
	case NotServed:
		return "the relay does not take one of the two machines for a member"
	case TooManyCalls:
		return "the relay has too many calls"
	case NoWayToCallee:
		return "the relay has no link to that machine's depot"
	case NoAnswer:
		return "the machine did not answer the relay's call"
	}
	return "the relay declined the call"
}

// Spliced is a piece of the link that runs from end to end of a circuit. The relay cannot read Data.
type Spliced struct {
	Data []byte
	// Taken is how many more bytes the sender has consumed, and End says that it sends no more.
	Taken uint32
	End   bool
}

// Code implements codec.Value.
func (m *Spliced) Code(c *codec.Coder) {
	c.Bytes(&m.Data, MaxSpliced)
	codec.Uint(c, &m.Taken)
	c.Bool(&m.End)
}

// Carried holds datagrams between a relay and a machine that has no UDP to it. On a link of its own they are just those
// that UDP would carry, and the relay acknowledges each Request with an empty Carried. On a circuit they are WireGuard's, without tags.
type Carried struct{ Datagrams [][]byte }

// Code implements codec.Value.
func (m *Carried) Code(c *codec.Coder) {
	codec.ListOf(c, &m.Datagrams, MaxCarried, func(c *codec.Coder, datagram *[]byte) { c.Bytes(datagram, MaxCarriedSize) })
}

// Kind implements Message.
func (*Call) Kind() Kind { return kindCall }

// Kind implements Message.
func (*Ring) Kind() Kind { return kindRing }

// Kind implements Message.
func (*DatagramRing) Kind() Kind { return kindDatagramRing }

// Kind implements Message.
func (*Compare) Kind() Kind { return kindCompare }

// Kind implements Message.
func (*Joined) Kind() Kind { return kindJoined }

// Kind implements Message.
func (*Declined) Kind() Kind { return kindDeclined }

// Kind implements Message.
func (*Spliced) Kind() Kind { return kindSpliced }

// Kind implements Message.
func (*Carried) Kind() Kind { return kindCarried }
