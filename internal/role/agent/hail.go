package agent

import (
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A hailer is a Tunnel that can tell the peers which use it that this machine is cut off, and what it has.
type hailer interface {
	SetHailing(on bool)
	Tell(to netip.Addr, word uint64)
}

func (a *Agent) setHailing(on bool) {
	if tunnel, can := a.cfg.Tunnel.(hailer); can {
		tunnel.SetHailing(on)
	}
}

func (a *Agent) hailed(slot uint32) {
	if a.relay != nil {
		a.relay.Hailed(slot, a.addressOf(slot))
	}
}

// hailedInTunnel answers there too, since the datagrams outside it may be dropped.
func (a *Agent) hailedInTunnel(host roster.Host) {
	a.hailed(a.slotOf(host))
	if tunnel, can := a.cfg.Tunnel.(hailer); can && a.relay != nil {
		tunnel.Tell(trust.HostAddress(host), a.relay.Word())
	}
}

// told is called on the tunnel's goroutines.
func (a *Agent) told(from netip.Addr, word uint64) {
	a.posted(func(host roster.Host) {
		if a.relay != nil {
			a.relay.Told(a.slotOf(host), word)
		}
	})(from)
}
