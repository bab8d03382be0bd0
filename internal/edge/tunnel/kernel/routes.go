package kernel

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	rtnl "github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// The package knows its own routes into the mesh's range by their metrics, which are the three worst.
// They are marked as the kernel's, since systemd-networkd may delete any other.
const (
	unreachableMetric = 1<<31 - 1
	interfaceMetric   = unreachableMetric - 1
	uplinkMetric      = interfaceMetric - 1

	// A rule puts meshTable before the main one, so that no closer route takes a peer's packets.
	meshTable    = 7411
	rulePriority = 741
	// gatewayPriority is for the exceptions to that, of which the spared services use uplinkTable.
	gatewayPriority   = rulePriority - 1
	ownSourcePriority = gatewayPriority - 1
	uplinkTable       = meshTable + 1
)

// A route is what tells one of the kernel's IPv4 routes from another.
type route struct {
	to                        netip.Prefix
	via                       netip.Addr
	table, kind, link, metric int
	protocol                  netlink.RouteProtocol
}

func ownRoute(to netip.Prefix, table, kind, link, metric int) route {
	return route{to: to, table: table, kind: kind, link: link, metric: metric, protocol: unix.RTPROT_KERNEL}
}

func (r route) netlink() *netlink.Route {
	made := &netlink.Route{Dst: ipNet(r.to), Table: r.table, Type: r.kind, LinkIndex: r.link, Priority: r.metric, Protocol: r.protocol}
	if r.table == uplinkTable && r.via.IsValid() {
		made.Gw, made.Flags = r.via.AsSlice(), unix.RTNH_F_ONLINK
	}
	return made
}

// isDefault leaves out the default routes of other tables that have no gateway in the mesh's range, such as another VPN's.
func (r route) isDefault() bool {
	return r.to.Bits() == 0 && r.kind == unix.RTN_UNICAST && (r.table == unix.RT_TABLE_MAIN || r.hasGatewayInMesh())
}

func (r route) hasGatewayInMesh() bool { return trust.MeshPrefix.Contains(r.via) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), 32)}
}

func ipOf(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}

// InMesh reports whether a range lies within the mesh's.
func InMesh(p netip.Prefix) bool {
	return p.Bits() >= trust.MeshPrefix.Bits() && trust.MeshPrefix.Contains(p.Addr())
}

// routeIn reads the kernel's description of an IPv4 route. That of a routing rule has the same form, with its priority for the metric.
func routeIn(message []byte) (r route) {
	if len(message) < unix.SizeofRtMsg {
		return r
	}
	head := rtnl.DeserializeRtMsg(message)
	r = route{table: int(head.Table), kind: int(head.Type), protocol: netlink.RouteProtocol(head.Protocol)}
	destination := netip.IPv4Unspecified()
	for kind, value := range attributesIn(message[unix.SizeofRtMsg:]) {
		if len(value) != 4 {
			continue
		}
		switch number := int(binary.NativeEndian.Uint32(value)); kind {
		case unix.RTA_DST:
			destination = ipOf(value)
		case unix.RTA_GATEWAY:
			r.via = ipOf(value)
		case unix.RTA_TABLE:
			r.table = number
		case unix.RTA_OIF:
			r.link = number
		case unix.RTA_PRIORITY:
			r.metric = number
		}
	}
	r.to = netip.PrefixFrom(destination, int(head.Dst_len))
	return r
}

// meshRoutes lists the routes of every table that lead into the mesh's range, or by a gateway in it, and the default routes.
// With netlink.ErrDumpInterrupted it returns those that it has seen.
func meshRoutes() (routes []route, err error) {
	request := rtnl.NewNetlinkRequest(unix.RTM_GETROUTE, unix.NLM_F_DUMP)
	request.AddData(&rtnl.RtMsg{RtMsg: unix.RtMsg{Family: unix.AF_INET}})
	var each []route
	err = request.ExecuteIter(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE, func(message []byte) bool {
		each = appendRoutes(each[:0], message)
		for _, found := range each {
			if (InMesh(found.to) || found.hasGatewayInMesh() || found.isDefault()) && rtnl.DeserializeRtMsg(message).Flags&unix.RTM_F_CLONED == 0 {
				routes = append(routes, found)
			}
		}
		return true
	})
	if err != nil {
		err = fmt.Errorf("cannot read the routes: %w", err)
	}
	return routes, err
}

// isInterrupted reports whether the kernel's list changed while it was read, so that some entries may be missing.
// What such a look did not see may be added, which is harmless if it is there. Nothing may be removed or reported for it.
func isInterrupted(err error) bool { return errors.Is(err, netlink.ErrDumpInterrupted) }

// without returns the fewest ranges that cover all of one but the excluded parts.
func without(whole netip.Prefix, excluded []netip.Prefix) []netip.Prefix {
	switch {
	case !slices.ContainsFunc(excluded, whole.Overlaps):
		return []netip.Prefix{whole}
	case slices.ContainsFunc(excluded, func(e netip.Prefix) bool { return e.Overlaps(whole) && e.Bits() <= whole.Bits() }):
		return nil
	}
	lower, upper := halves(whole)
	return append(without(lower, excluded), without(upper, excluded)...)
}

func halves(whole netip.Prefix) (lower, upper netip.Prefix) {
	bits, middle := whole.Bits(), whole.Addr().As4()
	middle[bits/8] |= 0x80 >> (bits % 8)
	return netip.PrefixFrom(whole.Addr(), bits+1), netip.PrefixFrom(netip.AddrFrom4(middle), bits+1)
}

// keepRoutes makes the routes with one metric be those that are wanted. Those of the interface are alone in meshTable.
func keepRoutes(found []route, metric int, wanted []route) (err error) {
	for _, r := range wanted {
		if !slices.Contains(found, r) {
			err = cmp.Or(err, netlink.RouteReplace(r.netlink()))
		}
	}
	for _, r := range found {
		if (r.metric == metric && InMesh(r.to) || metric == interfaceMetric && r.table == meshTable) && !slices.Contains(wanted, r) {
			unwanted := r.netlink()
			unwanted.Scope = unix.RT_SCOPE_NOWHERE // any
			_ = netlink.RouteDel(unwanted)         // it may just have been replaced
		}
	}
	if err != nil {
		return fmt.Errorf("cannot set a route for %s: %w", trust.MeshPrefix, err)
	}
	return nil
}

// keepUnreachable gives programs an error at once while the interface is missing.
func (c config) keepUnreachable(found []route) error {
	var wanted []route
	for _, part := range without(trust.MeshPrefix, c.exclude) {
		wanted = append(wanted, ownRoute(part, unix.RT_TABLE_MAIN, unix.RTN_UNREACHABLE, 0, unreachableMetric))
	}
	return keepRoutes(found, unreachableMetric, wanted)
}

// keepRouted leads the mesh to an interface, and checks that nothing overrules that. whole says that found lacks no route.
func (c config) keepRouted(found []route, whole bool, link int, own netip.Addr) error {
	var wanted []route
	parts := without(trust.MeshPrefix, c.exclude)
	for _, part := range parts {
		for _, table := range []int{unix.RT_TABLE_MAIN, meshTable} {
			wanted = append(wanted, ownRoute(part, table, unix.RTN_UNICAST, link, interfaceMetric))
		}
	}
	if err := keepRoutes(found, interfaceMetric, wanted); err != nil || len(parts) == 0 {
		return err
	}
	if local := ownRoute(netip.PrefixFrom(own, 32), unix.RT_TABLE_LOCAL, unix.RTN_LOCAL, link, 0); !slices.Contains(found, local) {
		lost := local.netlink()
		lost.Scope, lost.Src = unix.RT_SCOPE_HOST, own.AsSlice()
		if err := netlink.RouteReplace(lost); err != nil {
			return fmt.Errorf("cannot set the local route for %s: %w", own, err)
		}
	}
	if err := keepRoutes(found, uplinkMetric, c.spared.routes()); err != nil {
		return err
	}
	gateways, unread := gatewayRules(found, link, own)
	earlier, err := keepRules(whole && unread == nil, slices.Concat(gateways, c.spared.rules(own), []rule{meshRule})...)
	if err != nil {
		return err
	}
	return cmp.Or(c.checkRouted(parts[0], earlier, found, link), unread, keepLastResort(link))
}

// A Clash is a network of the host's that lies in the mesh's range, and that the fence cuts off.
type Clash struct {
	Network netip.Prefix
	Device  string
}

// Clashes leaves out a network of which some part is excluded, since the operator has seen to that one. It also leaves out
// the network of an uplink, such as a carrier's, where the host needs only its gateway. It returns the gateways in the mesh's range too.
func Clashes(name string, exclude ...netip.Prefix) (_ []Clash, gateways []netip.Addr, _ error) {
	routes, err := meshRoutes()
	return config{name: name, exclude: exclude}.clashes(routes), gatewaysOf(routes), err
}

func gatewaysOf(routes []route) (gateways []netip.Addr) {
	for _, r := range routes {
		if r.hasGatewayInMesh() && r.table != uplinkTable && !slices.Contains(gateways, r.via) {
			gateways = append(gateways, r.via)
		}
	}
	return gateways
}

// isUplink reports whether a route is to the network by which a default route leaves the host.
// Beside a default route in the main table, one in another table only serves a second network, which the host would lose.
func (r route) isUplink(routes []route) bool {
	leaves := func(out route) bool { return out.isDefault() && out.table == unix.RT_TABLE_MAIN }
	if !slices.ContainsFunc(routes, leaves) {
		leaves = route.isDefault
	}
	return !r.via.IsValid() && slices.ContainsFunc(routes, func(out route) bool {
		return leaves(out) && out.link == r.link && (!out.via.IsValid() || r.to.Contains(out.via))
	})
}

func (c config) clashes(routes []route) (clashes []Clash) {
	const enough = 4 // another VPN may have a route for each of thousands of peers
	for _, r := range routes {
		if len(clashes) == enough || r.kind != unix.RTN_UNICAST || r.metric == uplinkMetric || !InMesh(r.to) || slices.ContainsFunc(c.exclude, r.to.Overlaps) || r.isUplink(routes) {
			continue
		}
		clash := Clash{r.to, "several interfaces"}
		if link, err := netlink.LinkByIndex(r.link); err == nil {
			clash.Device = link.Attrs().Name
		}
		if clash.Device != c.name && r.metric != interfaceMetric && !slices.Contains(clashes, clash) {
			clashes = append(clashes, clash)
		}
	}
	return clashes
}
