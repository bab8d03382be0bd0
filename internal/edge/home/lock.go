package home

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ErrInUse means that another process holds a directory.
var ErrInUse = errors.New("in use by another meshlock process")

// Lock takes the directory for this process, until unlock or its death. Two
// signers on one directory would vote twice with one key.
func (d Dir) Lock() (unlock func(), err error) { return d.lock(anyHolder) }

// LockForBackup is Lock for a backup. That ends by itself, so AwaitLock waits for it.
func (d Dir) LockForBackup() (unlock func(), err error) { return d.lock(backupHolder) }

func (d Dir) lock(as holder) (unlock func(), err error) {
	file, err := os.Open(d.Path(lockFile)) // a disk that hangs holds up any call that may create
	if err != nil {
		file, err = os.OpenFile(d.Path(lockFile), os.O_RDONLY|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	}
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s is %w", d, ErrInUse)
		}
		return nil, fmt.Errorf("locking %s: %w", d, err)
	}
	showPresence(file, as)
	d.clearScratch()
	return func() { hidePresence(file); release(file) }, nil
}

// RemoveIfEmpty removes a directory that holds nothing but its lock, which the caller holds.
func (d Dir) RemoveIfEmpty() {
	if entries, err := os.ReadDir(string(d)); err == nil && len(entries) == 1 && os.Remove(d.Path(lockFile)) == nil {
		os.Remove(string(d))
	}
}

// lockPatience covers a process that was just killed: the kernel may remove its
// TUN device and its sockets before it lets go of the lock.
const lockPatience = 2 * time.Second

// AwaitLock is Lock for a caller that has no other way forward. It waits for a backup until ctx ends.
func (d Dir) AwaitLock(ctx context.Context) (unlock func(), err error) {
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(10 * time.Millisecond) {
		if d.IsBackedUp() && ctx.Err() == nil {
			deadline = time.Now().Add(lockPatience)
		} else if unlock, err = d.Lock(); !errors.Is(err, ErrInUse) || time.Now().After(deadline) || ctx.Err() != nil {
			return unlock, err
		}
	}
}
