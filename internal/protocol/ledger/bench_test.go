package ledger

import (
	"flag"
	"math/rand/v2"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
)

var (
	benchMachines = flag.Int("machines", 4000, "machines in the benchmarks' fleet")
	benchBlocks   = flag.Int("blocks", 30_000, "blocks in the benchmarks' log")
)

// benchRun is about as many blocks as the feed sends at once.
const benchRun = 1000

// churn makes a log of 6 rotations to 2 admissions to 2 departures, one to a block.
func churn() *trusttest.Network {
	n, random := trusttest.New(1, 12), rand.New(rand.NewPCG(1, 1))
	machines := n.Enrol(0, "depot", *benchMachines)
	for step := range *benchBlocks {
		var update trust.Update
		switch i := random.IntN(len(machines)); step % 5 {
		case 0:
			machines = append(machines, n.NewMachine("depot"))
			update = n.Admit(1, machines[len(machines)-1])
		case 1:
			update = n.Leave(machines[i])
			machines[i], machines = machines[len(machines)-1], machines[:len(machines)-1]
		default:
			update = n.Rotate(machines[i])
		}
		n.Commit(update)
	}
	return n
}

func BenchmarkLedger(b *testing.B) {
	n := churn()

	fill := func(b *testing.B, timeReplay bool) {
		for b.Loop() {

			db := trusttest.Must(kv.Open(b.TempDir()))
			for l := open(b, db, n); l.State().Height() < n.State.Height(); {
				from := int(l.State().Height())
				if !timeReplay {
					b.StopTimer()
				}
				next, applied, err := l.State().Replay(n.Verifier, n.Blocks[from:min(from+benchRun, len(n.Blocks))])
				if b.StartTimer(); err != nil || l.Append(next, applied) != nil {
					b.Fatal("cannot append", err)
				}
			}
			_ = db.Close()
		}
	}
	b.Run("Append", func(b *testing.B) { fill(b, false) })
	b.Run("VerifyAndAppend", func(b *testing.B) { fill(b, true) })

	db := trusttest.Must(kv.Open(b.TempDir()))
	defer db.Close()
	l := open(b, db, n)
	for l.State().Height() < n.State.Height() {
		if err := extend(l, n, benchRun); err != nil {
			b.Fatal(err)
		}
	}
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			open(b, db, n)
		}
	})
	for name, filter := range map[string]Filter{
		"ByName": {Name: "machine-7"}, "ByNameWithFormer": {Name: "machine-7", Former: true},
		"ByDepot": {Depot: "depot"}, "ByKey": {Key: [32]byte{1}, Former: true},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				trusttest.Must(l.Search(filter)())
			}
		})
	}
}
