package kernel

import (
	"container/list"
	"encoding/binary"
	"maps"
	"net/netip"
	"sync"

	nl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/filter"
)

// Ports tells the packet filter who opened the connections that are older than the agent. It comes after Recall, and works before SetAddress.
// The record knows that of guests' connections too, and of those whose listener has closed.
// It lists the connections at the ports that have had both uses.
func (d *Device) Ports() (filter.Ports, []filter.Connection) {
	d.record.learnCallers(trackedCalls)
	ports := d.record.ports(listeningPorts())
	return ports, d.record.atSharedPorts(ports)
}

// learnCallers completes the records of 0.9.1, which have no caller. No listener shows that of a port which the host publishes by NAT.
func (h *flowRecord) learnCallers(accepted func() map[flow]bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	accepted = sync.OnceValue(accepted)
	for e := range h.flows.open() {
		if e.caller == 0 && accepted()[e.flow] {
			e.caller = thePeer
		}
	}
}

// trackedCalls returns the TCP connections that mesh addresses have opened, if the kernel tracks any.
func trackedCalls() map[flow]bool {
	calls := map[flow]bool{}
	if setting("netfilter/nf_conntrack_count") == 0 { // asking would load the module
		return calls
	}
	tracked, _ := netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET) // what it lacks is judged by its port
	for _, c := range tracked {
		if first := c.Forward; first.Protocol == unix.IPPROTO_TCP && trust.MeshPrefix.Contains(ipOf(first.SrcIP)) {
			calls[flow{first.DstPort, netip.AddrPortFrom(ipOf(first.SrcIP), first.SrcPort)}] = true
		}
	}
	return calls
}

func (h *flowRecord) atSharedPorts(ports filter.Ports) (connections []filter.Connection) {
	h.mu.Lock()
	defer h.mu.Unlock()
	callers := map[caller]filter.Direction{thisHost: filter.Out, thePeer: filter.In}
	for e := range h.flows.open() {
		if caller, known := callers[e.caller]; known && e.stage&ended == 0 && ports[e.port].Accepts && ports[e.port].Calls {
			connections = append(connections, filter.Connection{Peer: e.peer, Port: e.port, Caller: caller})
		}
	}
	return connections
}

// ports judges a port by its open flows and its listener. Without either, it goes by the flows that seem over, as a false reset can make them.
func (h *flowRecord) ports(listening []uint16) filter.Ports {
	h.mu.Lock()
	defer h.mu.Unlock()
	ports, current := usesIn(&h.flows.brief), usesIn(&h.flows.opened)
	for _, port := range listening {
		current[port] = filter.PortUse{Accepts: true, Calls: current[port].Calls}
	}
	maps.Copy(ports, current)
	return ports
}

func usesIn(flows *list.List) filter.Ports {
	ports := filter.Ports{}
	for place := flows.Front(); place != nil; place = place.Next() {
		e := place.Value.(*entry)
		use := ports[e.port]
		ports[e.port] = filter.PortUse{Accepts: use.Accepts || e.caller == thePeer, Calls: use.Calls || e.caller == thisHost}
	}
	return ports
}

// listeningPorts returns the TCP ports on which the host's programs take calls from the mesh.
func listeningPorts() (ports []uint16) {
	diag, err := nl.Dial(unix.NETLINK_SOCK_DIAG, nil)
	if err != nil {
		return nil
	}
	defer diag.Close()
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		socket := socketRequest{Family: family, Protocol: unix.IPPROTO_TCP, States: 1 << unix.BPF_TCP_LISTEN}
		for _, found := range socket.send(diag, unix.SOCK_DIAG_BY_FAMILY, nl.Dump, nil) {
			_, err := binary.Decode(found.Data[min(4, len(found.Data)):], binary.NativeEndian, &socket.ID) // after its family and state
			if own := socket.address(socket.ID.Local); err == nil && (own.IsUnspecified() || trust.MeshPrefix.Contains(own)) {
				ports = append(ports, socket.flow().port)
			}
		}
	}
	return ports
}
