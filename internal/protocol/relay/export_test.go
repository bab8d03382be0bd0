package relay

import "net/netip"

// VisitsAtOnce acts as if each standing link had begun as a visit to one depot, and reports whether another peer there is visited without a wait.
func (r *Relay) VisitsAtOnce(peer netip.AddrPort) (standing int, visited bool) {
	for _, t := range r.ties {
		if t.use != trial {
			t.hail = &hail{depot: r.depot}
			standing++
		}
	}
	r.hails.waiting = []*hail{{address: peer, depot: r.depot, behind: true}}
	r.hails.visit()
	return standing, len(r.hails.waiting) == 0
}
