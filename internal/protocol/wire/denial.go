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
	if d.Kind == trust.DenyLone || d.Kind == trust.DenyCarried {
		return &Denial{*d}
	}
	return &Decree{[]trust.Notice{{Denial: *d}}}
}

// A Denial passes on a lone one, or asks for the pardon of a carried one.
type Denial struct{ trust.Denial }

// Kind implements Message.
func (*Denial) Kind() Kind { return 30 }

// A Decree passes on one approved denial or one secret, as a list. That is how 0.5.0
// passes on all its notices, so the lock also goes off on its agents.
type Decree struct{ Notices []trust.Notice }

// Kind implements Message.
func (*Decree) Kind() Kind { return 7 }

// Code implements codec.Value.
func (m *Decree) Code(c *codec.Coder) { codec.List(c, &m.Notices, 256) }

// Denial returns what the message holds, or nil if that is no denial.
func (m *Decree) Denial() *trust.Denial {
	if len(m.Notices) == 1 {
		if d := &m.Notices[0].Denial; d.Kind == trust.DenyApproved || d.Kind == trust.DenyRemoval || d.Kind == trust.DenyDisable || d.Pardon() {
			return d
		}
	}
	return nil
}
