// Package stamp ties heights of the log to times, on the word of several signers.
//
// A block carries a date, but the coordinator writes it and nobody can check it. So each signer signs stamps of its own.
// A stamp says: "when my clock read Time, Head was my head, and I had cast no vote that could seal a later block."
// No block's validity depends on a stamp.
//
// Stamps bound the height that the log had at a time from both sides:
//
//   - If more signers than may lie held a block by that time, the block was sealed by then.
//   - If a quorum had still not voted above a head at that time or later, no later block was sealed by then,
//     because every seal shares a truthful signer with that quorum.
//
// A signer with a wrong clock counts as one that lies. Stamps that are missing, or that contradict each other,
// move the two bounds apart, and never past the truth.
package stamp

import (
	"cmp"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A Stamp is one signer's head at one reading of its clock.
type Stamp struct {
	Signer trust.SignerID
	Head   trust.Head
	// Time is in Unix milliseconds.
	Time uint64
	// Signature is by the signer's sealing key.
	Signature trust.Signature
}

// Code implements codec.Value.
func (s *Stamp) Code(c *codec.Coder) {
	s.codeSigned(c)
	s.Signature.Code(c)
}

func (s *Stamp) codeSigned(c *codec.Coder) {
	codec.Uint(c, &s.Signer)
	s.Head.Code(c)
	codec.Uint(c, &s.Time)
}

// Statement is what the signer signs.
func (s *Stamp) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("stamp", network, codec.Func(s.codeSigned))
}

// Genuine reports whether one of a log's signers, current or removed, signed the stamp.
func (s *Stamp) Genuine(v *trust.Verifier, log *trust.Trail) bool {
	signers := log.Authority().Signers
	return int(s.Signer) < len(signers) && v.Verify(signers[s.Signer].SealingKey, s.Statement(log.Network), s.Signature)
}

// Compare orders stamps by height, and then by time.
func Compare(a, b Stamp) int {
	return cmp.Or(cmp.Compare(a.Head.Height, b.Head.Height), cmp.Compare(a.Time, b.Time))
}

// MaxList is the most stamps in one List.
const MaxList = 4096

// A List is some stamps, as they are sent or exported.
type List []Stamp

// Code implements codec.Value.
func (l *List) Code(c *codec.Coder) { codec.List(c, (*[]Stamp)(l), MaxList) }
