package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// A host with no route to its resolver sends no query, and so there is none to divert. A rule after all of the host's
// own gives those datagrams a route to the interface. Any that is not diverted fails at once, as it would have.

const lastResortTable, lastResortPriority = uplinkTable + 1, 74_110

func keepLastResort(link int) error {
	queries := netlink.NewRule()
	queries.Table, queries.Priority, queries.Protocol = lastResortTable, lastResortPriority, unix.RTPROT_KERNEL
	queries.IifName, queries.IPProto, queries.Dport = "lo", unix.IPPROTO_UDP, netlink.NewRulePortRange(dnsPort, dnsPort)
	anywhere := ownRoute(netip.PrefixFrom(netip.IPv4Unspecified(), 0), lastResortTable, unix.RTN_UNICAST, link, interfaceMetric)
	for _, err := range []error{netlink.RouteAdd(anywhere.netlink()), netlink.RuleAdd(queries)} {
		if err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("cannot route the queries that have no route: %w", err)
		}
	}
	return nil
}

// undiverted is the fence's rule for those.
func (c config) undiverted() []expr.Any {
	outside := within(destination, trust.MeshPrefix)
	outside[len(outside)-1].(*expr.Cmp).Op = expr.CmpOpNeq
	return slices.Concat(isInterface(expr.MetaKeyOIFNAME, c.name), outside, decide(expr.VerdictDrop))
}
