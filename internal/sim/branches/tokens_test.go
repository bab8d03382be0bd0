package branches

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

func (w *world) issue(s *server, depot string) (key trust.PublicKey) {
	w.finish("an issue", func(done func(error)) {
		s.signer.Book().IssueTokens([]admit.TokenSpec{{Uses: 1, Depot: depot, Lifetime: 100 * time.Hour}}, func(tokens []*trust.Token, _ ledger.Receipt, err error) {
			if err == nil {
				key = tokens[0].Grant.Key
			}
			done(err)
		})
	})
	return key
}

func (w *world) permit(s *server, label string) trust.PublicKey {
	spec := admit.PermitSpec{Key: trust.GenerateKey(w.net.Entropy).Public(), Label: label, PerDay: 9, TokenLifetime: 100 * time.Hour}
	w.finish("a permit", func(done func(error)) {
		s.signer.Book().IssuePermit(spec, 100*time.Hour, func(_ admit.PermitInfo, _ ledger.Receipt, err error) { done(err) })
	})
	return spec.Key
}

func (w *world) fetch(s *server, permit trust.PublicKey) (refusal error) {
	w.finish("a fetch", func(done func(error)) {
		s.signer.Book().Fetch(permit, wire.TokenWanted{Uses: 1}, admit.Idempotency{}, func(_ admit.Fetched, err error) {
			refusal = err
			done(nil)
		})
	})
	return refusal
}

// The lost branch withdraws a token and a permit, and closes a depot. Their issuer may be off while the branch is superseded.
func TestATokenStaysWithdrawnWhenItsBranchIsSuperseded(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c, issuer := w.cast(), w.signers[3]
		token, permit := w.issue(issuer, "north"), w.permit(issuer, "before")
		w.issue(issuer, "south")
		var laterToken, laterPermit trust.PublicKey
		w.fork(c, func() {
			withdrawal := admit.Withdrawal{Keys: []trust.PublicKey{token, permit}, Depots: []string{"south"}, Through: w.head().Height()}
			w.finish("a withdrawal", func(done func(error)) {
				issuer.signer.Book().Withdraw(withdrawal, func(_ ledger.Receipt, err error) { done(err) })
			})
		}, func() {
			laterToken, laterPermit = w.issue(issuer, "north"), w.permit(issuer, "after")
			w.check(w.fetch(issuer, permit)) // no server knows of the other branch yet
			if w.random.IntN(2) == 0 {
				issuer.PowerOff()
			}
		})
		w.awaitTogether()
		issuer.PowerOff()
		issuer.Restart()
		w.awaitSealing()
		for _, s := range w.signers {
			book := s.signer.Book()
			if live := book.LiveTokens(func(*admit.TokenInfo) bool { return true }); len(live) != 1 || live[0].Key != laterToken {
				w.t.Errorf("%s has %d live tokens, and not just the one that was issued after the restore", s.Name, len(live))
			}
			if live := book.Permits(); len(live) != 1 || live[0].Key != laterPermit {
				w.t.Errorf("%s has %d permits, and not just the one that was issued after the restore", s.Name, len(live))
			}
		}
		if err := w.fetch(issuer, permit); !errors.Is(err, admit.ErrNoPermit) {
			w.t.Errorf("a fetch with the withdrawn permit gives %v", err)
		}
	})
}
