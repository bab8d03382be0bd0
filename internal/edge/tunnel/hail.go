package tunnel

import "time"

// A machine that is cut off may have a peer that it cannot dial, and which has no reason to dial it again. The tunnel is then the only way
// to that peer. A hail is a ping with hailNumber, so a Tunnel that does not know it only replies.
// Keep-alives have 0, and no probe leaves this soon after the start.
const hailNumber = 2

// A peer is hailed once in hailEvery at most, and hails to and from it are reported at most twice as often.
const hailEvery = 30 * time.Second

// SetHailing says whether the peers that send this machine traffic are hailed.
func (t *Tunnel) SetHailing(on bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hailing = on
}

// hail follows a packet from a peer. Where traffic goes one way, that is its reply to a probe.
func (t *Tunnel) hail(r *route, now time.Time) {
	if t.hailing && now.Sub(r.hailed) >= hailEvery {
		r.hailed = now
		t.enqueue(r, echoRequest(t.address, r.address, hailNumber))
		t.reportHail(r)
	}
}

func (t *Tunnel) reportHail(r *route) {
	if now := time.Now(); t.events.Hailed != nil && now.Sub(r.hailReported) >= hailEvery/2 {
		r.hailReported = now
		go t.events.Hailed(r.address)
	}
}
