package disktest

import (
	"errors"
	"io/fs"
	"syscall"
)

// ErrPowerOff is what every call returns between a power cut and Crash.
var ErrPowerOff = errors.New("the power is off")

type faults struct {
	calls    int
	next     *plannedFault
	powerOff bool
	broken   error
	readOnly bool
	limited  bool
	capacity int
}

type plannedFault struct {
	at        int
	lands     bool
	cutsPower bool
	then      func()
}

// Calls counts the calls of Disk's methods so far.
func (m *Memory) Calls() (n int) {
	m.setFaults(func(f *faults) { n = f.calls })
	return n
}

// FailAt makes the nth call from now, counting from 1, return an I/O error.
// If lands is set, that call takes effect all the same.
func (m *Memory) FailAt(n int, lands bool) {
	m.setFaults(func(f *faults) { f.next = &plannedFault{at: f.calls + n, lands: lands} })
}

// CutPowerAt makes the nth call from now, counting from 1, and all after it
// fail until Crash. If then is not nil, it runs inside that nth call.
func (m *Memory) CutPowerAt(n int, then func()) {
	m.setFaults(func(f *faults) { f.next = &plannedFault{at: f.calls + n, cutsPower: true, then: then} })
}

// Resume ends a power cut with nothing lost, as if only the program had died.
func (m *Memory) Resume() { m.setFaults(func(f *faults) { f.powerOff = false }) }

// SetBroken makes every call return err. Nil repairs the disk.
func (m *Memory) SetBroken(err error) { m.setFaults(func(f *faults) { f.broken = err }) }

// SetReadOnly makes every call but Read fail, or ends that.
func (m *Memory) SetReadOnly(on bool) { m.setFaults(func(f *faults) { f.readOnly = on }) }

// ReadOnly reports whether SetReadOnly is in force.
func (m *Memory) ReadOnly() (on bool) {
	m.setFaults(func(f *faults) { on = f.readOnly && f.broken == nil })
	return on
}

// SetCapacity limits Size. A write that passes the limit is cut short and
// fails. A negative number lifts the limit.
func (m *Memory) SetCapacity(bytes int) {
	m.setFaults(func(f *faults) { f.limited, f.capacity = bytes >= 0, bytes })
}

func (m *Memory) setFaults(change func(*faults)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.faults)
}

// do runs one call of a Disk method, unless a fault stops it.
func (m *Memory) do(op, name string, effect func() error) error {
	m.mu.Lock()
	then, err := m.faults.apply(op, effect)
	m.mu.Unlock()
	if then != nil {
		then()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

func (f *faults) apply(op string, effect func() error) (then func(), err error) {
	f.calls++
	switch due := f.next != nil && f.next.at == f.calls; {
	case f.powerOff:
		return nil, ErrPowerOff
	case due && f.next.cutsPower:
		f.powerOff = true
		return f.next.then, ErrPowerOff
	case due && f.next.lands:
		_ = effect() // the caller hears of an I/O error either way
		return nil, syscall.EIO
	case due:
		return nil, syscall.EIO
	case f.broken != nil:
		return nil, f.broken
	case f.readOnly && op != "read":
		return nil, syscall.EROFS
	}
	return nil, effect()
}
