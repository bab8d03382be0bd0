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

// An Adoption says that its signer also admits machines on the tokens that another signer had recorded up to a height.
// It is the adopter's own act, so a stolen signer's later tokens gain no honest vouch by it.
type Adoption struct {
	Issuer  SignerID
	Through uint64
}

// Kind implements Record.
func (*Adoption) Kind() Kind { return KindAdoption }

// Code implements codec.Value.
func (a *Adoption) Code(c *codec.Coder) {
	codec.Uint(c, &a.Issuer)
	codec.Uint(c, &a.Through)
}

// servedInVersion3 reports whether a signer may act on a logged batch or permit, as its issuer or by an adoption.
// What a stolen signer recorded after its cut-off serves nobody.
func (g *Registry) servedInVersion3(a *Authority, signer SignerID, l *Logged) bool {
	if handOver := a.HandOver(l.Signer); a.Active(signer) == nil || handOver.stolen() && l.Height > handOver.CutOff.Height {
		return false
	}
	for ; g != nil; g = g.under {
		if l.Height <= g.adopted[adopter{signer, l.Signer}] {
			return true
		}
	}
	return signer == l.Signer
}
