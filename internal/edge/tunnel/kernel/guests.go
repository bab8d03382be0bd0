package kernel

import (
	"maps"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// A guestRange is addresses in a row that the host's own containers hold, behind one bridge.
type guestRange struct {
	bridge      string
	first, last netip.Addr
}

// These keep each table within one transaction. The containers beyond them are not let in.
const mostGuestRanges, mostGuestPorts = 128, 2048

// A cableEnd is an interface in another network namespace.
type cableEnd struct{ namespace, index int }

// guests is what the fence lets in to the host's mesh address: packets from some addresses, that enter a bridge by some ports.
type guests struct {
	ranges []guestRange
	// ports are sorted. A port that joins a bridge is shut out from its first packet, until a look has listed it here.
	ports []string
}

// findGuests also reports whether the answer rests on other namespaces, whose changes nothing announces.
func findGuests() (found guests, lookedInside bool, err error) {
	links, err := netlink.LinkList()
	if err != nil {
		return found, false, err
	}
	cables := cablesOfBridges(links)
	if len(cables) == 0 {
		return found, false, nil
	}
	inside, err := readNamespaces(cables)
	if err != nil {
		return found, true, err
	}
	maps.DeleteFunc(cables, func(end cableEnd, _ string) bool {
		_, seen := inside[end.namespace]
		return !seen // its port stays shut, so the rest of its bridge need not be
	})
	found.ranges = guestsBehind(cables, inside)
	for _, link := range links {
		port := link.Attrs()
		bridge, isCable := cables[cableEnd{port.NetNsID, port.ParentIndex}]
		if isCable && link.Type() == "veth" && len(found.ports) < mostGuestPorts &&
			slices.ContainsFunc(found.ranges, func(r guestRange) bool { return r.bridge == bridge }) {
			found.ports = append(found.ports, port.Name)
		}
	}
	slices.Sort(found.ports)
	return found, true, nil
}

// lookForGuests brings the fence up to date with the host's containers. A look that fails changes nothing.
// It reports whether the next look can wait until a bridge's port changes.
func (d *Device) lookForGuests() (settled bool) {
	found, lookedInside, err := findGuests()
	if err != nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.Equal(found.ranges, d.guests.ranges) && slices.Equal(found.ports, d.guests.ports) && d.ports.failure == nil && d.fenceFailure == nil {
		return !lookedInside
	}
	d.guests = found
	d.keepFence()
	nudge(d.newGuests)
	return !lookedInside && d.fenceFailure == nil
}

// portTable is owned, and named, as ownedTable is. It exists only once the host has had containers to let in.
var portTable = &nftables.Table{Family: nftables.TableFamilyBridge, Name: "meshlock-ports "}

// A portFence drops what enters any bridge for the host's mesh address, except by the guests' ports.
// It takes a table of its own, because the fence's rules see only the bridge that a packet came by.
type portFence struct {
	owner *owner
	// own and ports are what the table holds. Nobody else can change it.
	own     netip.Addr
	ports   []string
	failure error
}

// keep leaves any error in failure.
func (f *portFence) keep(own netip.Addr, ports []string) {
	unneeded := !own.IsValid() || f.owner == nil && len(ports) == 0
	if unneeded || own == f.own && slices.Equal(ports, f.ports) {
		f.failure = nil
		return
	}
	if f.owner == nil {
		f.owner, f.failure = ownTable(portTable)
	}
	if f.owner != nil {
		f.failure = f.owner.write(func() error { return f.write(own, ports) })
	}
	if f.failure == nil {
		f.own, f.ports = own, ports
	}
}

func (f *portFence) write(own netip.Addr, ports []string) error {
	var names []nftables.SetElement
	for _, port := range ports {
		names = append(names, nftables.SetElement{Key: paddedName(port)})
	}
	set := &nftables.Set{Table: portTable, Name: "containers", KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian}
	err := f.owner.AddSet(set, nil)
	f.owner.FlushSet(set)
	if err == nil && len(names) > 0 {
		err = f.owner.SetAddElements(set, names)
	}
	if err != nil {
		return err
	}
	rule := slices.Concat([]expr.Any{
		&expr.Meta{Key: expr.MetaKeyPROTOCOL, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binaryutil.BigEndian.PutUint16(unix.ETH_P_IP)},
	}, within(destination, netip.PrefixFrom(own, 32)), []expr.Any{
		&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: 1},
		&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID, Invert: true},
	}, decide(expr.VerdictDrop))
	// This priority comes before br_netfilter, which may translate the destination.
	entering := nftables.Chain{Name: "ports", Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw}
	return writeChains(f.owner.Conn, portTable, []chain{{entering, [][]expr.Any{rule}}})
}

func (f *portFence) close() {
	if f.owner != nil {
		_ = f.owner.CloseLasting() // the table goes in any case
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
