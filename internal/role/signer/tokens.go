package signer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

const (
	// MaxLabel is the longest label of a token, in bytes.
	MaxLabel = 200
	// MaxLifetime is the longest life of a token.
	MaxLifetime = 5 * 365 * 24 * time.Hour

	maxTokens = 500_000
	// listedFor is how long a token stays in the list after it expires.
	listedFor = 30 * 24 * time.Hour
)

// A tokenBook lists the signer's tokens, and withdraws any signer's.
type tokenBook struct {
	*outbox
	tokens  map[trust.PublicKey]*tokenRecord
	counted markCounts
	// confirmed is set once a quorum has confirmed the head for a permit.
	confirmed bool
	// lostRecords says that the store may lack tokens that the signer has issued.
	lostRecords bool
}

// A TokenSpec gives the limits of a new token.
type TokenSpec struct {
	Uses uint32
	// Depot is the only depot allowed, unless it is empty.
	Depot    string
	Lifetime time.Duration
	// Label is for the operator. It stays on this signer.
	Label string
}

func (t *TokenSpec) check() error {
	switch {
	case t.Uses == 0:
		return errors.New("a token must allow at least one use")
	case t.Lifetime < time.Second || t.Lifetime > MaxLifetime:
		return fmt.Errorf("a token's lifetime must be between a second and five years, not %v", t.Lifetime)
	case len(t.Label) > MaxLabel || !utf8.ValidString(t.Label):
		return fmt.Errorf("a token's label must be at most %d bytes of UTF-8", MaxLabel)
	case t.Depot != "" && trust.CheckName(t.Depot) != nil:
		return fmt.Errorf("depot %q: %w", t.Depot, trust.ErrBadName)
	}
	return nil
}

// A tokenRecord is what the signer remembers of a token, which is no secret.
// A grant proves itself, so a token outlives its record, until trust.LostTokens is withdrawn.
type tokenRecord struct {
	grant trust.Grant
	label string
	// withdrawn is set at once, before the log says so.
	withdrawn bool
	// found marks a record that was made again from a grant, so its label is unknown.
	found bool
	// issued is nil for a token that counts as older than anything in the log.
	issued *issuance
}

// An issuance is where the log stood when a token was issued.
type issuance struct {
	height uint64
	// closures is how often the token's depot had been closed.
	closures uint64
}

func (t *tokenRecord) issuance() issuance {
	if t == nil || t.issued == nil {
		return issuance{}
	}
	return *t.issued
}

// isMark reports whether the record stands for a withdrawal, and not for a token.
func (t *tokenRecord) isMark() bool { return t.grant.Uses == 0 }

func (t *tokenRecord) rowKey() []byte {
	switch {
	case t.found:
		return rowKey(foundPrefix, t.grant.Key)
	case t.issued != nil:
		return rowKey(datedPrefix, t.grant.Key)
	}
	return rowKey(tokenPrefix, t.grant.Key)
}

func (t *tokenRecord) Code(c *codec.Coder) {
	t.grant.Code(c)
	c.String(&t.label, MaxLabel)
	c.Bool(&t.withdrawn)
	if t.issued != nil {
		codec.Uint(c, &t.issued.height)
		codec.Uint(c, &t.issued.closures)
	}
}

// A datedRecord decodes a tokenRecord that has an issuance.
type datedRecord struct{ tokenRecord }

func (d *datedRecord) Code(c *codec.Coder) {
	d.issued = cmp.Or(d.issued, new(issuance))
	d.tokenRecord.Code(c)
}

func (book *tokenBook) putToken(batch *kv.Batch, t *tokenRecord) {
	book.tokens[t.grant.Key] = t
	batch.Set(t.rowKey(), codec.Encode(t))
}

func readTokens(db kv.Reader) ([]*tokenRecord, error) {
	issued, issuedErr := loadRows[tokenRecord](db, tokenPrefix)
	found, foundErr := loadRows[tokenRecord](db, foundPrefix)
	for _, t := range found {
		t.found = true
	}
	dated, datedErr := loadRows[datedRecord](db, datedPrefix)
	records := append(issued, found...)
	for _, d := range dated {
		records = append(records, &d.tokenRecord)
	}
	return records, errors.Join(issuedErr, foundErr, datedErr)
}

func (book *tokenBook) loadTokens() error {
	records, err := readTokens(book.disk)
	book.tokens = make(map[trust.PublicKey]*tokenRecord, len(records))
	for _, t := range records {
		book.tokens[t.grant.Key] = t
	}
	return err
}

func expiry(grant *trust.Grant) time.Time { return time.Unix(int64(grant.Expires), 0) }

// MayIssue says why a token or permit that the signer made now would not work, if so.
func (s *Signer) MayIssue() error {
	if err := s.mayVouch(); err != nil || s.sound() {
		return err
	}
	return fmt.Errorf("%w: %s", ErrBehind, cmp.Or(s.waitingFor(), "a recovery is yet to be sealed")) // which would end it at once
}

// IssueTokens makes all of the tokens or none. It fails with ErrBehind until
// the signer has caught up, because a token pins the signer's head. For a depot's token the caller
// first has the head confirmed: one that is issued below a closure is dead from the start.
func (s *Signer) IssueTokens(specs []TokenSpec) ([]*trust.Token, error) {
	expiries := make([]uint64, len(specs))
	for i := range specs {
		now, tooFast := s.IssuingTime(specs[i].Lifetime)
		if err := cmp.Or(specs[i].check(), s.checkDepot(specs[i].Depot), tooFast); err != nil {
			return nil, err
		}
		expiries[i] = uint64(max(0, now.Add(specs[i].Lifetime).Unix()))
	}
	if err := s.MayIssue(); err != nil {
		return nil, err
	}
	var batch kv.Batch
	defer s.disk.Put(&batch)
	if len(s.tokens)+len(specs) > maxTokens {
		s.forgetExpired(&batch)
	}
	if len(s.tokens)+len(specs) > maxTokens {
		return nil, fmt.Errorf("a signer lists at most %d tokens: issue fewer, with more uses each", maxTokens)
	}
	id, _ := s.id()
	tokens := make([]*trust.Token, len(specs))
	s.settleLabel(&batch, AnyLabel)
	for i, spec := range specs {
		s.settleLabel(&batch, spec.Label)
		grant := trust.Grant{Issuer: id, Uses: spec.Uses, Depot: spec.Depot, Expires: expiries[i]}
		tokens[i] = s.state().NewToken(s.cfg.Signing, trust.GenerateKey(s.env.Entropy()).Seed(), grant)
		tokens[i].Coordinators = s.coordinators()
		s.putToken(&batch, &tokenRecord{grant: tokens[i].Grant, label: spec.Label, issued: &issuance{s.state().Height(), s.closures(spec.Depot)}})
	}
	if len(tokens) > 0 {
		batch.Set([]byte(LastTokenKey), tokens[len(tokens)-1].Grant.Key[:])
	}
	return tokens, nil
}

func (book *tokenBook) forgetExpired(batch *kv.Batch) {
	for key, t := range book.tokens {
		if !t.isMark() && book.tokenTime().After(expiry(&t.grant)) {
			delete(book.tokens, key)
			batch.Delete(t.rowKey())
		}
	}
}

// checkGrant applies the limits that the log cannot, to a verified grant. A
// token whose record was lost comes back into the list.
func (book *tokenBook) checkGrant(grant *trust.Grant) error {
	now, unsure := book.JudgingTime()
	switch t := book.tokens[grant.Key]; {
	case book.tokenWithdrawn(grant):
		return trust.ErrTokenWithdrawn
	case now.After(expiry(grant)):
		return trust.ErrTokenExpired
	case unsure != nil:
		return unsure
	case t == nil && len(book.tokens) < maxTokens:
		var batch kv.Batch
		book.putToken(&batch, &tokenRecord{grant: *grant, found: true})
		book.disk.Put(&batch)
	}
	return nil
}

// TokenInfo describes a token.
type TokenInfo struct {
	Key          trust.PublicKey
	Label, Depot string
	Uses, Used   uint32
	Expires      time.Time
	// Issued is the height at which it was, or 0 if its record was lost.
	Issued uint64
	// Unlisted says that the signer has no record of it.
	Unlisted bool
	// Refusal is why the token admits no more machines, or zero.
	Refusal trust.Refusal
}

// Tokens lists the signer's tokens, the first to expire first. Those that
// expired over 30 days ago are left out.
func (book *tokenBook) Tokens() []TokenInfo {
	var list []TokenInfo
	now, swept := book.tokenTime(), book.sweeps()
	for _, t := range book.tokens {
		if !t.isMark() && now.Sub(expiry(&t.grant)) <= listedFor {
			info := book.describe(&t.grant, book.withdrawnAmid(swept, &t.grant), now)
			info.Label, info.Issued = t.label, t.issuance().height
			list = append(list, info)
		}
	}
	slices.SortFunc(list, func(a, b TokenInfo) int { return cmp.Or(a.Expires.Compare(b.Expires), compareKeys(a.Key, b.Key)) })
	return list
}

// FindTokens returns, in no order, the signer's tokens that have a label or a start of their key, however old they are.
func (book *tokenBook) FindTokens(name string) (keys []trust.PublicKey) {
	label := norm.NFC.String(name)
	for key, t := range book.tokens {
		if !t.isMark() && (label != "" && norm.NFC.String(t.label) == label || proposal.NamesKey(name, key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (book *tokenBook) describe(grant *trust.Grant, withdrawn bool, now time.Time) TokenInfo {
	info := TokenInfo{Key: grant.Key, Depot: grant.Depot, Uses: grant.Uses, Used: book.ledger.Directory().Token(grant.Key).Uses, Expires: expiry(grant),
		Unlisted: book.tokens[grant.Key] == nil}
	switch {
	case withdrawn:
		info.Refusal = trust.ErrTokenWithdrawn
	case info.Used >= info.Uses:
		info.Refusal = trust.ErrTokenUsedUp
	case now.After(info.Expires):
		info.Refusal = trust.ErrTokenExpired
	}
	return info
}

func compareKeys(a, b trust.PublicKey) int { return bytes.Compare(a[:], b[:]) }
