package brake

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Start is cmd.Start, with the syncs of the child and of its descendants under
// the brake. They gain no privilege from a set-user-ID program, and their syncs
// fail once this process has ended. One brake may serve several children.
func (b *Brake) Start(cmd *exec.Cmd) error {
	started := make(chan error)
	go func() {
		// A child inherits the filter of the thread that forks it. A filter cannot be
		// taken off, so the thread is never unlocked and ends with this goroutine.
		runtime.LockOSThread()
		listener, err := filterSyncs()
		if err != nil {
			started <- fmt.Errorf("the kernel cannot hand over a child's syncs: %w", err)
			return
		}
		go b.serve(listener)
		if err := cmd.Start(); err != nil {
			started <- err
			return
		}
		pid := cmd.Process.Pid
		started <- nil
		outlast(pid)
	}()
	return <-started
}

// outlast waits for a child without reaping it. The end of the thread that
// forked would send the child its Pdeathsig.
func outlast(pid int) {
	for errors.Is(unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}

// filterSyncs makes each sync of this thread wait for an answer on the descriptor that it returns.
func filterSyncs() (listener int, err error) {
	const load, ifEqual, verdict = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load}, // the number of the call
		{Code: ifEqual, K: unix.SYS_FSYNC, Jt: 3},
		{Code: ifEqual, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: ifEqual, K: unix.SYS_SYNCFS, Jt: 1},
		{Code: verdict, K: unix.SECCOMP_RET_ALLOW},
		{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Like a real sync, the wait yields only to a fatal signal. Before Linux 5.19 any signal starts it again.
	for _, wait := range []uintptr{unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, 0} {
		flags := wait | unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
		fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program))) //nolint:gosec // the kernel's interface
		if errno == 0 {
			return int(fd), nil
		}
		err = errno
	}
	return 0, err
}

// A request is the kernel's struct seccomp_notif, and an answer its struct seccomp_notif_resp.
type (
	request struct {
		id uint64
		_  [72]byte
	}
	answer struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

func ioctl[T request | answer](listener int, operation uintptr, argument *T) bool {
	for {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), operation, uintptr(unsafe.Pointer(argument))) //nolint:gosec // the kernel's interface
		if errno != unix.EINTR {
			return errno == 0
		}
	}
}

// serve answers syncs until no process has the filter.
func (b *Brake) serve(listener int) {
	var waiting sync.WaitGroup
	gone := make(chan struct{})
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err == nil && ready[0].Revents&unix.POLLHUP != 0 {
			break
		}
		var r request
		if ready[0].Revents&unix.POLLIN != 0 && ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &r) {
			waiting.Go(func() { b.answer(listener, r.id, gone) })
		}
	}
	close(gone)
	waiting.Wait()
	_ = unix.Close(listener)
}

func (b *Brake) answer(listener int, id uint64, gone <-chan struct{}) {
	a := answer{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if failure, fails := errors.AsType[unix.Errno](b.Wait(gone)); fails {
		a = answer{id: id, errno: -int32(failure)}
	}
	ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &a) // the caller may have been killed
}
