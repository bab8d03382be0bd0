package replica

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestAThiefMakesServersKeepFewKeysInADayBeforeTheSwitch(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	n.Commit(n.Record(0, trusttest.Batch(trust.PublicKey{1}, 1)))
	for name, u := range map[string]trust.Update{
		"tokens":      trust.NewRecord(&trust.TokenBatch{Tokens: make([]trust.TokenTerms, trust.MaxItems)}),
		"withdrawals": {Kind: trust.KindWithdraw, Tokens: make([]trust.PublicKey, trust.MaxItems)},
	} {
		l, kept, now := newLimiter(Limits{}), 0, time.Duration(0)
		for ; now < 24*time.Hour && kept < 4_000_000; now += 10 * time.Second {
			for l.allowUpdate(now, &u, n.State, n.Directory) {
				kept += trust.MaxItems
			}
			l.forgetFull(now)
		}
		if kept > 3_000_000 {
			t.Errorf("%s: %d keys were taken in %v", name, kept, now)
		}
		if !l.allowUpdate(now, &trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{{1}}}, n.State, n.Directory) {
			t.Errorf("%s: a real token can then not be withdrawn", name)
		}
	}
}
