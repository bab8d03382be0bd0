package trust

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A Builder makes the block that follows a state. It applies every rule, those
// of the directory too, and changes neither the state nor the directory.
type Builder struct {
	parent    *State
	run       *run
	directory *Directory
	// verifier is nil if signatures are left pending for the caller.
	verifier *Verifier
	// recall is set in a leader's, and claimed in a voter's: the outcomes that the block gives the update being added.
	recall  func(name string) roster.Tags
	claimed []Outcome
	entries []Entry
	annex   Annex
	size    int
}

// NewBuilder starts a block on a state and that state's directory. With a nil
// verifier it takes signatures on trust, which is only for the author of all
// the updates.
func NewBuilder(parent *State, directory *Directory, v *Verifier) *Builder {
	b := &Builder{parent: parent, run: parent.run(), directory: directory.layer(), verifier: v}
	b.run.begin(parent.hash)
	return b
}

// Len returns the number of updates added.
func (b *Builder) Len() int { return len(b.entries) }

// Meant is the directory's Meant after the updates so far.
func (b *Builder) Meant(t Target) *Credential { return b.directory.Meant(t) }

// Add puts an update in the block and returns the outcome of each item. An
// update of a signer's sequence goes in even if all its items are refused,
// because that uses up its number.
//
// After an error the block is as before. ErrBlockFull and ErrNumberEarly mean
// that the update may fit a later block. An authority change fills its block.
// A recovery stands alone, and nothing else fits a directory that awaits one.
func (b *Builder) Add(u *Update) ([]Outcome, error) {
	size := len(codec.Encode(u)) + (u.Items()+1)*b.parent.Settings().maxOutcomeBytes()
	switch {
	case size > MaxBody:
		return nil, ErrMalformed
	case b.size+size > MaxBody || len(b.entries) == maxEntries || b.run.authority != b.parent.authority:
		return nil, ErrBlockFull
	case u.Recovers() && len(b.entries) > 0, !u.Recovers() && b.directory.awaitsRecovery:
		return nil, ErrBlockFull
	}
	before := len(b.run.pending)
	outcomes, err := b.add(u)
	if err != nil || b.verifier != nil {
		b.run.pending = b.run.pending[:before]
	}
	if err != nil {
		return nil, err
	}
	b.entries, b.size = append(b.entries, Entry{*u, outcomes}), b.size+size
	return outcomes, nil
}

func (b *Builder) add(u *Update) ([]Outcome, error) {
	if err := b.run.authorize(u); err != nil {
		return nil, err
	}
	if err := b.authorizeItems(u); err != nil {
		return nil, err
	}
	if b.verifier != nil && !b.verifier.all(b.run.pending) {
		return nil, ErrBadSignature
	}
	// An update that uses up no number or ticket, and changes nothing if its items are refused, stays out of the block then.
	optional := u.byMachine() || u.Kind == KindRestore || u.Kind == KindReclaim || u.Kind == KindBind || u.Kind == KindEnd || u.Warrant != nil && u.Kind != KindChange
	b.run.open(u)
	outcomes := make([]Outcome, u.Items())
	for item := range outcomes {
		outcomes[item] = b.decide(u, item)
	}
	b.run.close(u)
	if optional && !slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Refusal == 0 }) {
		return nil, outcomes[0].Refusal
	}
	return outcomes, nil
}

// authorizeItems covers what machines leave to the seal and the gate: the
// signatures inside a batch, discarded approvals, released signers, and that a cut-off is a head of this log.
func (b *Builder) authorizeItems(u *Update) error {
	r, authority := b.run, &b.run.summary.Authority
	for i := range u.Admissions {
		a := &u.Admissions[i]
		r.pending = append(r.pending,
			signed{key: a.Identity, statement: a.statement(r.network, &a.Subject), signature: a.Signature},
			bySigner(authority.Signers[u.Signer].SigningKey, a.VouchStatement(r.network), a.Vouch))
		if a.Backers != 0 { // or a thief could use up another's token, and have its machines blamed on that signer
			r.pending = append(r.pending, signed{key: a.Token, statement: a.joinStatement(r.network), signature: a.Proof})
		}
	}
	if err := b.checkTakenBack(u); err != nil {
		return err
	}
	if u.Kind == KindReinstate {
		for _, m := range u.Reinstatement.Machines {
			if voucher := authority.Active(m.Voucher); voucher != nil {
				r.pending = append(r.pending, bySigner(voucher.SigningKey, m.VouchStatement(r.network), m.Vouch))
			}
		}
	}
	if u.RevokesAlone() && r.summary.budget(u.Signer) > 0 && r.summary.DenialsFrom(u.Signer) > authority.Epoch {
		return ErrDenialEnded
	}
	if u.Kind == KindChange {
		for _, id := range authority.NewHandOvers(&u.Change.Authority) {
			cutOff := u.Change.Authority.Signers[id].HandOver.CutOff
			// Servers differ in which blocks they hold from before a recovery.
			if cutOff.Height > b.parent.Height() || cutOff.Height >= r.summary.Recovered() && !b.directory.sealed(cutOff) {
				return ErrUnknownCutOff
			}
		}
		authority = &u.Change.Authority
	}
	for _, item := range u.revouches() {
		if old, voucher := b.directory.Target(item.Machine), authority.Active(item.Voucher); old != nil && voucher != nil {
			r.pending = append(r.pending, bySigner(voucher.SigningKey, old.VouchStatement(r.network), item.Vouch))
		}
	}
	return nil
}

func (b *Builder) checkTakenBack(u *Update) error {
	switch registry := &b.directory.Registry; {
	case u.Warrant != nil:
		return registry.CheckCancels(b.parent.Authority(), u)
	case len(u.Approvals) > 0:
		return b.parent.checkDiscards(u, registry.Discarded)
	}
	return nil
}

// decide applies the directory's rules to an item, and then everyone's.
func (b *Builder) decide(u *Update, item int) Outcome {
	var o Outcome
	if b.leaderRecalls(u, item) {
		return Outcome{Refusal: ErrNameHadTags}
	}
	switch u.Kind {
	case KindRelease, KindReturn:
	case KindWithdraw:
		o.Refusal = b.refusesWithdrawal(u.Signer, u.Tokens[item])
	case KindHold, KindOrder, KindResume, KindResumption, KindHeal, KindEnd:
		if ref, names := u.Ref(item); names {
			o = b.directory.outcomeFor(ref)
		}
	case KindAmend, KindAmendment:
		m := &u.Amendment.Machines[item]
		o = b.directory.outcomeFor(m.Machine)
		o.Refusal = cmp.Or(o.Refusal, b.refusesRename(u, m))
	case KindReinstate:
		o = b.placeReturning(&u.Reinstatement.Machines[item])
	case KindTokens, KindPermit, KindClosure, KindAdoption, KindDiscard, KindNote, KindCancel, KindReason, KindSought, KindAcceptance, KindCharge:
		o.Refusal = cmp.Or(b.directory.Registry.refuses(u.Signer, u.Record), b.refusesPermit(u))
	case KindRestore:
		o.Refusal = b.directory.refusesRestoration(u.Credential)
	case KindReclaim:
		o.Refusal = b.directory.refusesReclaim(u.Credential)
	case KindBind:
		o.Refusal = b.directory.refusesBinding(u.Bound)
	case KindAdmit:
		o = b.place()
		a := &u.Admissions[item]
		o.Refusal = cmp.Or(b.directory.refuses(a, b.directory.admitted), b.refusesToken(u.Signer, a), b.refusesName(u.Signer, a), o.Refusal)
	case KindRevoke:
		o.Old = b.directory.Holder(u.target(item))
	case KindDenial:
		o.Old = b.directory.Meant(u.target(item))
	default:
		o.Old = b.directory.Target(u.target(item))
		if u.Kind == KindRotate && o.Old != nil && o.Old.Generation+1 == u.Claim.Generation && b.directory.ByNodeKey(u.Claim.NodeKey) != nil {
			o.Refusal = ErrNodeKeyTaken
		}
	}
	if o.Refusal == 0 {
		o.Refusal = b.run.enact(u, item, o)
	}
	if o.Refusal != 0 {
		return Outcome{Refusal: o.Refusal}
	}
	b.directory.Record(b.run.effects[len(b.run.effects)-1:])
	return o
}

// refusesToken holds an admission to its token's record.
func (b *Builder) refusesToken(signer SignerID, a *Admission) Refusal {
	if a.Token == (PublicKey{}) && a.Backers == 0 || !b.run.summary.Authority.HasRecords() {
		return 0
	}
	return b.directory.Registry.refusesToken(&b.parent.Trail, signer, a)
}

// Finish ends the block. The time is in Unix milliseconds.
func (b *Builder) Finish(time uint64) *Proposal {
	body := codec.Encode(&body{b.entries, b.annex})
	stateHash, table := b.run.finish()
	header := Header{b.run.height, b.parent.Authority().Epoch, time, b.parent.hash, ObjectHash(body), stateHash}
	if !b.parent.Authority().HasRecords() {
		header.Body = sha256.Sum256(body)
	}
	return &Proposal{
		Block: Block{header, body}, Entries: b.entries, Annex: b.annex, Effects: b.run.effects, parent: b.parent,
		next: b.parent.successor(b.run, SealedHeader{Header: header}, header.Hash(), table),
	}
}

// A Proposal is a valid block that has no seal yet.
type Proposal struct {
	Block
	Entries []Entry
	Annex   Annex
	Effects []Effect

	parent, next *State
}

// Gone reports whether a machine's admission will have ended after the block.
func (p *Proposal) Gone(t Target) bool { return p.next.Gone(t) }

// CheckProposal is what a signer does before it votes: it builds the block
// again from its updates, and compares.
func CheckProposal(parent *State, directory *Directory, v *Verifier, block *Block) (*Proposal, error) {
	if block.Header.Height != parent.Height()+1 || block.Header.Parent != parent.hash {
		return nil, ErrBrokenChain
	}
	decoded, err := block.open()
	if err != nil {
		return nil, err
	}
	b, entries := NewBuilder(parent, directory, nil), decoded.entries
	if err := b.SetAnnex(decoded.annex); err != nil {
		return nil, fmt.Errorf("annex of block %d: %w", block.Header.Height, err)
	}
	for i := range entries {
		b.claimed = entries[i].Outcomes
		if _, err := b.Add(&entries[i].Update); err != nil {
			return nil, fmt.Errorf("update %d of block %d: %w", i, block.Header.Height, err)
		}
	}
	if !v.all(b.run.pending) {
		return nil, ErrBadSignature
	}
	proposal := b.Finish(block.Header.Time)
	if proposal.Header != block.Header {
		return nil, ErrWrongState
	}
	return proposal, nil
}

// Seal verifies a seal of the proposal and returns what Replay would.
func (p *Proposal) Seal(v *Verifier, seal Certificate) (*State, []Applied, error) {
	if err := p.parent.CheckSeal(v, &SealedHeader{p.Header, seal}); err != nil {
		return nil, nil, err
	}
	next, applied := p.Adopt(seal)
	return next, applied, nil
}

// Adopt is Seal for a caller that has verified each vote itself.
func (p *Proposal) Adopt(seal Certificate) (*State, []Applied) {
	next := *p.next
	next.Seal = seal
	if len(next.Epochs) > len(p.parent.Epochs) {
		next.Epochs = append(slices.Clip(p.parent.Epochs), next.Checkpoint)
	}
	return &next, []Applied{{SealedBlock{p.Block, seal}, next.hash, p.Entries, p.Effects, next.recovery()}}
}
