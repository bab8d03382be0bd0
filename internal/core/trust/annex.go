package trust

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
)

// An Annex is what a block says about the log's branches. It follows the entries in the
// body, and is left out if it is empty. Only blocks under version 3 of the rules have one.
type Annex struct {
	// Starts are in the order of their signers. They begin a run if they weigh more than the tolerance:
	// fewer signers cannot fork the log by losing their votes, and a thief cannot fill the list of runs.
	Starts []Start
	// Supersedes is what version 3 of the rules had in place of a Heal.
	Supersedes *Supersession
}

// Code implements codec.Value.
func (a *Annex) Code(c *codec.Coder) {
	codec.List(c, &a.Starts, MaxActiveSigners)
	codec.Optional(c, &a.Supersedes)
}

// Empty reports whether the annex says nothing.
func (a *Annex) Empty() bool { return len(a.Starts) == 0 && a.Supersedes == nil }

// Carries reports whether the annex has a signer's start with a nonce.
func (a *Annex) Carries(signer SignerID, nonce lineage.Nonce) bool {
	return slices.ContainsFunc(a.Starts, func(s Start) bool { return s.Signer == signer && s.Nonce == nonce })
}

// A Start is a signer's word that it has started or woken, and so may have forgotten votes.
type Start struct {
	Nonce lineage.Nonce
	// Vote signs the StartStatement with the sealing key.
	Vote
}

// Code implements codec.Value.
func (s *Start) Code(c *codec.Coder) {
	c.Fixed(s.Nonce[:])
	s.Vote.Code(c)
}

// StartStatement names the run that the log is in, so that old starts cannot begin run after run.
func StartStatement(network Hash, run lineage.ID, nonce lineage.Nonce) Statement {
	return NewStatement("start", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(run[:])
		c.Fixed(nonce[:])
	}))
}

// A Supersession is a quorum's word that the log has every revocation, departure and
// change of authority of some stretches of another branch.
type Supersession struct {
	Stretches []lineage.Stretch
	// NextAddress is that of the other branch. The log skips the mesh addresses that were given out there.
	NextAddress uint32
	// Votes sign the Statement with sealing keys.
	Votes []Vote
}

func (s *Supersession) codeSigned(c *codec.Coder) {
	codec.List(c, &s.Stretches, lineage.MaxRuns)
	codec.Uint(c, &s.NextAddress)
}

// Code implements codec.Value.
func (s *Supersession) Code(c *codec.Coder) {
	s.codeSigned(c)
	CodeVotes(c, &s.Votes)
}

// Statement names the run of the block that carries it. The word is true of that branch, and perhaps of no other.
// So it is void in a block that begins a run, whose signers may have been restored to before the revocations that it promises.
func (s *Supersession) Statement(network Hash, run lineage.ID) Statement {
	return NewStatement("supersede", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(run[:])
		s.codeSigned(c)
	}))
}

// A body is what a block's Body encodes.
type body struct {
	entries []Entry
	annex   Annex
}

func (b *body) Code(c *codec.Coder) {
	codec.List(c, &b.entries, maxEntries)
	if c.AtEnd() || !c.Decoding() && b.annex.Empty() {
		return
	}
	b.annex.Code(c)
	if b.annex.Empty() {
		c.Reject("an empty annex is left out")
	}
}

// open checks the body against the header and decodes it.
func (b *Block) open() (body, error) {
	if !b.Intact() {
		return body{}, ErrMalformed.with("the body of block %d does not match its header", b.Header.Height)
	}
	var decoded body
	if err := codec.Decode(b.Body, &decoded); err != nil {
		return body{}, ErrMalformed.with("block %d: %v", b.Header.Height, err)
	}
	return decoded, nil
}

// Entries checks the body against the header and decodes its entries.
func (b *Block) Entries() ([]Entry, error) {
	decoded, err := b.open()
	return decoded.entries, err
}

// Annex checks the body against the header and decodes its annex.
func (b *Block) Annex() (Annex, error) {
	decoded, err := b.open()
	return decoded.annex, err
}

// annex applies the annex of the block that follows parent. It comes before the block's entries.
func (r *run) annex(a *Annex, parent Hash) error {
	if a.Empty() {
		return nil
	}
	authority, before := &r.summary.Authority, r.summary.Extension.Lineage
	if !authority.HasRecords() {
		return ErrUnknownRule
	}
	after, pending, weight := before, r.pending, 0
	var nonces []lineage.Nonce
	for i, start := range a.Starts {
		signer := authority.Active(start.Signer)
		if signer == nil {
			return ErrNotSigner
		} else if i > 0 && start.Signer <= a.Starts[i-1].Signer {
			return ErrMalformed
		}
		pending = append(pending, bySigner(signer.SealingKey, StartStatement(r.network, before.Current(), start.Nonce), start.Signature))
		nonces, weight = append(nonces, start.Nonce), weight+int(signer.Votes)
	}
	if weight > authority.Tolerance() {
		after = after.Begin(r.height, parent, nonces)
		r.noteHostBeforeRun()
	}
	if s := a.Supersedes; s != nil {
		if authority.HasTickets() {
			return ErrOldForm
		}
		var err error
		if pending, err = authority.quorum(pending, s.Statement(r.network, after.Current()), s.Votes); err != nil {
			return err
		}
		after = after.Supersede(s.Stretches)
		r.summary.Extension.NextAddress = max(r.summary.Extension.NextAddress, s.NextAddress)
	}
	r.summary.Extension.Lineage, r.pending = after, pending
	return nil
}

// SetAnnex gives the block its annex. It must come before any update. After an error the builder is of no further use.
func (b *Builder) SetAnnex(a Annex) error {
	if len(b.entries) > 0 || !b.annex.Empty() {
		return ErrBlockFull
	}
	if err := b.run.annex(&a, b.parent.hash); err != nil {
		return err
	}
	if b.verifier != nil {
		if !b.verifier.all(b.run.pending) {
			return ErrBadSignature
		}
		b.run.pending = nil
	}
	if b.annex = a; !a.Empty() {
		b.size += len(codec.Encode(&a))
	}
	return nil
}
