package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// The leader gathers a beacon from the signers when no block was sealed for a while.
const (
	kindBeaconRequest Kind = 50 + iota
	kindBeaconVote
)

func init() {
	define[BeaconRequest](64)
	define[BeaconVote](96)
}

// BeaconRequest asks a signer to sign a beacon. A signer stays silent unless
// Head is its own head and Time, in Unix milliseconds, is near its own clock.
type BeaconRequest struct {
	Head trust.Head
	Time uint64
}

// Kind implements Message.
func (*BeaconRequest) Kind() Kind { return kindBeaconRequest }

// Code implements codec.Value.
func (m *BeaconRequest) Code(c *codec.Coder) {
	m.Head.Code(c)
	codec.Uint(c, &m.Time)
}

// BeaconVote is a sealing key's signature of the beacon's Statement.
type BeaconVote struct{ Signature trust.Signature }

// Kind implements Message.
func (*BeaconVote) Kind() Kind { return kindBeaconVote }

// Code implements codec.Value.
func (m *BeaconVote) Code(c *codec.Coder) { m.Signature.Code(c) }
