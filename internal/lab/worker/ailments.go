package worker

import (
	"context"
	"sync"
	"time"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

// Afflict answers the order of that name.
func (w *Worker) Afflict(affliction Affliction, _ *remote.None) error {
	var cures []func()
	for _, id := range affliction.Machines {
		cures = append(cures, w.machine(id).afflict(affliction))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cures[affliction.Event] = cures
	return nil
}

// Cure answers the order of that name.
func (w *Worker) Cure(event int, _ *remote.None) error {
	w.mu.Lock()
	cures := w.cures[event]
	delete(w.cures, event)
	w.mu.Unlock()
	for _, cure := range cures {
		cure()
	}
	return nil
}

func (m *machine) afflict(affliction Affliction) (cure func()) {
	if affliction.Slower > 0 {
		m.processor.times.Store(int32(affliction.Slower))
		return func() { m.processor.times.Store(0) }
	}
	switch affliction.Do {
	case scenario.SlowDisks:
		return m.brake.Slow(affliction.Sync)
	case scenario.FullDisks:
		m.full.Add(1)
		return func() { m.full.Add(-1) }
	}
	m.stalls.begin()
	m.net.Freeze(true)
	if l := m.life.Load(); l != nil {
		l.holdIfFrozen()
	}
	return func() {
		m.net.Freeze(false)
		m.stalls.end()
	}
}

// holdIfFrozen stops the agent's callbacks until the thaw. Its sockets and its disk stop by themselves.
func (l *life) holdIfFrozen() { l.host.Post(func() { l.sockets.Runs() }) }

// ailing reports whether a fault could hold up a boot.
func (a *ailments) ailing() bool { return a.net.Frozen() || a.brake.Applied() || a.full.Load() > 0 }

// sourcesPatience is how long Sources waits for a busy machine. The last source that it named then stands.
const sourcesPatience = 250 * time.Millisecond

// Sources answers the order of that name.
func (w *Worker) Sources(_ remote.None, sources *map[record.MachineID]Upstream) error {
	var asked sync.WaitGroup
	machines := w.all()
	for _, m := range machines {
		if l := m.life.Load(); l != nil && !m.stalls.any() {
			asked.Go(func() { _, _ = l.hasSource() }) // Survey reports a machine that has stopped
		}
	}
	ctx, answered := context.WithTimeout(w.ctx, sourcesPatience)
	go func() {
		asked.Wait()
		answered()
	}()
	<-ctx.Done()
	*sources = map[record.MachineID]Upstream{}
	for _, m := range machines {
		if l := m.life.Load(); l != nil && m.role == record.Member && !m.dismissed.Load() {
			(*sources)[m.ID] = *l.upstream.Load()
		}
	}
	return nil
}
