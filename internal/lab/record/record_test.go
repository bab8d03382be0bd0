package record

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"meshlock/internal/core/trust"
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
	if err != nil || len(r.Machines) != machines || len(r.Progress) != machines || len(r.Heads) != heads+machines-1 {
		t.Fatalf("read %d heads: %v", len(r.Heads), err)
	}
	for id, progress := range r.Progress {
		for i := range heads {
			if a := progress.Adopted[i]; a.At != Time(i) || r.Heads[a.Subject].Height != uint64(i+id) {
				t.Fatalf("adoption %d of machine %d is %+v", i, id, a)
			}
		}
	}
}

func TestDenialsKeepTheirMachinesAcrossFiles(t *testing.T) {
	dir := t.TempDir()
	one, two := []trust.Ref{{Identity: [8]byte{1}}}, []trust.Ref{{Identity: [8]byte{1}}, {Identity: [8]byte{2}}}
	a, b := create(t, dir, "a"), create(t, dir, "b")
	a.Add(Run{})
	a.Deny(0, 5, a.Denial(one), 0)
	b.Deny(MaxMachineID>>8, 6, b.Denial(two), Stored)
	if b.Denial(one) == b.Denial(two) || b.Denial(two) != b.Denial(slices.Clone(two)) {
		t.Error("a denial's number does not follow from its machines")
	}
	a.Close()
	b.Close()
	r, err := Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	first, second := r.Progress[0].Denied[0], r.Progress[MaxMachineID>>8].Denied[0]
	if first.Has(Stored) || len(r.Denials[first.Subject]) != 1 || !second.Has(Stored) || second.At != 6 || r.Denials[second.Subject][1] != (trust.PublicKey{2}) {
		t.Errorf("read %+v and %+v of %v", first, second, r.Denials)
	}
}
