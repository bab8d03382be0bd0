package tunnel

import (
	"net/netip"
	"time"
)

// A machine that is cut off may have a peer that it cannot dial, and which has no reason to dial it again. The tunnel is then the only way
// to that peer. A hail is a ping with hailNumber, so a Tunnel that does not know it only replies.
// Keep-alives have 0, and no probe leaves this soon after the start.
const hailNumber = 2

// A word is a ping with wordIdent as its ICMP identifier, and the word in its number. That is odd, so a reply is not taken for a probe's.
const wordIdent = 1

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

// Tell sends a peer the low 63 bits of a word, once. That does not count as traffic.
func (t *Tunnel) Tell(to netip.Addr, word uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.routes[to]; r != nil && r.admitted && !t.closed && !t.isParting(to) {
		t.enqueue(r, identifiedEcho(t.address, to, wordIdent, word<<1|1))
	}
}

// reportWord lets through one for each report of a hail, however the line bunches them.
func (t *Tunnel) reportWord(r *route, number uint64) {
	if now := time.Now(); t.events.Told != nil && now.Sub(r.told) >= hailEvery/4 {
		r.told = now
		go t.events.Told(r.address, number>>1)
	}
}
