package kernel

import (
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// guestBridges names the bridges that lead only to the host's own containers: every port is
// a virtual cable into another network namespace, and no route has a gateway there. In doubt a bridge is not one.
func guestBridges() (names []string) {
	links, err := netlink.LinkList()
	if err != nil {
		return nil
	}
	cablesOnly := map[int]bool{}
	for _, port := range links {
		cable, away := port.Type() == "veth", port.Attrs().NetNsID >= 0
		if cable && !away && port.Attrs().RawFlags&unix.IFF_LOWER_UP == 0 {
			continue // a new container's is plugged in before its other end is moved and brought up
		}
		if bridge := port.Attrs().MasterIndex; bridge != 0 {
			sofar, seen := cablesOnly[bridge]
			cablesOnly[bridge] = (sofar || !seen) && cable && away
		}
	}
	links = slices.DeleteFunc(links, func(link netlink.Link) bool { return link.Type() != "bridge" || !cablesOnly[link.Attrs().Index] })
	if len(links) == 0 {
		return nil
	}
	err = netlink.RouteListFilteredIter(netlink.FAMILY_ALL, new(netlink.Route), netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		if r.Gw != nil || r.Via != nil {
			delete(cablesOnly, r.LinkIndex)
		}
		for _, hop := range r.MultiPath {
			delete(cablesOnly, hop.LinkIndex)
		}
		return true
	})
	for _, link := range links {
		if err == nil && cablesOnly[link.Attrs().Index] {
			names = append(names, link.Attrs().Name)
		}
	}
	return names
}
