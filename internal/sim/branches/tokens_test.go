package branches

import (
	"flag"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
)

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// This is an expected failure. Only machines hold the lost branch, and their heads say nothing of tokens.
func TestATokenStaysWithdrawnWhenItsBranchIsSuperseded(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		book := func() *admit.Book { return w.signers[0].signer.Book() }
		live := func() int { return len(book().LiveTokens(func(*admit.TokenInfo) bool { return true })) }
		c, withdrawal := w.cast(), admit.Withdrawal{}
		w.finish("an issue", func(done func(error)) {
			book().IssueTokens([]admit.TokenSpec{{Uses: 1, Depot: "north", Lifetime: 100 * time.Hour}}, func(tokens []*trust.Token, _ ledger.Receipt, err error) {
				for _, token := range tokens {
					withdrawal.Keys = append(withdrawal.Keys, token.Grant.Key)
				}
				done(err)
			})
		})
		w.fork(c, func() {
			w.finish("a withdrawal", func(done func(error)) { book().Withdraw(withdrawal, func(_ ledger.Receipt, err error) { done(err) }) })
			if live() > 0 {
				w.t.Fatal("the token is live on the branch that withdrew it")
			}
		}, w.admitStranger)
		w.awaitTogether()
		switch {
		case live() == 0:
			w.t.Log("open, but passed: see docs/known-issues.md")
		case *knownMisses:
			w.t.Error("the withdrawn token is live again")
		default:
			w.t.Log("expected failure: the withdrawn token is live again")
		}
	})
}
