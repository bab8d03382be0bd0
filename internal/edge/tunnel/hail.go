package tunnel

import "time"

// A machine that is cut off may have a peer that it cannot dial, and which has no reason to dial it again. The tunnel is then the only way
// to that peer. A hail is a ping with hailNumber, so a Tunnel that does not know it only replies.
const hailNumber = 0

// A peer is hailed once in hailEvery at most, and its hails are reported at most twice as often.
const hailEvery = 30 * time.Second

// SetHailing says whether the peers that send this machine traffic are hailed.
func (t *Tunnel) SetHailing(on bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hailing = on
}

// hail follows a packet from a peer.
func (t *Tunnel) hail(r *route, now time.Time) {
	if t.hailing && now.Sub(r.hailed) >= hailEvery {
		r.hailed = now
		t.enqueue(r, echoRequest(t.address, r.address, hailNumber))
	}
}

func (t *Tunnel) takeHail(r *route) {
	if now := time.Now(); t.events.Hailed != nil && now.Sub(r.hailedUs) >= hailEvery/2 {
		r.hailedUs = now
		go t.events.Hailed(r.address)
	}
}
