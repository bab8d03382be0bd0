package kernel

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	nl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/filter"
)

var _ tunnel.Connections = (*Device)(nil)

// Sets of TCP's states. A connected UDP socket counts as established.
const (
	receiving = 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_FIN_WAIT2
	unended   = receiving | 1<<unix.BPF_TCP_SYN_SENT | 1<<unix.BPF_TCP_SYN_RECV | 1<<unix.BPF_TCP_CLOSE_WAIT | 1<<unix.BPF_TCP_LAST_ACK | 1<<unix.BPF_TCP_CLOSING
	begun     = unended &^ (1 << unix.BPF_TCP_SYN_SENT)
)

// A socketID is the kernel's inet_diag_sockid.
type socketID struct {
	Ports         [4]byte
	Local, Remote [16]byte
	Rest          [12]byte
}

// A socketRequest is its inet_diag_req_v2. Package netlink can neither filter sockets nor name one exactly.
type socketRequest struct {
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

func (r socketRequest) address(raw [16]byte) netip.Addr {
	if r.Family == unix.AF_INET {
		return ipOf(raw[:4])
	}
	return ipOf(raw[:])
}

func (r socketRequest) remote() netip.Addr { return r.address(r.ID.Remote) }

func (r socketRequest) flow() flow {
	return flow{binary.BigEndian.Uint16(r.ID.Ports[:]), netip.AddrPortFrom(r.remote(), binary.BigEndian.Uint16(r.ID.Ports[2:]))}
}

func (r socketRequest) send(diag *nl.Conn, kind nl.HeaderType, flags nl.HeaderFlags, attributes []byte) []nl.Message {
	data, _ := binary.Append(nil, binary.NativeEndian, r) // it has a fixed size
	// A kernel without this interface lists no socket, and one that is gone cannot be reset.
	answers, _ := diag.Execute(nl.Message{Header: nl.Header{Type: kind, Flags: nl.Request | flags}, Data: append(data, attributes...)})
	return answers
}

// fromAddress is a filter, in the kernel's bytecode, for the sockets of either IP version whose local address is in a range.
func fromAddress(own netip.Prefix) []byte {
	const bytecode, sourceIs, size = 1, 7, 16
	filter, _ := binary.Append(nil, binary.NativeEndian, struct { // it has a fixed size
		AttributeSize, Attribute uint16
		Code, Yes                uint8
		No                       uint16
		Family, Bits             uint8
		_                        [2]byte
		Port                     int32
		Address                  [4]byte
	}{AttributeSize: 4 + size, Attribute: bytecode, Code: sourceIs, Yes: size, No: size + 4, Family: unix.AF_INET, Bits: uint8(own.Bits()), Port: -1, Address: own.Addr().As4()})
	return filter
}

// eachSocket visits the sockets between some mesh addresses and others.
func eachSocket(own netip.Prefix, protocol uint8, states uint32, visit func(*nl.Conn, socketRequest)) {
	if !own.IsValid() {
		return
	}
	diag, err := nl.Dial(unix.NETLINK_SOCK_DIAG, nil)
	if err != nil {
		return
	}
	defer diag.Close()
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		socket := socketRequest{Family: family, Protocol: protocol, States: states}
		for _, found := range socket.send(diag, unix.SOCK_DIAG_BY_FAMILY, nl.Dump, fromAddress(own)) {
			_, err := binary.Decode(found.Data[min(4, len(found.Data)):], binary.NativeEndian, &socket.ID) // after its family and state
			if peer := socket.remote(); err == nil && peer != socket.address(socket.ID.Local) && trust.MeshPrefix.Contains(peer) {
				visit(diag, socket)
			}
		}
	}
}

func (d *Device) ownAddress() netip.Addr {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.address
}

// Connected implements tunnel.Connections. It asks the kernel, whose connections outlast the agent.
func (d *Device) Connected() (peers []netip.Addr) {
	own := d.ownAddress()
	peers = forwarded(d.config.name, own)
	eachSocket(netip.PrefixFrom(own, 32), unix.IPPROTO_TCP, receiving, func(_ *nl.Conn, socket socketRequest) { peers = append(peers, socket.remote()) })
	return peers
}

// eachOnMesh visits the host's TCP connections and connected UDP sockets over the mesh, under any address that the machine has had.
func (d *Device) eachOnMesh(states uint32, visit func(*nl.Conn, socketRequest)) {
	for _, protocol := range []uint8{unix.IPPROTO_TCP, unix.IPPROTO_UDP} {
		eachSocket(trust.MeshPrefix, protocol, states, func(diag *nl.Conn, socket socketRequest) {
			if !d.config.excludes(socket.remote()) {
				visit(diag, socket)
			}
		})
	}
}

// Cut implements tunnel.Connections. It also ends connected UDP sockets. It works before SetAddress.
func (d *Device) Cut(gone ...netip.Prefix) {
	d.record.cut(gone...)
	d.eachOnMesh(unended, func(diag *nl.Conn, socket socketRequest) {
		if slices.ContainsFunc(gone, func(p netip.Prefix) bool { return p.Contains(socket.remote()) }) {
			socket.send(diag, unix.SOCK_DESTROY, nl.Acknowledge, nil) // not every kernel can
		}
	})
	d.record.cutGuests(gone...)
}

// Inherited returns the mesh addresses to which TCP connections and connected UDP sockets, a container's included, may yet send. It works before SetAddress.
func (d *Device) Inherited() (peers []netip.Addr) {
	d.eachOnMesh(begun, func(_ *nl.Conn, socket socketRequest) { peers = append(peers, socket.remote()) })
	for _, socket := range guestSockets() {
		peers = append(peers, socket.destination().peer.Addr())
	}
	return peers
}

// Prod sends a keep-alive for each connection, a guest's included. For those that have sent nothing since the agent started it has no numbers.
// So it also gives each socket an acknowledgement from outside its window, which TCP answers with one of its own if the firewall lets it in.
// Its numbers are random, and would be taken only if both fell into their windows.
func (d *Device) Prod(addresses []netip.Addr) {
	d.mu.Lock()
	own, send := d.address, d.sendUnseen
	d.mu.Unlock()
	slices.SortFunc(addresses, netip.Addr.Compare)
	if segments := d.record.keepAlives(own, addresses); len(segments) > 0 {
		send(segments)
	}
	eachSocket(netip.PrefixFrom(own, 32), unix.IPPROTO_TCP, receiving, func(_ *nl.Conn, socket socketRequest) {
		if _, found := slices.BinarySearchFunc(addresses, socket.remote(), netip.Addr.Compare); found {
			f := socket.flow()
			d.deliver(filter.Segment(f.peer, netip.AddrPortFrom(own, f.port), header.TCPFlagAck, rand.Uint32(), rand.Uint32()))
		}
	})
}

// mostTracked is the largest table of tracked connections that is worth reading whole.
const mostTracked = 1 << 16

// forwarded returns the peers with which the host's guests, such as containers, have connections under its address.
func forwarded(device string, own netip.Addr) (peers []netip.Addr) {
	if tracked := setting("netfilter/nf_conntrack_count"); tracked == 0 || tracked > mostTracked || !forwards(device) {
		return nil
	}
	tracked, _ := netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET) // a part is better than none
	for _, entry := range tracked {
		state, _ := entry.ProtoInfo.(*netlink.ProtoInfoTCP)
		open := state != nil && ctEstablished <= state.State && state.State <= ctCloseWait // one way at least
		for _, way := range [][2]netlink.IPTuple{{entry.Forward, entry.Reverse}, {entry.Reverse, entry.Forward}} {
			if peer := ipOf(way[0].SrcIP); open && ipOf(way[0].DstIP) == own && ipOf(way[1].SrcIP) != own && trust.MeshPrefix.Contains(peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

// forwards reports whether the host forwards what arrives at an interface. Linux goes by that, and not by ip_forward.
func forwards(device string) bool { return setting("ipv4/conf/"+device+"/forwarding") != 0 }

func forwardsAnything() bool {
	if forwards("all") || forwards("default") {
		return true
	}
	devices, _ := os.ReadDir("/proc/sys/net/ipv4/conf") // a part is better than none
	return slices.ContainsFunc(devices, func(device os.DirEntry) bool { return forwards(device.Name()) })
}

// setting is zero for one that the kernel lacks.
func setting(name string) int {
	text, _ := os.ReadFile("/proc/sys/net/" + name)
	value, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return value
}
