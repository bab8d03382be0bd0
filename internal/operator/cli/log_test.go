package cli

import (
	"slices"
	"testing"

	"meshlock/internal/operator/control"
)

func TestPagingThroughTheLogSkipsNoUpdate(t *testing.T) {
	var log []control.LogEntry
	for _, height := range []uint64{9, 8, 8, 8, 7, 6, 6, 5, 5, 5, 5, 4} {
		log = append(log, control.LogEntry{Height: height})
	}
	for limit := 1; limit <= len(log)+1; limit++ {
		seen := 0
		for rest := slices.Clone(log); len(rest) > 0; {
			page := wholeBlocks(rest, limit)
			before := page[len(page)-1].Height
			seen += len(page)
			rest = slices.DeleteFunc(rest, func(entry control.LogEntry) bool { return entry.Height >= before })
		}
		if seen != len(log) {
			t.Errorf("pages of %d show %d of %d updates", limit, seen, len(log))
		}
	}
}
