package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[Denial](160)
	define[Decree](2 << 20)
}

// Deny returns the message in which a denial travels.
func Deny(d *trust.Denial) Message {
	if d.Kind == trust.DenySingleSigner {
		return &Denial{*d}
	}
	return &Decree{*d}
}

// A Denial passes on a single-signer one. Kind 30 is that of 0.6.0, whose single-signer denials sign no epoch, and is skipped.
type Denial struct{ trust.Denial }

// Kind implements Message.
func (*Denial) Kind() Kind { return 31 }

// A Decree passes on an approved denial or a secret.
type Decree struct{ trust.Denial }

// Kind implements Message.
func (*Decree) Kind() Kind { return 7 }

// Code implements codec.Value. On the wire it is a list of one.
func (m *Decree) Code(c *codec.Coder) {
	count := uint8(1)
	if codec.Uint(c, &count); count != 1 {
		c.Reject("a decree of %d denials", count)
	}
	m.Denial.Code(c)
}
