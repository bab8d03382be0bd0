package tunnel_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tailscale/wireguard-go/tun"
	"github.com/tailscale/wireguard-go/tun/tuntest"
	"golang.org/x/sys/unix"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// newDeployed returns a machine on the system's socket, as deployed agents are.
func newDeployed(t *testing.T, n byte) *machine {
	m := &machine{t: t, received: make(chan string, 1<<16)}
	m.port = tunnel.NewPort(func(_ netip.Addr, payload []byte) { offer(m.received, string(payload)) })
	m.End = tunneltest.New(t, n, tunnel.Config{Device: m.port, Listen: batching})
	return m
}

func TestNoTrainOfNoiseEndsTheReader(t *testing.T) {
	a, b := newDeployed(t, 1), newDeployed(t, 2)
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	noise := must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(b.Peer.Endpoint)))
	defer noise.Close()
	check(must(noise.SyscallConn()).Control(func(fd uintptr) { check(unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, 8)) }))
	for _, length := range []int{1, 63, 64, 65, 127, 128} {
		for range 30 {
			_, _ = noise.Write(make([]byte, 8*length)) // older kernels take 64 at most
		}
		exchange(a, b)
	}
}

func TestDatagramsOfEverySizeKeepTheirBoundsInTrains(t *testing.T) {
	a, b := newDeployed(t, 1), newDeployed(t, 2)
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	for round := range 30 {
		payload := func(i int) string { return fmt.Sprintf("%d %*d", round, 1+(i/(round+1)*389)%1100, i) }
		for i := range 70 {
			a.send(b, payload(i))
		}
		for i := range 70 {
			b.expect(payload(i))
		}
	}
}

// A nat lets in only what comes from the address that was called.
type nat struct {
	sockets.OS
	called netip.Addr
}

type natConn struct {
	sockets.PacketConn
	nat
}

func (n nat) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	socket, err := n.OS.ListenPacket(address)
	return natConn{socket, n}, err
}

func (c natConn) ReadFromUDPAddrPort(datagram []byte) (int, netip.AddrPort, error) {
	for {
		if n, from, err := c.PacketConn.ReadFromUDPAddrPort(datagram); err != nil || from.Addr() == c.called {
			return n, from, err
		}
	}
}

func TestAnswersComeFromTheAddressThatWasCalled(t *testing.T) {
	second := netip.MustParseAddr("127.0.0.50")
	caller, server := newMachine(t, 1, tunnel.Config{Network: nat{called: second}}), newDeployed(t, 2)
	server.Peer.Endpoint = netip.AddrPortFrom(second, server.Port())
	tunneltest.Contact(caller.End, server.End)
	exchange(caller, server)
}

func TestPeersOfBothIPVersionsEachGetTheirOwnDatagrams(t *testing.T) {
	in := newNamespace(t)
	in.sh("ip link set lo up; for ip in fd01::1 fd02::2 fd03::3; do ip address add $ip dev lo nodad; done")
	var hub *machine
	var peers []*machine
	in.do(func() {
		hub = newDeployed(t, 1)
		for i, ip := range []string{"127.0.0.1", "fd01::1", "fd02::2", "fd03::3"} {
			at := netip.MustParseAddr(ip)
			peer := newMachine(t, byte(2+i), tunnel.Config{Listen: netip.AddrPortFrom(at, 0)})
			peer.Peer.Endpoint, hub.Peer.Endpoint = netip.AddrPortFrom(at, peer.Port()), netip.AddrPortFrom(at, hub.Port())
			tunneltest.Contact(hub.End, peer.End)
			peers = append(peers, peer)
		}
	})
	for i := range 600 {
		for _, peer := range []*machine{peers[0], peers[1+i%3]} {
			hub.send(peer, fmt.Sprint(i))
			peer.expect(fmt.Sprint(i))
		}
	}
}

// A faultyTUN fails its first reads.
type faultyTUN struct {
	tun.Device
	reads atomic.Int64
}

func (d *faultyTUN) Read(slab []byte, packets []tun.ReadPacket) (int, error) {
	if d.reads.Add(1) <= 20 {
		return 0, errors.New("a packet that makes no sense")
	}
	return d.Device.Read(slab, packets)
}

func TestNoErrorButClosingEndsTheDevicesReader(t *testing.T) {
	device := tuntest.NewChannelTUN()
	a, to := newMachine(t, 1, tunnel.Config{Device: tunnel.FromTUN(&faultyTUN{Device: device.TUN()})}), netip.MustParseAddr("100.64.0.2")
	select {
	case device.Outbound <- tuntest.Ping(to, a.Peer.Address):
	case <-time.After(edgetest.Patience):
		t.Fatal("the device is not read")
	}
	edgetest.Next(t, a.need)
}
