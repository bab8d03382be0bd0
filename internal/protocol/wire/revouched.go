package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// MaxRevouched is the most credentials in one Revouched.
const MaxRevouched = 256

func init() {
	define[Revouched](MaxRevouched << 10)
	define[AskOwn](0)
}

// Revouched holds credentials that a re-vouch has changed. It comes before
// Checkpoints, whose roster proves them, and in answer to AskOwn.
type Revouched struct{ Credentials []trust.Credential }

// Kind implements Message.
func (*Revouched) Kind() Kind { return 18 }

// Code implements codec.Value.
func (m *Revouched) Code(c *codec.Coder) { codec.List(c, &m.Credentials, MaxRevouched) }

// AskOwn asks for the credential of the link's identity. One who lacks it says nothing.
type AskOwn struct{}

// Kind implements Message.
func (*AskOwn) Kind() Kind { return 19 }

// Code implements codec.Value.
func (*AskOwn) Code(*codec.Coder) {}
