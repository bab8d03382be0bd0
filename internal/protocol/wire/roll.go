package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Messages by which signers find out which machines run, and vote on those that are to end. Package roll explains the first two.
const (
	kindSummons Kind = 153 + iota
	kindRollAnswers
	kindAskBallot
	kindCastBallot
)

const (
	// MaxSummoned is the most depots in one Summons.
	MaxSummoned = 1024
	// MaxNeighbours is the most in one RollAnswer.
	MaxNeighbours = 4096
	// MaxRollAnswers is the most in one message, which also has at most MaxNeighbours between them.
	MaxRollAnswers = 256
)

func init() {
	define[Summons](MaxSummoned*4 + 128)
	define[RollAnswers](MaxRollAnswers*96 + MaxNeighbours*10 + 32)
	define[AskBallot](trust.MaxItems*10 + 32)
	define[CastBallot](trust.MaxItems/8 + 128)
}

// A Summons is a signer's call to the machines of some depots. It never goes through a replica.
type Summons struct {
	Signer trust.SignerID
	// Height is the signer's, and Serial rises with each of its summonses at that height. So a machine can tell a replay.
	Height, Serial uint64
	Nonce          [16]byte
	// Depots are in rising order.
	Depots []roster.Depot
	// Ephemeral says that only the ephemeral machines are sought.
	Ephemeral bool
	// Signature is by the sealing key.
	Signature trust.Signature
}

// Kind implements Message.
func (*Summons) Kind() Kind { return kindSummons }

func (m *Summons) codeSigned(c *codec.Coder) {
	codec.Uint(c, &m.Signer)
	codec.Uint(c, &m.Height)
	codec.Uint(c, &m.Serial)
	c.Fixed(m.Nonce[:])
	codec.ListOf(c, &m.Depots, MaxSummoned, codec.Uint)
	c.Bool(&m.Ephemeral)
}

// Code implements codec.Value.
func (m *Summons) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Statement is what the signer signs.
func (m *Summons) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("summons", network, codec.Func(m.codeSigned))
}

// A Neighbour is a machine that has proved its identity to another, and the seconds since that one last heard from it.
type Neighbour struct{ Slot, Silence uint32 }

// Code implements codec.Value.
func (n *Neighbour) Code(c *codec.Coder) {
	codec.Uint(c, &n.Slot)
	codec.Uint(c, &n.Silence)
}

// A RollAnswer is a machine's answer to a Summons, signed by its identity key.
type RollAnswer struct {
	Slot uint32
	Site Site
	// Neighbours are by slot. One that has had a link with no relay or NAT on the way is listed again, with the silence of that link.
	Neighbours []Neighbour
	Signature  trust.Signature
}

func (p *RollAnswer) codeSigned(c *codec.Coder) {
	codec.Uint(c, &p.Slot)
	c.Fixed(p.Site.LAN[:])
	c.Bool(&p.Site.Mobile)
	codec.List(c, &p.Neighbours, MaxNeighbours)
}

// Code implements codec.Value.
func (p *RollAnswer) Code(c *codec.Coder) {
	p.codeSigned(c)
	p.Signature.Code(c)
}

// Statement ties the answer to one summons.
func (p *RollAnswer) Statement(network trust.Hash, nonce [16]byte) trust.Statement {
	return trust.NewStatement("roll answer", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(nonce[:])
		p.codeSigned(c)
	}))
}

// RollAnswers go back along the links that brought their summons.
type RollAnswers struct {
	Nonce [16]byte
	List  []RollAnswer
}

// Kind implements Message.
func (*RollAnswers) Kind() Kind { return kindRollAnswers }

// Code implements codec.Value.
func (m *RollAnswers) Code(c *codec.Coder) {
	c.Fixed(m.Nonce[:])
	codec.List(c, &m.List, MaxRollAnswers)
}

// AskBallot is mailed by a signer that finds some machines due to end.
type AskBallot struct{ trust.Ending }

// Kind implements Message.
func (*AskBallot) Kind() Kind { return kindAskBallot }

// CastBallot answers it.
type CastBallot struct {
	Cause  trust.Cause
	Ballot trust.Ballot
}

// Kind implements Message.
func (*CastBallot) Kind() Kind { return kindCastBallot }

// Code implements codec.Value.
func (m *CastBallot) Code(c *codec.Coder) {
	codec.Uint(c, &m.Cause)
	if m.Ballot.Code(c); m.Cause >= trust.Causes {
		c.Reject("unknown cause %d", m.Cause)
	}
}
