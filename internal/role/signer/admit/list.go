package admit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// listedFor is how long a token stays in the list after it expires.
const listedFor = 30 * 24 * time.Hour

// TokenInfo describes a token.
type TokenInfo struct {
	Key          trust.PublicKey
	Issuer       trust.SignerID
	Label, Depot string
	Owner        string
	Tags         []string
	Life         trust.Life
	Uses, Used   uint32
	Expires      time.Time
	// Issued is a height that the log had reached before the token could be used, or 0 if none is known.
	Issued uint64
	// Refusal is why the token admits no more machines, or zero.
	Refusal trust.Refusal
}

// Live reports whether the token admits machines, or may again without being issued anew.
func (t TokenInfo) Live() bool {
	return t.Refusal == 0 || t.Refusal == trust.ErrTagNotGranted || t.Refusal == trust.ErrTokenNeedsDepot
}

// Tokens lists every signer's tokens, the first to expire first. It leaves out those that expired over 30 days ago.
func (b *Book) Tokens() []TokenInfo {
	now := b.cfg.now()
	return b.list(func(t *TokenInfo) bool { return now.Sub(t.Expires) <= listedFor })
}

// LiveTokens lists those that still admit machines, or would again under other access rules, and that a function wants.
func (b *Book) LiveTokens(wanted func(*TokenInfo) bool) []TokenInfo {
	return b.list(func(t *TokenInfo) bool { return t.Live() && wanted(t) })
}

// FindTokens lists, for each name, the tokens that have it as their label or as the start of their key, however old they are.
// It reads the tokens once, since a command may give thousands of names.
func (b *Book) FindTokens(names ...string) [][]TokenInfo {
	byLabel, byStart, lengths := map[string][]int{}, map[string][]int{}, map[int]bool{}
	for i, name := range names {
		if label, start := composed(name), strings.ToLower(name); name != "" {
			byLabel[label], byStart[start], lengths[len(start)] = append(byLabel[label], i), append(byStart[start], i), true
		}
	}
	naming := func(t *TokenInfo) []int {
		key, named := t.Key.String(), slices.Clone(byLabel[t.Label])
		for length := range lengths {
			for _, i := range byStart[key[:min(length, len(key))]] {
				if proposal.NamesKey(names[i], t.Key) && !slices.Contains(named, i) {
					named = append(named, i)
				}
			}
		}
		return named
	}
	found := make([][]TokenInfo, len(names))
	for _, t := range b.list(func(t *TokenInfo) bool { return len(naming(t)) > 0 }) {
		for _, i := range naming(&t) {
			found[i] = append(found[i], t)
		}
	}
	return found
}

func (b *Book) list(wanted func(*TokenInfo) bool) (list []TokenInfo) {
	for t := range b.all() {
		if wanted(&t) {
			list = append(list, t)
		}
	}
	slices.SortFunc(list, func(a, b TokenInfo) int {
		return cmp.Or(a.Expires.Compare(b.Expires), bytes.Compare(a.Key[:], b.Key[:]))
	})
	return list
}

// all yields the recorded tokens, and then those that only this signer's earlier release knew.
func (b *Book) all() iter.Seq[TokenInfo] {
	now := b.cfg.now()
	return func(yield func(TokenInfo) bool) {
		migrated := map[trust.PublicKey]bool{}
		for token := range b.recorded() {
			if token.Batch().Migrated {
				migrated[token.Key] = true
			}
			if !yield(b.describeRecorded(token, now)) {
				return
			}
		}
		for _, old := range b.migration.old.Tokens() {
			if !migrated[old.Grant.Key] && !yield(b.describeOld(old, now)) {
				return
			}
		}
	}
}

func (b *Book) recorded() iter.Seq[trust.RecordedToken] {
	return func(yield func(trust.RecordedToken) bool) {
		for _, logged := range b.cfg.Ledger.Records() {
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
	closed := b.cfg.registry().Closed(token) || b.endings.closures.Closed(token) && b.servesAlone(token.Signer)
	info := b.describe(token.Signer, token.TokenTerms, b.lapsed(token.Logged, token.Key) || closed, now)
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
// An unsealed withdrawal counts only for tokens that no other signer serves, since the others have yet to hear of it.
func (b *Book) describe(issuer trust.SignerID, t *trust.TokenTerms, ended bool, now time.Time) TokenInfo {
	info := TokenInfo{Key: t.Key, Issuer: issuer, Label: t.Label, Owner: t.Owner, Depot: t.Depot, Uses: t.Uses, Expires: timeOf(t.Expires)}
	tags := b.cfg.tagsOf(t.Key)
	token, recorded := b.cfg.registry().Token(t.Key)
	info.Tags = b.cfg.head().Settings().TagNames(tags)
	if recorded {
		info.Life = token.Batch().Life
	}
	info.Used = b.cfg.Ledger.Directory().Token(t.Key).Uses
	switch {
	case ended, b.cfg.Ledger.Directory().Token(t.Key).Withdrawn, b.endings.keys[t.Key] && b.servesAlone(issuer):
		info.Refusal = trust.ErrTokenWithdrawn
	case info.Used >= info.Uses:
		info.Refusal = trust.ErrTokenUsedUp
	case now.After(info.Expires):
		info.Refusal = trust.ErrTokenExpired
	case recorded:
		info.Refusal = cmp.Or(b.refusesEverywhere(token), b.refusesDepot(tags, t.Depot))
	case b.cfg.head().Authority().Active(issuer) == nil:
		info.Refusal = trust.ErrNotSigner
	default:
		info.Refusal = b.refusesDepot(tags, t.Depot)
	}
	return info
}

func (b *Book) servesAlone(issuer trust.SignerID) bool {
	return b.IsOwn(issuer) && !b.cfg.head().SharesTokens()
}

// An Issued is a token's grant, and the height of the head that the token pins.
type Issued struct {
	trust.Grant
	Height uint64
}

// JudgeTokens says what became of some tokens of this network. It counts the uses from before a recovery too, as far
// as the ledger has their blocks. The result reads those blocks, so it is for another goroutine to call.
func (b *Book) JudgeTokens(tokens []Issued) func() ([]TokenInfo, error) {
	now := b.cfg.now()
	recovered, log := b.cfg.head().Summary.Recovered(), b.cfg.Ledger.Ledger
	list, earlier, from := make([]TokenInfo, len(tokens)), map[trust.PublicKey][]int{}, recovered
	for i := range tokens {
		t := &tokens[i]
		if t.Height >= recovered && b.onlyIssuerKnows(&t.Grant, now) {
			err := fmt.Errorf("%w: repeat the command on %s, once that is upgraded", ErrOnlyIssuerKnows, b.cfg.head().Authority().Signers[t.Issuer].Name)
			return func() ([]TokenInfo, error) { return nil, err }
		}
		list[i] = b.describe(t.Issuer, new(termsOf(&t.Grant, "")), t.Height < recovered || !b.standsOnRecord(&t.Grant), now)
		list[i].Issued = t.Height
		if token, recorded := b.cfg.registry().Token(t.Key); recorded {
			list[i].Owner = token.Owner
		}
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
		for from < recovered {
			if from, err = log.Walk(from, countUses); err != nil && !errors.Is(err, ledger.ErrLost) {
				return nil, err
			}
		}
		return list, nil
	}
}

// standsOnRecord reports whether the log has a token, or is about to, and has not withdrawn it.
func (b *Book) standsOnRecord(grant *trust.Grant) bool {
	err := b.checkRecord(grant)
	return err == nil || errors.Is(err, errMigrating)
}
