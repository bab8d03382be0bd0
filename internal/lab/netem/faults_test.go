package netem

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/scenario"
)

func expectUnanswered(t *testing.T, network sockets.Network, from netip.Addr, address string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := network.Dial(ctx, from, address); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a dial to %s gave %v: want no answer", address, err)
	}
}

func TestAPowerCutIsSilentUntilAPacketFindsTheMachineRunning(t *testing.T) {
	for name, from := range map[string]netip.Addr{"neighbour": alsoInDepot0, "stranger": inDepot1} {
		t.Run(name, func(t *testing.T) {
			site := twoDepots(nil)
			machine, peer := site.Machine(0), site.Network(int(from.As4()[2]))
			life := machine.PowerOn()
			listener := must(life.Listen("127.0.0.1:0"))
			var theirs, ours [2]net.Conn
			for i := range theirs {
				theirs[i] = dial(t, peer, from, listener.Addr().String())
				must(theirs[i].Write([]byte("x")))
				ours[i] = must(listener.Accept())
				expect(t, ours[i], "x")
			}
			life.PowerOff()
			_, _ = ours[0].Write([]byte("last words"))
			_ = errors.Join(ours[0].Close(), ours[1].Close(), listener.Close())

			busy, idle := theirs[0], theirs[1]
			must(busy.Write([]byte("anyone?")))
			expectSilence(t, busy)
			expectUnanswered(t, peer, from, listener.Addr().String())
			machine.PowerOn()
			expectEnd(t, busy)
			expectSilence(t, idle)
			must(idle.Write([]byte("anyone?")))
			expectEnd(t, idle)
		})
	}
}

func expectEnd(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(30 * time.Second))
	if n, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v: want the stream's end", n, err)
	}
}

func TestAServerThatIsNotRunningRefuses(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.1.1:0"))
	listener.Close()
	site := NewSite(Config{Depots: 1, Servers: []netip.AddrPort{sockets.AddrPort(listener.Addr())}})
	if _, err := site.Network(0).Dial(t.Context(), inDepot0, listener.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("got %v", err)
	}
}

func TestAFrozenMachineKeepsItsStreamsAndAnswersAtTheThaw(t *testing.T) {
	site := twoDepots(nil)
	machine := site.Machine(0)
	address := serve(t, machine.PowerOn(), inDepot0, "hello")
	old := dial(t, site.Network(1), inDepot1, address)
	expect(t, old, "hello")
	machine.Freeze(true)
	fresh := dial(t, site.Network(1), inDepot1, address)
	must(old.Write([]byte("echo")))
	expectSilence(t, old)
	expectSilence(t, fresh)
	machine.Freeze(false)
	expect(t, old, "echo")
	expect(t, fresh, "hello")
}

func TestAnOutboundOnlyDepotLetsInOnlyAnswers(t *testing.T) {
	site := NewSite(Config{Depots: 2, OutboundOnly: []int{0}, DepotOf: twoDepots(nil).config.DepotOf})
	inside := serve(t, site.Network(0), inDepot0, "in")
	expectUnanswered(t, site.Network(1), inDepot1, inside)
	expect(t, dial(t, site.Network(0), alsoInDepot0, inside), "in")
	expect(t, dial(t, site.Network(0), inDepot0, serve(t, site.Network(1), inDepot1, "out")), "out")

	open := func(depot int, ip netip.Addr) sockets.PacketConn {
		socket := must(site.Network(depot).ListenPacket(netip.AddrPortFrom(ip, 0)))
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	home, asked, stranger := open(0, inDepot0), open(1, inDepot1), open(1, inDepot1)
	must(home.WriteToUDPAddrPort([]byte("question"), sockets.AddrPort(asked.LocalAddr())))
	must(stranger.WriteToUDPAddrPort([]byte("unasked"), sockets.AddrPort(home.LocalAddr())))
	must(asked.WriteToUDPAddrPort([]byte("answer"), sockets.AddrPort(home.LocalAddr())))
	packet := make([]byte, 16)
	if n, _, err := home.ReadFromUDPAddrPort(packet); err != nil || string(packet[:n]) != "answer" {
		t.Errorf("got %q, %v", packet[:n], err)
	}
	if home.(*packetConn).firewall.admits(sockets.AddrPort(asked.LocalAddr()), time.Now().Add(2*flowLife)) {
		t.Error("a silent flow stays open")
	}
}

func TestManyStreamsCannotOverfillALane(t *testing.T) {
	l := &twoDepots(&scenario.Network{RTT: []float64{0, 0}, DepotMbit: 8}).depots[0].line.up
	var streams sync.WaitGroup
	for range 500 { // 1 s of the lane
		streams.Go(func() {
			if wait := time.Until(l.book(smallChunk)); wait > queueLimit+10*time.Millisecond {
				t.Errorf("a packet joined a queue of %v", wait)
			}
		})
	}
	streams.Go(func() {
		for range 500 {
			if due, arrives := l.transit(packetBytes); arrives && time.Until(due) > queueLimit+10*time.Millisecond {
				t.Errorf("a datagram joined a queue of %v", time.Until(due))
			}
		}
	})
	streams.Wait()
}

func TestAFrontDelaysEachWay(t *testing.T) {
	const delay = 20 * time.Millisecond
	client := func(net.Conn) (time.Duration, bool) { return delay, true }
	front := must(NewFront(FrontConfig{Public: "127.0.0.1:0", Hidden: serve(t, sockets.OS{}, inDepot0, ""), Client: client}))
	defer front.Close()
	began := time.Now()
	conn := dial(t, sockets.OS{}, inDepot0, front.Address().String())
	must(conn.Write([]byte("x")))
	if expect(t, conn, "x"); time.Since(began) < 4*delay {
		t.Errorf("a handshake and a round trip took %v", time.Since(began))
	}
}
