package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// MaxVouches keeps one Vouches to about 7 KB, so that it holds no denial up for long on a thin line.
const MaxVouches = 64

// VouchBurst answers hold all the machines that one removal can keep.
const VouchBurst = 16

func init() {
	define[AskVouches](32)
	define[Vouches](MaxVouches << 8)
	define[MoreVouches](8)
}

// A SealedVouch is a re-vouch, and the height that logged it.
type SealedVouch struct {
	trust.Revouch
	Height uint64
}

// VouchOf returns the re-vouch that a credential has.
func VouchOf(k *trust.Credential) SealedVouch {
	return SealedVouch{trust.Revouch{Machine: k.Target(), Voucher: k.Voucher, Vouch: k.Vouch}, k.Vouched}
}

// Code implements codec.Value.
func (v *SealedVouch) Code(c *codec.Coder) {
	v.Revouch.Code(c)
	codec.Uint(c, &v.Height)
}

// AskVouches asks for the re-vouches that were logged after a height, from a slot upward.
type AskVouches struct {
	After uint64
	Slot  uint32
	// Burst asks for up to VouchBurst answers in a row. A program of 0.9.1 cannot read it.
	Burst bool
}

// Kind implements Message.
func (*AskVouches) Kind() Kind { return 248 }

// Code implements codec.Value.
func (m *AskVouches) Code(c *codec.Coder) {
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.Slot)
	if m.Burst || c.Decoding() && !c.AtEnd() {
		if c.Bool(&m.Burst); !m.Burst {
			c.Reject("not in its shortest form")
		}
	}
}

// Vouches answers AskVouches, by rising slot. There may be more if it is full.
// Nothing proves a vouch until its machine shows the rest of the credential.
type Vouches struct{ List []SealedVouch }

// Kind implements Message.
func (*Vouches) Kind() Kind { return 249 }

// Code implements codec.Value.
func (m *Vouches) Code(c *codec.Coder) { codec.List(c, &m.List, MaxVouches) }

// MoreVouches says that the sender has fetched vouches which its earlier answers lacked.
type MoreVouches struct{}

// Kind implements Message.
func (*MoreVouches) Kind() Kind { return 250 }

// Code implements codec.Value.
func (*MoreVouches) Code(*codec.Coder) {}
