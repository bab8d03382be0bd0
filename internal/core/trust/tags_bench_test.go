package trust_test

import (
	"fmt"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// BenchmarkTags times a machine's replay of one block, in a fleet of 40,000 with one tag each.
func BenchmarkTags(b *testing.B) {
	n := tagged(1)
	machines := make([]*trusttest.Machine, 40_000)
	for i := range machines {
		machines[i] = n.NewMachine("oslo")
	}
	for from := 0; from < len(machines); from += trust.MaxItems {
		n.Commit(n.AdmitTagged(0, n.Tags("till"), machines[from:from+trust.MaxItems]...))
	}
	replay := func(name string, u trust.Update) {
		before := n.State
		block := n.Commit(u).SealedBlock
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, _, err := before.Replay(new(trust.Verifier), []trust.SealedBlock{block}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(block.Body)), "body-bytes")
			b.ReportMetric(float64(len(n.State.Snapshot())), "snapshot-bytes")
		})
	}
	cutOff := n.State.Height()
	replay("retag=1", n.Amend(1, n.Retag(machines[0], n.Tags("wms"))))
	var amends []trust.Amend
	for i := 1; i < len(machines); i += len(machines) / trust.MaxItems {
		amends = append(amends, n.Retag(machines[i], n.Tags("payroll")))
	}
	replay(fmt.Sprint("retag=", len(amends)), n.Amendment(amends...))
	replay("removal", n.Remove(1, 0, cutOff, true))
}
