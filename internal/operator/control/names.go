package control

import "net/netip"

// NamesStatus says how programs on an agent's host can resolve NAME.mesh.internal.
type NamesStatus struct {
	// Servers are the addresses at which the agent answers DNS.
	Servers []netip.AddrPort `json:"servers,omitempty"`
	// Registered says that systemd-resolved sends the domain there, and Proxy that a SOCKS5 proxy takes such names.
	Registered bool `json:"registered,omitempty"`
	Proxy      bool `json:"proxy,omitempty"`
	// Next is what the agent cannot do by itself, if anything.
	Next string `json:"next,omitempty"`
}
