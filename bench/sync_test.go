package bench

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"tailscale.com/types/tkatype"

	"meshlock/bench/tkalog"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

// replayed stays under TKA's limit, its checkpoints included.
const replayed = 1900

// openHistory returns the lab's log of 300,000 updates for 40,000 machines.
func openHistory(b *testing.B) (*history.History, *ledger.Ledger) {
	spec := history.Spec{
		Seed: 2, Fleet: scenario.Fleet{Machines: 40_000, Depots: 300, DepotSkew: 0.8, Signers: signers, SignerSkew: 1.2, History: 300_000},
		Behind: []int{1, 250, 1000, replayed}, Gone: netip.MustParseAddrPort("127.0.0.1:9"), Replicas: [3]string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
	}
	for i := range spec.Fleet.Machines {
		spec.Machines = append(spec.Machines, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)}), 7410))
	}
	h, dir := must(history.Open(spec)), filepath.Join(b.TempDir(), "ledger")
	check(b, h.LinkLedger(dir))
	db := must(kv.Open(dir))
	b.Cleanup(func() { db.Close() })
	return h, must(ledger.Open(db, h.Genesis, new(trust.Verifier)))
}

// machineAt returns a machine's own store, on a disk in memory.
func machineAt(b *testing.B, h *history.History, behind scenario.Behind) *store.Heads {
	d := disktest.NewMemory()
	check(b, store.WriteHead(d, h.State(behind)))
	heads, _, err := store.OpenHeads(d, new(trust.Verifier), h.State(scenario.BehindAll), nil, rand.New(rand.NewPCG(1, 1)))
	check(b, err)
	return heads
}

// BenchmarkReplay decodes, verifies and stores updates, all at once as when
// catching up, and one by one as when they arrive live. Run it with -cpu 1.
func BenchmarkReplay(b *testing.B) {
	log := must(tkalog.New(signers))
	var updates []tkatype.MarshaledAUM
	for range replayed {
		updates = append(updates, must(log.Append())...)
	}
	h, book := openHistory(b)
	var blocks [][]byte
	for height := h.State(replayed).Height(); height < h.Head.Height(); height++ {
		blocks = append(blocks, codec.Encode(must(book.Block(height+1))))
	}
	for _, batch := range []int{tkalog.Limit, 256, 1} {
		b.Run(fmt.Sprintf("batch=%d/tka", batch), func(b *testing.B) {
			for b.Loop() {
				follower := must(tkalog.Follow(log.Genesis))
				for some := range slices.Chunk(updates, batch) {
					check(b, follower.Verify(some))
				}
			}
			b.ReportMetric(float64(b.N*len(updates))/b.Elapsed().Seconds(), "updates/s")
		})
		b.Run(fmt.Sprintf("batch=%d/meshlock", batch), func(b *testing.B) {
			count := 0
			for b.Loop() {
				b.StopTimer()
				heads, verifier := machineAt(b, h, replayed), new(trust.Verifier)
				b.StartTimer()
				for some := range slices.Chunk(blocks, batch) {
					count += replay(b, heads, verifier, some)
				}
			}
			b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "updates/s")
		})
	}
}

func replay(b *testing.B, heads *store.Heads, verifier *trust.Verifier, encoded [][]byte) (updates int) {
	blocks := make([]trust.SealedBlock, len(encoded))
	for i := range blocks {
		check(b, codec.Decode(encoded[i], &blocks[i]))
	}
	next, applied, err := heads.State().Replay(verifier, blocks)
	check(b, err)
	check(b, heads.Append(next, applied))
	for i := range applied {
		updates += len(applied[i].Entries)
	}
	return updates
}

// BenchmarkCatchUp has a machine dial a source over TLS and reach its head.
// Both run in this process, so cpu-ms is an upper bound for the machine alone.
func BenchmarkCatchUp(b *testing.B) {
	h, book := openHistory(b)
	source := must(host.New(host.Config{Key: h.Replicas[0], Listen: "127.0.0.1:0"}))
	defer source.Stop()
	check(b, source.Do(func() { source.Accept(links{feed.New(source, new(trust.Verifier), book, feed.Config{})}) }))
	for _, behind := range []scenario.Behind{1, 250, 1000, scenario.BehindAll} {
		b.Run("behind="+map[bool]string{true: "300000", false: fmt.Sprint(behind)}[behind < 0], func(b *testing.B) {
			var spent time.Duration
			var received uint64
			for b.Loop() {
				b.StopTimer()
				heads, reached := machineAt(b, h, behind), make(chan struct{})
				b.StartTimer()
				before := processCPU()
				machine := must(host.New(host.Config{Key: trust.NewKey(h.Machines[0].IdentitySeed)}))
				check(b, machine.Do(func() {
					f := feed.New(machine, new(trust.Verifier), noDenials{heads}, feed.Config{Advanced: func(next *trust.State, _ []trust.Applied) {
						if next.Head() == h.Head.Head() {
							close(reached)
						}
					}})
					f.Attach(machine.Dial(source.Address().String(), h.Replicas[0].Public(), links{f}), feed.Upstream)
				}))
				<-reached
				spent, received = spent+processCPU()-before, machine.Stats().ReceivedBytes
				machine.Stop()
			}
			b.ReportMetric(spent.Seconds()*1000/float64(b.N), "cpu-ms/op")
			b.ReportMetric(float64(received)/1000, "received-kB")
		})
	}
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type noDenials struct{ *store.Heads }

func (noDenials) Blocks(uint64, int) ([]trust.SealedBlock, error) { return nil, nil }
func (noDenials) Denials() []trust.Denial                         { return nil }
func (noDenials) KeepDenials(trust.Denial, []trust.Hash) error    { return nil }

// links gives a feed every message.
type links struct{ feed *feed.Feed }

func (links) Opened(node.Link)                          {}
func (l links) Received(link node.Link, m wire.Message) { l.feed.Handle(link, m) }
func (l links) Closed(link node.Link, _ error)          { l.feed.Detach(link) }
