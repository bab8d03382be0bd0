// Package keys is the only part of a signer that holds its two private keys.
//
// The [Signing] key speaks for the signer's operator: it admits machines, revokes them and approves proposals.
// The [Sealing] key speaks for the running server: it votes on blocks and says what the server has seen.
//
// Each method signs one kind of statement for one network, so the methods list all that a signer can be made to say.
// They decide nothing. The part that decides is handed only the methods that it needs, and no method returns a key.
package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Signing is a signer's signing key, with which it admits, revokes and approves.
type Signing struct {
	key     trust.PrivateKey
	network trust.Hash
}

// NewSigning takes charge of a signing key for one network.
func NewSigning(key trust.PrivateKey, network trust.Hash) *Signing { return &Signing{key, network} }

// Vouch signs for a machine that is to be admitted, or to be let back in after a cut-off.
func (k *Signing) Vouch(machine *trust.Subject) trust.Signature {
	return k.key.Sign(machine.VouchStatement(k.network))
}

// Ended tells an applicant that a machine with its identity was admitted and has gone.
func (k *Signing) Ended(identity trust.PublicKey) trust.Signature {
	return k.key.Sign(wire.EndedStatement(k.network, identity))
}

// Grant makes a token with a new key, unless it is given an origin. The same origin gives the same key until the log is recovered.
func (k *Signing) Grant(head *trust.State, terms trust.Grant, origin []byte, entropy io.Reader) *trust.Token {
	if origin == nil {
		return head.NewToken(k.key, trust.GenerateKey(entropy).Seed(), terms)
	}
	secret, recovered := k.key.Seed(), head.Summary.Recovered()
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(trust.NewStatement("token seed", k.network, codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &recovered)
		c.Fixed(origin)
	})))
	return head.NewToken(k.key, [32]byte(mac.Sum(nil)), terms)
}

// Deny signs the denial of a machine on the signer's own budget.
func (k *Signing) Deny(held *denial.Set, id trust.SignerID, machine trust.Target, epoch uint32, now time.Time) *trust.Denial {
	return held.Issue(id, k.key, machine, epoch, now.UnixMilli())
}

// Approve signs one statement of a proposal. Each approval that was taken back raises the generation by one.
func (k *Signing) Approve(statement trust.Statement, generation uint32) trust.Signature {
	return k.key.Approve(statement, generation)
}

// HandOver signs that this signer adopts the vouches of a removed signer.
func (k *Signing) HandOver(h *trust.HandOver, removed trust.PublicKey) trust.Signature {
	return k.key.Sign(h.Statement(k.network, removed))
}

// Number gives an update its place in one of the signer's sequences, and signs it.
func (k *Signing) Number(u *trust.Update, id trust.SignerID, after trust.Position) {
	u.Sign(k.network, id, after, k.key)
}
