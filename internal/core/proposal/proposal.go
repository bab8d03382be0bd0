// Package proposal is something that needs several signers' approval, in the
// form in which it travels between them: an authority change, a revocation
// beyond one signer's budget, or the release of a signer's unsealed revocations.
//
// A proposal proves its own context. It carries the checkpoints from the
// genesis to the authority that must approve it, and the signed names of the
// machines it concerns. So a signer with no network and no log can verify it and
// read what it would do, though it takes names only from the proof in Names.
// The description is always computed from the signed bytes; a proposal has no text of its author's.
package proposal

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/armor"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

const (
	label       = "PROPOSAL"
	maxMachines = 50 * trust.MaxItems
	maxEpochs   = 1 << 16
)

// Kind says what a proposal is for.
type Kind uint8

// The kinds of proposal.
const (
	KindChange Kind = iota + 1
	KindRevoke
	// KindRelease comes after the two kinds of pardon that 0.5.0 had.
	KindRelease Kind = 5
)

// A Proposal is one thing to approve, and the approvals so far.
type Proposal struct {
	Kind Kind
	// Proof leads from the genesis to the head at which it was made.
	Proof  []trust.Checkpoint
	Change *trust.Change
	// Machines are those that a change vouches for again, and then those that are revoked.
	Machines []trust.Credential
	// Release is all of a KindRelease. A change that removes a signer may have one too.
	Release   *trust.Release
	Approvals []Approval
}

// An Approval is one signer's signature of each of a proposal's Statements.
type Approval struct {
	Signer     trust.SignerID
	Signatures []trust.Signature
}

// Code implements codec.Value.
func (a *Approval) Code(c *codec.Coder) {
	codec.Uint(c, &a.Signer)
	codec.List(c, &a.Signatures, trust.MaxItems)
}

// Code implements codec.Value.
func (p *Proposal) Code(c *codec.Coder) {
	codec.Uint(c, &p.Kind)
	if p.Kind != KindChange && p.Kind != KindRevoke && p.Kind != KindRelease {
		c.Reject("not a kind of proposal that this version knows; there are no pardons any more")
	}
	codec.List(c, &p.Proof, maxEpochs)
	trust.CodeChange(c, &p.Change)
	codec.List(c, &p.Machines, maxMachines)
	codec.Optional(c, &p.Release)
	codec.List(c, &p.Approvals, trust.MaxActiveSigners)
	if p.Kind != KindChange && (p.Kind == KindRelease) != (p.Release != nil) || len(p.Proof) == 0 || (p.Kind == KindChange) != (p.Change != nil) || len(p.Machines) < p.kept() {
		c.Reject("not a proposal")
	}
}

func (p *Proposal) kept() int {
	if p.Change == nil {
		return 0
	}
	return len(p.Change.Revouches)
}

// Revoked returns the machines that the proposal revokes. A change revokes them first.
func (p *Proposal) Revoked() []trust.Credential { return p.Machines[min(p.kept(), len(p.Machines)):] }

// Text returns the proposal as it is kept in a file.
func (p *Proposal) Text() string { return string(armor.Encode(label, p)) }

// MarshalText returns Text.
func (p *Proposal) MarshalText() ([]byte, error) { return []byte(p.Text()), nil }

// UnmarshalText reads a proposal's file. It verifies nothing.
func (p *Proposal) UnmarshalText(text []byte) error { return armor.Decode(text, label, p) }

// Network returns the network that the proposal claims to be for.
func (p *Proposal) Network() trust.Hash { return p.Proof[0].Header.Hash() }

// Authority returns the authority whose signers are to approve.
func (p *Proposal) Authority() *trust.Authority { return &p.Proof[len(p.Proof)-1].Summary.Authority }

// Recovers reports whether the proposal is for a recovery. Its Proof then ends at the
// head that the log is to go on from, which signers may have yet to reach.
func (p *Proposal) Recovers() bool { return p.Change != nil && p.Change.Recovery != nil }

// EndsWait reports whether the proposal has signers that have just started go on without hearing
// the machines. A recovery does, and so does a change that changes nothing, which has no other use.
func (p *Proposal) EndsWait() bool {
	return p.Recovers() || p.Change != nil && ChangesNothing(p.Authority(), p.Change)
}

// ID names what is approved, whoever has approved it so far.
func (p *Proposal) ID() string { return p.hash("proposal").String()[:16] }

// Digest covers all that is signed. The ID is only a short form.
func (p *Proposal) Digest() trust.Hash { return p.hash("held proposal") }

func (p *Proposal) hash(purpose string) trust.Hash {
	return trust.HashOf(purpose, codec.Func(func(c *codec.Coder) {
		for _, statement := range p.Statements() {
			c.Fixed(statement)
		}
	}))
}

// Targets returns the revoked machines in the batches in which they are approved and submitted.
func (p *Proposal) Targets() [][]trust.Target {
	revoked := p.Revoked()
	targets := make([]trust.Target, len(revoked))
	for i := range revoked {
		targets[i] = revoked[i].Target()
	}
	return slices.Collect(slices.Chunk(targets, trust.MaxItems))
}

// Statements returns what an approver signs: any change, each batch of Targets, and any release.
func (p *Proposal) Statements() (statements []trust.Statement) {
	network := p.Network()
	if p.Kind == KindChange {
		statements = append(statements, p.Change.Statement(network))
	}
	for _, batch := range p.Targets() {
		statements = append(statements, trust.RevokeStatement(network, batch))
	}
	if p.Release != nil {
		statements = append(statements, p.Release.Statement(network))
	}
	return statements
}

// ReleaseDenial returns the denial of the proposal's release, or nil if it has none.
func (p *Proposal) ReleaseDenial() *trust.OldDenial {
	if p.Release == nil {
		return nil
	}
	return trust.NewReleaseDenial(*p.Release, p.Votes(len(p.Statements())-1))
}

// Revocations returns the denial of each batch of Targets.
func (p *Proposal) Revocations() (denials []*trust.OldDenial) {
	first := 0
	if p.Kind == KindChange {
		first = 1
	}
	for i, batch := range p.Targets() {
		denials = append(denials, &trust.OldDenial{Kind: trust.DenyApproved, Targets: batch, Approvals: p.Votes(first + i)})
	}
	return denials
}

// Votes returns the approvals of one of the Statements.
func (p *Proposal) Votes(statement int) []trust.Vote {
	votes := make([]trust.Vote, len(p.Approvals))
	for i, a := range p.Approvals {
		votes[i] = trust.Vote{Signer: a.Signer, Signature: a.Signatures[statement]}
	}
	return votes
}

// Missing returns how many more signers must approve.
func (p *Proposal) Missing() int { return max(0, p.Authority().Approvals()-len(p.Approvals)) }

// Approve adds a signer's approval. Verify the proposal and show it first.
func (p *Proposal) Approve(signingKey trust.PrivateKey) error {
	return p.ApproveWith(signingKey.Public(), p.Sign(signingKey, 0))
}

// Sign returns one generation of a key's approval. Two proposals may have a statement in common, but get no signature
// in common, so the discard of one spares the other.
func (p *Proposal) Sign(signingKey trust.PrivateKey, generation uint32) (signatures []trust.Signature) {
	statements := p.Statements()
	if len(statements) == 1 {
		return []trust.Signature{signingKey.Approve(statements[0], generation)}
	}
	whole := p.Digest()
	for _, statement := range statements {
		signatures = append(signatures, signingKey.ApprovePart(statement, whole, generation))
	}
	return signatures
}

// ApproveWith is Approve for a signer that has chosen a generation.
func (p *Proposal) ApproveWith(signingKey trust.PublicKey, signatures []trust.Signature) error {
	id, known := p.Authority().Find(signingKey)
	if signer := p.Authority().Active(id); !known || signer == nil || signer.SigningKey != signingKey {
		return trust.ErrNotSigner
	}
	p.add(Approval{id, signatures})
	return nil
}

// Merge takes the approvals of another verified copy of the same proposal.
func (p *Proposal) Merge(other *Proposal) error {
	if other.ID() != p.ID() {
		return fmt.Errorf("proposals %s and %s are different", p.ID(), other.ID())
	}
	for _, approval := range other.Approvals {
		if p.Authority().Active(approval.Signer) != nil {
			p.add(approval)
		}
	}
	return nil
}

func (p *Proposal) add(approval Approval) {
	at, known := slices.BinarySearchFunc(p.Approvals, approval, func(a, b Approval) int { return int(a.Signer) - int(b.Signer) })
	if !known {
		p.Approvals = slices.Insert(p.Approvals, at, approval)
	}
}

// Verify checks everything that Describe will say, from the network's name alone.
func (p *Proposal) Verify(v *trust.Verifier, network trust.Hash) error {
	genesis, err := trust.Begin(network, p.Proof[0], nil)
	if err != nil {
		return fmt.Errorf("the proposal %w", err)
	}
	trail, err := genesis.Follow(v, p.Proof[1:])
	if err != nil {
		return fmt.Errorf("the proposal's history: %w", err)
	}
	if trail.Authority().Hash() != p.Authority().Hash() {
		return fmt.Errorf("the proposal's history: %w", trust.ErrWrongState)
	}
	return p.VerifyContent(v)
}

func (p *Proposal) checkContent() error {
	if p.Release != nil && (int(p.Release.Signer) >= len(p.Authority().Signers) || p.Release.Before == 0 || p.Recovers()) {
		return trust.ErrMalformed
	}
	if p.Kind != KindChange {
		if (len(p.Machines) == 0) != (p.Kind == KindRelease) {
			return trust.ErrMalformed
		}
		return nil
	}
	if from := (trust.Trail{Checkpoint: p.Proof[len(p.Proof)-1]}); p.Recovers() {
		if p.Change.Recovery.From != from.Height() || len(p.Machines) > 0 {
			return trust.ErrMalformed
		}
		return from.CheckRecovery(p.Change)
	}
	next := &p.Change.Authority
	if err := p.Authority().CheckSuccessor(next); err != nil {
		return err
	}
	gone := func(id trust.SignerID) bool { return next.Active(id) == nil }
	named := func(r trust.Revouch, k trust.Credential) bool { return r.Machine == k.Target() && !gone(r.Voucher) }
	if slices.ContainsFunc(p.Change.Refill, gone) || !slices.EqualFunc(p.Change.Revouches, p.Machines[:len(p.Machines)-len(p.Revoked())], named) {
		return trust.ErrMalformed
	}
	return nil
}

// Unnamed stands for a machine whose credential the proposer lacks. It is all that an approver signs of it.
func Unnamed(t trust.Target) *trust.Credential {
	return &trust.Credential{Subject: trust.Subject{Identity: t.Identity}, Slot: t.Slot, Admitted: t.Admitted}
}

// checkNames makes sure that a signer gave each machine the name that is shown.
// That signer may be a stolen one, so Describe says who it was.
func (p *Proposal) checkNames(v *trust.Verifier) error {
	signers, network := p.Authority().Signers, p.Network()
	for i := range p.Machines {
		k := &p.Machines[i]
		if k.StandsIn() && i >= p.kept() || i < p.kept() && *k == *Unnamed(k.Target()) {
			continue // Describe shows only what is signed of it
		}
		if int(k.Voucher) >= len(signers) || !v.Verify(signers[k.Voucher].SigningKey, k.VouchStatement(network), k.Vouch) {
			return fmt.Errorf("the name of machine %s: %w", k.Identity, trust.ErrBadSignature)
		}
		if i < p.kept() && !p.Change.Revouches[i].Verifies(v, network, &p.Change.Authority, k) {
			return fmt.Errorf("the new vouch for machine %s: %w", k.Identity, trust.ErrBadSignature)
		}
	}
	return nil
}

func (p *Proposal) checkApprovals(v *trust.Verifier) error {
	statements := p.Statements()
	for i, approval := range p.Approvals {
		signer := p.Authority().Active(approval.Signer)
		if signer == nil || i > 0 && approval.Signer <= p.Approvals[i-1].Signer || len(approval.Signatures) != len(statements) {
			return errors.New("the proposal holds an approval that is repeated or not a current signer's")
		}
		for j, statement := range statements {
			if !v.Verify(signer.SigningKey, statement, approval.Signatures[j]) {
				return fmt.Errorf("the approval of %s: %w", signer.Name, trust.ErrBadSignature)
			}
		}
	}
	return nil
}
