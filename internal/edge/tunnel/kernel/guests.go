package kernel

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// A guestRange is addresses in a row that the host's own containers hold, behind one bridge.
type guestRange struct {
	bridge      string
	first, last netip.Addr
}

// mostGuestRanges keeps the fence within one transaction. The containers beyond it are not let in.
const mostGuestRanges = 128

// A cableEnd is an interface in another network namespace.
type cableEnd struct{ namespace, index int }

// findGuests also reports whether the answer rests on other namespaces, whose changes nothing announces.
func findGuests() (guests []guestRange, looked bool) {
	links, err := netlink.LinkList()
	if err != nil {
		return nil, true
	}
	if len(cablesOfBridges(links)) == 0 {
		return nil, false
	}
	gateways := map[int]bool{}
	err = netlink.RouteListFilteredIter(netlink.FAMILY_ALL, new(netlink.Route), netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		if r.Gw != nil || r.Via != nil {
			gateways[r.LinkIndex] = true
		}
		for _, hop := range r.MultiPath {
			gateways[hop.LinkIndex] = true
		}
		return true
	})
	if err != nil {
		return nil, true
	}
	cables := cablesOfBridges(slices.DeleteFunc(links, func(link netlink.Link) bool { return link.Type() == "bridge" && gateways[link.Attrs().Index] }))
	return guestsBehind(cables, readNamespaces(cables)), len(cables) > 0
}

// watchGuests looks again each second, and for at most a twentieth of the time.
func (d *Device) watchGuests(ctx context.Context) {
	for pause := time.Second; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		d.mu.Lock()
		fenced, looked := d.guests, d.lookedInside
		d.mu.Unlock()
		if began := time.Now(); looked {
			guests, _ := findGuests()
			if pause = max(time.Second, time.Since(began)*20); !slices.Equal(guests, fenced) {
				_ = d.reconcile() // it leaves a failure to Health
			}
		}
	}
}

// cablesOfBridges names the bridge at each cable's near end, for those whose every port is a virtual cable into another namespace.
func cablesOfBridges(links []netlink.Link) map[cableEnd]string {
	cables := map[cableEnd]string{}
	for _, bridge := range links {
		if bridge.Type() != "bridge" {
			continue
		}
		ends := map[cableEnd]string{}
		for _, link := range links {
			port, cable := link.Attrs(), link.Type() == "veth"
			if port.MasterIndex != bridge.Attrs().Index || cable && port.NetNsID < 0 && port.RawFlags&unix.IFF_LOWER_UP == 0 {
				continue // a new container's is plugged in before its other end is moved and brought up
			}
			if !cable || port.NetNsID < 0 {
				clear(ends)
				break
			}
			ends[cableEnd{port.NetNsID, port.ParentIndex}] = bridge.Attrs().Name
		}
		maps.Copy(cables, ends)
	}
	return cables
}

// leadsNowhere reports whether no packet can come from elsewhere by an interface. Some modules put one that is down into every namespace.
func leadsNowhere(link netlink.Link) bool {
	flags := link.Attrs().Flags
	return flags&net.FlagLoopback != 0 || link.Type() == "dummy" || link.Type() == "bridge" || flags&net.FlagUp == 0 && slices.Contains(
		[]string{"tunl0", "sit0", "gre0", "gretap0", "erspan0", "ip_vti0", "ip6_vti0", "ip6tnl0", "ip6gre0"}, link.Attrs().Name)
}

// guestsBehind lists the addresses behind those bridges to which nothing outside the host has a way: each namespace there
// is known, and its every interface leads nowhere or to such a bridge. In doubt a bridge is not one.
func guestsBehind(cables map[cableEnd]string, inside map[int]namespace) (guests []guestRange) {
	open := map[string]bool{"": true}
	for before := 0; before < len(open); {
		before = len(open)
		for end, bridge := range cables {
			if n, known := inside[end.namespace]; !known || slices.ContainsFunc(n.links, func(link netlink.Link) bool {
				return !leadsNowhere(link) && open[cables[cableEnd{end.namespace, link.Attrs().Index}]]
			}) {
				open[bridge] = true
			}
		}
	}
	held := map[string][]netip.Addr{}
	for end, bridge := range cables {
		if !open[bridge] {
			held[bridge] = append(held[bridge], inside[end.namespace].addresses...)
		}
	}
	for _, bridge := range slices.Sorted(maps.Keys(held)) {
		slices.SortFunc(held[bridge], netip.Addr.Compare)
		for _, address := range slices.Compact(held[bridge]) {
			switch last := len(guests) - 1; {
			case address.IsLoopback() || trust.MeshPrefix.Contains(address):
			case last >= 0 && guests[last].bridge == bridge && guests[last].last.Next() == address:
				guests[last].last = address
			case len(guests) < mostGuestRanges:
				guests = append(guests, guestRange{bridge, address, address})
			}
		}
	}
	return guests
}
