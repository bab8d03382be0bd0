package circuit

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// PerDepot is how many of a depot's relays every door and mobile machine links to, and a call tries one by one.
// A root links to the first PerRoot, and any other relay passes the depot's rings to one of the first PerDepot.
const PerDepot, PerRoot = 3, 6

// serves reports whether a relay is still a member, and not suspended.
func serves(head *trust.Sight, r trust.Relay) bool {
	return !head.Gone(r.Machine) && !head.Standing(r.Machine.Slot).Suspended()
}

// Ranked returns the named relays that are still members, in the order in which a depot uses them. Suspended ones come last.
// They carry no calls, but a site that reaches only relays must still hear of their resumption from them.
// The order is by a hash of both, so depots spread evenly and a change of one relay moves few of them.
func Ranked(head *trust.Sight, depot roster.Depot) []trust.Relay {
	type scored struct {
		relay     *trust.Relay
		suspended uint8
		score     trust.Hash
	}
	named := head.Settings().Relays
	order := make([]scored, 0, len(named))
	for i := range named {
		r := &named[i]
		if head.Gone(r.Machine) {
			continue
		}
		next := scored{relay: r, score: trust.HashOf("relay rank", codec.Func(func(c *codec.Coder) {
			codec.Uint(c, &depot)
			r.Machine.Code(c)
		}))}
		if head.Standing(r.Machine.Slot).Suspended() {
			next.suspended = 1
		}
		order = append(order, next)
	}
	slices.SortFunc(order, func(a, b scored) int {
		return cmp.Or(cmp.Compare(a.suspended, b.suspended), bytes.Compare(a.score[:], b.score[:]))
	})
	relays := make([]trust.Relay, len(order))
	for i, next := range order {
		relays[i] = located(head, *next.relay)
	}
	return relays
}

// From returns a depot's ranked relays, at least one, in the order in which the machine in a slot prefers them.
func From(ranked []trust.Relay, caller uint32) []trust.Relay {
	own := caller % uint32(len(ranked))
	return slices.Concat(ranked[own:], ranked[:own])
}

// located adds the relay's ports at its roster address, after those that the log names. The relay may have moved since,
// and a machine behind the same NAT may not reach the public address. Whoever answers must prove the relay's key.
func located(head *trust.Sight, relay trust.Relay) trust.Relay {
	return alsoAt(relay, head.Location(relay.Machine.Slot).Address.Addr())
}

func alsoAt(relay trust.Relay, ip netip.Addr) trust.Relay {
	for _, named := range relay.Addresses {
		if address := netip.AddrPortFrom(ip, named.Port()); ip.IsValid() && !slices.Contains(relay.Addresses, address) {
			relay.Addresses = append(slices.Clip(relay.Addresses), address)
		}
	}
	return relay
}

// Named returns the relay in a slot, if the head names one and it serves.
func Named(head *trust.Sight, slot uint32) (trust.Relay, bool) {
	for _, r := range head.Settings().Relays {
		if r.Machine.Slot == slot && serves(head, r) {
			return located(head, r), true
		}
	}
	return trust.Relay{}, false
}
