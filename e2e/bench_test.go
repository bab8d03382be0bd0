package e2e

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/dashboard"
	"meshlock/internal/operator/localnet"
)

// BenchmarkCommands times whole commands, from exec to exit, on a signer of a
// network of 3 replicas and 12 signers that seals ten admissions a second. The
// machines are in the log and are not running.
//
//	go test ./e2e -run '^$' -bench Commands/40000/ -benchtime 10x -timeout 30m
func BenchmarkCommands(b *testing.B) {
	for _, machines := range []int{400, 4000, 40000, 400000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			n, past := grownNetwork(b, machines)
			go keepAdmitting(b.Context(), n.Find("signer2").Client(), past.Head.Network, nowhere)
			signer := n.Find("signer1")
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
				{"fleet-cached", "fleet --cached"},
			} {
				b.Run(command.name, func(b *testing.B) { timeCommand(b, signer, "name\n"+sheet.String(), command.args) })
			}
			b.Run("dashboard", func(b *testing.B) { timeDashboard(b, signer) })
		})
	}
}

// BenchmarkRestart times a revocation that is waiting when all three replicas start, or
// that is submitted as their leader is killed or frozen, until its receipt.
func BenchmarkRestart(b *testing.B) {
	for _, machines := range []int{4000, 40000, 400000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			n, past := grownNetwork(b, machines)
			replicas, revoked := n.Nodes()[:len(past.Replicas)], 0
			revoke := func(b *testing.B) {
				revoked++
				signer := n.Find(fmt.Sprint("signer", revoked%12))
				harness.Must(signer.Run(b.Context(), "", "revoke", "--yes", past.Machines[revoked].Credential.Name))(b)
			}
			b.Run("all", func(b *testing.B) {
				timePrepared(b, func() {
					for _, replica := range replicas {
						replica.Kill()
					}
					time.Sleep(3 * time.Second) // for the signers to back off
				}, func() {
					harness.Must(0, localnet.Each(replicas, func(replica *localnet.Node) error { return replica.Start() }))(b)
					revoke(b)
				})
			})
			for name, signal := range map[string]syscall.Signal{"leader-killed": syscall.SIGKILL, "leader-frozen": syscall.SIGSTOP} {
				b.Run(name, func(b *testing.B) {
					var leader *localnet.Node
					timePrepared(b, func() { leader = settledLeader(b, replicas, leader) }, func() {
						harness.Must(0, leader.Signal(signal))(b)
						revoke(b)
					})
					settledLeader(b, replicas, leader)
				})
			}
		})
	}
}

// settledLeader first restarts the replica that was struck, if there is one.
func settledLeader(b *testing.B, replicas []*localnet.Node, struck *localnet.Node) *localnet.Node {
	if struck != nil {
		struck.Kill()
		harness.Must(0, struck.Start())(b)
		harness.Must(0, struck.AwaitReady(b.Context()))(b)
	}
	for {
		time.Sleep(time.Second)
		for _, replica := range replicas {
			if harness.Must(replica.Client().Status(b.Context()))(b).Replica.Leader {
				return replica
			}
		}
	}
}

// BenchmarkAudit times `export` and `audit` of a log of 7.5 updates a machine.
func BenchmarkAudit(b *testing.B) {
	for _, machines := range []int{4000, 40000} {
		b.Run(fmt.Sprint(machines*15/2), func(b *testing.B) {
			n, past := grownNetwork(b, machines)
			signer, file := n.Find("signer1"), filepath.Join(b.TempDir(), "mesh.log")
			export := func(b *testing.B) {
				harness.Must(0, os.RemoveAll(file))(b)
				harness.Must(signer.Run(b.Context(), "", "export", file))(b)
			}
			export(b)
			b.Run("export", func(b *testing.B) {
				timeEach(b, func() { export(b) })
				b.ReportMetric(float64(harness.Must(os.Stat(file))(b).Size())/1e6, "MB")
				b.ReportMetric(float64(past.Head.Height()), "blocks")
			})
			b.Run("audit", func(b *testing.B) { timeCommand(b, signer, "", "audit "+file+" --network "+past.Head.Network.String()) })
		})
	}
}

// BenchmarkIdleAgent joins one real agent to a roster of 40,000, and reads its
// resident memory after it has followed ten admissions a second for half a minute.
func BenchmarkIdleAgent(b *testing.B) {
	n, past := grownNetwork(b, 40000)
	machine := harness.Must(harness.Join(b.Context(), n, n.Find("signer1"), "idle", "own"))(b)
	go keepAdmitting(b.Context(), n.Find("signer2").Client(), past.Head.Network, nowhere)
	for b.Loop() {
		time.Sleep(30 * time.Second)
	}
	status := harness.Must(machine.Client().Status(b.Context()))(b)
	memory := string(harness.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", status.PID)))(b))
	for field, unit := range map[string]string{"VmRSS:": "resident-MiB", "RssAnon:": "private-MiB", "VmHWM:": "peak-MiB"} {
		_, rest, _ := strings.Cut(memory, field)
		var kiB float64
		harness.Must(fmt.Sscan(rest, &kiB))(b)
		b.ReportMetric(kiB/1024, unit)
	}
	b.ReportMetric(float64(status.Machines), "machines")
	b.ReportMetric(0, "ns/op")
}

func timeDashboard(b *testing.B, signer *localnet.Node) {
	server := harness.Must(dashboard.Listen("127.0.0.1:0", signer.Client()))(b)
	go server.Serve(b.Context()) //nolint:errcheck // the requests show whether it serves
	timeEach(b, func() {
		response, err := http.DefaultClient.Do(harness.Must(http.NewRequestWithContext(b.Context(), http.MethodGet, server.URL(), nil))(b))
		if err != nil {
			b.Fatal(err)
		}
		defer response.Body.Close()
		if page := harness.Must(io.ReadAll(response.Body))(b); !bytes.Contains(page, []byte(`id="depots"`)) {
			b.Fatalf("not the overview: %s", page)
		}
	})
}

func timeCommand(b *testing.B, signer *localnet.Node, input, args string) {
	timeEach(b, func() { harness.Must(signer.Run(b.Context(), input, strings.Fields(args)...))(b) })
}

func timeEach(b *testing.B, do func()) { timePrepared(b, func() {}, do) }

func timePrepared(b *testing.B, prepare, do func()) {
	var took []time.Duration
	for b.Loop() {
		prepare()
		began := time.Now()
		do()
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "max-ms")
}

// nowhere is the address of the machines that are only in the log.
var nowhere = netip.MustParseAddrPort("127.199.0.9:7411")

// grownNetwork starts from a generated log of 7.5 updates a machine.
func grownNetwork(b *testing.B, machines int) (*localnet.Network, *history.History) {
	n := localnet.New(localnet.Config{Binary: harness.Binary, Dir: b.TempDir()})
	b.Cleanup(n.Stop)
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
	return n, past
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
