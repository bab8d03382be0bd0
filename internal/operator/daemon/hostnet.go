package daemon

import (
	"fmt"
	"net/netip"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/edge/underlay"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

// The checks of the host's network, and the conditions that they are in `fleet`.
const (
	checkInterface = "interface"
	checkAddress   = "address"
	checkRange     = "range"
	checkPeers     = "peers"
	checkFirewall  = "firewall"
)

var conditionOf = map[string]wire.Condition{checkInterface: wire.InterfaceDamaged, checkAddress: wire.BadAddress, checkRange: wire.RangeClash}

const excludeAdvice = "pass --exclude with the part of it that this host needs, on machines that call into it too; or use --userspace"

// conditions is the host's part of the answer to a poll.
func (m *machine) conditions() (conditions wire.Condition) {
	for _, trouble := range m.ownTroubles(m.health()) {
		conditions |= conditionOf[trouble.Check]
	}
	return conditions
}

// reportHost adds what is wrong with the host's network to a status.
func (m *machine) reportHost(status *control.Status) {
	if m.agent == nil {
		status.Agent.Troubles = m.plan.clashesAhead()
		return
	}
	health := m.health() // once, so that the verdict comes with its cause
	status.Agent.Troubles = append(m.ownTroubles(health), m.peerTroubles()...)
	if health.Damage != nil && status.Ready {
		status.Ready, status.Problem = false, "the mesh interface is damaged"
	} else if needed, _ := m.plan.sortRefused(health.Refused); len(needed) > 0 && status.Ready {
		status.Ready, status.Problem = false, "this host's firewall drops the calls of a peer that it must let in"
	}
}

func (m *machine) health() kernel.Health {
	if m.mesh.device == nil {
		return kernel.Health{}
	}
	return m.mesh.device.Health()
}

func (m *machine) ownTroubles(health kernel.Health) []control.Trouble {
	troubles := describeClashes(health.Clashes)
	if health.Damage != nil {
		troubles = append(troubles, control.Trouble{Check: checkInterface, Serious: true,
			Detail: health.Damage.Error(), Next: "remove what is in the way; the agent keeps trying to repair it"})
	}
	troubles = append(troubles, m.plan.firewallTroubles(health)...)
	if m.mesh.Full() {
		troubles = append(troubles, control.Trouble{Check: checkPeers, Next: "spread its callers over more machines",
			Detail: fmt.Sprintf("this machine has had its most peers, %d, and has parted with the idlest to let others in", tunnel.MaxPeers)})
	}
	if m.mesh.Unreached() {
		troubles = append(troubles, control.Trouble{Check: checkFirewall,
			Detail: fmt.Sprintf("callers pass the gate, and then get no datagram through to WireGuard's UDP port %d", m.mesh.Port()),
			Next:   "open that port, or publish it under the same number; --wireguard-port changes it"})
	}
	own, state := m.agent.Status().Credential, m.agent.Head()
	if own == nil || state == nil {
		return troubles
	}
	troubles = append(troubles, m.plan.replicaClashes(state.Authority().Coordinators)...)
	if health.Uplink == (kernel.Uplink{}) {
		troubles = append(troubles, m.plan.resolverClashes(m.mesh.resolvers.list(hostResolvers), uint32(state.Summary.LastHost()))...)
	} else {
		troubles = append(troubles, m.mesh.visitor.latest.Load().troubles(m.agent.Status().Stale)...)
	}
	troubles = append(troubles, m.plan.dhcpClashes(append([]netip.Addr{health.DHCPServer}, beyond(health.Gateways, m.mesh.dhcpServers.list(hostDHCPServers))...))...)
	if m.agent.Status().Relay.Mobile { // it is called through relays, and not at its logged address
		return troubles
	}
	if flaw := m.plan.flawOf(own.Address.Addr(), state.Authority().Coordinators); flaw != "" {
		troubles = append(troubles, control.Trouble{Check: checkAddress, Serious: true,
			Detail: fmt.Sprintf("other machines cannot call this one at %s, which %s", own.Address, flaw),
			Next:   "give the host an address that they can reach, or name one with `meshlock agent configure --advertise`"})
	} else if m.plan.takes(own.Address.Addr()) {
		troubles = append(troubles, inRangeTroubles(own.Address, m.agent.Status().Relay.Reach, len(state.Settings().Relays))...)
	}
	return troubles
}

// inRangeTroubles judges a machine whose own address lies in the mesh's range. That works behind NAT, once relays are named.
// With no NAT on the way, other machines' fences drop its packets.
func inRangeTroubles(own netip.AddrPort, reach relay.Reach, relays int) []control.Trouble {
	const exclude = "pass --exclude with its network, here and on the machines that it talks to"
	detail := fmt.Sprintf("this machine's address %s lies in the mesh's range, %s", own, trust.MeshPrefix)
	switch {
	case reach == relay.Reachable:
		return []control.Trouble{{Check: checkRange, Detail: detail + ", and no NAT hides it", Next: exclude}}
	case relays == 0:
		return []control.Trouble{{Check: checkRange, Detail: detail + ", and no relay is named",
			Next: "behind a carrier's NAT, name one with `meshlock relay add`; otherwise " + exclude}}
	}
	return nil
}

// flawOf says why the machine's advertised address is of no use, if that shows from here.
func (p *meshPlan) flawOf(ip netip.Addr, replicas []trust.Coordinator) string {
	switch {
	case ip.IsLoopback() && underlay.OnOneHost(replicas):
		return ""
	case ip.IsLoopback():
		return "is a loopback address"
	case ip.Is6() && ip.IsLinkLocalUnicast():
		return "is a link-local address"
	}
	host, known := underlay.Survey()
	switch device, up := host.Find(ip); {
	case !known || up:
	case device != "":
		return fmt.Sprintf("is on %s, and that is down", device)
	case !p.advertise.IsValid(): // else a router may forward it
		return "this host no longer has"
	}
	return ""
}

// takes reports whether an address is routed to the mesh, given these settings.
func (p *meshPlan) takes(ip netip.Addr) bool {
	return trust.MeshPrefix.Contains(ip) && !slices.ContainsFunc(p.exclude, func(e netip.Prefix) bool { return e.Contains(ip) })
}

// tunnels is takes for a machine that may have no TUN device.
func (p *meshPlan) tunnels(ip netip.Addr) bool { return p.tun != "" && p.takes(ip) }

// clashesAhead lists the host's networks that a TUN device would cut off.
func (p *meshPlan) clashesAhead() []control.Trouble {
	if p.tun == "" {
		return nil
	}
	clashes, gateways, _ := kernel.Clashes(p.tun, p.exclude...) // if routes cannot be read, opening the device says so
	var resolvers []netip.Addr
	if !kernel.HasUplinkInMesh() { // there they are spared
		resolvers = hostResolvers()
	}
	return slices.Concat(describeClashes(clashes), p.resolverClashes(resolvers, likelySlots), p.dhcpClashes(beyond(gateways, hostDHCPServers())))
}

// replicaClashes lists the replicas whose addresses a TUN device takes for mesh addresses.
func (p *meshPlan) replicaClashes(replicas []trust.Coordinator) (troubles []control.Trouble) {
	for _, replica := range replicas {
		if address, _ := netip.ParseAddrPort(replica.Address); p.tun != "" && p.takes(address.Addr()) {
			troubles = append(troubles, control.Trouble{Check: checkRange, Next: fmt.Sprintf("pass --exclude %s/32", address.Addr()), Detail: fmt.Sprintf(
				"the replica at %s lies in the mesh's range, %s, so the mesh cuts this host off from it", address, trust.MeshPrefix)})
		}
	}
	return troubles
}

func describeClashes(clashes []kernel.Clash) (troubles []control.Trouble) {
	for _, clash := range clashes {
		troubles = append(troubles, control.Trouble{Check: checkRange, Next: excludeAdvice, Detail: fmt.Sprintf(
			"the network %s on %s lies in the mesh's range, %s, so the mesh cuts this host off from it", clash.Network, clash.Device, trust.MeshPrefix)})
	}
	return troubles
}
