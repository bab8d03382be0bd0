package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// MaxAttestation is the size limit of an Attestation. A signer whose open denials exceed it gives none.
const MaxAttestation = 4 << 20

func init() {
	define[AskSigners](64)
	define[SignedQuestion](2 << 10)
	define[Attestation](MaxAttestation)
}

// A Question names one attempt of a machine to hear from the signers. An answer to any attempt with its nonce counts.
type Question struct {
	Nonce   [16]byte
	Attempt uint32
}

// Code implements codec.Value.
func (q *Question) Code(c *codec.Coder) {
	c.Fixed(q.Nonce[:])
	codec.Uint(c, &q.Attempt)
}

// AskSigners is passed on toward the signers by any node. Machines pass it to each other only if Flood is set.
type AskSigners struct {
	Question
	Flood bool
}

// Kind implements Message.
func (*AskSigners) Kind() Kind { return 210 }

// Code implements codec.Value.
func (m *AskSigners) Code(c *codec.Coder) {
	m.Question.Code(c)
	c.Bool(&m.Flood)
}

// A SignedQuestion is flooded like an AskSigners, and proves which machine asks, so that each machine can be held to its share.
type SignedQuestion struct {
	Question
	// Time is the asker's clock, in Unix milliseconds. It is compared only with the times of the same machine's other questions.
	Time      uint64
	Asker     trust.Credential
	Signature trust.Signature
}

// Kind implements Message.
func (*SignedQuestion) Kind() Kind { return 59 }

// Code implements codec.Value.
func (m *SignedQuestion) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Asker.Code(c)
	m.Signature.Code(c)
}

func (m *SignedQuestion) codeSigned(c *codec.Coder) {
	m.Question.Code(c)
	codec.Uint(c, &m.Time)
}

// Statement is what the asker signs with its identity key.
func (m *SignedQuestion) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("machine asks", network, codec.Func(m.codeSigned))
}

// MaxEnding is the most slots that an Attestation lists.
const MaxEnding = 4096

// An Attestation is a signer's answer: all that it knew after the question was asked. It goes back the way that the question came.
type Attestation struct {
	Question
	// Key is the signer's sealing key.
	Key trust.PublicKey
	// Head names the signer's head with its branch, since a lost branch may have a head of the same height.
	Head    lineage.Point
	Denials []trust.Denial
	// Ending are the slots whose keys the next block ends, if the signer is locked on that block. It may be sealed already.
	// Agents of 0.9.1 could not read them, so they are coded only if there are any.
	Ending    []uint32
	Signature trust.Signature
}

// Kind implements Message. Kind 211 was an answer that named no branch, and is not to be used again.
func (*Attestation) Kind() Kind { return 58 }

// Code implements codec.Value.
func (m *Attestation) Code(c *codec.Coder) {
	m.codeAnswer(c)
	m.Signature.Code(c)
	m.codeEnding(c)
}

func (m *Attestation) codeSigned(c *codec.Coder) {
	m.codeAnswer(c)
	m.codeEnding(c)
}

func (m *Attestation) codeEnding(c *codec.Coder) {
	if c.AtEnd() || !c.Decoding() && len(m.Ending) == 0 {
		return
	}
	if codec.ListOf(c, &m.Ending, MaxEnding, codec.Uint); len(m.Ending) == 0 {
		c.Reject("an empty list is left out")
	}
}

func (m *Attestation) codeAnswer(c *codec.Coder) {
	m.Question.Code(c)
	m.Key.Code(c)
	m.Head.Code(c)
	codec.ListOf(c, &m.Denials, 1<<16, trust.CodeDenial)
}

// Statement is what the signer signs. It covers the denials, so that no node on the way can leave one out.
func (m *Attestation) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("attestation", network, codec.Func(m.codeSigned))
}
