package worker

import (
	"encoding/binary"
	"net/netip"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// Roam answers the order of that name.
func (w *Worker) Roam(ids []record.MachineID, _ *remote.None) error {
	for _, id := range ids {
		m := w.machine(id)
		m.net.Roam()
		if l := m.life.Load(); l != nil {
			l.host.Post(func() { l.agent.NetworkChanged() })
		}
	}
	return nil
}

// listen is the address of the machine's settings. A handheld's names only the port.
func (p Place) listen() netip.AddrPort {
	if p.Handheld {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), p.Address.Port())
	}
	return p.Address
}

// showUnderlay lets an agent learn what a real one learns from its host: the local network that it is on, and a handheld's address.
func (l *life) showUnderlay(config *agent.Config) {
	var site wire.Site
	config.Locate = func(found func(wire.Site)) { l.host.Post(func() { found(site) }) }
	if !l.Handheld { // a carrier's link is point-to-point, and so has no name
		binary.BigEndian.PutUint64(site.LAN[:], uint64(l.Depot)+1)
		return
	}
	config.HostHas = func(ip netip.Addr) bool { return ip == l.net.Address() }
	config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr {
		if own := l.net.Address(); ip == own || ip == netip.IPv4Unspecified() {
			return own
		}
		return netip.Addr{}
	}
}
