package agent

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// The roster has one address for each machine, so a host with only the other IP version cannot dial it there.
// A relay with both versions joins such a pair. In a network without relays, a machine that has both leaves a hint
// of its second address with keepers whose own addresses are of that version, where such a caller can ask for it.

// secondKeepersSpan is how many slots after a machine may keep its second address. So no keeper gets more hints than it can hold.
const secondKeepersSpan = maxPlaces / 2

// secondKeepers returns the next few machines after a slot whose addresses are of the other IP version.
func secondKeepers(head *trust.State, slot uint32) (slots []uint32) {
	if len(head.Settings().Relays) > 0 {
		return nil
	}
	table := head.Roster
	four := table.Entry(slot).Address.Addr().Is4()
	for step := uint32(1); step < min(table.Slots(), secondKeepersSpan) && len(slots) < keepersEach; step++ {
		other := (slot + step) % table.Slots()
		if entry := table.Entry(other); entry.Occupied() && entry.Address.Addr().Is4() != four {
			slots = append(slots, other)
		}
	}
	return slots
}

// A delivery is one hint for one keeper. A rotation of either machine makes it a new one.
type delivery struct {
	keeper           uint32
	ownKey, theirKey [16]byte
	address          netip.AddrPort
}

// deliveryState says when a delivery is repeated. A keeper may be off, or too far behind to verify the hint, and does not say so. The pauses double.
type deliveryState struct{ began, due time.Duration }

// leaveSecondAddress makes the deliveries that are due.
func (m *moving) leaveSecondAddress() {
	a, now := m.agent, m.agent.env.Uptime()
	wanted := m.secondDeliveries()
	maps.DeleteFunc(m.deliveries, func(d delivery, _ *deliveryState) bool { return !slices.Contains(wanted, d) })
	for _, d := range wanted {
		if m.deliveries == nil {
			m.deliveries = map[delivery]*deliveryState{}
		}
		if m.deliveries[d] == nil {
			m.deliveries[d] = &deliveryState{began: now}
		}
		state, own := m.deliveries[d], a.self.credential
		if now < state.due {
			continue
		}
		state.due = now + max(errandLimit, now-state.began)
		a.runErrand(d.keeper, func(node.Link) wire.Message { return m.signHint(own, d.address) }, func(wire.Message) {})
	}
}

func (m *moving) secondDeliveries() (wanted []delivery) {
	a, own := m.agent, m.agent.self.credential
	if m.isNamed() {
		return nil
	}
	version := netip.IPv4Unspecified()
	if own.Address.Addr().Is4() {
		version = netip.IPv6Unspecified()
	}
	table := a.State().Roster
	for _, keeper := range secondKeepers(a.State(), own.Slot) {
		if ip := m.usable(version); ip.IsValid() {
			address := netip.AddrPortFrom(ip, own.Address.Port())
			wanted = append(wanted, delivery{keeper, table.Entry(own.Slot).Fingerprint, table.Entry(keeper).Fingerprint, address})
		}
	}
	return wanted
}
