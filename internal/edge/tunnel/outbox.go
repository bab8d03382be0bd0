package tunnel

import (
	"encoding/binary"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tailscale/wireguard-go/device"
	"github.com/tailscale/wireguard-go/tun"
)

const (
	outboxRoom  = 192 << 10 // above this a device waits
	outboxLimit = 4 << 20   // above this packets are dropped
	// longestPause is for a processor that is taken away, or packets that WireGuard has dropped without a word.
	longestPause = 20 * time.Millisecond
)

// An outbox queues packets for WireGuard's one reader. Each is stored after
// its length and number in one of two buffers, which the writers and the reader swap.
type outbox struct {
	mu              sync.Mutex
	filled, popped  sync.Cond
	filling         []byte
	closed, hurried bool
	// While pausedFor is set, devices wait until that peer has at most resumeAt packets in WireGuard.
	pausedFor  netip.Addr
	resumeAt   int
	pauseLimit *time.Timer
	// next is what to do once the reader has come to the end of its buffer.
	next    []func()
	reading bool

	// outdated counts the swaps until the reader has had every packet that was pushed before the last change of terms.
	outdated atomic.Int32

	draining, rest []byte // the reader's
}

func (o *outbox) init() { o.filled.L, o.popped.L = &o.mu, &o.mu }

// push numbers the packets from after last.
func (o *outbox) push(packets [][]byte, last uint32) {
	o.mu.Lock()
	for _, packet := range packets {
		if last++; len(o.filling) < outboxLimit {
			o.filling = binary.LittleEndian.AppendUint16(o.filling, uint16(len(packet)))
			o.filling = append(binary.LittleEndian.AppendUint32(o.filling, last), packet...)
		}
	}
	o.mu.Unlock()
	o.filled.Signal()
}

func (o *outbox) awaitRoom() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for (len(o.filling) > outboxRoom || o.pausedFor.IsValid()) && !o.closed && !o.hurried {
		o.popped.Wait()
	}
}

// pause leaves any earlier pause as it is.
func (o *outbox) pause(peer netip.Addr, resumeAt int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pausedFor.IsValid() {
		return
	}
	o.pausedFor, o.resumeAt = peer, resumeAt
	o.pauseLimit = time.AfterFunc(longestPause, func() { o.drained(peer, 0) })
}

// drained takes the number of packets that a peer still has in WireGuard.
func (o *outbox) drained(peer netip.Addr, queued int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pausedFor == peer && queued <= o.resumeAt {
		o.pausedFor = netip.Addr{}
		o.pauseLimit.Stop()
		o.popped.Broadcast()
	}
}

// hurry keeps devices from waiting, for as long as it is on.
func (o *outbox) hurry(on bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hurried = on
	o.popped.Broadcast()
}

// outdate marks the packets of both buffers.
func (o *outbox) outdate() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.outdated.Store(2)
}

func (o *outbox) isOutdated() bool { return o.outdated.Load() > 0 }

// pop packs packets into a slab, as a tun.Reader does. WireGuard copies a few small ones out, and so keeps no slab for them.
func (o *outbox) pop(slab []byte, packets []tun.ReadPacket) (int, error) {
	if len(o.rest) == 0 && !o.swap() {
		return 0, os.ErrClosed
	}
	n := 0
	for at := tun.ReadPacketSpacing; n < len(packets) && len(o.rest) > 0; n++ { // a whole batch of the longest fits
		const head = 2 + 4
		packet := o.rest[head:][:binary.LittleEndian.Uint16(o.rest)]
		packets[n] = tun.ReadPacket{Offset: at, Size: copy(slab[at:], packet)}
		label{destination(packet), binary.LittleEndian.Uint32(o.rest[2:])}.putIn(slab[at-device.MessageTransportHeaderSize-labelSize:])
		o.rest, at = o.rest[head+len(packet):], at+len(packet)+tun.ReadPacketSpacing
	}
	return n, nil
}

// afterPopped calls f once WireGuard has all the packets that were pushed with the one that it has now.
func (o *outbox) afterPopped(f func()) {
	o.mu.Lock()
	reading := o.reading
	if reading {
		o.next = append(o.next, f)
	}
	o.mu.Unlock()
	if !reading {
		f()
	}
}

func (o *outbox) swap() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	next := o.next
	if o.next, o.reading = nil, false; len(next) > 0 {
		o.mu.Unlock()
		for _, f := range next {
			f()
		}
		o.mu.Lock()
	}
	for len(o.filling) == 0 && !o.closed {
		o.filled.Wait()
	}
	o.draining, o.filling = o.filling, o.draining[:0]
	o.rest, o.reading = o.draining, true
	o.outdated.Store(max(0, o.outdated.Load()-1))
	o.popped.Broadcast()
	return !o.closed
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.filled.Broadcast()
	o.popped.Broadcast()
}
