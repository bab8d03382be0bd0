package admit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
)

const (
	// MaxLifetime is the longest life of a token.
	MaxLifetime = 5 * 365 * 24 * time.Hour
	// quorumPatience is how long a request waits for a quorum to answer, before it fails with nothing done.
	quorumPatience = 3 * time.Second
)

// A Book issues, lists and withdraws tokens and permits. It derives all its answers from the ledger.
type Book struct {
	cfg       Config
	endings   endings
	reminders reminders
	permits   permitIndex
	migration migration
	depotUse  depotUse
	// caughtUp is set once the signer has first caught up, and stays set while it is behind again.
	caughtUp bool
	// confirmed is set once a quorum has confirmed the head since the signer last caught up.
	confirmed bool
	// confirmedAt is the uptime of the last confirmation that a permit's holder, or a stranger, has caused.
	confirmedAt time.Duration
}

// Open resumes the withdrawals that the signer had yet to seal. Old is what an earlier release kept outside the log.
func Open(cfg Config, old *migrate.Issued) (*Book, error) {
	b := &Book{cfg: cfg, migration: migration{old: old}}
	return b, errors.Join(b.loadEndings(), b.loadUnfinished())
}

// CaughtUp starts the work that must not be done from an old head.
func (b *Book) CaughtUp() {
	b.caughtUp, b.confirmed = true, false
	b.resumeEndings()
	b.findRepeats()
	b.resumeOldWithdrawals()
	b.Advanced(nil)
}

// Advanced follows each new head, which may be the one that switches to records.
func (b *Book) Advanced(applied []trust.Applied) {
	b.followRepeats(applied)
	if b.endings.turnedAway {
		b.resumeEndings()
	}
	if b.migration.state == migrationDue {
		b.migrate()
	}
}

// A TokenSpec gives the limits of a new token.
type TokenSpec struct {
	Uses uint32
	// Depot is the only depot allowed, unless it is empty.
	Depot    string
	Lifetime time.Duration
	// Label is for the operator. Every member can read it in the log.
	Label string
	// Owner is whose its machines are, or empty. Every member can read that too.
	Owner string
	// Tags are the names of those that its machines get. A token with any must have a Depot.
	Tags []string
	Life trust.Life
}

func (t *TokenSpec) check() error {
	switch {
	case t.Uses == 0:
		return errors.New("a token must allow at least one use")
	case t.Lifetime < time.Second || t.Lifetime > MaxLifetime:
		return fmt.Errorf("a token's lifetime must be between a second and five years, not %v", t.Lifetime)
	case t.Depot != "" && trust.CheckName(t.Depot) != nil:
		return fmt.Errorf("depot %q: %w", t.Depot, trust.ErrBadName)
	}
	return cmp.Or(checkLabel(t.Label), CheckLife(t.Life, t.Uses))
}

func checkLabel(label string) error {
	if len(composed(label)) > trust.MaxLabel || !utf8.ValidString(label) {
		return fmt.Errorf("a token's label must be at most %d bytes of UTF-8", trust.MaxLabel)
	}
	return nil
}

// composed is the form in which labels are logged, since the log compares their bytes.
func composed(label string) string { return norm.NFC.String(label) }

// IssueTokens makes up to trust.MaxItems tokens, and hands over all or none once their record is sealed.
// It asks a quorum the time first, so a signer that is cut off fails and leaves nothing waiting.
func (b *Book) IssueTokens(specs []TokenSpec, done func([]*trust.Token, ledger.Receipt, error)) {
	fail := func(err error) { done(nil, ledger.Receipt{}, err) }
	if len(specs) == 0 || len(specs) > trust.MaxItems {
		fail(fmt.Errorf("one request issues between 1 and %d tokens", trust.MaxItems))
		return
	}
	for i := range specs {
		if err := specs[i].check(); err != nil {
			fail(err)
			return
		}
	}
	b.whenTimeIsKnown(fail, func() { b.issue(specs, trust.PublicKey{}, nil, done) })
}

// whenTimeIsKnown comes before a token or a permit is dated. A signer that may not issue says why at once.
func (b *Book) whenTimeIsKnown(fail func(error), next func()) {
	if err := b.mayIssue(); err != nil {
		fail(err)
		return
	}
	b.cfg.Signer.AwaitTime(quorumPatience, func(err error) {
		if err := cmp.Or(err, b.mayIssue()); err != nil {
			fail(err)
			return
		}
		next()
	})
}

func (b *Book) mayIssue() error {
	return cmp.Or(b.cfg.Signer.MayIssue(), b.cfg.Signer.RequireRecords())
}

// issue logs one batch for each set of tags and life. Permit is the key of the permit that asked, or zero. Only a single token may have its seed given.
func (b *Book) issue(specs []TokenSpec, permit trust.PublicKey, seed *[32]byte, done func([]*trust.Token, ledger.Receipt, error)) {
	id, _ := b.cfg.Signer.ID()
	var updates []trust.Update
	type shared struct {
		tags roster.Tags
		life trust.Life
	}
	batches, tokens := map[shared]*trust.TokenBatch{}, make([]*trust.Token, len(specs))
	for i, spec := range specs {
		now := b.cfg.now()
		tags, err := b.cfg.grantable(spec.Tags)
		if err := cmp.Or(spec.check(), b.cfg.checkOwned(&spec), checkDepot(b.cfg.Ledger.Ledger, spec.Depot), err, b.refusesDepot(tags, spec.Depot).Err(), b.cfg.checkLife(&spec, tags)); err != nil {
			done(nil, ledger.Receipt{}, err)
			return
		}
		batch := batches[shared{tags, spec.Life}]
		if batch == nil {
			batch = &trust.TokenBatch{Permit: permit, Tags: trust.TagIDs(tags), Life: spec.Life}
			batches[shared{tags, spec.Life}], updates = batch, append(updates, trust.NewRecord(batch))
		}
		secret := seed
		if secret == nil {
			secret = new(b.cfg.Signer.TokenSeed(nil))
		}
		tokens[i] = b.cfg.Signer.Grant(trust.Grant{Issuer: id, Uses: spec.Uses, Depot: spec.Depot, Expires: seconds(now.Add(spec.Lifetime))}, *secret)
		tokens[i].Name = spec.Life.Name
		terms := termsOf(&tokens[i].Grant, spec.Label)
		terms.Owner = composed(spec.Owner)
		batch.Tokens, batch.Issued = append(batch.Tokens, terms), seconds(now)
	}
	b.cfg.submitAll(updates, func(receipt ledger.Receipt, err error) {
		if err != nil {
			tokens = nil
		}
		done(tokens, receipt, err)
	})
}

func termsOf(grant *trust.Grant, label string) trust.TokenTerms {
	return trust.TokenTerms{Key: grant.Key, Uses: grant.Uses, Depot: grant.Depot, Label: composed(label), Expires: grant.Expires}
}

func seconds(t time.Time) uint64 { return uint64(max(0, t.Unix())) }

// timeOf reads a record's date. A stolen signer can log any number, so the date is kept within what JSON can show.
func timeOf(seconds uint64) time.Time {
	const lastSecond = 253_402_300_799 // of the year 9999
	return time.Unix(int64(min(seconds, lastSecond)), 0).UTC()
}

// checkGrant says why a verified grant admits nobody now, if so. The log counts its uses.
func (b *Book) checkGrant(grant *trust.Grant) error {
	now, unsure := b.cfg.Signer.JudgingTime()
	err := b.checkRecord(grant)
	if !errors.Is(err, trust.ErrTokenWithdrawn) && now.After(timeOf(grant.Expires)) {
		return trust.ErrTokenExpired
	}
	return cmp.Or(err, unsure)
}

// checkRecord is the part of checkGrant that reads no clock.
func (b *Book) checkRecord(grant *trust.Grant) error {
	token, recorded := b.cfg.registry().Token(grant.Key)
	switch {
	case b.withdrawn(grant.Key), recorded && b.closed(token):
		return trust.ErrTokenWithdrawn
	case !recorded:
		return b.checkUnrecorded(grant)
	}
	return nil
}

func chunked[T any](items []T, update func([]T) trust.Update) (updates []trust.Update) {
	for chunk := range slices.Chunk(items, trust.MaxItems) {
		updates = append(updates, update(chunk))
	}
	return updates
}
