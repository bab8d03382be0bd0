package circuit

import (
	"net/netip"
	"slices"

	"meshlock/internal/core/trust"
)

// maxResolved is how many addresses of each IP version a relay's DNS name adds.
const maxResolved = 2

// resolved puts the relay's ports at the addresses of its DNS name first. A false answer costs only time, since whoever
// is there must prove the relay's key. Each use has the name looked up again, so a call that is repeated finds a relay that has moved.
func (s *Ends) resolved(relay trust.Relay) trust.Relay {
	if relay.Host == "" || s.cfg.Recall == nil {
		return relay
	}
	logged, taken := relay.Addresses, map[bool]int{}
	for _, ip := range s.cfg.Recall(relay.Host) {
		if trust.CheckAddress(netip.AddrPortFrom(ip, 1)) == nil && !trust.MeshPrefix.Contains(ip) && taken[ip.Is4()] < maxResolved {
			relay = alsoAt(relay, ip)
			taken[ip.Is4()]++
		}
	}
	relay.Addresses = slices.Concat(relay.Addresses[len(logged):], logged)
	return relay
}

// lookUpNewHosts spares the first call the wait for the resolver. An idle machine asks nothing more.
func (s *Ends) lookUpNewHosts() {
	head := s.cfg.Head()
	if head == nil || s.cfg.Recall == nil {
		return
	}
	for _, relay := range head.Settings().Relays {
		if relay.Host != "" && s.recordOf(relay.Machine.Slot).host != relay.Host {
			s.recordOf(relay.Machine.Slot).host = relay.Host
			s.cfg.Recall(relay.Host)
		}
	}
}
