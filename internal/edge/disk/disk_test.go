package disk_test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, d disk.Disk, name string) string {
	t.Helper()
	data, err := d.Read(name)
	if errors.Is(err, fs.ErrNotExist) {
		return "missing"
	}
	must(t, err)
	return string(data)
}

func want(t *testing.T, d disk.Disk, name, contents string) {
	t.Helper()
	if got := read(t, d, name); got != contents {
		t.Fatalf("%s is %q, want %q", name, got, contents)
	}
}

func TestBothKindsBehaveAlike(t *testing.T) {
	dir, err := disk.MakeDir(filepath.Join(t.TempDir(), "a", "b"))
	must(t, err)
	for _, d := range []disk.Disk{dir, disktest.NewMemory(), new(disk.Volatile)} {
		if err := d.Append("f", []byte("x")); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("append to a missing file: %v", err)
		}
		piece := []byte("one")
		must(t, d.Write("f", []byte("long and old")), d.Write("f", piece, nil, []byte(" two")), d.Append("f", []byte(" three")))
		piece[0] = 'X'
		must(t, d.Sync("f"), d.Rename("f", "g"), d.SyncDir())
		want(t, d, "f", "missing")
		want(t, d, "g", "one two three")
		must(t, d.Remove("g"))
		want(t, d, "g", "missing")
		must(t, d.Overwrite("g", []byte("ab")), d.Overwrite("g", []byte("cd"), []byte("ef")), d.Overwrite("g", []byte("X")))
		want(t, d, "g", "Xdef")
		if _, err := d.Open("f"); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("opening a missing file: %v", err)
		}
		file, err := d.Open("g")
		must(t, err)
		must(t, disk.Put(file, 6, []byte("end")), disk.Put(file, 1, []byte("1"), make([]byte, 1)), disk.Put(file, 5, []byte("56")), file.Close())
		want(t, d, "g", "X1\x00f\x0056nd")
	}
}

func TestCrashDropsWhatWasNotSynced(t *testing.T) {
	d := disktest.NewMemory()
	must(t, disk.Replace(d, "kept", []byte("a")), d.Append("kept", []byte("b")), d.Sync("kept"), d.Append("kept", []byte("c")))
	must(t, d.Write("unnamed", []byte("x")), d.Sync("unnamed"), d.Rename("kept", "moved"))
	clone := d.Clone()
	d.Crash()
	must(t, clone.Append("kept", []byte("clone")), d.Append("kept", []byte("!")))
	want(t, d, "kept", "ab!")
	want(t, clone, "kept", "abclone")
	want(t, d, "unnamed", "missing")
	want(t, d, "moved", "missing")
}

func TestTornCrashKeepsSyncedBytesAndAPrefix(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		d := disktest.NewMemory()
		must(t, disk.Replace(d, "f", []byte("ab")), d.Append("f", []byte("cde")))
		d.CrashTorn(rand.New(rand.NewPCG(seed, 0)))
		got := read(t, d, "f")
		if len(got) < 2 || !strings.HasPrefix("abcde", got) {
			t.Fatalf("seed %d left %q", seed, got)
		}
		seen[got] = true
	}
	if len(seen) != 4 {
		t.Fatalf("outcomes: %v", seen)
	}
}

func TestReplaceIsAllOrNothing(t *testing.T) {
	for seed := range uint64(200) {
		d := disktest.NewMemory()
		must(t, disk.Replace(d, "f", []byte("old")))
		if step := 1 + int(seed%5); seed%3 == 0 {
			d.CutPowerAt(step, nil)
		} else {
			d.FailAt(step, seed%3 == 1)
		}
		err := disk.Replace(d, "f", []byte("new"))
		d.CrashTorn(rand.New(rand.NewPCG(seed, 0)))
		if got := read(t, d, "f"); got != "new" && (got != "old" || err == nil) {
			t.Fatalf("seed %d: %q after %v", seed, got, err)
		}
	}
}

func TestFullDiskCutsAWriteShort(t *testing.T) {
	d := disktest.NewMemory()
	d.SetCapacity(4)
	if err := d.Write("f", []byte("abc"), []byte("def")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	want(t, d, "f", "abcd")
}

func TestEqualContentsShareMemory(t *testing.T) {
	before, disks := heap(), make([]disktest.Memory, 100)
	for i := range disks {
		must(t, disk.Replace(&disks[i], "f", bytes.Repeat([]byte{1}, 1<<20)))
	}
	if grown := heap() - before; grown > 4<<20 {
		t.Fatalf("100 copies of 1 MiB took %d bytes", grown)
	}
	runtime.KeepAlive(disks)
}

func TestWhatAFailedSyncDroppedIsReadButNotDurableUntilWrittenAgain(t *testing.T) {
	d := disktest.NewMemory()
	must(t, disk.Replace(d, "f", []byte("ab")), d.Append("f", []byte("cd")))
	if d.FailAt(1, false); d.Sync("f") == nil {
		t.Fatal("the sync worked")
	}
	must(t, d.Append("f", []byte("ef")), d.Sync("f"))
	want(t, d, "f", "abcdef")
	want(t, d.Clone(), "f", "ab\x00\x00ef")
	file, err := d.Open("f")
	must(t, err, disk.Put(file, 2, []byte("cd")))
	want(t, d.Clone(), "f", "abcdef")
}

func TestATornWriteInPlaceKeepsItsStartOrItsEndAndAllAroundIt(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		d := disktest.NewMemory()
		must(t, disk.Replace(d, "f", []byte("abcde")))
		file, err := d.Open("f")
		must(t, err, file.WriteAt(1, []byte("BCD")))
		d.CrashTorn(rand.New(rand.NewPCG(seed, 0)))
		seen[read(t, d, "f")] = true
	}
	if got := strings.Join(slices.Sorted(maps.Keys(seen)), " "); got != "aBCDe aBCde aBcde abCDe abcDe abcde" {
		t.Fatalf("outcomes: %s", got)
	}
}

func TestRoomThatIsSetAsideTakesNoMemory(t *testing.T) {
	before, disks := heap(), make([]disktest.Memory, 100)
	for i := range disks {
		must(t, disk.Replace(&disks[i], "f", make([]byte, 1<<20+i)))
		file, err := disks[i].Open("f")
		must(t, err, disk.Put(file, i, []byte("record")))
	}
	if grown := heap() - before; grown > 512<<10 {
		t.Fatalf("100 files of zeros took %d bytes", grown)
	}
	runtime.KeepAlive(disks)
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestASharedFileIsCreatedOrReopenedAndNeverThroughALink(t *testing.T) {
	path := t.TempDir() + "/shared"
	for _, text := range []string{"first", "x"} {
		file, err := disk.OpenShared(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := file.WriteString(text); err != nil || file.Close() != nil {
			t.Fatal(err)
		}
	}
	if data, err := os.ReadFile(path); string(data) != "xirst" {
		t.Errorf("it holds %q, %v", data, err)
	}
	for _, target := range []string{path, path + "-absent"} {
		link := target + "-link"
		if err := os.Symlink(target, link); err != nil {
			t.Fatal(err)
		}
		if _, err := disk.OpenShared(link); err == nil {
			t.Errorf("a link to %s was followed", target)
		}
	}
}
