package signer

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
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
	c := newCluster(t, 4)
	spec := TokenSpec{Uses: 1, Label: "tills", Lifetime: time.Hour}
	c.token(0, spec)
	c.token(1, spec)
	byKey := c.depotToken(2, "york")
	c.settle()
	c.stopReplicas()
	s := c.signers[0]
	ended := c.end(0, admit.Withdrawal{Keys: []trust.PublicKey{byKey.Grant.Key}, Labels: []string{spec.Label}, Through: s.state().Height()})
	live := func() []admit.TokenInfo { return s.Book().LiveTokens(func(*admit.TokenInfo) bool { return true }) }
	if listed := live(); len(listed) != 3 {
		t.Errorf("before the seal the live tokens are %+v", listed)
	}
	c.startReplicas()
	if ended.must(); len(live()) > 0 {
		t.Errorf("after the seal the live tokens are %+v", live())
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
