package kernel

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"

	nl "github.com/mdlayher/netlink"
	rtnl "github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/underlay"
)

// Other programs may hold any number of routes, rules, chains and interfaces, and change them all day. So the Device
// reads each of the kernel's announcements, and looks at the host only after one that can bear on the mesh.

// Keep repairs the interface, its routes and the fence after every such change, until Close.
func (d *Device) Keep(log *slog.Logger) error {
	var told string
	stopRepairs, err := underlay.Watch(func() bool {
		watched := *d.links.Load()
		err := d.reconcile()
		switch text := fmt.Sprint(err); {
		case err != nil && !isInterrupted(err) && text != told:
			log.Error("cannot repair the mesh interface", "error", err)
			told = text
		case err == nil && told != "":
			log.Info("repaired the mesh interface")
			told = ""
		}
		return err == nil && slices.Equal(watched, *d.links.Load()) // an interface may have changed before it was watched
	}, underlay.Addresses.Only(d.isAboutMeshLink), underlay.Routes.Only(d.isAboutMeshRoute), underlay.Firewall.Only(isAboutFence))
	if err != nil {
		return fmt.Errorf("cannot watch the host's network: %w", err)
	}
	stopGuests, err := underlay.Watch(d.lookForGuests, underlay.Addresses.Only(isAboutBridgePort))
	if err != nil {
		stopRepairs()
		return fmt.Errorf("cannot watch the host's bridges: %w", err)
	}
	testing, stopTesting := context.WithCancel(context.Background())
	go d.testUntil(testing)
	d.stopKeeping = func() {
		stopTesting()
		stopGuests()
		stopRepairs()
		_, _ = keepRules(true) // they do no harm if they stay
	}
	return nil
}

// linksOf returns the sorted numbers of the mesh's interface and those of some routes. Linux deletes an interface's routes unannounced.
func linksOf(routes []route, own int) []int {
	links := []int{own}
	for _, r := range routes {
		links = append(links, r.link)
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// isAboutMeshLink takes announcements of interfaces and of addresses, which both have the interface's number at one offset.
func (d *Device) isAboutMeshLink(m nl.Message) bool {
	const indexAt = 4
	if len(m.Data) < indexAt+4 {
		return false
	}
	_, watched := slices.BinarySearch(*d.links.Load(), int(binary.NativeEndian.Uint32(m.Data[indexAt:])))
	return watched
}

// isAboutMeshRoute picks the routes and rules that could take a packet for a peer, or whose gateway is in the mesh's range.
func (d *Device) isAboutMeshRoute(m nl.Message) bool {
	if m.Header.Type == unix.RTM_NEWNEXTHOP || m.Header.Type == unix.RTM_DELNEXTHOP { // the routes that use it may change unannounced
		return true
	}
	r := routeIn(m.Data)
	if m.Header.Type == unix.RTM_NEWRULE || m.Header.Type == unix.RTM_DELRULE {
		inverted := r.to.IsValid() && rtnl.DeserializeRtMsg(m.Data).Flags&unix.FIB_RULE_INVERT != 0
		return r.metric <= rulePriority && (inverted || r.to.Overlaps(trust.MeshPrefix))
	}
	leftToHost := slices.ContainsFunc(d.config.exclude, func(e netip.Prefix) bool { return e.Contains(r.to.Addr()) && e.Bits() <= r.to.Bits() })
	return r.to.Overlaps(trust.MeshPrefix) && !leftToHost || r.table == meshTable || slices.ContainsFunc(appendRoutes(nil, m.Data), route.hasGatewayInMesh)
}

// isAboutFence picks changes to the one table that others can change. Every kind of change names its table in the same attribute.
func isAboutFence(m nl.Message) bool {
	const headerBytes = 4
	name := attribute(m.Data[min(headerBytes, len(m.Data)):], unix.NFTA_TABLE_NAME)
	return string(bytes.TrimRight(name, "\x00")) == standingTable.Name
}

func isAboutBridgePort(m nl.Message) bool {
	isLink := m.Header.Type == unix.RTM_NEWLINK || m.Header.Type == unix.RTM_DELLINK
	return isLink && attribute(m.Data[min(unix.SizeofIfInfomsg, len(m.Data)):], unix.IFLA_MASTER) != nil
}
