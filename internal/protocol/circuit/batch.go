package circuit

import "time"

// A Batcher sizes batches of arithmetic by the time that they take, since a fixed count would hold a slow processor for long. The zero value is ready.
type Batcher struct{ each time.Duration }

// Size returns how many to do in about some time, and at least one.
func (b *Batcher) Size(within time.Duration) int {
	const most = 32
	if b.each == 0 {
		return 1
	}
	return min(int(within/b.each)+1, most)
}

// Note follows a batch. A few cheap ones do not make the next dear one long.
func (b *Batcher) Note(size int, took time.Duration) {
	b.each = max(took/time.Duration(size), b.each*7/8, 1)
}
