package tunnel

import (
	"net/netip"
	"sync/atomic"

	"github.com/tailscale/wireguard-go/conn"
)

// An endpoint is where a peer is, and which of this host's addresses it called.
// A NAT or a firewall before it lets in answers only from that one.
type endpoint struct {
	to     netip.AddrPort
	source netip.Addr
	// cleared says that a handshake from that source got no answer.
	cleared atomic.Bool
}

func addressOf(e conn.Endpoint) netip.AddrPort { return e.(*endpoint).to }

func (e *endpoint) SrcIP() netip.Addr {
	if e.cleared.Load() {
		return netip.Addr{}
	}
	return e.source
}

func (e *endpoint) ClearSrc()           { e.cleared.Store(true) }
func (e *endpoint) SrcToString() string { return e.SrcIP().String() }
func (e *endpoint) DstIP() netip.Addr   { return e.to.Addr() }
func (e *endpoint) DstToString() string { return e.to.String() }

func (e *endpoint) DstToBytes() []byte {
	encoded, _ := e.to.MarshalBinary() // it never fails
	return encoded
}
