package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/control"
	"meshlock/internal/home"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/localnet"
	"meshlock/internal/trust"
)

// BenchmarkCommands times whole commands, from exec to exit, on a signer of a
// network of 3 replicas and 12 signers that seals ten admissions a second. The
// machines are in the log and are not running.
//
//	go test ./e2e -run '^$' -bench Commands/40000/ -benchtime 10x -timeout 30m
func BenchmarkCommands(b *testing.B) {
	for _, machines := range []int{400, 4000, 40000, 400000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			signer, past := busyNetwork(b, machines)
			one, other, gone := past.Machines[machines/2].Credential, past.Machines[1].Credential, past.Revoked[0].Credential
			var sheet strings.Builder
			for _, m := range past.Machines[:machines/10] {
				fmt.Fprintln(&sheet, m.Credential.Name)
			}
			for _, command := range []struct{ name, args string }{
				{"status", "status"},
				{"show-name", "show " + one.Name},
				{"show-key", "show " + one.NodeKey.String()},
				{"show-key-start", "show " + one.Identity.String()[:16]},
				{"show-revoked", "show " + gone.Name},
				{"why", "why " + one.Name + " " + other.Name},
				{"list-name", "list --name " + one.Name},
				{"list-pattern", "list --name *77"},
				{"list-key-start", "list --key " + one.Identity.String()[:16]},
				{"list-depot", "list --depot " + one.Depot},
				{"list-signer", "list --signer " + past.Head.Authority().Signers[0].Name},
				{"list-all", "list"},
				{"list-all-json", "list --json"},
				{"log", "log"},
				{"token", "token create"},
				{"remove-preview", "signer remove --dry-run " + past.Head.Authority().Signers[0].Name},
				{"revoke-tenth-preview", "revoke --dry-run --csv -"},
				{"doctor", "doctor"},
			} {
				b.Run(command.name, func(b *testing.B) { timeCommand(b, signer, "name\n"+sheet.String(), command.args) })
			}
		})
	}
}

func timeCommand(b *testing.B, signer *localnet.Node, input, args string) {
	var took []time.Duration
	for b.Loop() {
		began := time.Now()
		harness.Must(signer.Run(b.Context(), input, strings.Fields(args)...))(b)
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "max-ms")
}

// busyNetwork starts from a generated log of 7.5 updates a machine.
func busyNetwork(b *testing.B, machines int) (*localnet.Node, *history.History) {
	n := localnet.New(localnet.Config{Binary: harness.Binary, Dir: b.TempDir()})
	b.Cleanup(n.Stop)
	nowhere := netip.MustParseAddrPort("127.199.0.9:7411")
	spec := history.Spec{
		Seed: 1, Fleet: scenario.Fleet{Machines: machines, Depots: max(2, machines/200), Signers: 12, SignerSkew: 1.1, History: machines * 15 / 2},
		Machines: slices.Repeat([]netip.AddrPort{nowhere}, machines), Gone: nowhere,
		Replicas: [...]string{"127.199.0.1:7410", "127.199.0.2:7410", "127.199.0.3:7410"},
	}
	past := harness.Must(history.Open(spec))(b)
	must := func(err error) { harness.Must(0, err)(b) }
	for i, key := range past.Replicas {
		must(home.CreateReplica(string(n.NewNode(home.Replica, fmt.Sprint("replica", i)).Dir), key, past.Genesis, home.Config{Listen: spec.Replicas[i]}))
	}
	for i, keys := range past.Signers[:spec.Fleet.Signers] {
		node := n.NewNode(home.Signer, fmt.Sprint("signer", i))
		must(home.CreateSigner(string(node.Dir), node.Name, home.SignerKeys(keys), past.Genesis))
	}
	must(localnet.Each(n.Nodes(), func(node *localnet.Node) error { return cmp.Or(past.LinkLedger(node.Dir.Data()), node.Start()) }))
	must(localnet.Each(n.Nodes(), func(node *localnet.Node) error { return node.AwaitReady(b.Context()) }))
	go keepAdmitting(b.Context(), n.Find("signer2").Client(), past.Head.Network, nowhere)
	return n.Find("signer1"), past
}

func keepAdmitting(ctx context.Context, signer *control.Client, network trust.Hash, address netip.AddrPort) {
	for tick := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-tick {
		identity := trust.GenerateKey(rand.Reader)
		application := trust.NewApplication(network, identity, "new-"+rand.Text(), "new", trust.NodeKey(identity.Public()), address)
		go func() {
			if _, err := control.AdmitRoute.Call(ctx, signer, []trust.Application{application}); err != nil && ctx.Err() == nil {
				fmt.Fprintln(os.Stderr, "the load failed:", err)
			}
		}()
	}
}
