package daemon

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/operator/control"
)

// parsePeers reads mesh addresses, and ranges of them.
func parsePeers(texts []string) (peers []netip.Prefix, _ error) {
	for _, text := range texts {
		part, _ := netip.ParsePrefix(text)
		if address, err := netip.ParseAddr(text); err == nil {
			part = netip.PrefixFrom(address, address.BitLen())
		}
		if part != part.Masked() || !kernel.InMesh(part) {
			return nil, fmt.Errorf("must-let-in %q is not a mesh address or a range of them, such as 100.64.0.7 or %s", text, trust.MeshPrefix)
		}
		peers = append(peers, part)
	}
	return peers, nil
}

// sortRefused divides the peers that the firewall refuses into those that the operator says it must let in, and the others.
func (p *meshPlan) sortRefused(refused []netip.Addr) (needed, others []netip.Addr) {
	for _, peer := range refused {
		if slices.ContainsFunc(p.mustLetIn, func(part netip.Prefix) bool { return part.Contains(peer) }) {
			needed = append(needed, peer)
		} else {
			others = append(others, peer)
		}
	}
	return needed, others
}

// firewallTroubles says what the host's firewall was seen to do. A firewall may be meant to refuse any peer, unless the operator has said otherwise.
func (p *meshPlan) firewallTroubles(health kernel.Health) (troubles []control.Trouble) {
	needed, others := p.sortRefused(health.Refused)
	if len(needed) > 0 {
		troubles = append(troubles, control.Trouble{Check: checkInterface, Serious: true, Detail: describeRefused(needed),
			Next: fmt.Sprintf("let those peers in on %s, or take them out of --must-let-in", p.tun)})
	}
	if health.Firewalled {
		troubles = append(troubles, control.Trouble{Check: checkFirewall,
			Detail: fmt.Sprintf("this host's firewall drops even the answers that its programs get over %s, unless it lets in some peers by address", p.tun),
			Next:   fmt.Sprintf("let in what comes from %s on that interface; another VPN may have added a rule against it", trust.MeshPrefix)})
	}
	if health.Firewalled && len(others) > 0 {
		troubles = append(troubles, control.Trouble{Check: checkFirewall, Detail: describeRefused(others),
			Next: "nothing, if that is meant; `meshlock agent configure --must-let-in` names the peers without which this machine is not ready"})
	}
	if health.GuestsShutOut != nil {
		troubles = append(troubles, control.Trouble{Check: checkFirewall,
			Detail: fmt.Sprintf("this host's containers cannot use its mesh address: %v", health.GuestsShutOut),
			Next:   "use a kernel that has nftables for bridges (CONFIG_NF_TABLES_BRIDGE)"})
	}
	return troubles
}

func describeRefused(peers []netip.Addr) string {
	const mostNamed = 4
	var names []string
	for _, peer := range peers[:min(len(peers), mostNamed)] {
		names = append(names, peer.String())
	}
	if len(peers) > mostNamed {
		names = append(names, fmt.Sprintf("and %d more", len(peers)-mostNamed))
	}
	return fmt.Sprintf("this host's firewall drops calls from %s, and has lately let in no TCP or UDP from there", strings.Join(names, ", "))
}
