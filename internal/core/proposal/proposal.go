// Package proposal is something that needs several signers' approval, in the form in which it travels
// between them: a change of authority, or the revocation, suspension, resumption, reinstatement or amendment of machines.
//
// A proposal is a list of parts, each with one trust.Action. An approval is one signature of the trust.Mandate that
// covers them all, and counts only in the epoch that the mandate names. Once there are enough, each part is an update.
//
// A proposal proves its own context. It carries the checkpoints from the genesis to the authority that must approve it,
// and the signed names of the machines it concerns. So a signer with no network and no log can verify it and
// read what it would do, though it takes names only from the proof in Names.
// The description is always computed from the signed bytes.
package proposal

import (
	"fmt"
	"slices"

	"meshlock/internal/core/armor"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

const (
	label = "PROPOSAL"
	// MaxMachines is the most that one proposal may name.
	MaxMachines = 50 * trust.MaxItems
	maxEpochs   = 1 << 16
	// format follows the kinds of proposal that 0.9.1 had.
	format uint8 = 6
)

// A Proposal is one thing to approve, and the approvals so far.
type Proposal struct {
	// Proof leads from the genesis to the opening of the proposal's epoch, or for a recovery, to the head that the log is to go on from.
	Proof []trust.Checkpoint
	// Nonce is the lowest with which nobody has cancelled these parts. So one command makes the same proposal on every signer.
	Nonce uint64
	// Parts are in the order in which they are to be sealed. A change comes last.
	Parts []Part
	// Reason is the text of the parts' motive, or nil.
	Reason    *trust.Reason
	Approvals []Approval

	// outdated is what a proposal of 0.9.1 had beside a change.
	outdated *outdated
}

// An Approval is one signer's consent to a whole proposal.
type Approval struct {
	Signer trust.SignerID
	// Signatures has one for each of the proposal's Statements.
	Signatures []trust.Signature
}

// Code implements codec.Value.
func (a *Approval) Code(c *codec.Coder) {
	codec.Uint(c, &a.Signer)
	codec.List(c, &a.Signatures, 1+trust.MaxActions)
}

// New starts a proposal for the epoch of a head.
func New(head *trust.Trail) *Proposal { return &Proposal{Proof: slices.Clip(head.ShortProof())} }

// NewRecovery returns the proposal to continue the log from a head.
func NewRecovery(from *trust.Trail) *Proposal {
	p := New(from)
	if p.Parts = []Part{{Action: trust.NewRecovery(from)}}; from.Header != from.Opened().Header {
		p.Proof = append(p.Proof, from.Checkpoint)
	}
	return p
}

// Code implements codec.Value. A proposal for a network that has yet to switch keeps the format of 0.9.1.
func (p *Proposal) Code(c *codec.Coder) {
	first := format
	if !c.Decoding() && len(p.Proof) > 0 && !p.mandated() {
		first = p.oldKind()
	}
	codec.Uint(c, &first)
	codec.List(c, &p.Proof, maxEpochs)
	if len(p.Proof) == 0 || p.mandated() != (first == format) {
		c.Reject("not a proposal")
		return
	}
	if first == format {
		codec.Uint(c, &p.Nonce)
		codec.List(c, &p.Parts, trust.MaxActions)
		codec.Optional(c, &p.Reason)
	} else {
		p.codeOld(c, first)
	}
	codec.List(c, &p.Approvals, trust.MaxActiveSigners)
	if len(p.Parts) == 0 && p.outdated == nil {
		c.Reject("a proposal of nothing")
	}
}

// Text returns the proposal as it is kept in a file.
func (p *Proposal) Text() string { return string(armor.Encode(label, p)) }

// MarshalText returns Text.
func (p *Proposal) MarshalText() ([]byte, error) { return []byte(p.Text()), nil }

// UnmarshalText reads a proposal's file. It verifies nothing.
func (p *Proposal) UnmarshalText(text []byte) error { return armor.Decode(text, label, p) }

// Network returns the network that the proposal claims to be for.
func (p *Proposal) Network() trust.Hash { return p.Proof[0].Header.Hash() }

// Summary returns the state in which the proposal was made.
func (p *Proposal) Summary() *trust.Summary { return &p.Proof[len(p.Proof)-1].Summary }

// Authority returns the authority whose signers are to approve.
func (p *Proposal) Authority() *trust.Authority { return &p.Summary().Authority }

// Opening returns the checkpoint that opened the proposal's epoch.
func (p *Proposal) Opening() *trust.Checkpoint {
	epoch := p.Authority().Epoch
	return &p.Proof[slices.IndexFunc(p.Proof, func(k trust.Checkpoint) bool { return k.Summary.Authority.Epoch == epoch })]
}

// mandated reports whether approvals sign a mandate, as they do from version 4 of the rules on.
func (p *Proposal) mandated() bool { return len(p.Proof) == 0 || p.Authority().HasTickets() }

// Change returns the proposal's change of authority, or nil.
func (p *Proposal) Change() *trust.Change {
	if len(p.Parts) == 0 {
		return nil
	}
	change, _ := p.Parts[len(p.Parts)-1].Action.(*trust.Change)
	return change
}

// Recovers reports whether the proposal is for a recovery.
func (p *Proposal) Recovers() bool { return p.Change() != nil && p.Change().Recovery != nil }

// EndsWait reports whether the proposal has signers that have just started go on without hearing
// the machines. A recovery does, and so does a change that changes nothing, which has no other use.
func (p *Proposal) EndsWait() bool {
	return p.Recovers() || p.Change() != nil && ChangesNothing(p.Authority(), p.Change())
}

func (p *Proposal) warrants() []trust.Warrant {
	actions := make([]trust.Action, len(p.Parts))
	for i, part := range p.Parts {
		actions[i] = part.Action
	}
	warrants, err := trust.NewWarrants(p.Opening(), p.Nonce, actions...)
	if err != nil {
		panic(fmt.Sprintf("proposal: %v", err)) // neither the decoder nor Add makes such a proposal
	}
	return warrants
}

// Digest names what is approved, whoever has approved it so far. A trust.Cancel names a proposal by it.
func (p *Proposal) Digest() trust.Hash {
	if !p.mandated() {
		return p.oldDigest()
	}
	return p.warrants()[0].Hash()
}

// ID is the short form of the Digest.
func (p *Proposal) ID() string { return p.Digest().String()[:16] }

// Statements returns what an approver signs: the mandate, and then the old forms that the network still needs.
func (p *Proposal) Statements() (statements []trust.Statement) {
	network := p.Network()
	if p.mandated() {
		statements = append(statements, p.warrants()[0].Statement(network))
	}
	for i := range p.Parts {
		if old := p.oldForm(i); old != nil {
			statements = append(statements, old.Statement(network))
		}
	}
	return statements
}

// Missing returns how many more signers must approve.
func (p *Proposal) Missing() int { return max(0, p.Authority().Approvals()-len(p.Approvals)) }

// Approve adds a signer's approval. Verify the proposal and show it first.
func (p *Proposal) Approve(signingKey trust.PrivateKey) error {
	id, known := p.Authority().Find(signingKey.Public())
	if signer := p.Authority().Active(id); !known || signer == nil || signer.SigningKey != signingKey.Public() {
		return trust.ErrNotSigner
	}
	approval := Approval{Signer: id}
	for _, statement := range p.Statements() {
		approval.Signatures = append(approval.Signatures, signingKey.Sign(statement))
	}
	p.add(approval)
	return nil
}

// Merge takes the approvals of another verified copy of the same proposal, and its reason.
func (p *Proposal) Merge(other *Proposal) error {
	if !slices.EqualFunc(p.Statements(), other.Statements(), slices.Equal) {
		return fmt.Errorf("proposals %s and %s are different", p.ID(), other.ID())
	}
	for _, approval := range other.Approvals {
		p.add(approval)
	}
	if p.Reason == nil {
		p.Reason = other.Reason
	}
	return nil
}

func (p *Proposal) add(approval Approval) {
	at, known := slices.BinarySearchFunc(p.Approvals, approval, func(a, b Approval) int { return int(a.Signer) - int(b.Signer) })
	if !known {
		p.Approvals = slices.Insert(slices.Clip(p.Approvals), at, approval)
	}
}

// votes returns the approvals of one of the Statements.
func (p *Proposal) votes(statement int) []trust.Vote {
	votes := make([]trust.Vote, len(p.Approvals))
	for i, a := range p.Approvals {
		votes[i] = trust.Vote{Signer: a.Signer, Signature: a.Signatures[statement]}
	}
	return votes
}

// Updates returns what seals each part of a proposal that has enough approvals.
func (p *Proposal) Updates() []trust.Update {
	if !p.mandated() {
		return []trust.Update{{Kind: trust.KindChange, Change: p.Change(), Approvals: p.votes(0)}}
	}
	updates, approvals := make([]trust.Update, len(p.Parts)), p.votes(0)
	for i, w := range p.warrants() {
		updates[i] = trust.NewApproved(w, p.Parts[i].Action, approvals)
		if updates[i].Motive().Reason != (trust.Hash{}) {
			updates[i].Reason = p.Reason
		}
	}
	return updates
}

// Denials returns what nodes enforce of a proposal that has enough approvals, before it is sealed.
func (p *Proposal) Denials() (denials []trust.Denial) {
	statement := 0
	if p.mandated() {
		statement++
	}
	for i, u := range p.Updates() {
		twin := p.oldForm(i)
		if twin != nil {
			twin.Approvals = p.votes(statement)
			statement++
		}
		switch d := u.AsDenial(p.Authority()).(type) {
		case *trust.Order:
			d.Twin, denials = twin, append(denials, d)
		case *trust.Removal:
			d.Twin, denials = twin, append(denials, d)
		default:
			if twin != nil && u.Change.RemovesStolen(p.Authority()) {
				denials = append(denials, twin)
			}
		}
	}
	return denials
}
