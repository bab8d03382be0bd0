package sim

import "net/netip"

func (p *process) SendProbes(to []netip.AddrPort, probe []byte) {
	for _, address := range to {
		p.SendProbe(address, probe)
	}
}

// AfterProbes needs no priority here, where work takes no time.
func (p *process) AfterProbes(f func()) { p.Post(f) }
