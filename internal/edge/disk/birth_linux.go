package disk

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Birth returns when a file was created, in nanoseconds, or 0 if the file system does not say.
// No program can set that, so a file that holds its own tells itself from a copy.
func Birth(path string) int64 {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(info.Btime.Sec, int64(info.Btime.Nsec)).UnixNano()
}

// IsCopy reports whether a file is known not to be the one that had a Birth.
func IsCopy(path string, birth int64) bool {
	now := Birth(path)
	return birth != 0 && now != 0 && now != birth
}

// ReplaceBorn is Replace for contents that hold the Birth of their own file.
func ReplaceBorn(d Dir, name string, contents func(birth int64) []byte) error {
	draft := name + ".new" // which Replace fills and renames
	_ = d.Remove(draft)    // one that a crash left
	if err := d.Write(draft); err != nil {
		return fmt.Errorf("writing %s: %w", name, err)
	}
	return Replace(d, name, contents(Birth(d.path(draft))))
}
