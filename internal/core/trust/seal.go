package trust

import (
	"slices"

	"meshlock/internal/core/codec"
)

// A Vote is one signer's signature: by its sealing key in a certificate or a
// beacon, and by its signing key in an approval.
type Vote struct {
	Signer    SignerID
	Signature Signature
}

// Code implements codec.Value.
func (v *Vote) Code(c *codec.Coder) {
	codec.Uint(c, &v.Signer)
	v.Signature.Code(c)
}

// CodeVotes codes a list of votes or approvals.
func CodeVotes(c *codec.Coder, votes *[]Vote) { codec.List(c, votes, MaxActiveSigners) }

// A Certificate is a quorum of votes of one phase for one block in one round.
// A certificate of commits is a seal.
type Certificate struct {
	Round uint64
	Votes []Vote
}

// Code implements codec.Value.
func (k *Certificate) Code(c *codec.Coder) {
	codec.Uint(c, &k.Round)
	CodeVotes(c, &k.Votes)
}

// Empty reports whether there is no vote.
func (k *Certificate) Empty() bool { return len(k.Votes) == 0 }

// PrepareStatement is what a signer signs in the first phase.
func PrepareStatement(network Hash, block Head, round uint64) Statement {
	return phaseStatement("prepare", network, block, round)
}

// CommitStatement is what a signer signs in the second phase.
func CommitStatement(network Hash, block Head, round uint64) Statement {
	return phaseStatement("commit", network, block, round)
}

func phaseStatement(phase string, network Hash, block Head, round uint64) Statement {
	return NewStatement(phase, network, codec.Func(func(c *codec.Coder) {
		block.Code(c)
		codec.Uint(c, &round)
	}))
}

// CheckVote verifies one vote by a current signer's sealing key.
func (a *Authority) CheckVote(v *Verifier, s Statement, vote Vote) error {
	signer := a.Active(vote.Signer)
	if signer == nil {
		return ErrNotSigner
	}
	if !v.all([]signed{bySigner(signer.SealingKey, s, vote.Signature)}) {
		return ErrBadSignature
	}
	return nil
}

// CheckQuorum verifies that distinct voting signers, together a quorum, signed
// a statement with their sealing keys. The votes may be in any order.
func (a *Authority) CheckQuorum(v *Verifier, s Statement, votes []Vote) error {
	return v.check(a.quorum(nil, s, votes))
}

// quorum counts the votes and adds their signatures to those to be checked.
func (a *Authority) quorum(pending []signed, s Statement, votes []Vote) ([]signed, error) {
	var seen [MaxSigners]bool
	weight, pending := 0, slices.Grow(pending, len(votes))
	for _, vote := range votes {
		if a.Weight(vote.Signer) == 0 || seen[vote.Signer] {
			return nil, ErrNoQuorum
		}
		seen[vote.Signer] = true
		weight += a.Weight(vote.Signer)
		pending = append(pending, bySigner(a.Signers[vote.Signer].SealingKey, s, vote.Signature))
	}
	if weight < a.Quorum() {
		return nil, ErrNoQuorum
	}
	return pending, nil
}

func (a *Authority) approved(pending []signed, s Statement, approvals []Vote) (_ []signed, enough bool) {
	seen := map[SignerID]bool{}
	for _, approval := range approvals {
		if signer := a.Active(approval.Signer); signer != nil {
			seen[approval.Signer] = true
			pending = append(pending, bySigner(signer.SigningKey, s, approval.Signature))
		}
	}
	return pending, len(seen) >= a.Approvals()
}

// A Beacon is a quorum's word that a head was still the newest at a time, in
// Unix milliseconds. It only tells a machine that it is not stale.
type Beacon struct {
	Head  Head
	Time  uint64
	Votes []Vote
}

func (b *Beacon) codeSigned(c *codec.Coder) {
	b.Head.Code(c)
	codec.Uint(c, &b.Time)
}

// Code implements codec.Value.
func (b *Beacon) Code(c *codec.Coder) {
	b.codeSigned(c)
	CodeVotes(c, &b.Votes)
}

// Statement is what each sealing key signs.
func (b *Beacon) Statement(network Hash) Statement {
	return NewStatement("beacon", network, codec.Func(b.codeSigned))
}
