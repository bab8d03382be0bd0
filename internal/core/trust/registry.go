package trust

import (
	"slices"

	"meshlock/internal/core/roster"
)

// A Registry is the part of a Directory that follows the log's records: which tokens and permits exist,
// which of them a closure has ended, and which approvals were taken back. It keeps no notes.
type Registry struct {
	// under is set in a Builder's layer, which holds only its own records.
	under *Registry

	// byKey holds each token with its batch, and the record of each permit, which has no terms.
	byKey map[PublicKey]RecordedToken
	// closed and adopted hold the greatest Through of the closures and adoptions that are alike.
	closed   map[Closure]uint64
	adopted  map[adopter]uint64
	discards map[approver][]Hash
	// cancels has the height of each.
	cancels map[approver]uint64
	// reinstated has the height of each identity's latest reinstatement, and reinstatements counts them all.
	reinstated     map[PublicKey]uint64
	reinstatements uint64
	permits        map[PublicKey]permitUse
	charged        map[chargedDay]uint32
	// freed has the tags that names keep.
	freed map[roster.NameHash]roster.Tags
	// labelClosed is set once any label has a closure.
	labelClosed bool
}

// A RecordedToken is one token of a logged TokenBatch.
type RecordedToken struct {
	*Logged
	*TokenTerms
}

// Batch returns the record that has the token.
func (t RecordedToken) Batch() *TokenBatch { return t.Record.(*TokenBatch) }

type adopter struct{ signer, issuer SignerID }

type approver struct {
	signer    SignerID
	statement Hash
}

// Add takes in a sealed record. A directory that is loaded is given them in the log's order.
func (g *Registry) Add(l *Logged) {
	if g.byKey == nil {
		g.byKey, g.closed, g.adopted, g.discards = map[PublicKey]RecordedToken{}, map[Closure]uint64{}, map[adopter]uint64{}, map[approver][]Hash{}
		g.cancels, g.reinstated, g.freed = map[approver]uint64{}, map[PublicKey]uint64{}, map[roster.NameHash]roster.Tags{}
		g.permits, g.charged = map[PublicKey]permitUse{}, map[chargedDay]uint32{}
	}
	g.addUse(l)
	switch record := l.Record.(type) {
	case *TokenBatch:
		for i := range record.Tokens {
			g.byKey[record.Tokens[i].Key] = RecordedToken{l, &record.Tokens[i]}
		}
	case *Permit:
		g.byKey[record.Key] = RecordedToken{Logged: l}
	case *Closure:
		subject := record.subject()
		g.closed[subject] = max(g.closed[subject], record.Through)
		g.labelClosed = g.labelClosed || record.Label != ""
	case *Adoption:
		pair := adopter{l.Signer, record.Issuer}
		g.adopted[pair] = max(g.adopted[pair], record.Through)
	case *Cancel:
		g.cancels[approver{l.Signer, record.Mandate}] = l.Height
	case *Reinstated:
		g.reinstated[record.Identity] = max(g.reinstated[record.Identity], l.Height)
		g.reinstatements++
	case *Freed:
		if record.Tags != "" {
			g.freed[record.Name] = record.Tags
		}
	case *Discard:
		by := approver{l.Signer, record.Statement}
		g.discards[by] = append(g.discards[by], record.Approval)
	}
}

// subject is the same for closures of one depot or label.
func (k *Closure) subject() Closure { return Closure{Depot: FoldName(k.Depot), Label: k.Label} }

// Find returns the record of a token's batch or of a permit, or nil.
func (g *Registry) Find(key PublicKey) *Logged {
	found, _ := g.Token(key)
	return found.Logged
}

// Token returns a token's record, if the key is a token's.
func (g *Registry) Token(key PublicKey) (_ RecordedToken, isToken bool) {
	for ; g != nil; g = g.under {
		if t, found := g.byKey[key]; found {
			return t, t.TokenTerms != nil
		}
	}
	return RecordedToken{}, false
}

// Closed reports whether a closure has ended a token.
func (g *Registry) Closed(t RecordedToken) bool {
	for ; g != nil; g = g.under {
		if g.labelClosed && t.Label == LabelLost && t.Batch().Migrated {
			return true
		}
		for _, closure := range []Closure{{Depot: t.Depot}, {Label: t.Label}} {
			if through, closed := g.closed[closure.subject()]; closed && (t.Batch().Migrated || t.Height <= through) {
				return true
			}
		}
	}
	return false
}

// CheckToken says why the records do not let a signer make an admission on its token, if so.
// The Directory knows the token's uses and any withdrawal by key.
func (g *Registry) CheckToken(at *Trail, signer SignerID, admission *Admission) error {
	return g.refusesToken(at, signer, admission).Err()
}

func (g *Registry) refusesToken(at *Trail, signer SignerID, admission *Admission) Refusal {
	t, recorded := g.Token(admission.Token)
	switch {
	case !recorded:
		return ErrTokenUnrecorded
	case admission.TokenUses != t.Uses || admission.Tags != TagSet(t.Batch().Tags...):
		return ErrTokenForged
	case g.refusesAdmitter(at, signer, t) != 0:
		return g.refusesAdmitter(at, signer, t)
	case admission.Backers != g.Backers(at, signer, t):
		return ErrTokenForged
	case t.Depot != "" && FoldName(t.Depot) != FoldName(admission.Depot):
		return ErrTokenDepot
	case g.Closed(t):
		return ErrTokenWithdrawn
	}
	return t.refusesLife(admission)
}

// Discards counts the approvals of a statement that a signer has taken back. That is the generation of its next one.
func (g *Registry) Discards(signer SignerID, s Statement) (count uint32) {
	for by := (approver{signer, s.Hash()}); g != nil; g = g.under {
		count += uint32(len(g.discards[by]))
	}
	return count
}

// Discarded reports whether an approval of a statement was taken back.
func (g *Registry) Discarded(s Statement, approval Vote) bool {
	return g.holds(approval.Signer, NewDiscard(s, approval.Signature))
}

func (g *Registry) holds(signer SignerID, d *Discard) bool {
	for ; g != nil; g = g.under {
		if slices.Contains(g.discards[approver{signer, d.Statement}], d.Approval) {
			return true
		}
	}
	return false
}

// refuses keeps a key from being recorded twice, and an approval from being discarded twice.
func (g *Registry) refuses(signer SignerID, r Record) Refusal {
	repeated := false
	switch record := r.(type) {
	case *TokenBatch:
		repeated = slices.ContainsFunc(record.Tokens, func(t TokenTerms) bool { return g.Find(t.Key) != nil })
	case *Permit:
		repeated = g.Find(record.Key) != nil
	case *Discard:
		repeated = g.holds(signer, record)
	case *Cancel:
		repeated = g.Cancelled(signer, record.Mandate)
	}
	if repeated {
		return ErrRecorded
	}
	return 0
}
