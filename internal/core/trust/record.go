package trust

import (
	"slices"

	"meshlock/internal/core/codec"
)

// The limits of a record's texts, in bytes.
const (
	MaxLabel  = 200
	MaxReason = 200
	MaxActor  = 100
	MaxOwner  = 100
	// MaxPermitDepots counts depots.
	MaxPermitDepots = 512
)

// A Record is a fact that one signer puts in the log, in an update of the record's own kind. It changes no
// machine's state: machines check its signature, and servers keep it in a Registry.
type Record interface {
	codec.Value
	Kind() Kind
}

// NewRecord returns the update of a record, which its signer has yet to Sign.
func NewRecord(r Record) Update { return Update{Kind: r.Kind(), Record: r} }

// emptyRecord returns a record of a kind to decode into, or nil if that kind is no record.
func emptyRecord(k Kind) Record {
	switch k {
	case KindTokens:
		return new(TokenBatch)
	case KindPermit:
		return new(Permit)
	case KindClosure:
		return new(Closure)
	case KindAdoption:
		return new(Adoption)
	case KindDiscard:
		return new(Discard)
	case KindNote:
		return new(Note)
	case KindCancel:
		return new(Cancel)
	case KindReason:
		return new(Reason)
	case KindSought:
		return new(Sought)
	case KindAcceptance:
		return new(Acceptance)
	case KindCharge:
		return new(Charge)
	case KindReinstate:
		return new(Reinstated)
	case KindFreed:
		return new(Freed)
	default:
		return nil
	}
}

// IsRecord reports whether updates of the kind hold a Record.
func (k Kind) IsRecord() bool {
	return k >= KindTokens && k <= KindNote || k == KindCancel || k == KindReason || k == KindSought || k == KindAcceptance || k == KindCharge
}

func codeRecord(c *codec.Coder, kind Kind, r *Record) {
	if c.Decoding() {
		*r = emptyRecord(kind)
	}
	if *r == nil {
		c.Reject("%v is no record", kind)
		return
	}
	(*r).Code(c)
}

// LabelLost is the label of a migrated token whose issuer had lost the real one. That may have been any, so the closure of any label ends the token.
const LabelLost = "(lost)"

// TokenTerms are what the log knows of one join token.
type TokenTerms struct {
	Key PublicKey
	// Uses is the number of machines that it admits.
	Uses uint32
	// Depot is the only depot allowed, unless it is empty.
	Depot string
	Label string
	// Expires is in Unix seconds. No rule of the log reads it.
	Expires uint64
	// Owner is whose its machines are, or empty. The batch encodes it.
	Owner string
}

// Code implements codec.Value.
func (t *TokenTerms) Code(c *codec.Coder) {
	t.Key.Code(c)
	codec.Uint(c, &t.Uses)
	c.String(&t.Depot, MaxName)
	c.String(&t.Label, MaxLabel)
	codec.Uint(c, &t.Expires)
}

// A TokenBatch records join tokens that its signer has issued together. Each has terms of its own,
// so a spreadsheet with a label on every row costs machines one signature for each MaxItems tokens.
type TokenBatch struct {
	Tokens []TokenTerms
	// Issued is in Unix seconds. It says on which day the tokens count against their permit.
	Issued uint64
	// Permit is the key of the permit that fetched the tokens, or zero.
	Permit PublicKey
	// Tags are those of the machines that the tokens admit.
	Tags []TagID
	// Migrated marks tokens that were issued before version 3. They are older than every Closure.
	Migrated bool
	Life     Life
}

// The flags of a TokenBatch. Version 3 of the rules has only the first.
const (
	batchMigrated uint8 = 1 << iota
	batchHasLife
	batchHasOwners
)

func (b *TokenBatch) flags() (flags uint8) {
	if b.Migrated {
		flags |= batchMigrated
	}
	if b.Life != (Life{}) {
		flags |= batchHasLife
	}
	if slices.ContainsFunc(b.Tokens, func(t TokenTerms) bool { return t.Owner != "" }) {
		flags |= batchHasOwners
	}
	return flags
}

// Kind implements Record.
func (*TokenBatch) Kind() Kind { return KindTokens }

// Code implements codec.Value.
func (b *TokenBatch) Code(c *codec.Coder) {
	codec.List(c, &b.Tokens, MaxItems)
	codec.Uint(c, &b.Issued)
	b.Permit.Code(c)
	codeTags(c, &b.Tags)
	flags := b.flags()
	if codec.Uint(c, &flags); c.Decoding() {
		b.Migrated = flags&batchMigrated != 0
	}
	if flags&batchHasLife != 0 {
		b.Life.Code(c)
	}
	for i := 0; flags&batchHasOwners != 0 && i < len(b.Tokens); i++ {
		c.String(&b.Tokens[i].Owner, MaxOwner)
	}
	if flags != b.flags() {
		c.Reject("flags that the batch does not bear out")
	}
}

// Scope is a set of things that a permit's holder may do.
type Scope uint8

// The scopes.
const (
	ScopeTokens Scope = 1 << iota
	ScopeRead
	ScopeRevoke
	// ScopeSuspend covers suspending, resuming and proposing a reinstatement.
	ScopeSuspend
	// ScopeWithdraw covers withdrawing the tokens of others.
	ScopeWithdraw
)

// A Permit records that signers serve the holder of a key. A withdrawal of the key ends it.
type Permit struct {
	Key PublicKey
	// Label names the permit, and every token that it fetches.
	Label  string
	Scopes Scope
	// Depots are the only depots allowed, unless there are none.
	Depots []string
	// MachinesPerDay caps what one UTC day's tokens may admit, and RevocationsPerDay what one day may revoke.
	MachinesPerDay, RevocationsPerDay uint32
	// TokenLifetime is in seconds, and Expires in Unix seconds. No rule of the log reads them.
	TokenLifetime, Expires uint64
	// Tags are those of the tokens that it fetches.
	Tags []TagID
}

// Kind implements Record.
func (*Permit) Kind() Kind { return KindPermit }

// Code implements codec.Value.
func (p *Permit) Code(c *codec.Coder) {
	p.Key.Code(c)
	c.String(&p.Label, MaxLabel)
	codec.Uint(c, &p.Scopes)
	codec.ListOf(c, &p.Depots, MaxPermitDepots, func(c *codec.Coder, depot *string) { c.String(depot, MaxName) })
	codec.Uint(c, &p.MachinesPerDay)
	codec.Uint(c, &p.RevocationsPerDay)
	codec.Uint(c, &p.TokenLifetime)
	codec.Uint(c, &p.Expires)
	codeTags(c, &p.Tags)
}

// A Closure ends every signer's tokens for one depot, or with one label, that were recorded up to a height.
// So a closure that is sealed late, or twice, ends no later token.
type Closure struct {
	// Exactly one of Depot and Label is set.
	Depot, Label string
	Through      uint64
}

// Kind implements Record.
func (*Closure) Kind() Kind { return KindClosure }

// Code implements codec.Value.
func (k *Closure) Code(c *codec.Coder) {
	c.String(&k.Depot, MaxName)
	c.String(&k.Label, MaxLabel)
	codec.Uint(c, &k.Through)
}

// Logged is a record with its place in the log. It never changes.
type Logged struct {
	Height uint64
	Signer SignerID
	Record Record
}

// Code implements codec.Value.
func (l *Logged) Code(c *codec.Coder) {
	codec.Uint(c, &l.Height)
	codec.Uint(c, &l.Signer)
	var kind Kind
	if l.Record != nil {
		kind = l.Record.Kind()
	}
	codec.Uint(c, &kind)
	codeRecord(c, kind, &l.Record)
}

// record applies the rules of a record that every node can check.
func (r *run) record(u *Update) Refusal {
	valid := true
	switch record := u.Record.(type) {
	case *TokenBatch:
		valid = len(record.Tokens) > 0 && !slices.ContainsFunc(record.Tokens, func(t TokenTerms) bool { return t.Uses == 0 })
		if refusal := r.refusesTokens(u.Signer, record); refusal != 0 {
			return refusal
		}
	case *Closure:
		valid = (record.Depot == "") != (record.Label == "") && record.Through < r.height
	case *Adoption:
		valid = int(record.Issuer) < len(r.summary.Authority.Signers) && record.Through < r.height
	}
	if !valid {
		return ErrMalformed
	}
	if refusal := r.hoardRecord(u.Signer, u.Record); refusal != 0 {
		return refusal
	}
	r.effects = append(r.effects, Effect{Kind: u.Kind, Logged: &Logged{r.height, u.Signer, u.Record}})
	return 0
}
