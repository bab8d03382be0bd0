package netem

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/scenario"
)

// Depot d has the addresses 127.0.d.x, for d of 0 and 1.
var inDepot0, alsoInDepot0, inDepot1 = netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.1.1")

func twoDepots(network *scenario.Network) *Site {
	return NewSite(Config{Depots: 2, Network: network, Cuts: true, DepotOf: func(a netip.AddrPort) int { return int(a.Addr().As4()[2]) }})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serve greets each client, then echoes it.
func serve(t testing.TB, network sockets.Network, ip netip.Addr, greeting string) string {
	listener := must(network.Listen(netip.AddrPortFrom(ip, 0).String()))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, io.MultiReader(bytes.NewBufferString(greeting), conn))
			}()
		}
	}()
	return listener.Addr().String()
}

func dial(t testing.TB, network sockets.Network, from netip.Addr, address string) net.Conn {
	conn := must(network.Dial(t.Context(), from, address))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func expect(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %.20q, %v: want %.20q", got, err, want)
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v: want silence", n, err)
	}
}

func TestStreamsShareTheCapAndPayBothDelays(t *testing.T) {
	site := twoDepots(&scenario.Network{RTT: []float64{40, 40}, DepotMbit: 8})
	address := serve(t, site.Network(1), inDepot1, "")
	a, b := dial(t, site.Network(0), inDepot0, address), dial(t, site.Network(0), alsoInDepot0, address)
	began := time.Now()
	must(a.Write([]byte("x")))
	expect(t, a, "x")
	if took := time.Since(began); took < 80*time.Millisecond {
		t.Errorf("a round trip between two depots of 40 ms took %v", took)
	}
	began = time.Now()
	bulk := bytes.Repeat([]byte("0123456789"), 20_000)
	for _, conn := range []net.Conn{a, b} {
		go func() { _, _ = conn.Write(bulk) }()
	}
	expect(t, a, string(bulk))
	expect(t, b, string(bulk))
	if took := time.Since(began); took < 400*time.Millisecond {
		t.Errorf("400 KB crossed 8 Mbit/s in %v", took)
	}
	if got, want := site.Received(), uint64(2+4*len(bulk)); got != want {
		t.Errorf("counted %d bytes, want %d", got, want)
	}
}

func TestWritesThatDoNotWaitKeepTheirPlaceAndPayTheDelay(t *testing.T) {
	site := twoDepots(&scenario.Network{RTT: []float64{40, 40}, DepotMbit: 100})
	conn := dial(t, site.Network(0), inDepot0, serve(t, site.Network(1), inDepot1, ""))
	began := time.Now()
	if n := sockets.TryWrite(conn, []byte("x")); n != 1 {
		t.Fatalf("an idle stream took %d bytes at once", n)
	}
	if expect(t, conn, "x"); time.Since(began) < 80*time.Millisecond {
		t.Errorf("a round trip between two depots of 40 ms took %v", time.Since(began))
	}
	var pieces [][]byte
	for i := range 200 {
		pieces = append(pieces, bytes.Repeat([]byte{byte(i)}, []int{3 * packetBytes, 1, 100}[i%3]))
	}
	go func() {
		for _, piece := range pieces {
			_, _ = conn.Write(piece[sockets.TryWrite(conn, piece):])
		}
	}()
	expect(t, conn, string(bytes.Join(pieces, nil)))
	conn.Close()
	if _, err := conn.Write([]byte("x")); err == nil {
		t.Error("a closed stream took a write")
	}
}

func TestCutStallsOnlyWhatCrossesIt(t *testing.T) {
	site := twoDepots(nil)
	far := serve(t, site.Network(1), inDepot1, "")
	outside := dial(t, site.Network(0), inDepot0, far)
	site.Cut(0, true)
	site.Cut(0, true)
	expect(t, dial(t, site.Network(0), inDepot0, serve(t, site.Network(0), alsoInDepot0, "near")), "near")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := site.Network(0).Dial(ctx, inDepot0, far); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a dial out of a cut depot gave %v", err)
	}
	must(outside.Write([]byte("held")))
	site.Cut(0, false)
	expectSilence(t, outside)
	site.Cut(0, false)
	expect(t, outside, "held")
}

func TestDatagramsAreDelayedAndLostInACut(t *testing.T) {
	site := twoDepots(&scenario.Network{RTT: []float64{60, 60}, DepotMbit: 100})
	from := must(site.Network(0).ListenPacket(netip.AddrPortFrom(inDepot0, 0)))
	to := must(site.Network(1).ListenPacket(netip.AddrPortFrom(inDepot1, 0)))
	defer from.Close()
	defer to.Close()
	site.Cut(0, true)
	must(from.WriteToUDPAddrPort([]byte("lost"), sockets.AddrPort(to.LocalAddr())))
	site.Cut(0, false)
	began := time.Now()
	must(from.WriteToUDPAddrPort([]byte("kept"), sockets.AddrPort(to.LocalAddr())))
	packet := make([]byte, 16)
	n, source, err := to.ReadFromUDPAddrPort(packet)
	if err != nil || string(packet[:n]) != "kept" || source.Addr() != inDepot0 || time.Since(began) < 60*time.Millisecond {
		t.Fatalf("got %q from %v after %v, %v", packet[:n], source, time.Since(began), err)
	}
}

func TestFrontIsolatesAndDiverts(t *testing.T) {
	plain := sockets.OS{}
	front := must(NewFront(FrontConfig{Public: "127.0.0.1:0", Hidden: serve(t, plain, inDepot0, "real"), Peers: []netip.Addr{inDepot1}}))
	defer front.Close()
	address := front.Address().String()
	client, peer := dial(t, plain, alsoInDepot0, address), dial(t, plain, inDepot1, address)
	expect(t, client, "real")
	expect(t, peer, "real")

	front.Block(inDepot1, true)
	must(peer.Write([]byte("p")))
	expectSilence(t, peer)
	front.Block(inDepot1, false)
	expect(t, peer, "p")
	front.Isolate(true)
	must(client.Write([]byte("c")))
	expectSilence(t, client)
	front.Isolate(false)
	expect(t, client, "c")

	undo := front.Divert(func(a netip.Addr) bool { return a == alsoInDepot0 }, serve(t, plain, inDepot0, "fake"))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("a diverted stream gave %v: want its end", err)
	}
	expect(t, dial(t, plain, alsoInDepot0, address), "fake")
	must(peer.Write([]byte("p")))
	expect(t, peer, "p")
	undo()
	expect(t, dial(t, plain, alsoInDepot0, address), "real")
}

func TestAcceptLeavesTheFirstByteToTheStreamsOwner(t *testing.T) {
	listener := must(twoDepots(nil).Network(0).Listen("127.0.0.1:0"))
	defer listener.Close()
	client := dial(t, sockets.OS{}, inDepot0, listener.Addr().String())
	server := must(listener.Accept())
	defer server.Close()
	// Had Accept waited for a byte and given up, this one would count as data.
	must(client.Write([]byte{actedOut, 'x'}))
	expect(t, server, "x")
}

// BenchmarkFanningOut sends a small frame on each of many streams, as a relay does with a denial, and waits for all the echoes.
func BenchmarkFanningOut(b *testing.B) {
	site := twoDepots(&scenario.Network{RTT: []float64{1, 1}, DepotMbit: 10_000})
	address, frame := serve(b, site.Network(1), inDepot1, ""), make([]byte, 128)
	streams := make([]net.Conn, 600)
	for i := range streams {
		streams[i] = dial(b, site.Network(0), inDepot0, address)
	}
	for b.Loop() {
		for _, conn := range streams {
			must(conn.Write(frame))
		}
		for _, conn := range streams {
			must(io.ReadFull(conn, frame))
		}
	}
}

func TestAStreamWithAnUncappedSitePaysBothDelaysWhicheverEndDials(t *testing.T) {
	site := NewSite(Config{Depots: 1, Uncapped: 1, Network: &scenario.Network{RTT: []float64{40, 40}, DepotMbit: 8},
		DepotOf: func(a netip.AddrPort) int { return int(a.Addr().As4()[2]) }})
	addresses := []netip.Addr{inDepot0, inDepot1}
	for from, to := range []int{1, 0} {
		conn := dial(t, site.Network(from), addresses[from], serve(t, site.Network(to), addresses[to], ""))
		began := time.Now()
		must(conn.Write([]byte("x")))
		if expect(t, conn, "x"); time.Since(began) < 80*time.Millisecond {
			t.Errorf("a round trip from site %d took %v", from, time.Since(began))
		}
	}
}
