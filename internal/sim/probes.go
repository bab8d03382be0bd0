package sim

import "net/netip"

func (p *process) SendProbes(to []netip.AddrPort, probe []byte) {
	for _, address := range to {
		p.SendProbe(address, probe)
	}
}
