package branches

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/signer"
)

func TestALostRevocationIsRepeatedThoughItsProposalWasOnceDiscarded(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		for _, s := range w.signers {
			p := trusttest.Must(s.signer.Draft(signer.Draft{Revoke: []trust.Target{c.victims[0].target}}))
			p = trusttest.Must(s.signer.Approve(p)).Proposal
			w.Run(time.Second)
			w.finish("a discard", func(done func(error)) { s.signer.Discard(p, done) })
			w.Run(time.Second)
		}
		if !w.head().Holds(c.victims[0].target) {
			w.t.Fatal("the discarded proposal took effect")
		}
		w.fork(c, func() { w.revoke(c.victims[0]) }, w.admitStranger)
		w.awaitTogether()
		w.requireEnded(c, c.victims[:1])
	})
}

func TestAMachineThatIsOlderThanTheListedRunsCatchesUpThoughItsSealersHaveRetired(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		w.signers[1].PowerOff()
		w.admitStranger()
		w.awaitTogether()
		old := w.head()
		switchOff(c.holders)
		w.signers[1].Restart()
		w.awaitSealing()
		w.outlastTheList()
		w.change(proposal.Edit{Remove: []proposal.Removal{{Signer: "signer-2"}, {Signer: "signer-3"}}})
		if supersede.Credible(&w.head().Trail, &old.Trail) {
			w.t.Fatal("current signers have sealed the old head")
		}
		switchOn(c.holders)
		w.Run(time.Millisecond)
		w.awaitTogether()
	})
}
