package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// A rule is what tells one of the package's routing rules from another.
type rule struct {
	priority, table int
	from, to        netip.Prefix
	protocol        int
	port            uint16
	// device is the interface that a socket asks for.
	device string
}

var meshRule = rule{priority: rulePriority, table: meshTable, to: trust.MeshPrefix}

func (r rule) netlink() *netlink.Rule {
	made := netlink.NewRule()
	made.Dst, made.Table, made.Priority, made.Protocol = ipNet(r.to), r.table, r.priority, unix.RTPROT_KERNEL
	if made.OifName = r.device; r.from.IsValid() {
		made.Src = ipNet(r.from)
	}
	if made.IPProto = r.protocol; r.port != 0 {
		made.Dport = netlink.NewRulePortRange(r.port, r.port)
	}
	return made
}

// prefixOf is unset for nil.
func prefixOf(network *net.IPNet) netip.Prefix {
	if network == nil {
		return netip.Prefix{}
	}
	bits, _ := network.Mask.Size()
	return netip.PrefixFrom(ipOf(network.IP), bits)
}

// gatewayRules keep the network of a gateway in the mesh's range out of the tunnel, but only as seen from the host's addresses
// on its link. A strict rp_filter would otherwise ignore the router's ARP requests, which need not come from the gateway's address.
// Programs still reach the peers that have those addresses, since they send from the host's mesh address, own.
func gatewayRules(routes []route, meshLink int, own netip.Addr) (rules []rule, unread error) {
	for _, r := range routes {
		if !trust.MeshPrefix.Contains(r.via) || r.link == meshLink || r.table == uplinkTable {
			continue
		}
		held, err := netlink.AddrList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: r.link}}, netlink.FAMILY_V4)
		unread = cmp.Or(unread, err)
		for _, address := range held {
			wanted := rule{priority: gatewayPriority, table: unix.RT_TABLE_MAIN, from: netip.PrefixFrom(ipOf(address.IP), 32), to: netip.PrefixFrom(r.via, 32)}
			if network := networkOf(address); network.Contains(r.via) && wanted.from.Addr() != own {
				wanted.to = network
			}
			if !slices.Contains(rules, wanted) {
				rules = append(rules, wanted)
			}
		}
	}
	return rules, unread
}

// keepRules adds the rules that are wanted, and returns other programs' that come first. If those are all that are wanted, it removes the package's others.
func keepRules(all bool, wanted ...rule) (earlier []rule, _ error) {
	found, err := netlink.RuleList(netlink.FAMILY_V4)
	if err != nil && !isInterrupted(err) {
		return nil, fmt.Errorf("cannot read the routing rules: %w", err)
	}
	for _, f := range found {
		r := rule{f.Priority, f.Table, prefixOf(f.Src), prefixOf(f.Dst), f.IPProto, cmp.Or(f.Dport, new(netlink.RulePortRange)).Start, f.OifName}
		switch own := r == meshRule || (r.priority == gatewayPriority || r.priority == ownSourcePriority) && f.Protocol == unix.RTPROT_KERNEL && InMesh(r.to); {
		case own && all && !slices.Contains(wanted, r):
			_ = netlink.RuleDel(r.netlink()) // it does no harm if it stays
		case !own && r.priority <= rulePriority && r.table != unix.RT_TABLE_LOCAL:
			earlier = append(earlier, r)
		}
	}
	for _, r := range wanted {
		if err := netlink.RuleAdd(r.netlink()); err != nil && !errors.Is(err, unix.EEXIST) {
			return nil, fmt.Errorf("cannot add a routing rule: %w", err)
		}
	}
	return earlier, nil
}

// checkRouted asks the kernel about the mesh's first addresses, and about each part of it that an earlier rule may lead elsewhere.
func (c config) checkRouted(first netip.Prefix, earlier []rule, routes []route, link int) error {
	const enough = 64 // another VPN may have a route for each of thousands of peers
	var parts []netip.Prefix
	for _, e := range earlier {
		parts = append(parts, e.to)
		for _, r := range routes {
			if r.table == e.table && len(parts) < enough {
				parts = append(parts, r.to)
			}
		}
	}
	for _, part := range append(parts, first) {
		if !InMesh(part) {
			continue
		}
		// The host's own addresses and its networks' broadcast addresses are nobody's on the mesh.
		for probe, n := part.Addr(), 0; n < 4 && part.Contains(probe); probe, n = probe.Next(), n+1 {
			taken, err := netlink.RouteGet(probe.AsSlice())
			routed := err == nil && len(taken) > 0 && (taken[0].LinkIndex == link || taken[0].Type == unix.RTN_LOCAL || taken[0].Type == unix.RTN_BROADCAST)
			if !routed && !c.excludes(probe) && !c.spared.takesAll(probe) {
				if part == first && n > 0 { // not all of it, then: the rule may be newer than the list
					part = netip.PrefixFrom(probe, 32)
				} else if part == first {
					part = trust.MeshPrefix
				}
				return fmt.Errorf("a routing rule before number %d leads %s elsewhere", rulePriority, part)
			}
		}
	}
	return nil
}

func (c *config) excludes(ip netip.Addr) bool {
	return slices.ContainsFunc(c.exclude, func(e netip.Prefix) bool { return e.Contains(ip) })
}
