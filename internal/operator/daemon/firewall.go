package daemon

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// isDeaf reports whether the host's firewall is known to let in no peer.
func (m *machine) isDeaf(health kernel.Health) bool {
	if len(health.TurnedAway) == 0 {
		return false
	}
	own, state := m.agent.Status().Credential, m.agent.State()
	return own != nil && state != nil && isEveryPeer(health.TurnedAway, own.Slot, state.Roster)
}

// isEveryPeer reports whether some peers are all the machines but this one. A firewall may list any other.
func isEveryPeer(peers kernel.Peers, own uint32, machines roster.Roster) (found bool) {
	for slot := range machines.Slots() {
		if slot != own && machines.Entry(slot).Occupied() {
			if found = peers[trust.MeshAddress(slot)]; !found {
				break
			}
		}
	}
	return found
}

// describeFirewall is for one that fails the agent's test.
func (p *meshPlan) describeFirewall(turnedAway kernel.Peers, deaf bool) control.Trouble {
	trouble := control.Trouble{Check: checkFirewall,
		Detail: fmt.Sprintf("this host's firewall drops even the answers to the agent's test over %s", p.tun),
		Next:   fmt.Sprintf("let in what comes from %s on that interface; another VPN may have added a rule against it", trust.MeshPrefix)}
	if deaf {
		trouble.Check, trouble.Serious = checkInterface, true // which `fleet` lists too
		trouble.Detail += ", and the calls of every other machine"
		return trouble
	}
	if len(turnedAway) > 0 {
		trouble.Detail += fmt.Sprintf(", and the calls of %s, such as %s, while nothing gets in",
			terminal.Count(len(turnedAway), "machine"), slices.MinFunc(slices.Collect(maps.Keys(turnedAway)), netip.Addr.Compare))
	}
	trouble.Detail += ": the agent cannot tell whether it lets in only some peers or none"
	trouble.Next = "unless that is meant, " + trouble.Next
	return trouble
}
