package kernel

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

// An Uplink is the network by which the host's default route leaves, if that lies in the mesh's range. Otherwise it is zero.
type Uplink struct {
	Device string
	// Address is the host's own there. Gateway is unset on a link that needs none.
	Address, Gateway netip.Addr
	Network          netip.Prefix
	link             int
}

// A Service is some addresses in the mesh's range at which the host uses its Uplink, and not the mesh.
type Service struct {
	First, Last netip.Addr
	// Protocol is TCP or UDP. Zero means all, and so does a Port of zero.
	Protocol byte
	Port     uint16
	// Bound spares it only for sockets that ask for the uplink's interface.
	Bound bool
}

// spared is the services that go by one uplink.
type spared struct {
	uplink   Uplink
	services []Service
}

// Spare lets the host call some services by its uplink, for as long as that is the one given. No call can come in that way,
// but from a service that is spared in every protocol. It leaves any failure to Health.
func (d *Device) Spare(uplink Uplink, services []Service) {
	d.mu.Lock()
	defer d.mu.Unlock()
	wanted := spared{uplink, services}
	if d.closed || uplink != d.uplink {
		wanted = spared{}
	}
	same := d.config.spared.uplink == wanted.uplink && slices.Equal(d.config.spared.services, wanted.services)
	d.config.spared = wanted
	if !same {
		_ = d.reconcileLocked()
	}
}

// Moved has a value once Health shows another Uplink.
func (d *Device) Moved() <-chan struct{} { return d.moved }

// noteUplink ends what was spared on another.
func (d *Device) noteUplink(now Uplink) {
	if now != d.config.spared.uplink && d.config.spared.uplink != (Uplink{}) {
		d.config.spared = spared{}
		d.keepFence()
	}
	if now != d.uplink {
		d.uplink = now
		d.publishHealth()
		nudge(d.moved)
	}
}

// nudge leaves a value in a channel, unless one is there.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// HasUplinkInMesh reports whether a Device would find an Uplink.
func HasUplinkInMesh() bool {
	routes, _ := meshRoutes() // none if they cannot be read
	uplink, _ := uplinkOf(routes, -1)
	return uplink != Uplink{}
}

// uplinkOf goes by the best default route, and of several next hops by the first in the mesh's range.
func uplinkOf(routes []route, meshLink int) (Uplink, error) {
	defaults := slices.DeleteFunc(slices.Clone(routes), func(r route) bool { return !r.isDefault() || r.link == meshLink })
	order := func(a, b route) int {
		aside := func(r route) int { return min(r.table^unix.RT_TABLE_MAIN, 1) }
		return cmp.Or(aside(a)-aside(b), a.metric-b.metric)
	}
	slices.SortStableFunc(defaults, order)
	for _, r := range defaults {
		if order(r, defaults[0]) != 0 || r.link == 0 || r.via.IsValid() && !r.hasGatewayInMesh() {
			continue
		}
		link, err := netlink.LinkByIndex(r.link)
		if err != nil {
			continue // it has gone, and so has its route
		}
		held, err := netlink.AddrList(link, netlink.FAMILY_V4)
		if err != nil {
			return Uplink{}, err
		}
		for _, a := range held {
			if own := ipOf(a.IP); trust.MeshPrefix.Contains(own) {
				return Uplink{link.Attrs().Name, own, r.via, networkOf(a), r.link}, nil
			}
		}
	}
	return Uplink{}, nil
}

// networkOf returns the part of the mesh's range that an address in it has on its link.
func networkOf(a netlink.Addr) netip.Prefix {
	own := prefixOf(a.IPNet)
	return netip.PrefixFrom(own.Addr(), max(own.Bits(), trust.MeshPrefix.Bits())).Masked()
}

// routes lead the whole range to the uplink, in a table that only the services' rules use.
func (s spared) routes() []route {
	if len(s.services) == 0 {
		return nil
	}
	beyond := ownRoute(trust.MeshPrefix, uplinkTable, unix.RTN_UNICAST, s.uplink.link, uplinkMetric)
	onLink := beyond
	if onLink.to, beyond.via = s.uplink.Network, s.uplink.Gateway; onLink.to == beyond.to {
		return []route{onLink}
	}
	return []route{onLink, beyond}
}

// rules leave in the tunnel what is sent from the host's mesh address, own, such as a connection from before the move.
// A strict rp_filter takes the answers for their destination, which is the uplink's address.
func (s spared) rules(own netip.Addr) (rules []rule) {
	if len(s.services) > 0 && own != s.uplink.Address {
		rules = []rule{
			{priority: ownSourcePriority, table: meshTable, from: netip.PrefixFrom(own, 32), to: trust.MeshPrefix},
			{priority: gatewayPriority, table: uplinkTable, from: netip.PrefixFrom(s.uplink.Address, 32), to: trust.MeshPrefix},
		}
	}
	for _, service := range s.services {
		spare := rule{priority: gatewayPriority, table: uplinkTable, protocol: int(service.Protocol), port: service.Port}
		if service.Bound {
			spare.device = s.uplink.Device
		}
		for _, spare.to = range cover(trust.MeshPrefix, service.First, service.Last) {
			rules = append(rules, spare)
		}
	}
	return rules
}

// takesAll reports whether an address is spared in every protocol.
func (s spared) takesAll(ip netip.Addr) bool {
	return slices.ContainsFunc(s.services, func(v Service) bool { return v.Protocol == 0 && !ip.Less(v.First) && !v.Last.Less(ip) })
}

// cover returns the fewest parts of a range that hold just the addresses from first to last.
func cover(whole netip.Prefix, first, last netip.Addr) []netip.Prefix {
	switch end := LastOf(whole); {
	case end.Less(first) || last.Less(whole.Addr()):
		return nil
	case !whole.Addr().Less(first) && !last.Less(end):
		return []netip.Prefix{whole}
	}
	lower, upper := halves(whole)
	return append(cover(lower, first, last), cover(upper, first, last)...)
}

// LastOf returns the highest address of an IPv4 range.
func LastOf(p netip.Prefix) netip.Addr {
	return ipOf(binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(p.Addr().AsSlice())|^uint32(0)>>p.Bits()))
}

// leaving is the priority of a packet for a spared service. Only the table that goes with the process gives it, so a crash leaves no hole in the fence.
const leaving = 0x7411_0010

// marking is that table's chain for it.
func (s spared) marking() chain {
	_, out := s.fenceRules()
	return chain{nftables.Chain{Name: "spare", Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityRef(*nftables.ChainPriorityFilter - 1)}, out}
}

// fenceRules mark what is sent to the services, and let in only what may be an answer.
func (s spared) fenceRules() (in, out [][]expr.Any) {
	const sourcePort, destinationPort, firstClientPort = 0, 2, 1024
	port := func(offset uint32, comparison expr.CmpOp, number uint16) []expr.Any {
		return []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2},
			&expr.Cmp{Op: comparison, Register: 1, Data: binary.BigEndian.AppendUint16(nil, number)},
		}
	}
	answers := map[byte][]expr.Any{
		unix.IPPROTO_UDP: port(destinationPort, expr.CmpOpGte, firstClientPort),
		unix.IPPROTO_TCP: {
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: header.TCPFlagsOffset, Len: 1},
			&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{byte(header.TCPFlagSyn | header.TCPFlagAck)}, Xor: []byte{0}},
			&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{byte(header.TCPFlagSyn)}},
		},
	}
	for _, service := range s.services {
		match := func(device expr.MetaKey, address, portAt uint32) []expr.Any {
			rule := append(isInterface(device, s.uplink.Device), between(address, service.First, service.Last)...)
			if service.Protocol != 0 {
				rule = append(rule, isProtocol(expr.CmpOpEq, service.Protocol)...)
			}
			if service.Port != 0 {
				rule = append(rule, port(portAt, expr.CmpOpEq, service.Port)...)
			}
			return rule
		}
		in = append(in, slices.Concat(match(expr.MetaKeyIIFNAME, source, sourcePort), answers[service.Protocol], decide(expr.VerdictAccept)))
		out = append(out, slices.Concat(match(expr.MetaKeyOIFNAME, destination, destinationPort), setPriority(leaving)))
	}
	return in, out
}
