package daemon

import (
	"context"
	"errors"
	"os"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/home"
)

// A process cannot end while one of its writes hangs, and its lock and ports would keep the next agent from passing traffic.
// So an agent that has stopped gives those up. It keeps a second lock, on its folder of data, which goes with its last thread.
// Until the next agent has that one too it writes nothing, and then it reads its files again.

// lingerCheck is how often either looks at the other's progress.
const lingerCheck = time.Second

// A writeLock is that second lock.
type writeLock struct {
	dir  home.Dir
	file atomic.Pointer[os.File]
}

// take reports whether no earlier agent can still write.
func (l *writeLock) take() bool {
	if l.file.Load() != nil {
		return true
	}
	file, _ := os.Open(l.dir.Data()) // no other user can; and a nil file takes no lock, so it bars nobody
	if errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		file.Close()
		return false
	}
	l.file.Store(file)
	return true
}

func (l *writeLock) release() {
	if file := l.file.Load(); file != nil {
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // closing alone would leave it with a child that is between fork and exec
		file.Close()
	}
}

// awaitPredecessor starts the role again once it can write, unless that life ends first.
// A userspace mesh holds programs' connections, so it is handed to the next life.
func (d *agentDaemon) awaitPredecessor(ctx context.Context, m *machine) {
	d.Log.Warn("the last agent is still in a write that hangs: this one writes nothing until that has ended")
	for !d.writing.take() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(lingerCheck):
		}
	}
	m.handsOver.Store(m.mesh.device == nil)
	_ = d.pauseFor(ctx, func() error { return nil }) // a start that fails is tried again
}

// openMesh takes over the last life's, if that has left it and the settings are the same.
func (d *agentDaemon) openMesh(plan meshPlan) (*mesh, error) {
	if last := d.last.Load(); last != nil && reflect.DeepEqual(last.plan, plan) {
		d.last.Store(nil)
		return last.mesh, nil
	}
	d.closeLastMesh()
	return plan.open(d)
}

func (d *agentDaemon) closeLastMesh() {
	if last := d.last.Swap(nil); last != nil {
		last.mesh.close()
	}
}

// makeWay gives up what the next process needs, if the role has ended but this one has not.
func (s *supervisor[T]) makeWay(stopping context.Context, finished <-chan struct{}, giveUp func()) {
	<-stopping.Done()
	for {
		select {
		case <-finished:
			return
		case <-time.After(lingerCheck):
		}
		l, _ := s.living()
		if l != nil && l.host.Err() == nil {
			continue
		} else if l != nil {
			l.release()
		}
		giveUp()
		s.Log.Warn("stopped but for a write that hangs; another agent can start")
		return
	}
}
