package agent

import (
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// AddressOf returns the mesh address of the member with a name, and asks nobody. Only trust.ErrNoSuchMachine says that there is none.
func (a *Agent) AddressOf(name roster.NameHash) (netip.Addr, error) {
	if a.ready() != nil {
		return netip.Addr{}, ErrNotReady
	}
	return a.gateView().AddressOf(name)
}

// NameAt returns the name of the member with a mesh address, if that is this machine or one that it has met.
func (a *Agent) NameAt(address netip.Addr) (string, error) {
	if a.ready() != nil {
		return "", ErrNotReady
	}
	host, _ := trust.HostOf(address) // no machine has a host outside the range
	return a.peers.NameAt(a.gateView(), host)
}
