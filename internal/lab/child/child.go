// Package child runs the lab's processes so that none outlives its parent,
// and reads what they cost.
package child

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/lab/brake"
)

// A Process is a running child, or one that has ended.
type Process struct {
	cmd   *exec.Cmd
	ended chan struct{}
}

// Spec says what to run.
type Spec struct {
	Path string
	Args []string
	// Log is the file to which both output streams are appended.
	Log string
	// OneCPU starts the child on a single processor, so that runtime.NumCPU
	// is 1 there. The child then calls Spread.
	OneCPU bool
	// Brake, if set, has the say over the child's syncs. It does not go with OneCPU.
	Brake *brake.Brake
}

// Start runs a child that the kernel kills when this process ends.
func Start(spec Spec) (*Process, error) {
	log, err := os.OpenFile(spec.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &Process{cmd: exec.Command(spec.Path, spec.Args...), ended: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	go p.parent(spec, started)
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", spec.Path, err)
	}
	return p, nil
}

// parent keeps a thread for the child's whole life: the death signal and the
// processor mask both belong to the thread that forked.
func (p *Process) parent(spec Spec, started chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := p.cmd.Start
	if spec.OneCPU {
		start = p.startOnOneCPU
	} else if spec.Brake != nil {
		start = func() error { return spec.Brake.Start(p.cmd) }
	}
	err := start()
	started <- err
	if err == nil {
		_ = p.cmd.Wait() // Outcome reports it
		close(p.ended)
	}
}

func (p *Process) startOnOneCPU() error {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, firstOf(&all, 1)); err != nil {
		return err
	}
	defer func() { _ = unix.SchedSetaffinity(0, &all) }()
	return p.cmd.Start()
}

// firstOf returns so many of the processors, and at least one.
func firstOf(set *unix.CPUSet, count int) *unix.CPUSet {
	var first unix.CPUSet
	for cpu := 0; first.Count() < max(1, count); cpu++ {
		if set.IsSet(cpu) {
			first.Set(cpu)
		}
	}
	return &first
}

// Spread lets every thread of this process run wherever its parent may, at a
// priority that is lower by nice. The parent must not be starting a child.
func Spread(nice int) error { return SpreadLeaving(0, nice) }

// SpreadLeaving is Spread, but keeps off the last few of those processors.
func SpreadLeaving(reserved, nice int) error {
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	nice += 20 - inverted
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getppid(), &all); err != nil {
		return err
	}
	allowed := firstOf(&all, all.Count()-reserved)
	for range 2 { // the second pass covers a thread born during the first
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, allowed) // it may have ended
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
		}
	}
	return nil
}

// ID is the child's process ID.
func (p *Process) ID() int { return p.cmd.Process.Pid }

// Ended is closed once the child has ended.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// Outcome describes how the child ended. It waits for that.
func (p *Process) Outcome() string {
	<-p.ended
	return p.cmd.ProcessState.String()
}

// Succeeded reports whether the child exited with status 0. It waits for its end.
func (p *Process) Succeeded() bool {
	<-p.ended
	return p.cmd.ProcessState.Success()
}

// Kill ends the child at once, even a frozen one, and waits for it.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill()
	<-p.ended
}

// Quit has a Go program print its stacks and exit, and waits for that.
func (p *Process) Quit() {
	_ = p.cmd.Process.Signal(syscall.SIGQUIT)
	<-p.ended
}

// Freeze stops the child with its sockets open, and waits until it stands still.
func (p *Process) Freeze() {
	_ = p.cmd.Process.Signal(syscall.SIGSTOP)
	for {
		stat := p.stat()
		if len(stat) == 0 || stat[0][0] == 'T' || stat[0][0] == 'Z' {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// Thaw undoes Freeze.
func (p *Process) Thaw() { _ = p.cmd.Process.Signal(syscall.SIGCONT) }

// Usage is what a process has cost since it started.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64 // bytes
}

// Usage reads the child's cost. It is zero once the child has ended.
func (p *Process) Usage() Usage {
	const tick = 10 * time.Millisecond // USER_HZ, fixed by the kernel's ABI
	var usage Usage
	if stat := p.stat(); len(stat) > 12 {
		usage.CPU = time.Duration(number(stat[11])+number(stat[12])) * tick
	}
	if _, rest, found := bytes.Cut(p.Status(), []byte("VmHWM:")); found {
		usage.PeakRSS = number(bytes.Fields(rest)[0]) << 10
	}
	return usage
}

// Status returns /proc/PID/status. It is empty once the child has ended.
func (p *Process) Status() []byte {
	status, _ := os.ReadFile(p.path("status"))
	return status
}

// stat returns the fields of /proc/PID/stat from the state on.
func (p *Process) stat() [][]byte {
	stat, _ := os.ReadFile(p.path("stat"))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

func (p *Process) path(name string) string {
	return fmt.Sprintf("/proc/%d/%s", p.cmd.Process.Pid, name)
}

func number(digits []byte) int64 {
	n, _ := strconv.ParseInt(string(digits), 10, 64)
	return n
}
