package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[AskMachines](len(trust.Hash{}))
	define[Starting](1)
	define[Awaiting](1)
	define[Kept](0)
	define[Settled](0)
	define[HasHeld](16 << 10)
	define[MachineAnswers](MaxReports*160 + trust.MaxActiveSigners*len(trust.Hash{}) + 16)
}

// Starting is from a signer that waits for machines before it votes, to every other server. It is repeated until the wait is Over.
type Starting struct{ Over bool }

// Kind implements Message.
func (*Starting) Kind() Kind { return 127 }

// Code implements codec.Value.
func (m *Starting) Code(c *codec.Coder) { c.Bool(&m.Over) }

// Awaiting tells such a signer whether machines that have dialled a replica still owe it answers.
type Awaiting struct{ Answers bool }

// Kind implements Message.
func (*Awaiting) Kind() Kind { return 128 }

// Code implements codec.Value.
func (m *Awaiting) Code(c *codec.Coder) { c.Bool(&m.Answers) }

// Kept tells such a signer that a replica's store is neither from a backup nor newly filled.
type Kept struct{}

// Kind implements Message.
func (*Kept) Kind() Kind { return 129 }

// Code implements codec.Value.
func (*Kept) Code(*codec.Coder) {}

// Settled tells such a signer that most of the machines that a replica asked have answered, on links that had stood
// for seconds. So the replica has not just been restored, and any machine that looks for it has had the time to find it.
type Settled struct{}

// Kind implements Message.
func (*Settled) Kind() Kind { return 221 }

// Code implements codec.Value.
func (*Settled) Code(*codec.Coder) {}

// AskMachines is from a signer that has just started. It asks a replica to poll
// some of the machines that have dialled in.
type AskMachines struct{ Nonce trust.Hash }

// Kind implements Message.
func (*AskMachines) Kind() Kind { return 122 }

// Code implements codec.Value.
func (m *AskMachines) Code(c *codec.Coder) { m.Nonce.Code(c) }

// Askers are the nonces of the signers that share one poll.
type Askers []trust.Hash

// Code implements codec.Value.
func (a *Askers) Code(c *codec.Coder) { codec.List(c, (*[]trust.Hash)(a), trust.MaxActiveSigners) }

// Nonce is the poll's. Nobody could know it before each asker had drawn its own.
func (a *Askers) Nonce() [16]byte {
	digest := trust.HashOf("askers", a)
	return [16]byte(digest[:])
}

// MachineAnswers brings a signer the reports of a shared poll.
type MachineAnswers struct {
	Askers  Askers
	Reports []Report
}

// Kind implements Message.
func (*MachineAnswers) Kind() Kind { return 123 }

// Code implements codec.Value.
func (m *MachineAnswers) Code(c *codec.Coder) {
	m.Askers.Code(c)
	codec.List(c, &m.Reports, MaxReports)
}

// HasHeld answers the roll call of a signer, from one whose store is lower than it has been.
type HasHeld struct {
	Has uint64
	// Seals are those of Seals.Above.
	Seals     trust.Seals
	Signature trust.Signature
}

// Kind implements Message.
func (*HasHeld) Kind() Kind { return 135 }

// Code implements codec.Value.
func (m *HasHeld) Code(c *codec.Coder) {
	codec.Uint(c, &m.Has)
	codec.List(c, (*[]trust.SealedHeader)(&m.Seals), 2)
	m.Signature.Code(c)
}

// Statement is what the sealing key signs.
func (m *HasHeld) Statement(network trust.Hash, nonce [32]byte) trust.Statement {
	return trust.NewStatement("has held", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(nonce[:])
		codec.Uint(c, &m.Has)
		m.Seals.Code(c)
	}))
}
