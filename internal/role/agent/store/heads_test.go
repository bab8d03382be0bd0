package store_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent/store"
)

// A log is a network whose every head goes into one store.
type log struct {
	// revouched is what its machine holds.
	revouched []trust.Credential
	testing.TB
	net      *trusttest.Network
	machines []*trusttest.Machine
	disk     *disktest.Memory
	heads    *store.Heads
}

func newLog(t testing.TB, signers, machines int) *log {
	l := &log{TB: t, net: trusttest.New(1, signers), disk: disktest.NewMemory()}
	l.machines = l.net.Enrol(0, "north", machines)
	l.must(store.WriteHead(l.disk, l.net.State))
	l.heads, _ = l.open(l.disk)
	return l
}

func (l *log) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *log) open(d disk.Disk) (*store.Heads, *store.Loss) {
	heads, loss, err := store.OpenHeads(d, new(trust.Verifier), l.net.Begin(), nil, rand.New(rand.NewPCG(1, 1)))
	l.must(err)
	return heads, loss
}

func (l *log) advance() {
	applied := l.net.Commit(l.net.Rotate(l.machines[int(l.net.State.Height())*131%len(l.machines)]))
	l.must(l.heads.Append(l.net.State, []trust.Applied{applied}))
}

func (l *log) openBytes(data []byte) (*store.Heads, *store.Loss) {
	d := disktest.NewMemory()
	l.must(d.Write(store.HeadsFile, data))
	return l.open(d)
}

// file returns the file after three heads, and its length at each head.
func (l *log) file() (data []byte, ends []int) {
	size := func() int { return len(trusttest.Must(l.disk.Read(store.HeadsFile))) }
	ends = []int{size()}
	for range 3 {
		l.advance()
		ends = append(ends, size())
	}
	return trusttest.Must(l.disk.Read(store.HeadsFile)), ends
}

func TestUnfinishedRecordIsNoDamage(t *testing.T) {
	l := newLog(t, 1, 1)
	data, ends := l.file()
	for length := ends[2]; length < ends[3]; length++ {
		for _, tail := range [][]byte{nil, make([]byte, ends[3]-length)} {
			torn := append(data[:length:length], tail...)
			heads, loss := l.openBytes(torn)
			if !bytes.Equal(torn, data) && (loss != nil || heads.State().Height() != 3 || heads.NeedsCompacting() != (len(torn) > ends[2])) {
				t.Fatalf("cut at %d: height %d, loss %v", length, heads.State().Height(), loss)
			}
		}
	}
}

func TestDamageBeforeTheLastRecordTellsTheHeightThatWasReached(t *testing.T) {
	l := newLog(t, 1, 1)
	data, ends := l.file()
	for at := range ends[2] {
		damaged := bytes.Clone(data)
		damaged[at] ^= 1 << (at % 8)
		heads, loss := l.openBytes(damaged)
		if state := heads.State(); loss == nil || loss.Reached != 4 || state.Height() > 2 || state.Head() != l.net.HeadAt(state.Height()) {
			t.Fatalf("byte %d: height %d, loss %v", at, state.Height(), loss)
		}
	}
}

func TestAnotherNetworksHeadIsNotLoaded(t *testing.T) {
	l, other := newLog(t, 1, 1), newLog(t, 2, 1)
	if heads, loss := l.open(other.disk); loss == nil || heads.State().Height() != 0 {
		t.Fatalf("height %d, loss %v", heads.State().Height(), loss)
	}
}

func TestEachHeadCostsOneAppendAndOneSyncAndTheFileStaysFlat(t *testing.T) {
	l := newLog(t, 1, 10)
	opens := 1
	for range 1000 {
		calls := l.disk.Calls() + opens
		if l.advance(); l.disk.Calls() != calls+2 || len(trusttest.Must(l.disk.Read(store.HeadsFile))) > 110<<10 {
			t.Fatalf("%d calls, and %d bytes", l.disk.Calls()-calls, l.disk.Size())
		}
		if opens = 0; l.heads.NeedsCompacting() {
			l.must(l.heads.Compact())
			opens = 1
		}
	}
	if heads, loss := l.open(l.disk.Clone()); loss != nil || heads.State().Head() != l.net.State.Head() {
		t.Fatalf("height %d, loss %v", heads.State().Height(), loss)
	}
}

func TestRecordFormatIsFrozen(t *testing.T) {
	d, text := disktest.NewMemory(), "value"
	if err := store.Save(d, "f", codec.Func(func(c *codec.Coder) { c.String(&text, 8) }), 0); err != nil {
		t.Fatal(err)
	}
	const want = "6d6c6b3103000000000000000000000006ae7d55b2f432cb5d0576616c7565"
	if got := hex.EncodeToString(trusttest.Must(d.Read("f"))); got != want {
		t.Fatalf("got %s", got)
	}
}

func FuzzOpenHeads(f *testing.F) {
	l := newLog(f, 1, 1)
	data, _ := l.file()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		l.TB = t
		if heads, _ := l.openBytes(data); heads.State().Head() != l.net.HeadAt(heads.State().Height()) {
			t.Fatal("loaded a head that was never sealed")
		}
	})
}

func BenchmarkFortyThousandMachines(b *testing.B) {
	l := newLog(b, 12, 40_000)
	open := func(b *testing.B) {
		for b.Loop() {
			l.open(l.disk)
		}
		b.ReportMetric(float64(l.disk.Size())/1024, "KiB-on-disk")
	}
	b.Run("start after compacting", open)
	for !l.heads.NeedsCompacting() {
		l.advance()
	}
	b.Run("start before compacting", open)
	b.Run("compact", func(b *testing.B) {
		for b.Loop() {
			l.must(l.heads.Compact())
		}
	})
}
