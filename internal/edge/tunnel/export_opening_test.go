package tunnel

import "net/netip"

// TakesResponse reports whether WireGuard would get a response.
func (t *Tunnel) TakesResponse(from netip.AddrPort, response []byte) bool {
	return t.receivedResponse(from, response)
}
