package disktest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAFileMatchesPlainBytes(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 0)), NewMemory()
	if err := m.Write("file"); err != nil || m.SyncDir() != nil {
		t.Fatal(err)
	}
	var written, synced []byte
	for step := range 2000 {
		pieces := make([][]byte, random.IntN(4))
		for i := range pieces {
			pieces[i] = bytes.Repeat([]byte{byte(random.IntN(3) * step)}, random.IntN(1<<random.IntN(11)))
		}
		at, data := random.IntN(min(len(written)+50, 8<<10)), slices.Concat(pieces...)
		written = append(written, make([]byte, max(0, at+len(data)-len(written)))...)
		copy(written[at:], data)
		if err := (memoryFile{m, "file"}).WriteAt(at, pieces...); err != nil {
			t.Fatal(err)
		}
		for _, piece := range pieces {
			clear(piece) // the disk has its own copy
		}
		switch random.IntN(8) {
		case 0:
			m.Crash()
			written = slices.Clone(synced)
		case 1, 2:
			if synced = slices.Clone(written); m.Sync("file") != nil {
				t.Fatal("the sync failed")
			}
		}
		if got, _ := m.Read("file"); !bytes.Equal(got, written) {
			t.Fatalf("the file differs after step %d", step)
		}
	}
}

// BenchmarkWritingInPlace adds small records to room that was set aside, as the journals of many machines do.
func BenchmarkWritingInPlace(b *testing.B) {
	const recordSize, records = 128, 64
	disks := make([]Memory, 2000)
	header, body := bytes.Repeat([]byte{1}, 28), bytes.Repeat([]byte{2}, recordSize-28)
	for i := 0; b.Loop(); i++ {
		m, round := &disks[i%len(disks)], i/len(disks)
		if round%records == 0 {
			_ = m.Write("journal", make([]byte, records*recordSize))
		}
		binary.BigEndian.PutUint64(header[1:], uint64(round))
		binary.BigEndian.PutUint64(body[1:], uint64(round))
		if err := (memoryFile{m, "journal"}).WriteAt(round%records*recordSize, header, body); err != nil {
			b.Fatal(err)
		}
	}
}
