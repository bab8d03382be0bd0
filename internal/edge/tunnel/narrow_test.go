package tunnel_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tailscale/wireguard-go/tun/netstack"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"pgregory.net/rapid"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/edge/tunnel/tunneltest"
	"meshlock/internal/edge/tunnel/userspace"
	"meshlock/internal/protocol/node"
)

func (in namespace) sh(script string, args ...any) {
	var output []byte
	var err error
	in.do(func() { output, err = exec.Command("sh", "-ec", fmt.Sprintf(script, args...)).CombinedOutput() })
	if err != nil {
		panic(fmt.Sprintf("%s: %v: %s", script, err, output))
	}
}

// A site is one of two hosts with a router between them.
type site struct {
	namespace
	n  byte
	ip netip.Addr
}

// narrowPath returns hosts whose own links take 1,500 bytes. The path between
// them takes 1,280, and carries no fragment and no ICMP error.
func narrowPath(t *testing.T, version int) (near, far site) {
	router := newNamespace(t)
	router.sh(`sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0
		nft 'add table inet hole
			add chain inet hole out { type filter hook output priority 0; }
			add rule inet hole out icmp type destination-unreachable drop
			add rule inet hole out icmpv6 type packet-too-big drop'`)
	plug := func(n byte) site {
		s, subnet, bits := site{namespace: newNamespace(t), n: n}, fmt.Sprintf("10.9.%d.", n), 24
		if version == 6 {
			subnet, bits = fmt.Sprintf("fd09:%d::", n), 64
		}
		s.ip = netip.MustParseAddr(subnet + "2")
		var thread int
		s.do(func() { thread = syscall.Gettid() })
		s.sh(`sysctl -qw net.ipv6.conf.default.accept_dad=0
			nft 'add table inet hole
				add chain inet hole in { type filter hook prerouting priority -450; }
				add rule inet hole in iifname eth0 ip frag-off & 0x3fff != 0 drop
				add rule inet hole in iifname eth0 exthdr frag exists drop'`)
		router.sh(`ip link add to%[1]d type veth peer name eth0 netns %[2]d; ip link set to%[1]d up
			ip address add %[3]s1/%[4]d dev to%[1]d; ip route add %[3]s2 dev to%[1]d mtu lock 1280`, n, thread, subnet, bits)
		s.sh("ip link set eth0 up; ip address add %[1]s2/%[2]d dev eth0; ip route add default via %[1]s1", subnet, bits)
		return s
	}
	return plug(1), plug(2)
}

func (s site) open(t *testing.T, device tunnel.Device) (end *tunneltest.End) {
	s.do(func() { end = tunneltest.New(t, s.n, tunnel.Config{Device: device, Listen: batching}) })
	end.Peer.Endpoint = netip.AddrPortFrom(s.ip, end.Port())
	return end
}

func (s site) tun() (device tunnel.Device) {
	s.do(func() { device = must(kernel.Open("narrow0")) })
	return device
}

func connectSites(t *testing.T, near, far site, nearDevice, farDevice tunnel.Device) {
	a, b := near.open(t, nearDevice), far.open(t, farDevice)
	near.do(func() { a.Add(b) })
	far.do(func() { b.Add(a) })
}

// carries sends random bytes from each end to the other, in one write each.
func carries(t *testing.T, size int, client, server net.Conn) {
	t.Helper()
	for _, way := range [][2]net.Conn{{client, server}, {server, client}} {
		want, got := make([]byte, size), make([]byte, size)
		rand.Read(want)
		go func() { _, _ = way[0].Write(want) }()
		check(way[1].SetDeadline(time.Now().Add(edgetest.Patience)))
		if n, err := io.ReadFull(way[1], got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%d of %d bytes arrived: %v", n, size, err)
		}
	}
}

func streams(t *testing.T, listener net.Listener, client net.Conn) {
	t.Helper()
	server := must(listener.Accept())
	defer listener.Close()
	defer client.Close()
	defer server.Close()
	carries(t, 1<<20, client, server)
}

func datagramPair(near, far site, from, to netip.Addr) (client, server net.Conn) {
	a, b := net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 9)), net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9))
	near.do(func() { client = must(net.DialUDP("udp", a, b)) })
	far.do(func() { server = must(net.DialUDP("udp", b, a)) })
	return client, server
}

var narrowCases = map[string]func(t *testing.T, near, far site){
	"TUN": func(t *testing.T, near, far site) {
		connectSites(t, near, far, near.tun(), far.tun())
		var listener net.Listener
		var client net.Conn
		far.do(func() { listener = must(net.Listen("tcp4", sink.String())) })
		near.do(func() { client = must(net.Dial("tcp4", sink.String())) })
		streams(t, listener, client)

		client, server := datagramPair(near, far, sink.Addr().Prev(), sink.Addr())
		defer client.Close()
		defer server.Close()
		for _, size := range []int{tunnel.MaxPayload, tunnel.MaxPayload + 1, tunnel.MTU - 28, 9000} {
			carries(t, size, client, server)
		}
	},
	"userspace": func(t *testing.T, near, far site) {
		a, b := must(userspace.New()), must(userspace.New())
		connectSites(t, near, far, a, b)
		streams(t, must(b.Listen(sink.Port())), must(a.Dial(t.Context(), sink)))
	},
	"a peer that limits nothing": func(t *testing.T, near, far site) {
		stack := must(userspace.New())
		a, b := near.open(t, stack), far.open(t, tunnel.NewPort(nil))
		b.Close() // bare WireGuard takes its key and port
		created, bare, err := netstack.CreateNetTUN([]netip.Addr{sink.Addr()}, nil, tunnel.MTU)
		check(err)
		wireguard := newBare(t, stillTUN{created})
		far.do(func() { configureBare(wireguard, b, a.Peer) })
		near.do(func() { a.Add(b) })
		streams(t, must(bare.ListenTCPAddrPort(sink)), must(stack.Dial(t.Context(), sink)))
		streams(t, must(stack.Listen(9)), must(bare.DialTCPAddrPort(netip.AddrPortFrom(a.Peer.Address, 9))))
	},
	"links and probes": func(t *testing.T, near, far site) {
		address := netip.AddrPortFrom(far.ip, 0).String()
		var listener net.Listener
		var client net.Conn
		far.do(func() { listener = must(sockets.OS{}.Listen(address)) })
		near.do(func() { client = must(net.Dial("tcp", listener.Addr().String())) })
		streams(t, listener, client)
		for _, source := range []netip.Addr{{}, near.ip} {
			far.do(func() { listener = must(net.Listen("tcp", address)) })
			near.do(func() { client = must(sockets.OS{}.Dial(t.Context(), source, listener.Addr().String())) })
			streams(t, listener, client)
		}
		client, server := datagramPair(near, far, near.ip, far.ip)
		defer client.Close()
		defer server.Close()
		carries(t, node.MaxProbe, client, server)
	},
}

func TestEverythingCrossesTheNarrowestPath(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	for name, run := range narrowCases {
		for _, version := range []int{4, 6} {
			t.Run(fmt.Sprintf("%s/IPv%d", name, version), func(t *testing.T) {
				near, far := narrowPath(t, version)
				run(t, near, far)
			})
		}
	}
}

func TestPiecesFitAndAddUpToThePacket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, head := rapid.IntRange(1100, 9000).Draw(t, "size"), 4*rapid.IntRange(5, 15).Draw(t, "words")
		offset := 8 * rapid.Uint16Range(0, 100).Draw(t, "offset")
		flags := rapid.SampledFrom([]uint8{0, header.IPv4FlagDontFragment, header.IPv4FlagMoreFragments}).Draw(t, "flags")
		ip := header.IPv4(rapid.SliceOfN(rapid.Byte(), 100, 100).Draw(t, "bytes"))
		ip = bytes.Repeat(ip, 90)[:size]
		ip.Encode(&header.IPv4Fields{TotalLength: uint16(size), ID: 7, Flags: flags, FragmentOffset: offset, Protocol: 17})
		ip.SetHeaderLength(uint8(head))
		ip.SetChecksum(^ip.CalculateChecksum())

		pieces := tunnel.Narrow([][]byte{slices.Clone(ip)})
		var whole []byte
		for i, p := range pieces {
			piece := header.IPv4(p)
			sameID := piece.ID() == header.IPv4(pieces[0]).ID() && (piece.ID() == 7 || flags == header.IPv4FlagDontFragment)
			if len(piece) > 1200 || !piece.IsChecksumValid() || !sameID ||
				int(piece.FragmentOffset()-offset) != len(whole) || piece.More() != (i < len(pieces)-1 || ip.More()) {
				t.Fatalf("piece %d has %d bytes and the header %x", i, len(piece), piece[:head])
			}
			whole = append(whole, piece.Payload()...)
		}
		if !bytes.Equal(whole, ip.Payload()) {
			t.Fatal("the pieces do not add up")
		}
	})
}

func TestOnlyOffersOfLargeSegmentsAndOfMultipathAreChanged(t *testing.T) {
	for options, want := range map[string]string{
		"\x02\x04\x05\x64":                 "\x02\x04\x04\x88",
		"\x01\x04\x02\x02\x04\xff\xff\x00": "\x01\x04\x02\x02\x04\x04\x88\x00",
		"\x02\x04\x05\x64\x1e\x04\x01\x01": "\x02\x04\x04\x88\x01\x01\x01\x01",
		"\x01\x01\x1e\x06\x01\x81\x07\x07": "\x01\x01\x01\x01\x01\x01\x01\x01",
		"\x02\x04\x02\x18":                 "",
		"\x00\x02\x04\x05\x64\x00\x00\x00": "",
		"\x08\x00\x02\x04\x05\x64\x00\x00": "",
		"\x08\xff\x02\x04\x05\x64\x00\x00": "",
		"\x01\x01\x02\x04":                 "",
	} {
		ip := append(make(header.IPv4, 40), options...)
		ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), Protocol: 6})
		tcp := header.TCP(ip.Payload())
		tcp.Encode(&header.TCPFields{DataOffset: uint8(len(tcp)), Flags: header.TCPFlagSyn})
		tunnel.Narrow([][]byte{ip})
		if got := string(tcp.Options()); want == "" && got != options || want != "" && got != want {
			t.Errorf("the options %x became %x", options, got)
		}
		if want != "" && !tcp.IsChecksumValid(ip.SourceAddress(), ip.DestinationAddress(), 0, 0) {
			t.Errorf("the options %x left a wrong checksum", options)
		}
	}
}
