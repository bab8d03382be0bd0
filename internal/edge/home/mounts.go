package home

import (
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A sandbox gives a service copies of the host's mounts. A copy that was made while the
// disk was read-only stays so when the host remounts the disk, and only a new sandbox can write.

// ReadOnlyCopies are such copies, by their mount IDs.
type ReadOnlyCopies []int

// ReadOnlyCopies returns those that hold the directory or its data.
func (d Dir) ReadOnlyCopies() (copies ReadOnlyCopies) {
	for _, path := range []string{string(d), d.Data()} {
		if m := mountOf(path); m != nil && isReadOnly(m.Options) && isReadOnly(m.SuperOptions) {
			if _, copied := m.OptionalFields["master"]; copied {
				copies = append(copies, m.MountID)
			}
		}
	}
	return copies
}

// Stale reports whether one of them is still read-only, although its disk no longer is.
func (copies ReadOnlyCopies) Stale() bool {
	return slices.ContainsFunc(ownMounts(), func(m *procfs.MountInfo) bool {
		return slices.Contains(copies, m.MountID) && isReadOnly(m.Options) && !isReadOnly(m.SuperOptions)
	})
}

func ownMounts() []*procfs.MountInfo {
	mounts, _ := procfs.GetProcMounts(unix.Gettid()) // without /proc, none is known
	return mounts
}

func isReadOnly(options map[string]string) bool {
	_, set := options["ro"]
	return set
}

// A Medium is what keeps a directory's files.
type Medium int

// A HiddenLayer is the upper layer of an overlay, if this process cannot see it.
const (
	OnDisk Medium = iota
	HiddenLayer
	InMemory
)

// Medium returns the least lasting of those that hold the directory and its data.
func (d Dir) Medium() Medium { return max(mediumOf(string(d)), mediumOf(d.Data())) }

func mediumOf(path string) Medium {
	var space unix.Statfs_t
	if unix.Statfs(path, &space) != nil {
		return OnDisk // it holds nothing
	}
	if uint32(space.Type) == unix.OVERLAYFS_SUPER_MAGIC {
		var upper unix.Statfs_t
		if m := mountOf(path); m == nil || unix.Statfs(m.SuperOptions["upperdir"], &upper) != nil || upper.Blocks != space.Blocks {
			return HiddenLayer
		}
		space = upper
	}
	if kind := uint32(space.Type); kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC {
		return InMemory
	}
	return OnDisk
}

// mountOf returns nil if that is not known.
func mountOf(path string) *procfs.MountInfo {
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &file) == nil {
		for _, m := range ownMounts() {
			if uint64(m.MountID) == file.Mnt_id {
				return m
			}
		}
	}
	return nil
}
