// Package daemon runs a replica, a signer or an agent as a process.
//
// It takes the directory's lock, opens the store and the sockets, starts the
// role on a host, and serves the control socket. A role that fails, because its
// disk did, is started again from that disk with growing pauses, and the
// control socket stays up meanwhile to say why.
//
// A role is single-threaded, so every control call reaches it through ask or
// await, which run a function as one of its callbacks.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

const (
	firstPause = 100 * time.Millisecond
	lastPause  = 5 * time.Second
	// settled is how long a role must have run for its next pause to be short again.
	settled = 30 * time.Second
)

// Options is what every role is run with.
type Options struct {
	Dir    home.Dir
	Config home.Config
	// Log and Drain come from NewLog.
	Log   *slog.Logger
	Drain func()
	// Enrolment is for an agent to join with, unless it is a member. It may be nil.
	Enrolment *agent.Enrolment
	// RereadEnrolment reads that from its file again. It may be nil.
	RereadEnrolment func() (*agent.Enrolment, error)
}

// A life is one run of a role, from start to failure.
type life[T any] struct {
	host *host.Host
	role T
	// release closes what the role used, once the host has stopped.
	release func()
}

// A supervisor keeps one role running.
type supervisor[T any] struct {
	Options
	start func() (*life[T], error)
	// report fills in the role's part of a status.
	report func(role T, status *control.Status)
	// height gives the head of a role that holds the log.
	height func(role T) uint64
	// close, if set, is how the role ends itself when it is to stop.
	close func(*life[T])
	// beforeStop, if set, precedes a stop that a command asks for.
	beforeStop func(context.Context)
	// beside, if set, starts what runs beside the role, such as a server that reaches it through the control routes.
	beside func(local *control.Client) (stop func())
	// mayWrite is set for a role whose process may start while a write of the last hangs. It reports whether that one has gone.
	mayWrite func() bool
	started  time.Time
	// interludes carries work that needs the role stopped.
	interludes  chan interlude
	inInterlude atomic.Bool
	// wanted carries the calls that have found no life. Each is closed once there has been a try at one.
	wanted chan chan struct{}

	mu       sync.Mutex
	current  *life[T] // nil between lives
	failure  error    // why the last life ended
	restarts int
}

// serve runs the role until ctx ends. A role that cannot start the first time
// is an error, since the cause is probably in how it was set up, unless it is
// a fault of the disk, which may pass.
func (s *supervisor[T]) serve(ctx context.Context, routes func(*control.Server)) error {
	if s.Drain != nil {
		defer s.Drain()
	}
	if err := CheckConfig(s.Dir, s.Config); err != nil {
		return err
	}
	if s.Dir.IsBackedUp() {
		s.Log.Info("waiting for a backup of this directory to end")
	}
	unlock, err := s.Dir.AwaitLock(ctx)
	if err != nil {
		return err
	}
	unlock = sync.OnceFunc(unlock)
	defer unlock()
	s.started, s.interludes, s.wanted = time.Now(), make(chan interlude), make(chan chan struct{})
	stopMetrics, err := s.serveMetrics()
	if err != nil {
		return err
	}
	stopMetrics = sync.OnceFunc(stopMetrics)
	defer stopMetrics()
	first, err := s.restart(0)
	if err != nil && !isDiskFault(err) {
		return classify(err)
	}
	ctx, stop := watchSandbox(ctx, s.Dir)
	defer stop()
	finished := make(chan struct{})
	defer close(finished)
	if s.mayWrite != nil {
		go s.makeWay(ctx, finished, func() { stopMetrics(); unlock() })
	}
	server := control.NewServer(string(s.Config.Role), s.Log)
	routes(server)
	control.Handle(server, control.StatusRoute, s.status)
	control.Handle(server, control.StopRoute, func(context.Context, control.None) (control.None, error) {
		if s.beforeStop != nil {
			s.beforeStop(ctx)
		}
		time.AfterFunc(50*time.Millisecond, stop) // lets the reply out
		return control.None{}, nil
	})
	if s.beside != nil {
		stopBeside := s.beside(server.Local())
		defer stopBeside()
	}
	var listening sync.WaitGroup
	defer listening.Wait()
	listening.Go(func() { s.listen(ctx, server) })
	s.supervise(ctx, first)
	if errors.Is(context.Cause(ctx), errStaleSandbox) {
		return errStaleSandbox
	}
	return nil
}

func isDiskFault(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EIO},
		func(fault error) bool { return errors.Is(err, fault) })
}

// listen keeps trying to open the control socket. The role runs without one, and commands
// use the spare, so that on a read-only disk a machine still passes traffic and a signer revokes.
func (s *supervisor[T]) listen(ctx context.Context, server *control.Server) {
	defer server.Close()
	ready := sync.OnceFunc(func() {
		s.Log.Info("running", "dir", s.Dir, "listen", s.Config.Listen)
		notifyReady(s.Log)
	})
	defer time.AfterFunc(startPatience, ready).Stop() // or a disk that hangs would have the service killed
	for s.mayWrite != nil && !s.mayWrite() {          // or the last process may yet remove the socket
		_ = server.ListenSpare(string(s.Dir)) // it is tried again
		ready()
		select {
		case <-ctx.Done():
			return
		case <-time.After(lingerCheck):
		}
	}
	err := server.Listen(string(s.Dir))
	ready()
	for pause := firstPause; err != nil; pause = min(2*pause, lastPause) {
		if pause < lastPause {
			s.Log.Error("cannot make the control socket yet", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
			err = server.Listen(string(s.Dir))
		}
	}
	<-ctx.Done()
}

func (s *supervisor[T]) supervise(ctx context.Context, current *life[T]) {
	pause, born := firstPause, time.Now()
	for {
		var ended <-chan struct{}
		var retry <-chan time.Time
		if current != nil {
			ended = current.host.Done()
		} else {
			s.Log.Error("failed, and will start again", "error", s.failure, "after", pause.String())
			retry, pause = time.After(pause), min(2*pause, lastPause)
		}
		select {
		case <-ctx.Done():
			s.end(current)
			s.Log.Info("stopped")
			return
		case <-ended:
			s.end(current)
			if current = nil; time.Since(born) > settled {
				pause = firstPause
			}
		case <-retry:
			current, _ = s.restart(1)
			born = time.Now()
		case tried := <-s.wanted:
			if current == nil {
				current, _ = s.restart(1)
				born = time.Now()
			}
			close(tried)
		case i := <-s.interludes:
			s.inInterlude.Store(true)
			s.end(current)
			workErr := i.work()
			var startErr error
			current, startErr = s.restart(0)
			s.inInterlude.Store(false)
			i.done <- cmp.Or(workErr, startErr)
		}
	}
}

func (s *supervisor[T]) end(l *life[T]) {
	if l == nil {
		return
	}
	if s.close != nil {
		l.host.Post(func() { s.close(l) })
		<-l.host.Done()
	}
	l.host.Stop()
	s.mu.Lock()
	s.current, s.failure = nil, l.host.Err()
	s.mu.Unlock()
	l.release()
}

// restart starts the role, and counts that many restarts after a failure.
func (s *supervisor[T]) restart(count int) (*life[T], error) {
	next, err := s.start()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current, s.failure, s.restarts = next, err, s.restarts+count
	return next, err
}

type interlude struct {
	work func() error
	done chan error
}

// pauseFor stops the role, does some work on its files, and starts it again.
func (s *supervisor[T]) pauseFor(ctx context.Context, work func() error) error {
	i := interlude{work, make(chan error, 1)}
	select {
	case s.interludes <- i:
		return <-i.done
	case <-ctx.Done():
		return ctx.Err()
	}
}

// living returns the current life, or why there is none.
func (s *supervisor[T]) living() (*life[T], error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil {
		return nil, s.down(s.failure)
	}
	return s.current, nil
}

// revive cuts short the pause between two lives for a command, which may be a revocation.
func (s *supervisor[T]) revive(ctx context.Context) {
	if l, err := s.living(); err == nil && l.host.Err() == nil || s.inInterlude.Load() {
		return
	}
	tried := make(chan struct{})
	select {
	case s.wanted <- tried:
	case <-ctx.Done():
	}
	select {
	case <-tried:
	case <-ctx.Done():
	}
}

func (s *supervisor[T]) down(cause error) error {
	if _, is := errors.AsType[mended](cause); is {
		return errMended
	} else if s.inInterlude.Load() {
		return control.Errorf(control.Unavailable, "the %s is starting again, and waits for its disk", s.Config.Role).WithHint("try again shortly")
	}
	return control.Errorf(control.Unavailable, "the %s is down, and keeps trying to start: %v", s.Config.Role, cause).
		WithHint("`meshlock doctor --dir %s` checks its disk", s.Dir)
}

// begin starts a role on a new host. If that fails it releases everything.
func begin[T any](config host.Config, release func(), start func(*host.Host) (T, error)) (*life[T], error) {
	h, err := host.New(config)
	if err != nil {
		release()
		return nil, err
	}
	l := &life[T]{host: h, release: sync.OnceFunc(release)}
	if stopped := h.Do(func() { l.role, err = start(h) }); stopped != nil {
		err = stopped
	}
	if err != nil {
		h.Stop()
		release()
		return nil, err
	}
	return l, nil
}
