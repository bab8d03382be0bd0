package daemon

import (
	"fmt"
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/underlay"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// An obstacle keeps this machine from calling another.
type obstacle struct{ cause, next string }

const advertiseAdvice = "on those machines, `meshlock agent configure --advertise` another address"

var (
	peerExcluded   = &obstacle{"the mesh address is excluded here, so packets for it leave in clear", "narrow --exclude"}
	peerOnLoopback = &obstacle{"a loopback address is advertised", advertiseAdvice}
	peerOnIPv4     = &obstacle{"an IPv4 address is advertised, and this host has none", "give this host IPv4, or the relays an address of each version; or, " + advertiseAdvice}
	peerOnIPv6     = &obstacle{"an IPv6 address is advertised, and this host has none", "give this host IPv6, or the relays an address of each version; or, " + advertiseAdvice}
)

// peerTroubles counts the machines in the roster that this host cannot call.
func (m *machine) peerTroubles() []control.Trouble {
	own, state := m.agent.Status().Credential, m.agent.State()
	if own == nil || state == nil || underlay.OnOneHost(state.Authority().Coordinators) {
		return nil
	}
	host, known := underlay.Survey()
	four, six := host.Versions(own.MeshAddress())
	either := !known || slices.ContainsFunc(state.Settings().Relays, hasBothVersions)
	return caller{&m.plan, own.Slot, four || either || sockets.HasNAT64(), six || either}.troubles(state.Roster)
}

// hasBothVersions takes that for granted of a DNS name.
func hasBothVersions(relay trust.Relay) bool {
	return relay.Host != "" || slices.ContainsFunc(relay.Addresses, func(at netip.AddrPort) bool { return at.Addr().Is4() != relay.Addresses[0].Addr().Is4() })
}

// A caller is this machine, with the IP versions in which it can call, by itself or through a relay.
type caller struct {
	plan      *meshPlan
	slot      uint32
	four, six bool
}

func (c caller) obstacleTo(mesh, ip netip.Addr) *obstacle {
	switch {
	case c.plan.tun != "" && !c.plan.takes(mesh):
		return peerExcluded
	case ip.IsLoopback():
		return peerOnLoopback
	case ip.Is4() && !c.four:
		return peerOnIPv4
	case ip.Is6() && !c.six:
		return peerOnIPv6
	}
	return nil
}

func (c caller) troubles(machines roster.Roster) (troubles []control.Trouble) {
	type tally struct {
		*obstacle
		first uint32
		count int
	}
	var tallies []tally
	for slot := range machines.Slots() {
		entry := machines.Entry(slot)
		met := c.obstacleTo(trust.HostAddress(entry.HostIn(slot)), entry.Address.Addr())
		if met == nil || !entry.Occupied() || slot == c.slot {
			continue
		}
		if i := slices.IndexFunc(tallies, func(t tally) bool { return t.obstacle == met }); i >= 0 {
			tallies[i].count++
		} else {
			tallies = append(tallies, tally{met, slot, 1})
		}
	}
	for _, t := range tallies {
		troubles = append(troubles, control.Trouble{Check: checkPeers, Next: t.next, Detail: fmt.Sprintf("cannot call %s, such as %s at %s: %s",
			terminal.Count(t.count, "machine"), trust.HostAddress(machines.Entry(t.first).HostIn(t.first)), machines.Entry(t.first).Address, t.cause)})
	}
	return troubles
}
