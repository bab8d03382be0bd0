package trust

import (
	"fmt"
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// MaxItems is the most machines or tokens that one update may name.
const MaxItems = 1000

// Kind is a kind of update.
type Kind uint8

// The kinds of update.
const (
	KindAdmit Kind = iota + 1
	KindRotate
	KindRevoke
	KindLeave
	KindRevouch
	KindWithdraw
	KindChange
	KindRestore

	// The kinds from here on need version 3 of the rules. The first six hold a Record.

	KindTokens
	KindPermit
	KindClosure
	KindAdoption
	KindDiscard
	KindNote
	KindDenial
	KindRelease
	KindBind
	KindReclaim

	// The kinds from here on need version 4, which no longer takes KindRevoke, KindDiscard, KindNote or KindRelease.

	// KindHold seals a Hold, and KindOrder an approved Revocation.
	KindHold
	KindOrder
	// KindResume is one signer's Resumption, and KindResumption an approved one.
	KindResume
	KindResumption
	KindReinstate
	KindReturn
	// KindCancel and KindReason hold a Record.
	KindCancel
	KindReason
	// KindSuspend is only the kind of an Effect.
	KindSuspend
	KindHeal
	// KindSought holds a Record.
	KindSought
	// KindAmend is one signer's Amendment, and KindAmendment an approved one.
	KindAmend
	KindAmendment
	// KindFreed is only the kind of a Record in an Effect.
	KindFreed
	// KindEnd holds an Ending. Its effects are revocations or suspensions.
	KindEnd
	// KindAcceptance and KindCharge hold a Record.
	KindAcceptance
	KindCharge
)

// newForm is added to an encoded kind that version 3 had, if the update has a Warrant or is Hashed.
const newForm Kind = 64

func (k Kind) String() string {
	names := [...]string{
		"admit", "rotate", "revoke", "leave", "re-vouch", "withdraw-token", "authority-change", "restore-credential",
		"issue-tokens", "issue-permit", "close-tokens", "adopt-tokens", "discard-approval", "note", "sealed-denial", "release",
		"bind", "reclaim", "hold", "order", "resume", "approved-resume", "reinstate", "return-ticket", "cancel", "reason", "suspend", "heal", "sought",
		"amend", "approved-amend", "freed", "end", "accept-permit", "charge-permit",
	}
	if k == 0 || int(k) > len(names) {
		return fmt.Sprintf("kind-%d", uint8(k))
	}
	return names[k-1]
}

// A Sequence is one of a signer's two numbered streams of updates.
type Sequence uint8

// Vouches have their own sequence, so a revocation never waits behind them.
const (
	SequenceVouch Sequence = iota
	SequenceControl
	Sequences
)

// Sequence returns the stream of a kind that one signer numbers and signs.
func (k Kind) Sequence() (Sequence, bool) {
	switch k {
	case KindAdmit, KindRevouch, KindTokens, KindPermit, KindAdoption, KindAcceptance:
		return SequenceVouch, true
	case KindRevoke, KindWithdraw, KindClosure, KindDiscard, KindNote, KindResume, KindCancel, KindReason, KindSought, KindAmend, KindCharge:
		return SequenceControl, true
	default:
		return 0, false
	}
}

// A Position is the number and hash of the last update in a sequence.
type Position struct {
	Number uint64
	Hash   Hash
}

// Code implements codec.Value.
func (p *Position) Code(c *codec.Coder) {
	codec.Uint(c, &p.Number)
	p.Hash.Code(c)
}

// An Update is one signed change. Its Kind says which fields it has.
//
// Its encoding starts with the kind, plus 64 if it is Hashed. A sequenced update goes on with Signer and After, and ends with
// the Signature. Where the kind has a Motive, the optional Reason comes last.
type Update struct {
	Kind Kind

	// Signer and After place a sequenced update: it comes directly after
	// that position in that signer's sequence.
	Signer SignerID
	After  Position
	// Hashed says that its signer signs a hash of the update, which any device can. It needs version 4 of the rules.
	Hashed bool

	Admissions []Admission // admit
	Targets    []Target    // revoke
	Revouches  []Revouch   // re-vouch
	Tokens     []PublicKey // withdraw
	Machine    Target      // rotate, leave
	Claim      Claim       // rotate, which has no other signature
	Change     *Change     // authority change, which has only approvals
	Recovered  uint64      // restore, reclaim: the height of the latest recovery
	Credential *Credential // restore, which has no signature, and reclaim
	Bound      []Bound     // bind, which has no signature
	Record     Record      // the kinds that are records
	Denial     *OldDenial  // sealed denial, which has no other signature; Signer and Targets repeat its own
	Release    *Release    // release, which has only approvals

	Hold          *Hold          // hold, which has no other signature; Signer repeats its own
	Revocation    *Revocation    // order
	Resumption    *Resumption    // resume, approved resume
	Reinstatement *Reinstatement // reinstate
	Amendment     *Amendment     // amend, approved amend
	Return        *TicketReturn  // return, which has only Votes
	Votes         []Vote
	Heal          *Heal   // heal, which has its own votes
	Ending        *Ending // end, which has only Ballots
	Ballots       []Ballot
	// Reason is the text of the update's Motive, or nil. Nobody signs it, and the update's Hash leaves it out.
	Reason *Reason

	// Warrant is set for an Action, and its Approvals sign the warrant's Mandate.
	Warrant   *Warrant
	Approvals []Vote
	Signature Signature
}

// codeKind codes the kind and the form, and reports whether the update is an approved action.
func (u *Update) codeKind(c *codec.Coder) (approved bool) {
	coded := u.Kind
	if u.Hashed || u.Kind == KindChange && u.Warrant != nil {
		coded |= newForm
	}
	codec.Uint(c, &coded)
	kind, marked := coded&^newForm, coded&newForm != 0
	_, sequenced := kind.Sequence()
	if marked && !sequenced && kind != KindChange {
		c.Reject("unknown update %v", coded)
	} else if c.Decoding() {
		u.Kind, u.Hashed = kind, marked && sequenced
	}
	return kind == KindChange && marked || kind == KindOrder || kind == KindResumption || kind == KindReinstate || kind == KindAmendment
}

func (u *Update) codeSigned(c *codec.Coder) {
	if approved := u.codeKind(c); approved {
		u.codeApproved(c)
		return
	}
	if _, sequenced := u.Kind.Sequence(); sequenced {
		codec.Uint(c, &u.Signer)
		u.After.Code(c)
	}
	switch u.Kind {
	case KindHold:
		if filled(&u.Hold).Code(c); c.Decoding() {
			u.Signer = u.Hold.Signer
		}
	case KindResume:
		filled(&u.Resumption).codeAction(c)
	case KindAmend:
		filled(&u.Amendment).codeAction(c)
	case KindReturn:
		filled(&u.Return).Code(c)
		CodeVotes(c, &u.Votes)
	case KindEnd:
		filled(&u.Ending).Code(c)
		codec.List(c, &u.Ballots, MaxActiveSigners)
	case KindAdmit:
		codec.List(c, &u.Admissions, MaxItems)
	case KindRotate:
		u.Machine.Code(c)
		u.Claim.Code(c)
	case KindRevoke:
		codec.List(c, &u.Targets, MaxItems)
		CodeVotes(c, &u.Approvals)
	case KindLeave:
		u.Machine.Code(c)
	case KindRevouch:
		codec.List(c, &u.Revouches, MaxItems)
	case KindWithdraw:
		codec.List(c, &u.Tokens, MaxItems)
	case KindChange:
		CodeChange(c, &u.Change)
		CodeVotes(c, &u.Approvals)
		if u.Change == nil {
			c.Reject("authority change without a change")
		}
	case KindHeal:
		filled(&u.Heal).Code(c)
	case KindBind:
		codec.List(c, &u.Bound, MaxItems)
	case KindRestore, KindReclaim:
		codec.Uint(c, &u.Recovered)
		filled(&u.Credential).Code(c)
	case KindDenial:
		u.codeOldDenial(c)
	case KindRelease:
		filled(&u.Release).Code(c)
		CodeVotes(c, &u.Approvals)
	default:
		if !u.Kind.IsRecord() {
			c.Reject("unknown update %v", u.Kind)
		}
		codeRecord(c, u.Kind, &u.Record)
	}
}

// Code implements codec.Value.
func (u *Update) Code(c *codec.Coder) {
	if u.codeNamed(c); u.Kind.hasMotive() {
		codec.Optional(c, &u.Reason)
	}
}

func (u *Update) codeNamed(c *codec.Coder) {
	u.codeSigned(c)
	if _, sequenced := u.Kind.Sequence(); sequenced || u.Kind == KindLeave || u.Kind == KindReclaim {
		u.Signature.Code(c)
	}
}

// Hash names the update. Receipts match by it.
func (u *Update) Hash() Hash { return HashOf("update", codec.Func(u.codeNamed)) }

// Position returns where a sequenced update leaves its sequence.
func (u *Update) Position() Position { return Position{u.After.Number + 1, u.Hash()} }

// Items returns the number of outcomes that the update has. Those of an
// authority change are for its re-vouches.
func (u *Update) Items() int {
	switch u.Kind {
	case KindAdmit:
		return len(u.Admissions)
	case KindRevoke:
		return len(u.Targets)
	case KindRevouch, KindChange:
		return len(u.revouches())
	case KindHeal:
		return u.Heal.Items()
	case KindEnd:
		return len(u.Ending.Machines)
	case KindWithdraw:
		return len(u.Tokens)
	case KindOrder:
		return len(u.Revocation.Machines)
	case KindResume, KindResumption:
		return len(u.Resumption.Machines)
	case KindReinstate:
		return len(u.Reinstatement.Machines)
	case KindAmend, KindAmendment:
		return len(u.Amendment.Machines)
	default:
		return 1
	}
}

func (u *Update) revouches() []Revouch {
	if u.Change != nil {
		return u.Change.Revouches
	}
	return u.Revouches
}

// Ref returns the machine that an item of a revocation, suspension, resumption or amendment names, under any version of the rules.
func (u *Update) Ref(item int) (_ Ref, names bool) {
	switch u.Kind {
	case KindHold:
		return u.Hold.Machine, true
	case KindOrder:
		return u.Revocation.Ref(item), true
	case KindEnd:
		return u.Ending.Ref(item), true
	case KindResume, KindResumption:
		return u.Resumption.Ref(item), true
	case KindAmend, KindAmendment:
		return u.Amendment.Machines[item].Machine, true
	case KindRevoke, KindDenial:
		return u.Targets[item].Ref(), true
	case KindHeal:
		if item < len(u.Heal.Ends) {
			return u.Heal.Ends[item].Machine, true
		}
	}
	return Ref{}, false
}

// Ends reports whether an item takes its machine out of the roster, unless it is refused.
func (u *Update) Ends(item int) bool {
	switch u.Kind {
	case KindHold:
		return !u.Hold.Suspend
	case KindOrder:
		return !u.Revocation.Suspend
	case KindEnd:
		return u.Ending.Cause.Does() == KindRevoke
	case KindHeal:
		return item < len(u.Heal.Ends) && u.Heal.Ends[item].Does() == KindRevoke
	default:
		return u.Kind == KindLeave || u.Revokes()
	}
}

// Revokes reports whether the update is of an old kind that revokes its Targets, by its Signer's word or on approvals.
func (u *Update) Revokes() bool { return u.Kind == KindRevoke || u.Kind == KindDenial }

// RevokesAlone reports whether the update is a numbered revocation on its signer's budget.
func (u *Update) RevokesAlone() bool { return u.Kind == KindRevoke && len(u.Approvals) == 0 }

// Sign numbers and signs an update of a kind that has a Sequence. Set Hashed first if the rules have tickets.
func (u *Update) Sign(network Hash, signer SignerID, after Position, signingKey PrivateKey) {
	u.Signer, u.After = signer, after
	u.Signature = signingKey.Sign(u.statement(network))
}

func (u *Update) statement(network Hash) Statement {
	if u.Hashed {
		return NewStatement("hashed update", network, new(HashOf("unsigned update", codec.Func(u.codeSigned))))
	}
	return NewStatement("update", network, codec.Func(u.codeSigned))
}

// NewRotation signs a machine's next node key and address.
func NewRotation(network Hash, identity PrivateKey, machine Target, generation uint32, key NodeKey, address netip.AddrPort) Update {
	claim := Claim{Generation: generation, NodeKey: key, Address: address}
	claim.Signature = identity.Sign(claim.statement(network, &machine))
	return Update{Kind: KindRotate, Machine: machine, Claim: claim}
}

// NewLeave signs a machine's own retirement.
func NewLeave(network Hash, identity PrivateKey, machine Target) Update {
	u := Update{Kind: KindLeave, Machine: machine}
	u.Signature = identity.Sign(u.statement(network))
	return u
}

// RevokeStatement is what a signer signs to approve a revocation. An admission
// ends only once, so the approval needs no epoch or number.
func RevokeStatement(network Hash, targets []Target) Statement {
	return NewStatement("approve revocation", network, codec.Func(func(c *codec.Coder) { codec.List(c, &targets, MaxItems) }))
}

// An Admission is one machine in an admit update.
//
// The integer of TokenUses has Backers times 2^33 added, and 2^32 if Tags and Term follow.
type Admission struct {
	Application
	// Vouch signs the Subject's VouchStatement.
	Vouch Signature
	// Token is the key of the token that was used, and TokenUses its limit.
	// They are zero for a machine that was signed by hand.
	Token     PublicKey
	TokenUses uint32
	// Proof is the signature of the JoinRequest. It is there only with Backers.
	Backers Backers
	Proof   Signature
	// Tags and Term follow from the token, if there is one.
	Tags roster.Tags
	Term roster.Term
}

// Code implements codec.Value.
func (a *Admission) Code(c *codec.Coder) {
	a.Application.Code(c)
	a.Vouch.Code(c)
	a.Token.Code(c)
	extended := codeBacked(c, &a.TokenUses, a.extended(), &a.Backers)
	if a.Backers != 0 {
		a.Proof.Code(c)
	}
	if !extended {
		return
	}
	a.Tags.Code(c)
	if a.Term.Code(c); !a.extended() {
		c.Reject("no tags and no term are left out")
	}
}

// extended reports whether the admission has tags or a term.
func (a Admission) extended() bool { return a.Tags != "" || a.Term != roster.Term{} }

// Credential returns what the machine holds once it is admitted.
func (a *Admission) Credential(voucher SignerID, height uint64, slot uint32) *Credential {
	return &Credential{Subject: a.Subject, Claim: a.Claim, Slot: slot, Admitted: height, Vouched: height, Voucher: voucher, Backers: a.Backers, Vouch: a.Vouch}
}

// A Revouch is a new vouch for a machine whose old one was cut off. In a
// re-vouch update, the Voucher is the update's signer.
type Revouch struct {
	Machine Target
	Voucher SignerID
	Vouch   Signature
}

// Code implements codec.Value.
func (r *Revouch) Code(c *codec.Coder) {
	r.Machine.Code(c)
	codec.Uint(c, &r.Voucher)
	r.Vouch.Code(c)
}
