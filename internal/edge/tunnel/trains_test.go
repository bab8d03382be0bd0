package tunnel_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/circuit/lane"
)

func TestDeadNeighboursDoNotStallARelaysSocket(t *testing.T) {
	t.Parallel()
	in := newNamespace(t)
	in.sh(`ip link add lan type veth peer name away; ip link set lan up; ip link set away up; ip address add 10.9.0.1/24 dev lan; ip link set lo up
		echo 600000 >/proc/sys/net/ipv4/neigh/lan/retrans_time_ms
		for n in 2 3 4 5; do ip neighbour add 10.9.0.$n lladdr 02:00:00:00:00:0$n dev lan; done`)
	var relay *tunnel.BatchSocket
	var live *net.UDPConn
	in.do(func() {
		relay, live = must(tunnel.OpenBatchSocket(nil, netip.AddrPort{})), must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(10, 9, 0, 1)}))
	})
	defer relay.Close()
	defer live.Close()
	send := func(to netip.AddrPort) { _ = relay.Send(lane.Origin{From: to}, [][]byte{make([]byte, 1000)}) }
	sendToTheDead := func() {
		for n := range byte(4) {
			send(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, 0, 2 + n}), 9))
		}
	}
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(10 * time.Millisecond) { // the least in which Linux gives a neighbour up
		sendToTheDead()
	}
	in.sh("ip neighbour flush dev lan nud permanent")
	returns(t, func() {
		for range 500 {
			sendToTheDead()
		}
		send(live.LocalAddr().(*net.UDPAddr).AddrPort())
		_, _ = live.Read(make([]byte, 1000))
	})
}
