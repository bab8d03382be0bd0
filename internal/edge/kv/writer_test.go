package kv_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

// A stepper is a loop whose work and callbacks run one at a time, when it is told.
type stepper struct {
	queue  []func()
	failed error
}

func (s *stepper) Uptime() time.Duration    { return 0 }
func (s *stepper) Post(f func())            { s.queue = append(s.queue, f) }
func (s *stepper) Beside(work, done func()) { s.queue = append(s.queue, work, done) }
func (s *stepper) Fail(err error)           { s.failed = err }

func (s *stepper) step() bool {
	if len(s.queue) == 0 {
		return false
	}
	f := s.queue[0]
	s.queue = s.queue[1:]
	f()
	return true
}

func TestAWriterIsReadAtOnceAndStoresAPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	key := func() []byte { return fmt.Appendf(nil, "%x", random.IntN(40)) }
	loop, disk, model := new(stepper), kvtest.NewMemory(), kvtest.NewMemory()
	w := kv.NewWriter(loop, disk)
	history, confirmed := [][]string{nil}, 0
	for step := range 2000 {
		var batch kv.Batch
		for range random.IntN(4) {
			if random.IntN(3) == 0 {
				batch.Delete(key())
			} else {
				batch.Set(key(), fmt.Append(nil, step))
			}
		}
		w.Put(&batch)
		must(t, model.Write(&batch))
		history = append(history, rows(t, model, nil, nil))
		w.Then("", func() { confirmed = step + 1 })
		for range random.IntN(2) {
			loop.step()
		}
		from, to := key(), [][]byte{nil, key()}[step%2]
		want := rows(t, model, from, to)
		if got := rows(t, w, from, to); !slices.Equal(got, want) {
			t.Fatalf("step %d: read %v, want %v", step, got, want)
		}
		visits := 0
		must(t, w.Scan(from, to, func(_, _ []byte) bool { visits++; return visits < 3 }))
		got, gotErr := w.Get(from)
		if value, err := model.Get(from); string(got) != string(value) || !errors.Is(gotErr, err) || visits != min(3, len(want)) {
			t.Fatalf("step %d: got %q (%v), want %q (%v); %d visits", step, got, gotErr, value, err, visits)
		}
		stored := rows(t, disk, nil, nil)
		if !slices.ContainsFunc(history[confirmed:], func(then []string) bool { return slices.Equal(then, stored) }) {
			t.Fatalf("step %d: the disk holds no state from batch %d on", step, confirmed)
		}
	}
	for loop.step() {
	}
	if confirmed != 2000 || w.Backlog() != 0 {
		t.Fatalf("%d batches were confirmed, and %d bytes wait", confirmed, w.Backlog())
	}
}

func TestAStalledWriterKeepsOneValueForAKeyAndOneWaiterForATopic(t *testing.T) {
	loop := new(stepper)
	w := kv.NewWriter(loop, kvtest.NewMemory())
	var called []int
	for i := range 100 {
		w.Put(setting("k", "v"))
		w.Then("topic", func() { called = append(called, i) })
	}
	backlog := w.Backlog()
	for loop.step() {
	}
	if backlog != 2 || !slices.Equal(called, []int{99}) {
		t.Fatalf("%d bytes waited, and %v were called", backlog, called)
	}
}

func TestAFailedWriteEndsTheLoopAndConfirmsNothing(t *testing.T) {
	loop, disk := new(stepper), kvtest.NewMemory()
	disk.SetFault(func(kvtest.Op) error { return syscall.ENOSPC })
	w := kv.NewWriter(loop, disk)
	w.Put(setting("k", "v"))
	w.Then("", func() { t.Error("it was confirmed") })
	for loop.step() {
	}
	if !errors.Is(loop.failed, syscall.ENOSPC) {
		t.Fatalf("the loop ended with %v", loop.failed)
	}
}
