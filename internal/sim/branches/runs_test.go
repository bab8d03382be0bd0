package branches

import (
	"testing"
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/role/signer/admit"
)

// outlastTheList begins more runs than a checkpoint lists, and seals more blocks than a machine would replay.
func (w *world) outlastTheList() {
	before := w.head()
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
	if lineage.Relate(before.Lineage(), w.head().Lineage()) != lineage.Untold {
		w.t.Error("the head still lists the first runs")
	}
}

func TestG5ABranchThatIsOlderThanTheListedRunsKeepsItsRevocations(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		w.blindJumps = true
		w.fork(c, func() { w.revoke(c.victims[0]) }, w.outlastTheList)
		w.Run(patience)
		w.awaitTogether()
		w.requireEnded(c, c.victims[:1])
	})
}

func TestAMachineThatIsOlderThanTheListedRunsCatchesUp(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		w.issue(w.signers[0], "north")
		w.awaitTogether()
		switchOff(c.holders)
		w.outlastTheList()
		w.awaitTogether()
		for _, s := range w.servers { // it needs no server
			s.PowerOff()
		}
		switchOn(c.holders)
		w.Run(time.Millisecond)
		w.awaitTogether()
		requireAnchors := func(want bool) {
			w.Run(3 * patience)
			for _, m := range c.holders {
				if _, err := m.disk.Read(store.AnchorFile); (err == nil) != want {
					w.t.Errorf("%s has stored the head that it jumped from: %t", m.Name, !want)
				}
			}
		}
		requireAnchors(true)
		w.requireEnded(c, nil)
		for _, s := range w.servers {
			s.Restart()
		}
		requireAnchors(false)
		if w.head().Healed().Count > 0 || len(w.signers[0].signer.Book().LiveTokens(func(*admit.TokenInfo) bool { return true })) != 1 {
			w.t.Error("the log has healed something or ended a token, though it never forked")
		}
	})
}
