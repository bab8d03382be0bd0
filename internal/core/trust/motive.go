package trust

import "meshlock/internal/core/codec"

// A Motive is what a statement about machines signs of why it was made, and for whom. It holds no text,
// because anyone on the path can read a denial's datagram.
type Motive struct {
	// Permit is the key of the permit that asked, or zero.
	Permit PublicKey
	// Reason is the Digest of a Reason, or zero.
	Reason Hash
}

// Code implements codec.Value.
func (m *Motive) Code(c *codec.Coder) {
	codeUnlessZero(c, (*[32]byte)(&m.Permit))
	codeUnlessZero(c, (*[32]byte)(&m.Reason))
}

func codeUnlessZero(c *codec.Coder, value *[32]byte) {
	present := *value != [32]byte{}
	if c.Bool(&present); present {
		if c.Fixed(value[:]); *value == [32]byte{} {
			c.Reject("a zero is left out")
		}
	}
}

// A Reason is the text of a Motive. Its digest proves it, so it can be missing and never wrong. It is sealed beside
// the statement that signs it, or if the leader lacked it then, later as a Record.
type Reason struct {
	// Salt is random, so that nobody can guess the text from the digest.
	Salt        [16]byte
	Text, Actor string
}

// Kind implements Record.
func (*Reason) Kind() Kind { return KindReason }

// Code implements codec.Value.
func (r *Reason) Code(c *codec.Coder) {
	c.Fixed(r.Salt[:])
	c.String(&r.Text, MaxReason)
	c.String(&r.Actor, MaxActor)
}

// Digest returns what a Motive holds of a reason, which may be nil.
func (r *Reason) Digest() Hash {
	if r == nil {
		return Hash{}
	}
	return HashOf("reason", r)
}

// Motive returns what the update signs of why it was made. It is zero for the kinds that have none.
func (u *Update) Motive() Motive {
	switch u.Kind {
	case KindHold:
		return u.Hold.Motive
	case KindOrder:
		return u.Revocation.Motive
	case KindResume, KindResumption:
		return u.Resumption.Motive
	case KindReinstate:
		return u.Reinstatement.Motive
	case KindAmend, KindAmendment:
		return u.Amendment.Motive
	default:
		return Motive{}
	}
}

func (k Kind) hasMotive() bool {
	return k >= KindHold && k <= KindReinstate || k == KindAmend || k == KindAmendment
}

// Sought records a request to revoke machines that had already left. It changes nothing. Commands go by it, so that
// a late repeat of that request spares the next holders of their names and addresses.
type Sought struct {
	Machines      []Target
	Reason, Actor string
	// Permit is as in a Motive.
	Permit PublicKey
}

// Kind implements Record.
func (*Sought) Kind() Kind { return KindSought }

// Code implements codec.Value.
func (s *Sought) Code(c *codec.Coder) {
	codec.List(c, &s.Machines, MaxItems)
	c.String(&s.Reason, MaxReason)
	c.String(&s.Actor, MaxActor)
	s.Permit.Code(c)
}
