package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// The owner of a directory can replace any name in it by a link, at any moment. No check of a path
// can guard against that, so root works in another user's directory with that user's rights alone.

// noGroup is the group of an owner who has no account.
const noGroup = 65534

// An Owner is the user to whom a directory belongs.
type Owner struct {
	user, group int
	groups      []int
}

// Group returns the owner's primary group.
func (o *Owner) Group() int { return o.group }

// ForeignOwner returns the directory's owner if this process acts as root and the owner is another user, and otherwise nil.
func (d Dir) ForeignOwner() *Owner {
	info, err := os.Stat(string(d))
	if err != nil || os.Geteuid() != 0 {
		return nil // a directory that root goes on to make is root's own
	}
	owner := &Owner{user: int(info.Sys().(*syscall.Stat_t).Uid), group: noGroup}
	if owner.user == 0 {
		return nil
	}
	account, err := user.LookupId(strconv.Itoa(owner.user))
	if err != nil {
		return owner
	}
	owner.group, _ = strconv.Atoi(account.Gid) // Linux numbers its groups
	names, _ := account.GroupIds()             // fewer groups only give fewer rights
	for _, name := range names {
		group, _ := strconv.Atoi(name)
		owner.groups = append(owner.groups, group)
	}
	return owner
}

// AsOwner calls work with the rights of the directory's ForeignOwner, if it has one. The whole process
// has only those rights until work returns, so read the caller's own files, such as a passphrase, first.
func (d Dir) AsOwner(work func() error) (err error) {
	owner := d.ForeignOwner()
	if owner == nil {
		return work()
	}
	d.handOver(owner)
	groups, err := syscall.Getgroups()
	if err != nil {
		return err
	}
	group := os.Getegid()
	defer func() {
		if failed := errors.Join(syscall.Seteuid(0), syscall.Setegid(group), syscall.Setgroups(groups)); failed != nil && err == nil {
			err = fmt.Errorf("cannot act as root again: %w", failed)
		}
	}()
	if err := errors.Join(syscall.Setgroups(owner.groups), syscall.Setegid(owner.group), syscall.Seteuid(owner.user)); err != nil {
		return fmt.Errorf("cannot act as user %d, who owns %s: %w", owner.user, d, err)
	}
	if err = work(); errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("as user %d, who owns %s: %w", owner.user, d, err)
	}
	return err
}

// handOver gives the owner those of a node's files that root has made, as the node's service does at each start.
// It follows no link, and passes over a file that has a second name elsewhere. A failure shows when the file is used.
func (d Dir) handOver(owner *Owner) {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return
	}
	defer root.Close()
	if !exists(d.ConfigPath()) && !exists(d.CardPath()) {
		return // it is no node's directory
	}
	_ = fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, _ error) error {
		file, err := root.OpenFile(name, unix.O_PATH|unix.O_NOFOLLOW, 0)
		if err != nil {
			return nil //nolint:nilerr // the other files may still be handed over
		}
		defer file.Close()
		var stat unix.Stat_t
		handle := int(file.Fd())
		if unix.Fstat(handle, &stat) == nil && stat.Uid == 0 && (stat.Nlink == 1 || stat.Mode&unix.S_IFMT == unix.S_IFDIR) {
			_ = unix.Fchownat(handle, "", owner.user, owner.group, unix.AT_EMPTY_PATH)
		}
		return nil
	})
}

// RestartAsOwner runs this program again in the same process, with the same arguments, as the directory's ForeignOwner.
// Of root's rights it keeps only the capabilities named. It returns nil at once if there is no such owner.
func (d Dir) RestartAsOwner(capabilities ...uintptr) error {
	owner := d.ForeignOwner()
	if owner == nil {
		return nil
	}
	d.handOver(owner)
	runtime.LockOSThread() // capabilities belong to a thread, and the new program gets those of this one
	var held [2]unix.CapUserData
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	err := errors.Join(unix.Capget(header, &held[0]), unix.Prctl(unix.PR_SET_KEEPCAPS, 1, 0, 0, 0),
		syscall.Setgroups(owner.groups), syscall.Setgid(owner.group), syscall.Setuid(owner.user))
	var kept [2]unix.CapUserData
	for _, capability := range capabilities {
		kept[0].Permitted |= held[0].Effective & (1 << capability)
	}
	kept[0].Inheritable = kept[0].Permitted
	err = errors.Join(err, unix.Capset(header, &kept[0]))
	for _, capability := range capabilities {
		if kept[0].Permitted&(1<<capability) != 0 {
			err = errors.Join(err, unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, capability, 0, 0))
		}
	}
	program, missing := os.Executable()
	if err = errors.Join(err, missing); err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("cannot run as user %d, who owns %s: %w", owner.user, d, err)
}
