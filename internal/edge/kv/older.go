package kv

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshlock/internal/edge/disk"
)

// IsOlderCopy is IsCopy for a store that has noted no birth, as releases up to 0.7.0 did not. Written returns
// when a row was last known to be written, by the host's clock, or zero. Opening meets any fault itself.
func IsOlderCopy(dir string, written func(Reader) time.Time) bool {
	// Each opening writes a new file of options, so the newest shows a copy only if the store has not been open since.
	options := newestOptions(dir)
	if options == "" || progressIn(dir).Birth != 0 {
		return false
	} else if disk.IsDatedCopy(filepath.Join(dir, options)) {
		return true
	}
	born := disk.Birth(filepath.Join(dir, "LOCK")) // which is made with the store, and stays
	if born == 0 {
		return false
	}
	db, err := OpenToRead(vfs.Default, dir)
	if err != nil {
		return false
	}
	defer db.Close()
	last := written(db)
	return !last.IsZero() && last.UnixMilli() < time.Unix(0, born).UnixMilli()
}

func newestOptions(dir string) (newest string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		number, isOptions := strings.CutPrefix(e.Name(), "OPTIONS-")
		if isOptions && strings.Trim(number, "0123456789") == "" && len(e.Name()) >= len(newest) { // they come sorted
			newest = e.Name()
		}
	}
	return newest
}
