package tunnel

import (
	"net/netip"
	"time"
)

// PutOffSilence makes it seem that a peer's unanswered packet has yet to be sent, so that no timer reports the peer.
func (t *Tunnel) PutOffSilence(address netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.routes[address]
	r.asked, r.sent, r.reported = time.Now().Add(time.Hour), time.Now(), time.Time{}
}

func (t *Tunnel) TakeRecall(from netip.AddrPort, datagram []byte) { t.takeRecall(from, datagram) }
