package branches

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// The denial names an epoch that the live log has not begun, as a thief's would.
func TestADenialThatFollowedALostRefillIsSealedAfterTheNextRefill(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c, refill := w.cast(), proposal.Edit{Refill: []string{"signer-0"}}
		spare, thief := c.victims[0].target, c.victims[1].target
		w.change(proposal.Edit{Budget: new(uint32(1))})
		w.finish("a revocation", func(done func(error)) {
			w.signers[0].signer.Revoke([]trust.Target{spare}, func(_ ledger.Receipt, err error) { done(err) })
		})
		w.fork(c, func() {
			w.change(refill)
			for _, budget := range []uint32{2, 1} {
				w.change(proposal.Edit{Budget: &budget})
			}
			w.awaitTogether()
			for _, replica := range w.servers[:3] {
				replica.PowerOff()
			}
			w.signers[0].signer.Revoke([]trust.Target{thief}, func(ledger.Receipt, error) {})
			w.Run(20 * time.Second)
		}, w.admitStranger)
		w.awaitTogether()
		w.Run(patience)
		if from := w.head().Summary.DenialsFrom(0); from == trust.AllEpochs || c.holders[0].agent.Status().Denials != 1 {
			w.t.Fatalf("the log ends the signer's denials before epoch %d, and a holder says %+v", from, c.holders[0].agent.Status())
		}
		w.change(refill)
		w.await(func() error {
			if w.head().Holds(thief) {
				return fmt.Errorf("the denial is not sealed at height %d", w.head().Height())
			}
			return nil
		})
	})
}
