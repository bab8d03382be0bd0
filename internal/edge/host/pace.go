package host

import (
	"maps"
	"net/netip"
	"time"
)

// The intake bounds the frames that are held, and not how fast they become garbage. A flood
// of large ones would grow the heap by a gigabyte for each second that a collection takes.
const (
	pacedFrame = 2 * recordSize
	// pacedBytes is what one address may send in such frames at once, and then each second.
	pacedBytes = 16 << 20
)

// A pace has, for each address, the uptime by which it will have earned the bytes that it has sent.
type pace map[netip.Addr]time.Duration

// delay charges an address for some bytes, and returns how long it must wait before it sends more.
func (p pace) delay(source netip.Addr, bytes int, now time.Duration) time.Duration {
	earnedAt, known := p[source]
	if !known {
		maps.DeleteFunc(p, func(_ netip.Addr, earnedAt time.Duration) bool { return earnedAt <= now })
	}
	p[source] = max(earnedAt, now) + time.Duration(bytes)*time.Second/pacedBytes
	return max(0, p[source]-now-time.Second)
}
