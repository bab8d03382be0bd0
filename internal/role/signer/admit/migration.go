package admit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// Releases up to 0.8.0 kept tokens and permits on the issuer's disk. Until the network switches to records, the issuer
// judges its tokens by that disk. Then it logs those that are still live. It stores nothing about its progress: at each
// start it logs whatever is live and has no record, so neither a crash nor an old disk loses or revives anything.
// Any other token from before the switch, such as one that the disk had lost, is logged when a machine shows its grant.

var errMigrating = fmt.Errorf("%w: it has yet to log this token, which an earlier release issued", retry.ErrBusy)

// ErrOnlyIssuerKnows refuses to guess what became of another signer's token.
var ErrOnlyIssuerKnows = errors.New("only its issuer can tell whether a token from 0.8.0 or older still works")

type migration struct {
	old   *migrate.Issued
	state migrationState
}

type migrationState uint8

const (
	// migrationDue waits for a head that has records.
	migrationDue migrationState = iota
	// migrationSealing waits for its updates. A failure makes the migration due again.
	migrationSealing
	migrationDone
)

func (b *Book) oldView() migrate.View {
	return migrate.View{Head: b.cfg.head(), Directory: b.cfg.Ledger.Directory(), Verifier: b.cfg.Verifier}
}

// OldTokens returns those that an earlier release kept on this signer's disk. Any goroutine may read them.
func (b *Book) OldTokens() []*migrate.Token { return b.migration.old.Tokens() }

func (b *Book) oldEnded(grant *trust.Grant) bool {
	return b.migration.old.Ended(b.oldView(), grant) || b.hasSuperseded() && b.cfg.head().GrantedBeforeRecords(b.cfg.Verifier, grant)
}

// checkUnrecorded judges a token that the log has no record of.
func (b *Book) checkUnrecorded(grant *trust.Grant) error {
	switch {
	case b.oldEnded(grant):
		return trust.ErrTokenWithdrawn
	case !b.cfg.head().Authority().HasRecords():
		return nil
	case !b.cfg.head().GrantedBeforeRecords(b.cfg.Verifier, grant):
		return trust.ErrTokenUnrecorded
	case b.closed(asMigrated(new(b.oldTerms(grant)))):
		return trust.ErrTokenWithdrawn
	}
	return errMigrating
}

// onlyIssuerKnows reports whether checkUnrecorded calls another signer's token withdrawn only for want of its row,
// which has its label and says whether it came after a depot's marks.
func (b *Book) onlyIssuerKnows(grant *trust.Grant, now time.Time) bool {
	if b.IsOwn(grant.Issuer) || b.cfg.registry().Find(grant.Key) != nil || !errors.Is(b.checkUnrecorded(grant), trust.ErrTokenWithdrawn) {
		return false
	}
	terms := new(termsOf(grant, ""))
	ended := b.withdrawn(grant.Key) || b.hasSuperseded() || b.closed(asMigrated(terms))
	return b.describe(grant.Issuer, terms, ended, now).Live()
}

func asMigrated(terms *trust.TokenTerms) trust.RecordedToken {
	return trust.RecordedToken{Logged: &trust.Logged{Record: &trust.TokenBatch{Migrated: true}}, TokenTerms: terms}
}

// migrateShown logs a token for which checkGrant gave errMigrating, and then judges it again. It comes after the
// signer's own list, because the log refuses a whole batch that repeats one key.
func (b *Book) migrateShown(grant *trust.Grant, done func(error)) {
	b.Advanced(nil)
	if b.migration.state != migrationDone || b.cfg.Signer.MayIssue() != nil {
		done(errMigrating)
		return
	}
	b.cfg.submitAll(migrated([]trust.TokenTerms{b.oldTerms(grant)}), func(ledger.Receipt, error) { done(b.checkGrant(grant)) })
}

func (b *Book) oldTerms(grant *trust.Grant) trust.TokenTerms {
	label := b.migration.old.Label(grant.Key)
	terms := termsOf(grant, label)
	if checkLabel(label) != nil { // composing has made it too long, so it is logged as it was typed
		terms.Label = label
	}
	return terms
}

func (b *Book) describeOld(t *migrate.Token, now time.Time) TokenInfo {
	info := b.describe(t.Grant.Issuer, new(termsOf(&t.Grant, t.Label)), b.oldEnded(&t.Grant), now)
	info.Issued = t.Height
	return info
}

// resumeOldWithdrawals logs those that an earlier release had yet to seal.
func (b *Book) resumeOldWithdrawals() {
	keys := b.migration.old.Unlogged(b.oldView())
	if len(keys) == 0 {
		return
	}
	b.closeMarked(keys) // first, since nothing says that a mark is owed once the log has it
	b.cfg.submitAll(withdrawals(keys), func(ledger.Receipt, error) { b.closeMarked(keys) })
}

// closeMarked logs a closure for each depot whose mark is among some keys, if the log has records. A mark ends
// no token that has a record. It is a hash, so its depot is looked for among those of the migrated tokens.
func (b *Book) closeMarked(keys []trust.PublicKey) {
	var closures []trust.Update
	tried := map[string]bool{"": true}
	for token := range b.recorded() {
		if depot := trust.FoldName(token.Depot); token.Batch().Migrated && !tried[depot] && !b.closed(token) {
			tried[depot] = true
			if migrate.ClosesDepot(b.oldView(), keys, depot) {
				closures = append(closures, trust.NewRecord(&trust.Closure{Depot: token.Depot}))
			}
		}
	}
	if len(closures) > 0 {
		b.end(closures, func(ledger.Receipt, error) {})
	}
}

// migrate logs the live tokens and permits that have no record, and the closures that an earlier release still owed.
func (b *Book) migrate() {
	if !b.cfg.head().Authority().HasRecords() || b.cfg.Signer.MayIssue() != nil {
		return
	}
	m := &b.migration
	updates := slices.Concat(b.oldClosures(), b.oldTokens(), b.oldPermits(), b.oldSpendings())
	if len(updates) == 0 {
		m.state = migrationDone
		return
	}
	m.state = migrationSealing
	b.cfg.submitAll(updates, func(_ ledger.Receipt, err error) {
		if err != nil {
			m.state = migrationDue
			return
		}
		m.state = migrationDone
		b.cfg.Ledger.Disk.Put(m.old.ForgetClosings())
	})
}

// oldClosures reach up to height 0, so they end only migrated tokens.
func (b *Book) oldClosures() (updates []trust.Update) {
	for _, depot := range b.migration.old.Closings() {
		updates = append(updates, trust.NewRecord(&trust.Closure{Depot: depot}))
	}
	return updates
}

// oldTokens includes those that expired lately, or a clock that is fast just now would lose them.
func (b *Book) oldTokens() []trust.Update {
	now, _ := b.cfg.Signer.JudgingTime()
	var live []trust.TokenTerms
	for _, t := range b.migration.old.Tokens() {
		if b.describeOld(t, now.Add(-listedFor)).Live() && b.cfg.registry().Find(t.Grant.Key) == nil {
			live = append(live, b.oldTerms(&t.Grant))
		}
	}
	return migrated(live)
}

func migrated(all []trust.TokenTerms) []trust.Update {
	return chunked(all, func(tokens []trust.TokenTerms) trust.Update {
		return trust.NewRecord(&trust.TokenBatch{Tokens: tokens, Migrated: true})
	})
}

func (b *Book) oldPermits() (updates []trust.Update) {
	for _, p := range b.unrecordedPermits() {
		if !p.Withdrawn {
			updates = append(updates, trust.NewRecord(p.record("")))
		}
	}
	return updates
}

// unrecordedPermits returns those that only this signer's earlier release knew, and that the log has not ended.
func (b *Book) unrecordedPermits() (permits []PermitInfo) {
	id, err := b.cfg.Signer.ID()
	for _, p := range b.migration.old.Permits() {
		if err != nil || b.hasSuperseded() || p.Height < b.cfg.head().Summary.Recovered() || b.cfg.registry().Find(p.Key) != nil || b.cfg.Ledger.Directory().Token(p.Key).Withdrawn {
			continue
		}
		var depots []string
		if p.Depot != "" {
			depots = []string{p.Depot}
		}
		permits = append(permits, PermitInfo{
			PermitSpec: PermitSpec{Key: p.Key, Label: p.Label, Depots: depots, PerDay: p.PerDay, TokenLifetime: p.TokenLifetime},
			Issuer:     id, Expires: p.Expires, Height: p.Height, Spending: Spending{p.Day, p.Spent}, Withdrawn: p.Withdrawn || b.withdrawn(p.Key),
		})
	}
	return permits
}

// oldSpendings logs what the earlier release's permits have spent today, so that no restore forgets it. The log counts
// only tokens, so each sum takes the form of a token that has long expired, and that nobody holds.
func (b *Book) oldSpendings() (updates []trust.Update) {
	now := b.cfg.now()
	for _, p := range b.Permits() {
		old := b.oldSpending(p.Key).On(now)
		if old.Spent > 0 && !p.Withdrawn && b.cfg.registry().Find(spendingKey(p.Key)) == nil {
			sum := trust.TokenTerms{Key: spendingKey(p.Key), Uses: old.Spent}
			updates = append(updates, trust.NewRecord(&trust.TokenBatch{Tokens: []trust.TokenTerms{sum}, Issued: seconds(old.Day), Permit: p.Key}))
		}
	}
	return updates
}

func spendingKey(permit trust.PublicKey) trust.PublicKey {
	return trust.PublicKey(trust.HashOf("spent before records", &permit))
}

// oldSpending is what a permit had spent when the earlier release stopped.
func (b *Book) oldSpending(key trust.PublicKey) Spending {
	for _, p := range b.migration.old.Permits() {
		if p.Key == key {
			return Spending{p.Day, p.Spent}
		}
	}
	return Spending{}
}

// hasSuperseded reports whether the log has superseded a branch. That ends what an earlier release issued and the log has yet to record.
func (b *Book) hasSuperseded() bool { return b.cfg.head().Overtakes() > 0 }
