package tunnel_test

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
)

func TestDatagramsForDeadNeighboursLeaveRoomInTheSocket(t *testing.T) {
	in := newNamespace(t)
	in.sh(`ip link add lan type veth peer name away; ip link set lan up; ip link set away up; ip address add 10.9.0.1/24 dev lan
		ip link set lo up; ip address add 10.9.0.2/32 dev lo; ip address add 10.9.0.3/32 dev lo`)
	var hub *machine
	var peers []*machine
	in.do(func() {
		hub = newDeployed(t, 1)
		for n := byte(2); n <= 3; n++ {
			at := netip.AddrFrom4([4]byte{10, 9, 0, n})
			peer := newMachine(t, n, tunnel.Config{Listen: netip.AddrPortFrom(at, 0)})
			peer.Peer.Endpoint, hub.Peer.Endpoint = netip.AddrPortFrom(at, peer.Port()), netip.AddrPortFrom(netip.MustParseAddr("10.9.0.1"), hub.Port())
			hub.Add(peer.End)
			peer.Add(hub.End)
			peers = append(peers, peer)
		}
	})
	silent := make(chan netip.Addr, 100)
	hub.SetEvents(tunnel.Events{Silent: func(address netip.Addr) { offer(silent, address) }})
	for _, peer := range peers {
		exchange(hub, peer)
	}
	in.sh("ip address delete 10.9.0.2/32 dev lo; ip address delete 10.9.0.3/32 dev lo")
	for dead := map[netip.Addr]bool{}; len(dead) < len(peers); dead[edgetest.Next(t, silent)] = true {
		for _, peer := range peers {
			hub.send(peer, "anyone?")
		}
	}
	for range 500 {
		for _, peer := range peers {
			hub.send(peer, string(make([]byte, 1000)))
		}
		time.Sleep(time.Millisecond)
		if queued := hub.queued(); queued > 128<<10 {
			t.Fatalf("dead neighbours take %d bytes of the socket", queued)
		}
	}
}

func TestWhatWaitedForTheSocketWhileItsPeerDiedDoesNotFillItAgain(t *testing.T) {
	t.Parallel()
	in := newNamespace(t)
	in.sh(`ip link add lan type veth peer name away; ip link set lan up; ip link set away up; ip address add 10.9.0.1/24 dev lan; ip link set lo up
		echo 600000 >/proc/sys/net/ipv4/neigh/lan/retrans_time_ms`)
	var hub *machine
	var live *net.UDPConn
	in.do(func() {
		hub, live = newDeployed(t, 1), must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(10, 9, 0, 1)}))
		hub.Add(newMachine(t, 2, tunnel.Config{}).End)
	})
	defer live.Close()
	var dead []*tunnel.Sender
	var sending sync.WaitGroup
	at := func(n int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, 0, 2 + byte(n)}), 9)
	}
	for n := range 8 {
		dead = append(dead, hub.NewSender())
		check(dead[n].Send([][]byte{{0}}, at(n)))
	}
	for n, sender := range dead {
		sending.Go(func() { check(sender.Send(slices.Repeat([][]byte{make([]byte, 1000)}, 128), at(n))) })
	}
	edgetest.Eventually(t, "the socket is full", func() bool { return hub.Fullness() >= 1 })
	for _, sender := range dead {
		sender.SetOverdue()
	}
	blocked := hub.NewSender() // its silence is the socket's doing
	blocked.SetOverdue()
	sending.Go(func() { check(blocked.Send([][]byte{make([]byte, 1000)}, live.LocalAddr().(*net.UDPAddr).AddrPort())) })
	in.sh("ip link set lan address 02:00:00:00:00:01") // which drops what waits for neighbours
	returns(t, sending.Wait)
	returns(t, func() { _, _ = live.Read(make([]byte, 1000)) })
	if queued := hub.queued(); queued > 40<<10 { // an eighth, and a datagram
		t.Errorf("dead neighbours take %d bytes of the socket again", queued)
	}
}

// queued is what the kernel charges the machine's socket for.
func (m *machine) queued() (bytes int) {
	check(must(m.Sockets()[0].SyscallConn()).Control(func(fd uintptr) { bytes = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) }))
	return bytes
}
