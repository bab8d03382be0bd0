package netem

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

// flowLife is how long a firewall remembers a flow of datagrams that has fallen silent.
const flowLife = 30 * time.Second

// A firewall lets datagrams in to one socket only from where that has sent some. Nil lets all in.
type firewall struct {
	mu     sync.Mutex
	flows  map[netip.AddrPort]time.Time // by the last datagram, in either direction
	pruned time.Time
}

func (f *firewall) sent(to netip.AddrPort, now time.Time) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.pruned) > flowLife {
		maps.DeleteFunc(f.flows, func(_ netip.AddrPort, last time.Time) bool { return now.Sub(last) > flowLife })
		f.pruned = now
	}
	f.flows[to] = now
}

func (f *firewall) admits(from netip.AddrPort, now time.Time) bool {
	if f == nil {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	asked := now.Sub(f.flows[from]) <= flowLife
	if asked {
		f.flows[from] = now
	}
	return asked
}
