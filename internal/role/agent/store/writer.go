package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/node"
)

const (
	// retryAfter is the pause before a failed write is tried again, unless its file changes sooner.
	retryAfter = time.Second
	// hungAfter is how long a write may take before the disk counts as failing.
	hungAfter = 5 * time.Second
)

// ErrHung reports a write that has not returned.
var ErrHung = fmt.Errorf("a write has not finished within %v", hungAfter)

// A Writer brings a machine's files up to what it has in memory, beside the event loop.
// It queues no data: a file is only marked, and is written as it stands when its turn
// comes. So a disk that is away costs no memory, and a slow one skips versions.
//
// Its methods, and its files', belong to callbacks.
type Writer struct {
	env  node.Env
	disk disk.Disk
	// changed follows each write, and the finding that one hangs.
	changed func()

	usual, urgent lane
	failing       bool
	// quiet says that a failure is not logged.
	quiet bool
}

// A lane writes its files one at a time, and waits for no other.
type lane struct {
	*Writer
	beside func(work, done func())
	files  []*File
	turn   int // the file that is looked at first

	busy, hung bool
}

// A File is one of the things that a Writer keeps on disk.
type File struct {
	lane    *lane
	prepare func() Write

	due, writing bool
	err          error // of the last write
	timer        node.Timer
	// next wait for the write that is due, and current for the one under way.
	next, current []func(error)
}

// A Write is one attempt on the disk. Do runs beside the loop, and Done, if set, on it.
type Write struct {
	Do   func(disk.Disk) error
	Done func(error)
}

// NewWriter returns a writer without files.
func NewWriter(env node.Env, d disk.Disk, changed func()) *Writer {
	w := &Writer{env: env, disk: d, changed: changed}
	w.usual, w.urgent = lane{Writer: w, beside: env.Beside}, lane{Writer: w, beside: env.Urgently}
	return w
}

// Add adds a file. Prepare returns the write of what it should hold at that moment.
func (w *Writer) Add(prepare func() Write) *File { return w.usual.add(prepare) }

func (l *lane) add(prepare func() Write) *File {
	f := &File{lane: l, prepare: prepare}
	l.files = append(l.files, f)
	return f
}

// AddValue adds a small file that holds one value, and loads that. The value is
// left empty if the file is missing or damaged, so the machine must be able to do without.
func AddValue[T any, P codec.Pointer[T]](w *Writer, name string, value P) *File {
	var loaded T
	if Load(w.disk, name, P(&loaded)) == nil {
		*value = loaded
	}
	return w.Add(func() Write { return Write{Do: Replacement(name, value, 0)} })
}

// Err returns why the disk is failing, or nil.
func (w *Writer) Err() error {
	usual, urgent := w.usual.err(), w.urgent.err()
	if usual != nil && urgent != nil {
		return fmt.Errorf("%w; %w", usual, urgent)
	}
	return cmp.Or(usual, urgent)
}

// err is, of several files' errors, that of the last added.
func (l *lane) err() error {
	if l.hung {
		return ErrHung
	}
	for _, f := range slices.Backward(l.files) {
		if f.err != nil {
			return f.err
		}
	}
	return nil
}

// Save has the file written, and again after each failure. It may be prepared at once.
func (f *File) Save() {
	f.due = true
	f.lane.proceed()
}

// SaveIn calls Save after about d, unless such a call is pending.
func (f *File) SaveIn(d time.Duration) {
	if env := f.lane.env; f.timer == nil {
		f.timer = env.After(node.Jitter(env, d/2, d*3/2), f.Save)
	}
}

// Unsaved reports whether the disk may lack what was last given to Save.
func (f *File) Unsaved() bool { return f.due || f.writing || f.err != nil }

// Then calls done once what was last given to Save is durable, or has failed or hung.
func (f *File) Then(done func(error)) {
	switch {
	case !f.due && !f.writing:
		done(f.err)
	case f.lane.hung:
		done(ErrHung)
	case f.due:
		f.next = append(f.next, done)
	default:
		f.current = append(f.current, done)
	}
}

// Flush is Then, but first gives a write that has failed one more try. The disk may have been mended since.
func (f *File) Flush(done func()) {
	if f.err != nil {
		f.Save()
	}
	f.Then(func(error) { done() })
}

// proceed starts the next write. Files take turns, so a run of heads keeps no key waiting.
func (l *lane) proceed() {
	for i := 0; i < len(l.files) && !l.busy; i++ {
		f := l.files[l.turn]
		if l.turn = (l.turn + 1) % len(l.files); !f.due {
			continue
		}
		l.busy = true
		var err error
		write, watchdog := f.begin(), l.env.After(hungAfter, l.hang)
		l.beside(func() { err = write.Do(l.disk) }, func() {
			watchdog.Stop()
			l.hung = false
			write.Done(err)
			l.report()
			l.busy = false
			l.proceed()
		})
	}
}

// begin returns the file's write, whose Done must be called.
func (f *File) begin() Write {
	if f.timer != nil {
		f.timer.Stop()
	}
	f.due, f.writing, f.timer, f.current, f.next = false, true, nil, f.next, nil
	write := f.prepare()
	return Write{write.Do, func(err error) {
		if f.writing, f.err = false, err; err != nil {
			f.retry()
		}
		if write.Done != nil {
			write.Done(err)
		}
		tell(&f.current, err)
	}}
}

func (f *File) retry() {
	if f.timer != nil {
		f.timer.Stop()
	}
	f.timer = nil
	f.SaveIn(retryAfter)
}

func tell(waiting *[]func(error), err error) {
	told := *waiting
	*waiting = nil
	for _, done := range told {
		done(err)
	}
}

// hang follows the finding that a write does not return.
func (l *lane) hang() {
	l.hung = true
	for _, f := range l.files {
		tell(&f.current, ErrHung)
		tell(&f.next, ErrHung)
	}
	l.report()
}

func (w *Writer) report() {
	if w.quiet {
		return
	}
	err := w.Err()
	if err != nil && !w.failing {
		w.env.Log().Error("the disk fails; traffic and enforcement go on", "error", err)
	} else if err == nil && w.failing {
		w.env.Log().Info("the disk works again")
	}
	w.failing = err != nil
	w.changed()
}
