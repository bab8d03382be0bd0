package branches

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim/simtest"
)

// The hold is on a ticket that the live log has not given out.
func TestADenialThatFollowedALostRefillIsSealedAfterTheNextRefill(t *testing.T) {
	t.Parallel()
	for seed := range simtest.Seeds(*seeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			net := trusttest.New(seed, 4, func(a *trust.Authority) { a.Policy.Budget = 1 })
			net.BeginRun("founding")
			loseRefill(worldOf(t, seed, net, 16))
		})
	}
}

func loseRefill(w *world) {
	c, refill := w.cast(), proposal.Edit{Refill: []string{"signer-0"}}
	spare, thief := c.victims[0].target, c.victims[1]
	w.finish("a revocation", func(done func(error)) {
		w.signers[0].signer.Revoke([]trust.Target{spare}, func(_ ledger.Receipt, err error) { done(err) })
	})
	w.fork(c, func() {
		w.change(refill)
		w.awaitTogether()
		for _, replica := range w.servers[:3] {
			replica.PowerOff()
		}
		w.signers[0].signer.Revoke([]trust.Target{thief.target}, func(ledger.Receipt, error) {})
		w.Run(20 * time.Second)
	}, w.admitStranger)
	w.awaitTogether()
	w.Run(patience)
	if tickets := w.head().Summary.Tickets(0); tickets.Halted || c.holders[0].agent.Judge(thief.admitted) == nil {
		w.t.Fatalf("the signer's tickets are %+v, and a holder says %+v", tickets, c.holders[0].agent.Status())
	}
	w.change(refill)
	w.await(func() error {
		if w.head().Holds(thief.target) {
			return fmt.Errorf("the denial is not sealed at height %d", w.head().Height())
		}
		return nil
	})
}
