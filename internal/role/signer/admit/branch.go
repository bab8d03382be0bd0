package admit

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// Only machines hold a lost branch of the log, and their heads say nothing of tokens. That branch may have withdrawn
// or used up any token or permit that it knew. So the signers withdraw all of those before they supersede the branch.

// EndShared withdraws the tokens and permits that a branch may have known, which left the log after a height at the latest.
// It reports whether the log has all those withdrawals. Every signer withdraws every issuer's, since an issuer may be off.
func (b *Book) EndShared(parted uint64) (sealed bool) {
	keys := b.sharedKeys(parted)
	if len(keys) == 0 {
		return true
	}
	keys = slices.DeleteFunc(keys, b.endings.awaited())
	if len(keys) > 0 {
		b.cfg.Env.Log().Warn("withdrawing the tokens and permits from before the log forked, since the lost branch may have ended them; issue new ones",
			"count", len(keys), "through", parted)
		b.end(withdrawals(keys), func(ledger.Receipt, error) {})
	}
	return false
}

// awaited returns a test of whether a key's withdrawal is on its way to the log.
func (e *endings) awaited() func(trust.PublicKey) bool {
	keys := map[trust.PublicKey]bool{}
	for i := range e.unsealed {
		for _, key := range e.unsealed[i].Tokens {
			keys[key] = true
		}
	}
	return func(key trust.PublicKey) bool { return keys[key] }
}

// sharedKeys lists what EndShared has yet to see ended. That includes the tokens which such a permit has fetched since the fork.
// It also includes the tokens that expired lately, or a clock that is fast just now would spare them.
func (b *Book) sharedKeys(parted uint64) (keys []trust.PublicKey) {
	now, _ := b.cfg.Signer.JudgingTime()
	for token := range b.recorded() {
		batch, use := token.Batch(), b.cfg.Ledger.Directory().Token(token.Key)
		permit := b.cfg.registry().Find(batch.Permit)
		shared := token.Height <= parted || batch.Migrated || permit != nil && permit.Height <= parted
		ended := use.Withdrawn || use.Uses >= token.Uses || b.lapsed(token.Logged, token.Key) || b.cfg.registry().Closed(token)
		if shared && !ended && now.Sub(timeOf(token.Expires)) <= listedFor {
			keys = append(keys, token.Key)
		}
	}
	for _, p := range b.Permits() {
		if p.Height <= parted || b.isOldPermit(p.Key) {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

// hasSuperseded reports whether the log has superseded a branch. That ends what an earlier release issued and the log
// has yet to record, since no other signer could name it in a withdrawal.
func (b *Book) hasSuperseded() bool {
	return len(b.cfg.head().Summary.Extension.Lineage.Superseded) > 0
}
