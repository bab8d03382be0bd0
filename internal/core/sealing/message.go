package sealing

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// MaxReason is the longest explanation of a refusal, in bytes.
const MaxReason = 256

// A Step is what a request asks a signer to sign.
type Step uint8

// The steps of a round.
const (
	StepPrepare Step = iota + 1
	StepCommit
	// StepStatus asks which round the signer is in. It binds the signer to nothing.
	StepStatus
)

// A Request is what a leader sends to a signer.
type Request struct {
	Height uint64
	Step   Step
	// Opening names the round and proves it.
	// In a commit it is the quorum of prepares, and so names the block too.
	Opening Opening
	// Block is the block to prepare. A commit carries it only after NeedBlock.
	Block *trust.Block
	// Unlock, in a prepare, is a quorum of prepares for Block from an earlier round.
	Unlock *trust.Certificate
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.Height)
	codec.Uint(c, &r.Step)
	r.Opening.Code(c)
	codec.Optional(c, &r.Block)
	codec.Optional(c, &r.Unlock)
}

// An Outcome is what became of a request.
type Outcome uint8

// The outcomes of a request.
const (
	// Signed means that the reply holds the signature that was asked for.
	Signed Outcome = iota
	// Conflict means that an earlier vote or a higher round forbids this vote.
	Conflict
	// NeedBlock asks for the commit again, with its block.
	NeedBlock
	// NotYet comes from a signer that is starting up or lacks the parent block.
	NotYet
	// Passed comes from a signer that already holds a seal for the height.
	Passed
	// Invalid means that the block or a proof is wrong.
	Invalid
)

// A Reply answers the request with the same height, step and round.
type Reply struct {
	Height  uint64
	Step    Step
	Round   uint64
	Outcome Outcome
	// Signature is set with Signed.
	Signature trust.Signature
	// Standing comes with Conflict and with every status.
	Standing *Standing
	// Reason explains Invalid.
	Reason string
}

// Code implements codec.Value.
func (r *Reply) Code(c *codec.Coder) {
	codec.Uint(c, &r.Height)
	codec.Uint(c, &r.Step)
	codec.Uint(c, &r.Round)
	codec.Uint(c, &r.Outcome)
	r.Signature.Code(c)
	codec.Optional(c, &r.Standing)
	c.String(&r.Reason, MaxReason)
}

// An Opening proves that a round has begun. Round 0 needs no votes.
type Opening struct {
	// Votes are a quorum of statuses from the round before or, if Prepared is
	// set, a quorum of prepares for that block in this round.
	trust.Certificate
	Prepared *trust.Hash
}

// Code implements codec.Value.
func (o *Opening) Code(c *codec.Coder) {
	o.Certificate.Code(c)
	codec.Optional(c, &o.Prepared)
}

// A Lock is a block with a quorum of prepares.
type Lock struct {
	Block    trust.Block
	Prepares trust.Certificate
}

// Code implements codec.Value.
func (l *Lock) Code(c *codec.Coder) {
	l.Block.Code(c)
	l.Prepares.Code(c)
}

// A Standing is a round and a lock at one height, each with its proof.
type Standing struct {
	Opening Opening
	Lock    *Lock
}

// Code implements codec.Value.
func (s *Standing) Code(c *codec.Coder) {
	s.Opening.Code(c)
	codec.Optional(c, &s.Lock)
}
