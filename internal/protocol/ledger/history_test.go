package ledger_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/chain"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
)

func TestALedgerProvesEveryBlockThatItsHeadsCallProvable(t *testing.T) {
	for _, gap := range []bool{false, true} {
		n, db := trusttest.New(1, 4, trusttest.ThirdRules), kvtest.NewMemory()
		l, heads := trusttest.Must(ledger.Open(db, n.Genesis, n.Verifier)), []*trust.State{n.State}
		seal := func(blocks int, updates ...trust.Update) {
			for range blocks {
				n.Commit(updates...)
				heads = append(heads, n.State)
			}
		}
		store := func() {
			next, applied, err := l.State().Replay(n.Verifier, n.Blocks[l.State().Height():])
			if err := errors.Join(err, l.Append(next, applied)); err != nil {
				t.Fatal(err)
			}
		}
		seal(3)
		seal(1, n.Switch())
		seal(6)
		store()
		if seal(11); gap {
			order := n.Recover()
			if err := l.Cross(n.State, &order); err != nil {
				t.Fatal(err)
			}
			seal(1, order)
		}
		seal(20)
		store()

		l = trusttest.Must(ledger.Open(db, n.Genesis, n.Verifier))
		proved := 0
		for _, at := range heads[22:] {
			for _, lower := range heads[:at.Height()] {
				proof, err := l.ProveBlock(lower.Height(), at.Height())
				if err != nil && !errors.Is(err, chain.ErrOutside) && !errors.Is(err, ledger.ErrLost) {
					t.Fatal(err)
				} else if at.Provable(lower.Height()) && !at.Settles(lower.Head(), proof) {
					t.Fatalf("with a gap: %t; block %d is not proved at %d: %v", gap, lower.Height(), at.Height(), err)
				} else if at.Provable(lower.Height()) {
					proved++
				}
			}
		}
		if proved < 200 {
			t.Errorf("with a gap: %t; only %d blocks are proved", gap, proved)
		}
	}
}
