package host

import (
	"bytes"
	"net/netip"
	"time"
)

// A claim is what a TLS greeting says of its caller, so that a lobby can place it without any
// arithmetic. It is offered as a second ALPN protocol, which no node ever selects. Nothing proves it.
type claim string

const (
	claimNothing claim = ""
	// claimAgain comes from a caller that the node has lately shed. One that leaves it out gains only a new caller's place.
	claimAgain claim = "meshlock/again"
	// claimServer comes from a signer or a replica.
	claimServer claim = "meshlock/server"
)

// shedFor is how long a caller at least remembers that it was shed. It covers the pause before the next dial.
const shedFor = 4 * time.Second

func claimIn(greeting []byte) claim {
	for _, c := range []claim{claimAgain, claimServer} {
		if bytes.Contains(greeting, []byte(c)) {
			return c
		}
	}
	return claimNothing
}

func (h *Host) claimTo(callee netip.AddrPort) claim {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.config.Server:
		return claimServer
	case h.shedBy.has(callee, h.Uptime(), shedFor):
		return claimAgain
	}
	return claimNothing
}

func (h *Host) noteShed(by netip.AddrPort) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.shedBy.add(by, h.Uptime(), shedFor)
}
