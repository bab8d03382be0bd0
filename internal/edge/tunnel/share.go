package tunnel

import (
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// All peers share WireGuard's one reader and one socket. These limits keep a peer that is flooded, or dead, from filling either.
const (
	// The reader waits, with everyone's packets, when one peer has peerOutboundQueue batches queued.
	maxQueued = peerOutboundQueue - 64
	// Any peer may have minQueued packets in WireGuard, and all together maxExcess more.
	minQueued, maxExcess = 32, 2048
	// A socket that is fuller than backedUp may be why a peer has not answered.
	backedUp = 7.0 / 16
)

// A share counts a peer's packets through WireGuard. That drops some without a word, so
// each carries its number, and one that comes out accounts for all before it.
type share struct{ entered, left uint32 }

func (s share) queued() int { return int(s.entered - s.left) }
func (s share) excess() int { return max(0, s.queued()-minQueued) }

func (t *Tunnel) setShare(r *route, s share) {
	t.excess += s.excess() - r.share.excess()
	r.share = s
}

// push gives WireGuard as many of a peer's packets as its share allows.
func (t *Tunnel) push(r *route, packets [][]byte) {
	limit := minQueued
	if !r.silent {
		limit = min(maxQueued, minQueued+r.share.excess()+max(0, maxExcess-t.excess))
	}
	packets = t.narrow(packets)
	if room := limit - r.share.queued(); room > 0 {
		t.enqueue(r, packets[:min(len(packets), room)]...)
	} else if time.Since(r.probed) >= probeAfter {
		t.probe(r)
	}
	t.pauseIfNearlyFull(r, limit, packets)
}

// pauseIfNearlyFull has the device wait for WireGuard, rather than have a TCP stream's next batch dropped. The stream's window
// bounds what then waits in the kernel. It never waits for the uplink, since one peer's upload would hold up all the others.
func (t *Tunnel) pauseIfNearlyFull(r *route, limit int, packets [][]byte) {
	resumeAt := limit - conn.IdealBatchSize
	if resumeAt < minQueued || r.share.queued() <= resumeAt || len(packets) == 0 || bodyOf(packets[0], header.TCPProtocolNumber) == nil {
		return
	}
	if fullness(t.engine.bind.opened()) < backedUp {
		r.engine.outbox.pause(r.address, resumeAt)
	}
}

// probe pings a peer whatever its share, since that alone can show that the packets before it are gone.
func (t *Tunnel) probe(r *route) {
	r.probed = time.Now()
	t.enqueue(r, echoRequest(t.address, r.address, uint64(r.probed.Sub(t.began))&^1))
}

func (t *Tunnel) enqueue(r *route, packets ...[]byte) {
	r.engine.outbox.push(packets, r.share.entered)
	t.setShare(r, share{r.share.entered + uint32(len(packets)), r.share.left})
}

// cameOut ignores a number that was given for an earlier peer at the address.
func (t *Tunnel) cameOut(r *route, number uint32) {
	if number-r.share.left <= r.share.entered-r.share.left {
		t.setShare(r, share{r.share.entered, number})
		if r.engine != nil {
			r.engine.outbox.drained(r.address, r.share.queued())
		}
	}
}
