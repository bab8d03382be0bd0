package tunnel_test

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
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
		relay, live = must(tunnel.OpenBatchSockets(nil, netip.AddrPort{}, 1))[0], must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(10, 9, 0, 1)}))
	})
	defer relay.Close()
	defer live.Close()
	send := func(to netip.AddrPort) {
		relay.Send([]tunnel.Run{{To: lane.Origin{From: to}, Datagrams: [][]byte{make([]byte, 1000)}}})
	}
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

func TestARelaysSocketsShareAPortAndSendPastARunThatFails(t *testing.T) {
	t.Parallel()
	in := newNamespace(t)
	in.sh("ip link set lo up")
	relay, ends := []*tunnel.BatchSocket(nil), make([]*net.UDPConn, 32)
	port := netip.MustParseAddrPort("0.0.0.0:7413")
	in.do(func() {
		relay = must(tunnel.OpenBatchSockets(nil, port, 2))
		if _, err := tunnel.OpenBatchSockets(nil, port, 2); err == nil {
			t.Error("a second relay has opened the same port")
		}
		for i := range ends {
			ends[i] = must(net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, byte(2+i%2)), Port: 7413}))
		}
	})
	heard, used := make(chan lane.Origin), make([]atomic.Bool, 2)
	for i, socket := range relay {
		defer socket.Close()
		go func() {
			for _, origins, err := socket.Receive(nil, nil); err == nil; _, origins, err = socket.Receive(nil, nil) {
				for _, origin := range origins {
					used[i].Store(true)
					heard <- origin
				}
			}
		}()
	}
	sent := [][]byte{[]byte("one"), []byte("two"), []byte("three")}
	var runs []tunnel.Run
	returns(t, func() {
		for _, end := range ends {
			must(end.Write([]byte("hello")))
			runs = append(runs, tunnel.Run{To: <-heard, Datagrams: sent}, tunnel.Run{To: lane.Origin{From: netip.MustParseAddrPort("192.0.2.1:9")}, Datagrams: sent})
		}
		relay[0].Send(runs)
		for _, end := range ends { // each takes datagrams only from the address that it has called
			for _, want := range sent {
				got := make([]byte, 100)
				if got = got[:must(end.Read(got))]; !bytes.Equal(got, want) {
					t.Errorf("got %q in place of %q", got, want)
				}
			}
			end.Close()
		}
	})
	if !used[0].Load() || !used[1].Load() {
		t.Error("one socket got all senders")
	}
}

func TestARelaysSocketKnowsHowLongADatagramHasWaited(t *testing.T) {
	t.Parallel()
	const wait = 100 * time.Millisecond
	in := newNamespace(t)
	in.sh("ip link set lo up")
	var relay *tunnel.BatchSocket
	var end net.Conn
	in.do(func() {
		relay, end = must(tunnel.OpenBatchSockets(nil, netip.MustParseAddrPort("0.0.0.0:7413"), 1))[0], must(net.Dial("udp", "127.0.0.1:7413"))
	})
	defer relay.Close()
	defer end.Close()
	returns(t, func() {
		for relay.Waited() < wait { // the kernel begins to stamp a moment after the first socket has asked
			must(end.Write([]byte{1}))
			time.Sleep(wait)
			if _, _, err := relay.Receive(nil, nil); err != nil {
				return
			}
		}
	})
}
