package census

import "net/netip"

// A site is the machines of a depot that probably share an uplink. The log does not say which those are, so it goes by their subnet.
type site struct {
	depot  string
	subnet netip.Prefix
}

func siteOf(depot string, address netip.Addr) site {
	bits := 64
	if address.Is4() {
		bits = 24
	}
	return site{depot, netip.PrefixFrom(address, bits).Masked()}
}

// A siteTally is what the reports of one site show.
type siteTally struct {
	addresses map[netip.AddrPort]bool
	enforcing bool
	// shared is set if two machines have one address. Then several sites may use the subnet, and none speaks for the others.
	shared bool
}

func (t *siteTally) confirmed() bool { return t.enforcing && !t.shared }

type sites map[site]*siteTally

// count adds a machine to its site's tally, and returns that.
func (s sites) count(depot string, address netip.AddrPort, enforcing bool) *siteTally {
	own := siteOf(depot, address.Addr())
	if s[own] == nil {
		s[own] = &siteTally{addresses: map[netip.AddrPort]bool{}}
	}
	t := s[own]
	t.enforcing, t.shared = t.enforcing || enforcing, t.shared || t.addresses[address]
	t.addresses[address] = true
	return t
}
