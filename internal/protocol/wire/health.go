package wire

import (
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

const (
	// HealthInterval is how often a server repeats its Health to those that it is linked to.
	HealthInterval = time.Second
	// HealthyLag is how long a server that was well may lack a sealed block. Word of a block often comes just before it.
	HealthyLag = 2 * time.Second
)

func init() { define[Health](2 << 10) }

// Health is a server's word on itself. Nothing proves it, so it decides only who leads, and what is reported.
type Health struct {
	// Unable is set while a signer cannot vote, or a replica cannot store.
	Unable bool
	// Time is a signer's clock, in Unix milliseconds.
	Time uint64
	// Trouble is why no change can be sealed through a replica now. It is empty if one can.
	Trouble string
	// Leaderless is set while a replica knows of no leader, and so may be cut off from the fleet.
	Leaderless bool
	// Unsealed is for how many seconds a replica knows the next block to have waited, up to 30.
	Unsealed uint8
	// Of the signers that a replica hears, Voters can vote, and Idlers cannot.
	Voters, Idlers []trust.SignerID
}

// Kind implements Message.
func (*Health) Kind() Kind { return 45 }

// Code implements codec.Value.
func (m *Health) Code(c *codec.Coder) {
	c.Bool(&m.Unable)
	codec.Uint(c, &m.Time)
	c.String(&m.Trouble, MaxReason)
	c.Bool(&m.Leaderless)
	codec.Uint(c, &m.Unsealed)
	codec.ListOf(c, &m.Voters, 2*trust.MaxActiveSigners, codec.Uint)
	codec.ListOf(c, &m.Idlers, 2*trust.MaxActiveSigners, codec.Uint)
}
