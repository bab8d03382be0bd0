package trust

import (
	"fmt"
	"net/netip"

	"meshlock/internal/core/codec"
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
)

func (k Kind) String() string {
	names := [...]string{"admit", "rotate", "revoke", "leave", "re-vouch", "withdraw-token", "authority-change", "restore-credential"}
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
	case KindAdmit, KindRevouch:
		return SequenceVouch, true
	case KindRevoke, KindWithdraw:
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
type Update struct {
	Kind Kind

	// Signer and After place a sequenced update: it comes directly after
	// that position in that signer's sequence.
	Signer SignerID
	After  Position

	Admissions []Admission // admit
	Targets    []Target    // revoke
	Revouches  []Revouch   // re-vouch
	Tokens     []PublicKey // withdraw
	Machine    Target      // rotate, leave
	Claim      Claim       // rotate, which has no other signature
	Change     *Change     // authority change, which has only approvals
	Recovered  uint64      // restore: the height of the latest recovery
	Credential *Credential // restore, which has no signature

	// Approvals are optional on a revocation, which then spends no budget.
	Approvals []Vote
	Signature Signature
}

func (u *Update) codeSigned(c *codec.Coder) {
	codec.Uint(c, &u.Kind)
	if _, sequenced := u.Kind.Sequence(); sequenced {
		codec.Uint(c, &u.Signer)
		u.After.Code(c)
	}
	switch u.Kind {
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
	case KindRestore:
		if u.Credential == nil {
			u.Credential = new(Credential)
		}
		codec.Uint(c, &u.Recovered)
		u.Credential.Code(c)
	default:
		c.Reject("unknown update %v", u.Kind)
	}
}

// Code implements codec.Value.
func (u *Update) Code(c *codec.Coder) {
	u.codeSigned(c)
	if u.Kind != KindRotate && u.Kind != KindChange && u.Kind != KindRestore {
		u.Signature.Code(c)
	}
}

// Hash names the update. Receipts match by it.
func (u *Update) Hash() Hash { return HashOf("update", u) }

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
	case KindWithdraw:
		return len(u.Tokens)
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

// Sign numbers and signs an admission, revocation, re-vouch or withdrawal.
func (u *Update) Sign(network Hash, signer SignerID, after Position, signingKey PrivateKey) {
	u.Signer, u.After = signer, after
	u.Signature = signingKey.Sign(u.statement(network))
}

func (u *Update) statement(network Hash) Statement {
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
type Admission struct {
	Application
	// Vouch signs the Subject's VouchStatement.
	Vouch Signature
	// Token is the key of the token that was used, and TokenUses its limit.
	// They are zero for a machine that was signed by hand.
	Token     PublicKey
	TokenUses uint32
}

// Code implements codec.Value.
func (a *Admission) Code(c *codec.Coder) {
	a.Application.Code(c)
	a.Vouch.Code(c)
	a.Token.Code(c)
	codec.Uint(c, &a.TokenUses)
}

// Credential returns what the machine holds once it is admitted.
func (a *Admission) Credential(voucher SignerID, height uint64, slot uint32) *Credential {
	return &Credential{Subject: a.Subject, Claim: a.Claim, Slot: slot, Admitted: height, Vouched: height, Voucher: voucher, Vouch: a.Vouch}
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

// A Change replaces the authority. The new one's epoch ties the approvals to
// the epoch before it, so a change takes effect at most once.
type Change struct {
	Authority Authority
	// Refill lists the signers whose revocation budgets become full again.
	Refill []SignerID
	// Revouches keep good machines in when their voucher is cut off.
	Revouches []Revouch
	// Recovery is nil in an ordinary change.
	Recovery *Recovery
}

// Code implements codec.Value. It leaves the Recovery to CodeChange.
func (k *Change) Code(c *codec.Coder) {
	k.Authority.Code(c)
	codec.ListOf(c, &k.Refill, MaxActiveSigners, codec.Uint)
	codec.List(c, &k.Revouches, MaxItems)
}

// Statement is what a signer signs to approve the change.
func (k *Change) Statement(network Hash) Statement {
	if k.Recovery != nil {
		return NewStatement("approve recovery", network, codec.Func(func(c *codec.Coder) { CodeChange(c, &k) }))
	}
	return NewStatement("approve change", network, k)
}
