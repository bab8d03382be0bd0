package tunnel_test

import (
	"net/netip"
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
		var queued int
		check(must(hub.Sockets()[0].SyscallConn()).Control(func(fd uintptr) { queued = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) }))
		if queued > 128<<10 {
			t.Fatalf("dead neighbours take %d bytes of the socket", queued)
		}
	}
}
