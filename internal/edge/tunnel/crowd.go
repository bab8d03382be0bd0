package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tailscale/wireguard-go/device"
)

const (
	// MaxPeers is where a Tunnel begins to part with its idlest peers. It leaves WireGuard room for those that are still going.
	MaxPeers = device.MaxPeers - 1536
	// partAtOnce is how many go together, since finding them takes a look at all.
	partAtOnce = 256
)

// makeRoom reports the idlest peers as idle, if a new one finds the Tunnel full. It needs control.
func (t *Tunnel) makeRoom() {
	excess := len(t.peers) + len(t.waiting.byKey) - t.maxPeers
	if excess < 0 || excess%partAtOnce != 0 { // in between, the last ones are on their way
		return
	}
	type use struct {
		address netip.Addr
		last    time.Time
	}
	t.mu.Lock()
	uses, idle := make([]use, 0, len(t.peers)), t.events.Idle
	for _, r := range t.peers {
		uses = append(uses, use{r.address, r.lastUsed()})
	}
	if time.Since(t.fullAt) > fullMatters {
		t.config.Log.Warn("the tunnel has its most peers, and parts with the idlest", "peers", t.maxPeers)
	}
	t.fullAt = time.Now()
	t.mu.Unlock()
	slices.SortFunc(uses, func(a, b use) int { return a.last.Compare(b.last) })
	go func() { // the agent is in this call
		for _, u := range uses[:min(excess+partAtOnce, len(uses))] {
			if idle != nil {
				idle(u.address)
			}
		}
	}()
}

// fullMatters is how long a Tunnel counts as full after it has made room.
const fullMatters = 10 * time.Minute

// Full reports whether the Tunnel has lately parted with peers to make room for others.
func (t *Tunnel) Full() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.fullAt) <= fullMatters
}

func (r *route) lastUsed() time.Time {
	return slices.MaxFunc([]time.Time{r.added, r.sent, r.heard}, time.Time.Compare)
}
