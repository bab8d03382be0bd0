package fleet

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

// thinServerLines gives each signer 0.5 to 2 Mbit/s, and each replica 10, for good.
func (f *fleet) thinServerLines() {
	const megabit = 125_000
	for _, s := range f.signers {
		s.Uplink = &sim.Uplink{BytesPerSecond: pick(f, []int{megabit / 2, megabit, 2 * megabit}), Queue: 2 * time.Second}
	}
	for _, r := range f.replicas {
		r.Uplink = &sim.Uplink{BytesPerSecond: 10 * megabit}
	}
}

// withdrawMany makes a block of some 35 kB, or several at once.
func (f *fleet) withdrawMany() {
	s, keys := pick(f, f.signers), make([]trust.PublicKey, trust.MaxItems)
	if !running(s.Node) {
		return
	}
	for i := range keys {
		trusttest.Must(f.network.Entropy.Read(keys[i][:]))
	}
	f.note("large block", "by %s", s.Name)
	s.signer.Book().Withdraw(admit.Withdrawal{Keys: keys}, f.receipts(s))
}

func TestLargeBlocksAndFaultsOnThinLinesBetweenServers(t *testing.T) {
	t.Parallel()
	for seed := range 30 * *cases {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := play(seed, nil, func(f *fleet) {
				f.thinServerLines()
				f.withdrawMany()
				f.repeat(6*time.Second, time.Second, []action{{1, (*fleet).withdrawMany}})
				f.storm()
			})
			if result.Err != nil || result.Counts["large block"] == 0 {
				t.Errorf("%d large blocks, and %v", result.Counts["large block"], result.Err)
			}
		})
	}
}
