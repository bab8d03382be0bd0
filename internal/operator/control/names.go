package control

import "net/netip"

// NamesStatus says how a machine's programs can resolve the mesh's names.
type NamesStatus struct {
	// Everywhere says that the agent answers for them whichever resolver a program asks, and Registered that systemd-resolved asks the agent.
	Everywhere bool `json:"everywhere,omitempty"`
	Registered bool `json:"systemd_resolved,omitempty"`
	// Servers are the agent's own DNS servers, and Proxy says that it runs a SOCKS5 proxy.
	Servers []netip.AddrPort `json:"servers,omitempty"`
	Proxy   bool             `json:"proxy,omitempty"`
	// Next is what is left to do, if anything.
	Next string `json:"next,omitempty"`
}
