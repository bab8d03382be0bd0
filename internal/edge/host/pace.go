package host

import (
	"maps"
	"net"
	"net/netip"
	"time"
)

// The intake bounds the frames that are held, and not how fast they become garbage. A flood
// of large ones would grow the heap by a gigabyte for each second that a collection takes.
const (
	pacedFrame = 2 * recordSize
	// pacedBytes is what one address may send at once, and then each second.
	pacedBytes = 16 << 20
	// pacedAddresses may each send that much. More than so many share what those would get.
	pacedAddresses = 2
	// paceStep is how soon a link that waits notices that it has been closed.
	paceStep = 50 * time.Millisecond
)

// A pace has, for each address, the uptime by which it will have earned the bytes that it has sent.
type pace map[netip.Addr]time.Duration

// delay charges an address for some bytes, and returns how long it must wait before it sends more.
func (p pace) delay(source netip.Addr, bytes int, now time.Duration) time.Duration {
	earnedAt, known := p[source]
	if !known || len(p) > pacedAddresses {
		maps.DeleteFunc(p, func(_ netip.Addr, earnedAt time.Duration) bool { return earnedAt <= now })
	}
	p[source] = max(earnedAt, now)
	p[source] += time.Duration(bytes) * time.Second / pacedBytes * time.Duration(max(len(p), pacedAddresses)) / pacedAddresses
	return max(0, p[source]-now-time.Second)
}

// Reserve implements wire.Reserver. A stranger waits here for its pace, before its frame takes more memory.
func (r *reader) Reserve(bytes int) error {
	if r.consumed+bytes <= pacedFrame {
		return nil
	}
	return r.keepPace(bytes)
}

// paceSmall counts a frame that was too small to be paced by itself. A flood of those is dearer still.
func (r *reader) paceSmall(size int) error {
	if size > pacedFrame {
		return nil
	}
	if r.unpaced += size + frameOverhead; r.unpaced < pacedFrame {
		return nil
	}
	defer func() { r.unpaced = 0 }()
	return r.keepPace(r.unpaced)
}

func (r *reader) keepPace(bytes int) error {
	l, h := r.link, r.link.host
	if !l.stranger() {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.Uptime()
	until := now + h.pace.delay(l.source, bytes, now)
	for ; now < until; now = h.Uptime() {
		if !h.links.has(l) {
			return net.ErrClosed
		}
		r.handOverLocked()
		h.intake.setPartial(l, r.consumed, now)
		h.mu.Unlock()
		time.Sleep(min(until-now, paceStep))
		h.mu.Lock()
		r.began = time.Time{}
	}
	return nil
}
