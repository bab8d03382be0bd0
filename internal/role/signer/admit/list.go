package admit

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// listedFor is how long a token stays in the list after it expires. It is less than ledger.ArchivedAfter.
const listedFor = 30 * 24 * time.Hour

// TokenInfo describes a token.
type TokenInfo struct {
	Key          trust.PublicKey
	Issuer       trust.SignerID
	Label, Depot string
	Tags         []string
	Uses, Used   uint32
	Expires      time.Time
	// Issued is a height that the log had reached before the token could be used, or 0 if none is known.
	Issued uint64
	// Recorded is the height of its record, or 0. Adopters are the other signers that admit on it.
	Recorded uint64
	Adopters []trust.SignerID
	// Refusal is why the token admits no more machines, or zero.
	Refusal trust.Refusal
}

// Tokens lists every signer's tokens, the first to expire first. It leaves out those that expired over 30 days ago.
func (b *Book) Tokens() []TokenInfo {
	list, _ := b.TokenPage(0, math.MaxInt)
	return list
}

// TokenPage is Tokens for those that were recorded above a height. It ends with the block that brings it to
// a limit, and returns that block's height. The last page returns 0, and also has the tokens without a record.
func (b *Book) TokenPage(after uint64, limit int) (_ []TokenInfo, last uint64) {
	now, _ := b.cfg.Signer.JudgingTime()
	records := b.records()
	records = records[sort.Search(len(records), func(i int) bool { return records[i].Height > after }):]
	for i, tokens := 0, 0; i < len(records); i++ {
		if tokens >= limit && records[i].Height > records[i-1].Height {
			records, last = records[:i], records[i-1].Height
		} else if batch, isBatch := records[i].Record.(*trust.TokenBatch); isBatch {
			tokens += len(batch.Tokens)
		}
	}
	listed := func(t *trust.TokenTerms) bool { return now.Sub(timeOf(t.Expires)) <= listedFor }
	list := b.describeAll(records, listed)
	if last == 0 {
		list = append(list, b.unrecorded(listed)...)
	}
	return byExpiry(list), last
}

// LiveTokens lists those that still admit machines, and that a function wants.
func (b *Book) LiveTokens(wanted func(*TokenInfo) bool) []TokenInfo {
	now, _ := b.cfg.Signer.JudgingTime()
	unexpired := b.list(func(t *trust.TokenTerms) bool { return !now.After(timeOf(t.Expires)) })
	return slices.DeleteFunc(unexpired, func(t TokenInfo) bool { return t.Refusal != 0 || !wanted(&t) })
}

// FindTokens lists the tokens that have one of some labels or starts of keys, but for those that FindOldTokens finds.
func (b *Book) FindTokens(names ...string) []TokenInfo { return b.list(namer(names)) }

// FindOldTokens returns such a search among the tokens that the ledger has archived, for another goroutine to run.
func (b *Book) FindOldTokens(names ...string) func() ([]ledger.OldToken, error) {
	named := namer(names)
	return b.cfg.Ledger.OldTokens(func(t trust.RecordedToken) bool { return named(t.TokenTerms) })
}

func namer(names []string) func(*trust.TokenTerms) bool {
	naming := Naming(names)
	return func(t *trust.TokenTerms) bool { return len(naming(t.Label, t.Key)) > 0 }
}

// Naming returns a function that gives the positions of the names that are a token's label or the start of its key.
// A name that is both appears twice. The function's cost does not grow with the number of other names.
func Naming(names []string) func(label string, key trust.PublicKey) []int {
	labels, starts, lengths := map[string][]int{}, map[string][]int{}, []int(nil)
	for i, name := range names {
		if name == "" {
			continue
		}
		label, start := composed(name), strings.ToLower(name)
		labels[label], starts[start] = append(labels[label], i), append(starts[start], i)
		if !slices.Contains(lengths, len(start)) {
			lengths = append(lengths, len(start))
		}
	}
	return func(label string, key trust.PublicKey) []int {
		found, text := slices.Clone(labels[label]), key.String()
		for _, length := range lengths {
			if length > len(text) {
				continue
			}
			for _, i := range starts[text[:length]] {
				if proposal.NamesKey(names[i], key) {
					found = append(found, i)
				}
			}
		}
		return found
	}
}

// DescribeOldTokens judges what FindOldTokens has found, and reads no disk.
func (b *Book) DescribeOldTokens(tokens []ledger.OldToken) []TokenInfo {
	now, _ := b.cfg.Signer.JudgingTime()
	list := make([]TokenInfo, len(tokens))
	for i, t := range tokens {
		list[i] = b.describeUsed(t.RecordedToken, t.Use, t.Lapsed, now)
	}
	return list
}

func (b *Book) list(wanted func(*trust.TokenTerms) bool) []TokenInfo {
	return byExpiry(append(b.describeAll(b.records(), wanted), b.unrecorded(wanted)...))
}

func byExpiry(list []TokenInfo) []TokenInfo {
	slices.SortFunc(list, func(a, b TokenInfo) int {
		return cmp.Or(a.Expires.Compare(b.Expires), bytes.Compare(a.Key[:], b.Key[:]))
	})
	return list
}

func (b *Book) describeAll(records []*trust.Logged, wanted func(*trust.TokenTerms) bool) (list []TokenInfo) {
	now, _ := b.cfg.Signer.JudgingTime()
	for token := range tokensIn(records) {
		if wanted(token.TokenTerms) {
			list = append(list, b.describeRecorded(token, now))
		}
	}
	return list
}

// unrecorded describes the tokens that only this signer's earlier release knew.
func (b *Book) unrecorded(wanted func(*trust.TokenTerms) bool) (list []TokenInfo) {
	now, _ := b.cfg.Signer.JudgingTime()
	migrated := map[trust.PublicKey]bool{}
	for token := range b.recorded() {
		if token.Batch().Migrated {
			migrated[token.Key] = true
		}
	}
	for _, old := range b.migration.old.Tokens() {
		if migrated[old.Grant.Key] {
			continue
		}
		if info := b.describeOld(old, now); wanted(new(termsOf(&old.Grant, info.Label))) {
			list = append(list, info)
		}
	}
	return list
}

// records has every record but the batches of tokens that are no longer listed.
func (b *Book) records() []*trust.Logged {
	now, _ := b.cfg.Signer.JudgingTime()
	return b.cfg.Ledger.RecordsSince(now.Add(-listedFor))
}

func (b *Book) recorded() iter.Seq[trust.RecordedToken] { return tokensIn(b.records()) }

func tokensIn(records []*trust.Logged) iter.Seq[trust.RecordedToken] {
	return func(yield func(trust.RecordedToken) bool) {
		for _, logged := range records {
			batch, isBatch := logged.Record.(*trust.TokenBatch)
			for i := 0; isBatch && i < len(batch.Tokens); i++ {
				if !yield(trust.RecordedToken{Logged: logged, TokenTerms: &batch.Tokens[i]}) {
					return
				}
			}
		}
	}
}

func (b *Book) describeRecorded(token trust.RecordedToken, now time.Time) TokenInfo {
	return b.describeUsed(token, b.cfg.Ledger.Directory().Token(token.Key), b.lapsed(token.Logged, token.Key), now)
}

func (b *Book) describeUsed(token trust.RecordedToken, use trust.TokenUse, lapsed bool, now time.Time) TokenInfo {
	info := b.judge(token.Signer, token.TokenTerms, use, lapsed || b.closed(token), now)
	info.Tags = b.cfg.tagNames(token.Batch().Tags)
	if !token.Batch().Migrated {
		info.Issued = token.Height
	}
	return info
}

// lapsed reports whether a recovery has ended a logged token or permit. The registry begins again at each recovery.
func (b *Book) lapsed(logged *trust.Logged, key trust.PublicKey) bool {
	current := b.cfg.registry().Find(key)
	return current == nil || current.Height != logged.Height
}

// describe judges a token. Ended says that something other than a withdrawal of its key has withdrawn it.
func (b *Book) describe(issuer trust.SignerID, t *trust.TokenTerms, ended bool, now time.Time) TokenInfo {
	return b.judge(issuer, t, b.cfg.Ledger.Directory().Token(t.Key), ended, now)
}

func (b *Book) judge(issuer trust.SignerID, t *trust.TokenTerms, use trust.TokenUse, ended bool, now time.Time) TokenInfo {
	info := TokenInfo{Key: t.Key, Issuer: issuer, Label: t.Label, Depot: t.Depot, Uses: t.Uses, Expires: timeOf(t.Expires)}
	info.Used = use.Uses
	switch {
	case ended || use.Withdrawn || b.endings.keys[t.Key]:
		info.Refusal = trust.ErrTokenWithdrawn
	case info.Used >= info.Uses:
		info.Refusal = trust.ErrTokenUsedUp
	case now.After(info.Expires):
		info.Refusal = trust.ErrTokenExpired
	default:
		b.judgeAdmitters(&info)
	}
	return info
}

// An Issued is a token's grant, and the height of the head that the token pins.
type Issued struct {
	trust.Grant
	Height uint64
}

// JudgeTokens says what became of some tokens of this network. It counts the uses from before a recovery too, as far
// as the ledger has their blocks. The result reads those blocks, so it is for another goroutine to call.
func (b *Book) JudgeTokens(tokens []Issued) func() ([]TokenInfo, error) {
	now, _ := b.cfg.Signer.JudgingTime()
	recovered, log := b.cfg.head().Summary.Recovered(), b.cfg.Ledger.Ledger
	list, earlier, from := make([]TokenInfo, len(tokens)), map[trust.PublicKey][]int{}, recovered
	for i := range tokens {
		t := &tokens[i]
		list[i] = b.describe(t.Issuer, new(termsOf(&t.Grant, "")), t.Height < recovered || !b.standsOnRecord(&t.Grant), now)
		list[i].Issued = t.Height
		if t.Height < recovered {
			from, earlier[t.Key] = min(from, t.Height), append(earlier[t.Key], i)
		}
	}
	countUses := func(height uint64, e *trust.Entry) {
		for item := range e.Update.Admissions {
			for _, i := range earlier[e.Update.Admissions[item].Token] {
				if e.Outcomes[item].Refusal == 0 && height < recovered {
					list[i].Used++
				}
			}
		}
	}
	return func() (_ []TokenInfo, err error) {
		for from < recovered && err == nil {
			from, err = log.Walk(from, countUses)
		}
		return list, err
	}
}

// standsOnRecord reports whether the log has a token, or is about to, and has not withdrawn it.
func (b *Book) standsOnRecord(grant *trust.Grant) bool {
	err := b.checkRecord(grant)
	return err == nil || errors.Is(err, errMigrating)
}
