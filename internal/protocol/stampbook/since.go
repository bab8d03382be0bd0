package stampbook

import (
	"maps"
	"slices"
	"sort"
	"time"

	"meshlock/internal/core/trust"
)

// FirstSince returns the lowest height that most of the nearby stamps do not show as sealed before a time.
// It is for a daily limit, which must be judged at once. Unlike At it reads only a few pages, and proves nothing to others.
func (b *Book) FirstSince(t time.Time) uint64 {
	head := b.ledger.State().Height()
	return 1 + uint64(sort.Search(int(head), func(below int) bool { return !b.sealedBefore(uint64(below)+1, t) }))
}

func (b *Book) sealedBefore(height uint64, t time.Time) bool {
	stamps, _ := b.Page(height, pageRows)
	earliest := map[trust.SignerID]uint64{}
	for _, s := range slices.Backward(stamps) {
		earliest[s.Signer] = s.Time
	}
	times := slices.Sorted(maps.Values(earliest))
	return len(times) > 0 && times[len(times)/2] < uint64(max(0, t.UnixMilli()))
}
