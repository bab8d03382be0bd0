package branches

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim/simtest"
)

// Restored servers seal their first block while the holders of the lost branch come on, so each server may take either branch.
// Those that have not taken the signers' branch stay apart, until they are started with empty stores.
func TestRestoredServersComeTogetherThoughALostBranchReturnsAsTheySeal(t *testing.T) {
	eachSeed(t, *seeds, func(w *world) {
		c := w.cast()
		revoke := func(signer int) {
			w.signers[signer].signer.Revoke([]trust.Target{c.victims[signer].target}, func(ledger.Receipt, error) {})
		}
		w.awaitTogether()
		w.backUp()
		switchOff(c.others)
		revoke(0)
		w.Run(time.Second)
		w.seal(w.random.IntN(3))
		switchOff(c.holders)
		w.restore()
		switchOn(c.others)
		w.awaitSealing()
		steps, first := []func(){func() { switchOn(c.holders) }, func() { revoke(1) }}, w.random.IntN(2)
		steps[first]()
		w.Run(time.Duration(w.random.Int64N(int64(time.Millisecond) << w.random.IntN(11))))
		steps[1-first]()
		w.Run(patience)
		if apart := w.apart(); len(apart) > 0 {
			simtest.ExpectFault(w.t, true, "some restored servers stay on another branch")
			w.startEmpty(apart)
		}
		w.awaitTogether()
		w.requireEnded(c, c.victims[:2])
	})
}

func (s *server) head() trust.Head {
	if s.replica != nil {
		return s.replica.Ledger().State().Head()
	}
	return s.signer.Ledger().State().Head()
}

// apart returns the servers that lack the head which most signers have.
func (w *world) apart() []*server {
	votes := map[trust.Head]int{}
	for _, s := range w.signers {
		votes[s.head()]++
	}
	most := slices.MaxFunc(w.signers, func(a, b *server) int { return votes[a.head()] - votes[b.head()] }).head()
	return slices.DeleteFunc(slices.Clone(w.servers), func(s *server) bool { return s.head() == most })
}

func (w *world) startEmpty(servers []*server) {
	for _, s := range servers {
		s.PowerOff()
		s.db = kvtest.NewMemory()
	}
	for _, s := range servers {
		s.Restart()
	}
	if w.Run(patience); len(w.apart()) > 0 {
		w.t.Fatalf("%d servers stay apart, though they were started empty", len(w.apart()))
	}
}
