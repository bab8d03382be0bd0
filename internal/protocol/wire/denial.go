package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[Denial](160)
	define[Decree](2 << 20)
	define[NoDatagrams](0)
	define[Released](8 << 10)
	define[Discarded](256)
}

// Deny returns the message in which a denial travels.
func Deny(d *trust.OldDenial) Message {
	switch d.Kind {
	case trust.DenySingleSigner:
		return &Denial{*d}
	case trust.DenyRelease:
		return &Released{*d.Release(), d.Approvals}
	default:
		return &Decree{*d}
	}
}

// Released passes on an approved release.
// That agent would close a link that brought a release in a Decree.
type Released struct {
	trust.Release
	Approvals []trust.Vote
}

// Kind implements Message.
func (*Released) Kind() Kind { return 230 }

// Code implements codec.Value.
func (m *Released) Code(c *codec.Coder) {
	m.Release.Code(c)
	trust.CodeVotes(c, &m.Approvals)
}

// Denial returns the release as nodes hold it.
func (m *Released) Denial() *trust.OldDenial { return trust.NewReleaseDenial(m.Release, m.Approvals) }

// Discarded shows that an approval in a denial was taken back.
type Discarded struct{ Discard trust.Update }

// Kind implements Message.
func (*Discarded) Kind() Kind { return 231 }

// Code implements codec.Value.
func (m *Discarded) Code(c *codec.Coder) {
	u := &m.Discard
	if u.Record == nil {
		*u = trust.NewRecord(new(trust.Discard))
	}
	codec.Uint(c, &u.Signer)
	u.After.Code(c)
	u.Record.Code(c)
	u.Signature.Code(c)
}

// A Denial passes on a single-signer one. Kind 30 is that of 0.6.0, whose single-signer denials sign no epoch, and is skipped.
type Denial struct{ trust.OldDenial }

// Kind implements Message.
func (*Denial) Kind() Kind { return 31 }

// A Decree passes on an approved denial or a secret.
type Decree struct{ trust.OldDenial }

// Kind implements Message.
func (*Decree) Kind() Kind { return 7 }

// Code implements codec.Value. On the wire it is a list of one.
func (m *Decree) Code(c *codec.Coder) {
	count := uint8(1)
	if codec.Uint(c, &count); count != 1 {
		c.Reject("a decree of %d denials", count)
	}
	m.OldDenial.Code(c)
}

// NoDatagrams says that forged datagrams have made the sender stop reading them. It is to get each denial on this link at once.
type NoDatagrams struct{}

// Kind implements Message.
func (*NoDatagrams) Kind() Kind { return 205 }

// Code implements codec.Value.
func (*NoDatagrams) Code(*codec.Coder) {}
