package branches

import (
	"testing"
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/proposal"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
)

// outlastTheList begins more runs than a checkpoint lists, and seals more blocks than a machine would replay.
// If a change is left open meanwhile, the signers open no epoch, so the log keeps no proof of the first runs.
func (w *world) outlastTheList(changeOpen bool) {
	before := w.head()
	if changeOpen {
		w.finish("a proposal", func(done func(error)) {
			w.signers[0].signer.Propose(signer.Draft{Edit: proposal.Edit{Budget: new(uint32(9))}}, func(_ *proposal.Proposal, err error) { done(err) })
		})
		w.Run(time.Second)
	}
	for range lineage.MaxRuns + 2 {
		for _, s := range w.signers {
			s.PowerOff()
			s.Restart()
		}
		w.awaitSealing()
		for range 9 {
			w.admitStranger()
		}
	}
	if forgotten := lineage.Relate(before.Lineage(), w.head().Lineage()) == lineage.Untold; forgotten != changeOpen {
		w.t.Errorf("the head has no proof of the first runs: %t", forgotten)
	}
}

func withAndWithoutEpochs(t *testing.T, test func(w *world, changeOpen bool)) {
	t.Parallel()
	for name, changeOpen := range map[string]bool{"epochs open": false, "no epoch opens": true} {
		t.Run(name, func(t *testing.T) { eachSeed(t, 1, func(w *world) { test(w, changeOpen) }) })
	}
}

func TestG5ABranchThatIsOlderThanTheListedRunsKeepsItsRevocations(t *testing.T) {
	withAndWithoutEpochs(t, func(w *world, changeOpen bool) {
		c := w.cast()
		w.fork(c, func() { w.revoke(c.victims[0]) }, func() { w.outlastTheList(changeOpen) })
		w.awaitTogether()
		w.requireEnded(c, c.victims[:1])
	})
}

func TestAMachineThatIsOlderThanTheListedRunsCatchesUp(t *testing.T) {
	withAndWithoutEpochs(t, func(w *world, changeOpen bool) {
		c := w.cast()
		w.issue(w.signers[0], "north")
		w.awaitTogether()
		switchOff(c.holders)
		w.outlastTheList(changeOpen)
		w.awaitTogether()
		if !changeOpen { // the epochs prove the descent, so it needs no server
			for _, s := range w.servers {
				s.PowerOff()
			}
		}
		switchOn(c.holders)
		w.Run(time.Millisecond)
		w.awaitTogether()
		w.requireEnded(c, nil)
		if changeOpen && len(w.signers[0].signer.Book().LiveTokens(func(*admit.TokenInfo) bool { return true })) != 1 {
			w.t.Error("a token has ended, though the log never forked")
		}
	})
}
