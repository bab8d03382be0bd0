package kernel

import (
	"encoding/binary"
	"net/netip"
	"slices"

	nl "github.com/mdlayher/netlink"
	rtnl "github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// routeNextHopID is the kernel's RTA_NH_ID.
const routeNextHopID = 30

// A hop is one way by which a route leaves the host.
type hop struct {
	link int
	via  netip.Addr
}

// appendRoutes appends what routeIn reads, once for each next hop.
func appendRoutes(routes []route, message []byte) []route {
	r := routeIn(message)
	if r.link != 0 || r.kind != unix.RTN_UNICAST {
		return append(routes, r)
	}
	attributes := message[unix.SizeofRtMsg:]
	hops := listedHops(attribute(attributes, unix.RTA_MULTIPATH))
	if id := attribute(attributes, routeNextHopID); len(hops) == 0 && id != nil {
		hops = namedHops(id)
	}
	if len(hops) == 0 {
		return append(routes, r)
	}
	for _, h := range hops {
		r.link, r.via = h.link, h.via
		routes = append(routes, r)
	}
	return routes
}

func listedHops(list []byte) (hops []hop) {
	for len(list) >= unix.SizeofRtNexthop {
		head := rtnl.DeserializeRtNexthop(list)
		size := min(max(int(head.RtNexthop.Len), unix.SizeofRtNexthop), len(list))
		hops = append(hops, hop{int(head.Ifindex), ipOf(attribute(list[unix.SizeofRtNexthop:size], unix.RTA_GATEWAY))})
		list = list[size:]
	}
	return hops
}

// namedHops asks the kernel for one of its next hop objects, which may be a group of others.
func namedHops(id []byte) (hops []hop) {
	socket, err := nl.Dial(unix.NETLINK_ROUTE, nil)
	if err != nil {
		return nil
	}
	defer socket.Close()
	request := append(make([]byte, unix.SizeofNhmsg), rtnl.NewRtAttr(unix.NHA_ID, id).Serialize()...)
	answers, err := socket.Execute(nl.Message{Header: nl.Header{Type: unix.RTM_GETNEXTHOP, Flags: nl.Request}, Data: request})
	if err != nil || len(answers) == 0 || len(answers[0].Data) < unix.SizeofNhmsg {
		return nil // it has gone, and so has its route
	}
	attributes := answers[0].Data[unix.SizeofNhmsg:]
	if link := attribute(attributes, unix.NHA_OIF); len(link) == 4 {
		return []hop{{int(binary.NativeEndian.Uint32(link)), ipOf(attribute(attributes, unix.NHA_GATEWAY))}}
	}
	for member := range slices.Chunk(attribute(attributes, unix.NHA_GROUP), unix.SizeofNexthopGrp) {
		hops = append(hops, namedHops(member[:len(id)])...)
	}
	return hops
}
