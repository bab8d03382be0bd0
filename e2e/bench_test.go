package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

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
			restart := func(b *testing.B) {
				timeEach(b, func() {
					for _, replica := range replicas {
						replica.Kill()
					}
					time.Sleep(2 * time.Second) // for the signers to back off
				}, func() {
					harness.Must(0, localnet.Each(replicas, func(replica *localnet.Node) error { return replica.Start() }))(b)
					revoke(b)
				})
			}
			b.Run("all", restart)
			b.Run("all-into-a-crowd", func(b *testing.B) {
				startCrowd(b, past.Head.Authority().Coordinators, machines*3/200)
				restart(b)
			})
			for name, signal := range map[string]syscall.Signal{"leader-killed": syscall.SIGKILL, "leader-frozen": syscall.SIGSTOP} {
				b.Run(name, func(b *testing.B) {
					var leader *localnet.Node
					timeEach(b, func() { leader = settledLeader(b, replicas, leader) }, func() {
						harness.Must(0, leader.Signal(signal))(b)
						revoke(b)
					})
					settledLeader(b, replicas, leader)
				})
			}
		})
	}
}

// A redialler keeps a link to a replica, as eagerly as a depot's root does.
type redialler struct {
	env     node.Env
	replica trust.Coordinator
}

func (r redialler) dial() { r.env.Dial(r.replica.Address, r.replica.Key, r) }
func (redialler) Opened(link node.Link) {
	node.Send(link, &wire.Have{Follow: 1, SyncSummary: wire.SyncSummary{Height: math.MaxInt64}})
}
func (redialler) Received(node.Link, wire.Message) {}
func (r redialler) Closed(node.Link, error) {
	r.env.After(node.Jitter(r.env, 150*time.Millisecond, 300*time.Millisecond), r.dial)
}

func startCrowd(b *testing.B, replicas []trust.Coordinator, roots int) {
	const together = 20
	for i := range roots / together {
		source := netip.AddrFrom4([4]byte{127, 198, byte(i >> 8), byte(i)})
		h := harness.Must(host.New(host.Config{Key: trust.GenerateKey(rand.Reader), Source: source}))(b)
		b.Cleanup(h.Stop)
		for root := range together {
			h.Post(redialler{h, replicas[root%len(replicas)]}.dial)
		}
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

func timeEach(b *testing.B, prepare, do func()) {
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
	return grownNetworkOf(b, machines, machines*15/2)
}

func grownNetworkOf(b *testing.B, machines, updates int) (*localnet.Network, *history.History) {
	n := localnet.New(localnet.Config{Binary: harness.Binary, Dir: b.TempDir()})
	b.Cleanup(n.Stop)
	spec := history.Spec{
		Seed: 1, Fleet: scenario.Fleet{Machines: machines, Depots: max(2, machines/200), Signers: 12, SignerSkew: 1.1, History: updates},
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
	answerForDepots(b, past)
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
