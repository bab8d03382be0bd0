package vote

import (
	"testing"

	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
)

// One ledger has every block, and seals only on the last of each run. The other has crossed a gap.
func TestSignersWithDifferentGapsReadTheSameFork(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Enrol(0, "hull", 3)
	landing, order := n.State, n.Recover()
	n.Commit(order)
	heads := map[uint64]trust.Head{}
	for i := range 12 {
		if n.Enrol(0, "hull", 300); i == 2 || i == 10 {
			n.Commit(n.VoteFor(&trust.Heal{Rival: trust.Head{Height: uint64(i)}, Final: &trust.Healing{}}))
		}
		heads[n.State.Height()] = n.State.Head()
	}
	parting := supersede.Parting{Likely: 8, AtMost: 12}
	for _, from := range []*trust.State{n.Begin(), landing} {
		log := trusttest.Must(ledger.Open(kvtest.NewMemory(), n.Genesis, n.Verifier))
		if from == landing {
			trusttest.Must(0, log.Cross(landing, &order))
		}
		for from.Height() < n.State.Height() {
			next, applied, err := from.Rehearse(n.Blocks[from.Height():min(from.Height()+5, n.State.Height())])
			from = trusttest.Must(trusttest.Must(next, err), log.Append(next, applied))
		}
		f, steps := &forkReading{parting: parting, walked: parting.Likely}, 1
		for ; !trusttest.Must(f.step(log)); steps++ {
		}
		if f.Early.Head() != heads[8] || f.Late.Head() != heads[12] || len(f.Heals) != 1 || f.Heals[0].Rival.Height != 10 {
			t.Errorf("it has read the heights %d and %d, and %d heals", f.Early.Height(), f.Late.Height(), len(f.Heals))
		}
		if steps == 1 {
			t.Error("it has read a long log at once")
		}
	}
}
