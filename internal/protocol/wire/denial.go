package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[Denial](512)
	define[Decree](4 << 20)
	define[OldDenial](160)
	define[OldDecree](2 << 20)
	define[AskHead](0)
	define[NoDatagrams](0)
}

// Denies reports whether messages of a kind bring denials. Those may pass the other messages of their link.
func (k Kind) Denies() bool {
	return k == (*Denial).Kind(nil) || k == (*Decree).Kind(nil) || k == (*OldDenial).Kind(nil) || k == (*OldDecree).Kind(nil) || k == kindDoor
}

// Deny returns the message in which a denial travels.
func Deny(d trust.Denial) Message {
	switch d := d.(type) {
	case *trust.Hold:
		return &Denial{d}
	case *trust.Order, *trust.Removal:
		return &Decree{d}
	case *trust.OldDenial:
		if d.Kind == trust.DenySingleSigner {
			return &OldDenial{d}
		}
	}
	return &OldDecree{d}
}

// DenialIn returns the denial that a message passes on, or nil.
func DenialIn(message Message) trust.Denial {
	switch m := message.(type) {
	case *Denial:
		return m.Denial
	case *Decree:
		return m.Denial
	case *OldDenial:
		return m.Denial
	case *OldDecree:
		return m.Denial
	}
	return nil
}

// A Denial passes on a hold.
type Denial struct{ trust.Denial }

// Kind implements Message.
func (*Denial) Kind() Kind { return 233 }

// Code implements codec.Value.
func (m *Denial) Code(c *codec.Coder) { trust.CodeDenial(c, &m.Denial) }

// A Decree passes on an order or a removal.
type Decree struct{ trust.Denial }

// Kind implements Message.
func (*Decree) Kind() Kind { return 234 }

// Code implements codec.Value.
func (m *Decree) Code(c *codec.Coder) { trust.CodeDenial(c, &m.Denial) }

// An OldDenial passes on one signer's denial in the form of 0.9.1. Kind 30 was that of 0.6.0, and is not to be used again.
type OldDenial struct{ trust.Denial }

// Kind implements Message.
func (*OldDenial) Kind() Kind { return 31 }

// Code implements codec.Value.
func (m *OldDenial) Code(c *codec.Coder) { trust.CodeDenial(c, &m.Denial) }

// An OldDecree passes on a secret, or an approved denial in the form of 0.9.1.
// Kinds 209, 230 and 231 belonged to that form too, and are skipped.
type OldDecree struct{ trust.Denial }

// Kind implements Message.
func (*OldDecree) Kind() Kind { return 7 }

// Code implements codec.Value. On the wire it is a list of one.
func (m *OldDecree) Code(c *codec.Coder) {
	count := uint8(1)
	if codec.Uint(c, &count); count != 1 {
		c.Reject("a decree of %d denials", count)
	}
	trust.CodeDenial(c, &m.Denial)
}

// AskHead says that a denial from the other end is newer than the sender's head. The answer is a Have, without waiting for a wave.
type AskHead struct{}

// Kind implements Message.
func (*AskHead) Kind() Kind { return 235 }

// Code implements codec.Value.
func (*AskHead) Code(*codec.Coder) {}

// NoDatagrams says that forged datagrams have made the sender stop reading them. It is to get each denial on this link at once.
type NoDatagrams struct{}

// Kind implements Message.
func (*NoDatagrams) Kind() Kind { return 205 }

// Code implements codec.Value.
func (*NoDatagrams) Code(*codec.Coder) {}
