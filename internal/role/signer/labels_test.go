package signer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/outbox"
)

func TestAWithdrawalMayHaveMoreLabelsThanTheQueueHasRoom(t *testing.T) {
	c := newCluster(t, 4)
	var w admit.Withdrawal
	for i := range outbox.MaxJobs + 1 {
		w.Labels = append(w.Labels, fmt.Sprint("till", i))
	}
	last := c.token(1, TokenSpec{Uses: 1, Label: w.Labels[outbox.MaxJobs], Lifetime: time.Hour})
	c.endSoFar(0, w).must()
	c.settle()
	c.wantJoins(trust.ErrTokenWithdrawn, last)
}

func TestATokenThatOthersServeIsListedAsLiveUntilItsWithdrawalIsSealed(t *testing.T) {
	t.Run("every signer serves it", func(t *testing.T) { wantLiveUntilTheSeal(t, newCluster(t, 4), 0, 1, 2) })
	t.Run("only its issuer does", func(t *testing.T) { wantLiveUntilTheSeal(t, newCluster(t, 4, trusttest.ThirdRules), 1, 2) })
}

// wantLiveUntilTheSeal has signer 0 withdraw a token of each of three signers, and checks whose it still lists.
func wantLiveUntilTheSeal(t *testing.T, c *cluster, issuers ...trust.SignerID) {
	spec := TokenSpec{Uses: 1, Label: "tills", Lifetime: time.Hour}
	c.token(0, spec)
	c.token(1, spec)
	byKey := c.depotToken(2, "york")
	c.settle()
	c.stopReplicas()
	s := c.signers[0]
	ended := c.end(0, admit.Withdrawal{Keys: []trust.PublicKey{byKey.Grant.Key}, Labels: []string{spec.Label}, Through: s.state().Height()})
	live := func() (issuers []trust.SignerID) {
		for _, token := range s.Book().LiveTokens(func(*admit.TokenInfo) bool { return true }) {
			issuers = append(issuers, token.Issuer)
		}
		slices.Sort(issuers)
		return issuers
	}
	if !slices.Equal(live(), issuers) {
		t.Errorf("before the seal the live tokens are those of the signers %v, not %v", live(), issuers)
	}
	c.startReplicas()
	if ended.must(); len(live()) > 0 {
		t.Errorf("after the seal the live tokens are those of the signers %v", live())
	}
}

func TestAWithdrawalThatFindsTheQueueFullIsSealedOnceThereIsRoom(t *testing.T) {
	c := newCluster(t, 4)
	token, s := c.depotToken(1, "york"), c.signers[0]
	c.rest()
	for i := range outbox.MaxJobs {
		err := s.outbox.Enqueue(trust.NewRecord(&trust.Closure{Label: fmt.Sprint("till", i)}), nil)
		c.check(err)
	}
	c.want(c.withdraw(0, token).wait(), ErrBusy)
	c.settle()
	c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
}
