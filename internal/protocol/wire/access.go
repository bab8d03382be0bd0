package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Messages by which the two ends of a link find out who may read the log.
const (
	kindIntroduce Kind = 150 + iota
	kindOutside
	kindGuests
)

const (
	// MaxShown covers a machine's current key and all that it may have submitted.
	MaxShown = 17
	// MaxGuests covers proposals that replace every signer and replica.
	MaxGuests = 256
)

func init() {
	define[Introduce](MaxShown << 10)
	define[Outside](4 << 20)
	define[Standby](MaxGuests*len(trust.PublicKey{}) + 8)
	define[Guests](MaxGuests*len(trust.PublicKey{}) + 8)
}

// Introduce shows each credential that the roster may hold for the link's key: the machine's
// own, and what its rotations under way would make of that. A server or an applicant has none.
type Introduce struct{ Credentials []trust.Credential }

// Code implements codec.Value.
func (m *Introduce) Code(c *codec.Coder) { codec.List(c, &m.Credentials, MaxShown) }

// Outside is what one who may not read gets: headers and authority changes. To
// a former machine, a server adds the page that proves it gone.
type Outside struct {
	Checkpoints []trust.Checkpoint
	Page        *roster.Proof
}

// Code implements codec.Value.
func (m *Outside) Code(c *codec.Coder) {
	codec.List(c, &m.Checkpoints, MaxCheckpoints)
	codec.Optional(c, &m.Page)
}

// Guests is from a signer. It lists the signers and replicas that its open proposals
// would add, who may copy the log meanwhile. It replaces the last list on its link.
type Guests struct{ Keys []trust.PublicKey }

// Code implements codec.Value.
func (m *Guests) Code(c *codec.Coder) { codec.List(c, &m.Keys, MaxGuests) }

// Standby is from a replica. It lists the linked signers that the log has yet to name.
type Standby struct{ Guests }

// Kind implements Message.
func (*Standby) Kind() Kind { return 232 }

// Kind implements Message.
func (*Introduce) Kind() Kind { return kindIntroduce }

// Kind implements Message.
func (*Outside) Kind() Kind { return kindOutside }

// Kind implements Message.
func (*Guests) Kind() Kind { return kindGuests }
