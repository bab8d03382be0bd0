package tunnel

import "net/netip"

// TakesResponse reports whether WireGuard would get a response.
func (t *Tunnel) TakesResponse(from netip.AddrPort, response []byte) bool {
	return t.receivedResponse(from, response)
}

const RoundPause = roundPause

// HoldResponses keeps every worker of that backlog busy.
func (t *Tunnel) HoldResponses() (release func()) {
	released := make(chan struct{})
	for range t.responses.maxWorkers {
		t.responses.add(func() { <-released })
	}
	return func() { close(released) }
}
