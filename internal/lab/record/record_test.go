package record

import (
	"strings"
	"sync"
	"testing"
)

func create(t *testing.T, dir, name string) *Writer {
	w, err := Create(dir, name)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { w.Close() })
	return w
}

func TestConcurrentWritersKeepEachMachinesOrder(t *testing.T) {
	const machines, heads = 64, 1000
	dir := t.TempDir()
	writers := []*Writer{create(t, dir, "a"), create(t, dir, "b")}
	writers[0].Add(Run{})
	var group sync.WaitGroup
	for id := range MachineID(machines) {
		group.Go(func() {
			w := writers[id/(machines/2)]
			w.Add(Machine{ID: id})
			for i := range uint64(heads) {
				w.Adopt(id, Time(i), Head{Height: i + uint64(id)})
			}
		})
	}
	group.Wait()
	writers[0].Close()
	if _, err := Read(dir); err == nil || !strings.Contains(err.Error(), "b.jsonl") {
		t.Errorf("with one writer still open: %v", err)
	}
	writers[1].Close()
	r, err := Read(dir)
	if err != nil || len(r.Machines) != machines || len(r.Adoptions) != machines || len(r.Heads) != heads+machines-1 {
		t.Fatalf("read %d heads: %v", len(r.Heads), err)
	}
	for id, adoptions := range r.Adoptions {
		for i := range heads {
			if a := adoptions[i]; a.At != Time(i) || r.Heads[a.Head].Height != uint64(i+id) {
				t.Fatalf("adoption %d of machine %d is %+v", i, id, a)
			}
		}
	}
}
