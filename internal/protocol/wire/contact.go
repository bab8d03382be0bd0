package wire

import (
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages between two machines that want to exchange traffic. The feed runs on
// the same link, so whichever is behind catches up.
const (
	kindHello Kind = 100 + iota
	kindTurnedAway
	kindWhereIs
	kindWhereabouts
	kindWhoIs
	kindNameAt
	kindConsult
)

func init() {
	define[Hello](1 << 10)
	define[TurnedAway](MaxReason + 32)
	define[WhereIs](8)
	define[Whereabouts](1 << 10)
	define[WhoIs](trust.MaxName + 8)
	define[NameAt](8)
	define[Consult](8)
}

// Consult comes before a dialler's Hello, and says that the link is to make no peers. Agents of 0.10.0 and older skip it.
type Consult struct{}

// Code implements codec.Value.
func (*Consult) Code(*codec.Coder) {}

// Kind implements Message.
func (*Consult) Kind() Kind { return kindConsult }

// Hello shows a credential, whose identity must be the link's key. The dialler
// sends it first. The other side sends its own only after the dialler has
// passed its gate. Either sends it again if its credential changes.
type Hello struct {
	Credential trust.Credential
	// Height is that of a head which holds the credential.
	Height uint64
	// TunnelPort is for WireGuard, at the IP address of this link. An answerer gives none unless it has added the dialler as a peer.
	TunnelPort uint16
	// Address is where the sender accepts links now.
	Address netip.AddrPort
}

// Code implements codec.Value.
func (m *Hello) Code(c *codec.Coder) {
	m.Credential.Code(c)
	codec.Uint(c, &m.Height)
	codec.Uint(c, &m.TunnelPort)
	c.Address(&m.Address)
}

// TurnedAway says why the credential with a fingerprint was refused at a height.
type TurnedAway struct {
	Fingerprint [16]byte
	Height      uint64
	// Refusal is zero for a reason that is not the gate's.
	Refusal trust.Refusal
	// NotReady says that the sender passes no traffic yet. It excludes a Refusal.
	NotReady bool
	Reason   string
}

// notReady travels in the place of a Refusal.
const notReady trust.Refusal = 255

// Code implements codec.Value.
func (m *TurnedAway) Code(c *codec.Coder) {
	c.Fixed(m.Fingerprint[:])
	codec.Uint(c, &m.Height)
	if m.NotReady {
		codec.Uint(c, new(notReady))
	} else if codec.Uint(c, &m.Refusal); m.Refusal == notReady {
		m.Refusal, m.NotReady = 0, true
	}
	c.String(&m.Reason, MaxReason)
}

// WhereIs asks for a slot's Whereabouts. One who has none may answer with Found,
// if it holds the slot's credential, and closes the link.
type WhereIs struct{ Slot uint32 }

// Code implements codec.Value.
func (m *WhereIs) Code(c *codec.Coder) { codec.Uint(c, &m.Slot) }

// Whereabouts is a machine's signed hint that it is not at the address in its
// credential. The machine leaves it with a few others, who hand it out.
type Whereabouts struct {
	Credential trust.Credential
	Address    netip.AddrPort
	Signature  trust.Signature
}

func (m *Whereabouts) codeSigned(c *codec.Coder) {
	m.Credential.Code(c)
	c.Address(&m.Address)
}

// Code implements codec.Value.
func (m *Whereabouts) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Statement is what the machine's identity key signs.
func (m *Whereabouts) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("whereabouts", network, codec.Func(m.codeSigned))
}

// WhoIs asks for the slot of a name. One who does not know it closes the link.
type WhoIs struct{ Name string }

// Code implements codec.Value.
func (m *WhoIs) Code(c *codec.Coder) { c.String(&m.Name, trust.MaxName) }

// NameAt answers WhoIs. It proves nothing.
type NameAt struct{ Slot uint32 }

// Code implements codec.Value.
func (m *NameAt) Code(c *codec.Coder) { codec.Uint(c, &m.Slot) }

// Kind implements Message.
func (*WhoIs) Kind() Kind { return kindWhoIs }

// Kind implements Message.
func (*NameAt) Kind() Kind { return kindNameAt }

// Kind implements Message.
func (*Hello) Kind() Kind { return kindHello }

// Kind implements Message.
func (*TurnedAway) Kind() Kind { return kindTurnedAway }

// Kind implements Message.
func (*WhereIs) Kind() Kind { return kindWhereIs }

// Kind implements Message.
func (*Whereabouts) Kind() Kind { return kindWhereabouts }

// A HintProbe is a datagram that asks a keeper whether it has a slot's Whereabouts, or the answer, which is no longer.
type HintProbe struct {
	Network      [4]byte
	Slot         uint32
	Answer, Held bool
}

// HintTag returns a HintProbe's Network.
func HintTag(network trust.Hash) [4]byte { return [4]byte(network[12:]) }

// Code implements codec.Value.
func (m *HintProbe) Code(c *codec.Coder) {
	c.Fixed(m.Network[:])
	codec.Uint(c, &m.Slot)
	c.Bool(&m.Answer)
	c.Bool(&m.Held)
}
