package kv

import (
	"os"
	"path/filepath"
	"strings"

	"meshlock/internal/edge/disk"
)

// IsOlderCopy is IsCopy for a store that has noted no birth, as releases up to 0.7.0 did not. Each
// opening writes a new file of options, so the newest shows a copy only if the store has not been open since.
func IsOlderCopy(dir string) bool {
	entries, _ := os.ReadDir(dir) // opening meets any fault itself
	var newest string
	for _, e := range entries {
		number, isOptions := strings.CutPrefix(e.Name(), "OPTIONS-")
		if isOptions && strings.Trim(number, "0123456789") == "" && len(e.Name()) >= len(newest) { // they come sorted
			newest = e.Name()
		}
	}
	return newest != "" && progressIn(dir).Birth == 0 && disk.IsDatedCopy(filepath.Join(dir, newest))
}
