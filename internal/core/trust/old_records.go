package trust

import "meshlock/internal/core/codec"

// Only blocks of version 3 of the rules hold these records.

// A Discard takes back one approval of its signer's, for good.
type Discard struct {
	// Statement is the Hash of what was approved, and Approval that of the signature.
	Statement, Approval Hash
}

// NewDiscard returns the record that takes back one signature of a statement.
func NewDiscard(s Statement, approval Signature) *Discard {
	return &Discard{s.Hash(), HashOf("approval", &approval)}
}

// Kind implements Record.
func (*Discard) Kind() Kind { return KindDiscard }

// Code implements codec.Value.
func (d *Discard) Code(c *codec.Coder) {
	d.Statement.Code(c)
	d.Approval.Code(c)
}

// A Note says why, and for whom, its signer had machines revoked. It stands apart from the
// revocation because any server may seal that, from a denial whose format has no room for a note.
type Note struct {
	Machines      []Target
	Reason, Actor string
	// Permit is the key of the permit that asked, or zero.
	Permit PublicKey
}

// Kind implements Record.
func (*Note) Kind() Kind { return KindNote }

// Code implements codec.Value.
func (n *Note) Code(c *codec.Coder) {
	codec.List(c, &n.Machines, MaxItems)
	c.String(&n.Reason, MaxReason)
	c.String(&n.Actor, MaxActor)
	n.Permit.Code(c)
}
