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
	mounts := ownMounts()
	for _, path := range []string{string(d), d.Data()} {
		var file unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &file) != nil {
			continue
		}
		for _, m := range mounts {
			if _, copied := m.OptionalFields["master"]; copied && uint64(m.MountID) == file.Mnt_id && isReadOnly(m.Options) && isReadOnly(m.SuperOptions) {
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
