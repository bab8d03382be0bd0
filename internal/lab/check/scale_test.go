package check

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/lab/record"
)

// BenchmarkHundredMillionHeads checks 400,000 machines that each adopt 250 heads.
func BenchmarkHundredMillionHeads(b *testing.B) {
	const machines, updates, files = 400_000, 250, 160
	run, network := b.TempDir(), trusttest.New(1, 12)
	dir := filepath.Join(run, record.Dir)
	conductor := trusttest.Must(record.Create(dir, "conductor"))
	fleet := network.Enrol(0, "depot", machines)
	start, heads := network.State.Height(), []record.Head{record.HeadOf(&network.State.Sight)}
	for i := range updates {
		id, due := uint64(i+1), float64(i+1)
		height := network.Commit(network.Rotate(fleet[i])).Header.Height
		heads = append(heads, record.HeadOf(&network.State.Sight))
		conductor.Add(record.Submission{ID: id, Kind: record.Rotate, Due: at(due), Identity: fleet[i].Identity.Public()})
		conductor.Add(record.Receipt{Submission: id, At: at(due + 0.01), Height: height})
	}
	conductor.Add(record.Run{Zero: at(0), End: at(updates + 10), StartHeight: start})
	parallel.For(files, func(file int) {
		w := trusttest.Must(record.Create(dir, strconv.Itoa(file)))
		defer w.Close()
		for i, head := range heads {
			for id := file * machines / files; id < (file+1)*machines/files; id++ {
				if i == 0 {
					w.Add(record.Machine{ID: uint32(id), Role: record.Member, Identity: fleet[id].Identity.Public()})
					w.Add(record.Start{Machine: uint32(id), At: at(0)})
				}
				when := at(float64(i) + float64(id)/machines/2)
				w.Enforce(uint32(id), when, head, record.Replayed)
				w.Adopt(uint32(id), when, head)
			}
		}
	})
	past := record.AppendLogItem(nil, &network.Genesis)
	for i := range start {
		past = record.AppendLogItem(past, &network.Blocks[i])
	}
	if conductor.Close() != nil || os.WriteFile(filepath.Join(dir, record.PastLog), past, 0o600) != nil || record.WriteLog(dir, network.Blocks[start:]) != nil {
		b.Fatal("cannot write the record")
	}
	for b.Loop() {
		if r := trusttest.Must(Run(run)); r.Update.Count != machines*updates {
			b.Fatal(summary(r))
		}
	}
}
