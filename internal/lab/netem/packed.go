package netem

import "net/netip"

// Packed is an IPv4 address and a port. Each process lists every socket of the fleet, and a
// netip.AddrPort is five times as large and holds a pointer that the collector must follow.
type Packed struct {
	ip   [4]byte
	port uint16
}

// Pack returns the zero value for an address that is not IPv4. The lab gives none such to a machine.
func Pack(address netip.AddrPort) Packed {
	if !address.Addr().Is4() {
		return Packed{}
	}
	return Packed{address.Addr().As4(), address.Port()}
}

// Unpack is the inverse of Pack.
func (p Packed) Unpack() netip.AddrPort { return netip.AddrPortFrom(netip.AddrFrom4(p.ip), p.port) }
