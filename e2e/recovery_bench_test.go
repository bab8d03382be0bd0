package e2e

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// BenchmarkRecovery restores every server to before the last blocks, which one running machine's head covers. It
// times the last approval, and from then until the log has every credential again. Run it with -benchtime 1x.
func BenchmarkRecovery(b *testing.B) {
	for _, machines := range []int{4000, 40000, 400000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			n, past := grownNetwork(b, machines)
			ctx, servers, first := b.Context(), slices.Clone(n.Nodes()), n.Find("signer0")
			witness := harness.Must(harness.Join(ctx, n, first, "witness", "leeds"))(b)
			for range 10 {
				harness.Must(witness.Run(ctx, "", "rotate"))(b)
			}
			witness.Kill()
			harness.Must(0, cmp.Or(harness.LoseHeads(witness, true), witness.Start(), witness.AwaitReady(ctx)))(b)
			for _, node := range servers {
				node.Kill()
			}
			harness.Must(0, localnet.Each(servers, func(node *localnet.Node) error {
				return cmp.Or(os.RemoveAll(node.Dir.Data()), past.LinkLedger(node.Dir.Data()), node.Start(), node.AwaitUp(ctx))
			}))(b)
			harness.Must(0, first.Await(ctx, "alarmed", func(s control.Status) bool { return len(s.Alarms) > 0 }))(b)

			began := time.Now()
			_, _ = first.Run(ctx, "", "recover", "--yes") // it exits with 7
			b.ReportMetric(time.Since(began).Seconds(), "s-to-propose")
			id := harness.Must(control.ProposalsRoute.Call(ctx, first.Client(), control.None{}))(b)[0].ID
			for i := 1; i < past.Head.Authority().Approvals(); i++ {
				began = time.Now()
				harness.Must(n.Find(fmt.Sprint("signer", i)).Run(ctx, "", "approve", "--yes", id))(b)
			}
			b.ReportMetric(time.Since(began).Seconds(), "s-to-seal")
			for len(harness.Must(control.MachinesRoute.Call(ctx, first.Client(), control.Query{State: control.StateUnknown}))(b)) > 1 {
				time.Sleep(time.Second)
			}
			b.ReportMetric(time.Since(began).Seconds(), "s-to-restore")
		})
	}
}
