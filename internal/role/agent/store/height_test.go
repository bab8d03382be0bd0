package store_test

import (
	"bytes"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent/store"
)

func (l *log) note() []byte {
	l.must(l.heads.NoteHeight())
	return trusttest.Must(l.disk.Read(store.HeightFile))
}

func (l *log) openNoted(data, note []byte) (*store.Heads, *store.Loss) {
	d := disktest.NewMemory()
	l.must(d.Write(store.HeadsFile, data))
	l.must(d.Write(store.HeightFile, note))
	return l.open(d)
}

func TestAnyDamageOrTruncationTellsTheNotedHeight(t *testing.T) {
	l := newLog(t, 1, 1)
	data, _ := l.file()
	note := l.note()
	for at := range data {
		flipped := bytes.Clone(data)
		flipped[at] ^= 1 << (at % 8)
		for _, damaged := range [][]byte{flipped, data[:at]} {
			if _, loss := l.openNoted(damaged, note); loss == nil || loss.Reached != 4 {
				t.Fatalf("byte %d of %d: loss %v", at, len(damaged), loss)
			}
		}
	}
}

func TestBadNoteIsIgnored(t *testing.T) {
	l, other := newLog(t, 1, 1), newLog(t, 2, 1)
	data, ends := l.file()
	other.file()
	note, bad := l.note(), [][]byte{other.note()}
	for at := range note {
		flipped := bytes.Clone(note)
		flipped[at] ^= 1 << (at % 8)
		bad = append(bad, flipped, note[:at])
	}
	for _, note := range bad {
		if heads, loss := l.openNoted(data[:ends[3]-1], note); loss != nil || heads.State().Height() != 3 {
			t.Fatalf("note %x: height %d, loss %v", note, heads.State().Height(), loss)
		}
	}
}

func TestNoteCostsOneCallAndWaitsForTheSync(t *testing.T) {
	l := newLog(t, 1, 1)
	calls := l.disk.Calls()
	l.must(l.heads.NoteHeight())
	l.must(l.heads.NoteHeight())
	if calls = l.disk.Calls() - calls; calls != 1 {
		t.Fatalf("%d calls", calls)
	}
	before := l.note()
	applied := l.net.Commit(l.net.Rotate(l.machines[0]))
	l.disk.FailAt(2, false)
	if l.heads.Append(l.net.State, []trust.Applied{applied}) == nil || !bytes.Equal(l.note(), before) {
		t.Fatal("noted a head whose sync failed")
	}
	l.disk.FailAt(5, false) // the sync that follows a start's four reads
	if l.heads, _ = l.open(l.disk); l.heads.Durable() || !bytes.Equal(l.note(), before) {
		t.Fatal("noted a head that may be only in the cache")
	}
}

// BenchmarkHeadOnARealDisk stores heads in $TMPDIR, with and without their notes.
func BenchmarkHeadOnARealDisk(b *testing.B) {
	for _, name := range []string{"plain", "noted"} {
		b.Run(name, func(b *testing.B) {
			l, d := newLog(b, 1, 1), disk.Dir(b.TempDir())
			l.must(store.WriteHead(d, l.net.State))
			l.heads, _ = l.open(d)
			for b.Loop() {
				b.StopTimer()
				applied := l.net.Commit(l.net.Rotate(l.machines[0]))
				b.StartTimer()
				if l.must(l.heads.Append(l.net.State, []trust.Applied{applied})); name == "noted" {
					l.must(l.heads.NoteHeight())
				}
			}
		})
	}
}
