package tunnel_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

func TestHeldPacketsFollowFirstContactInOrder(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	for i := range 20 {
		a.send(b, fmt.Sprint(i))
	}
	if got := edgetest.Next(t, a.need); got != b.Peer.Address || a.wire.hasSent() {
		t.Fatalf("needs %s; sent before contact: %t", got, a.wire.hasSent())
	}
	tunneltest.Contact(a.End, b.End)
	for i := 4; i < 20; i++ { // the newest 16
		if got := edgetest.Next(t, b.received); got != fmt.Sprint(i) {
			t.Fatalf("got %s, want %d", got, i)
		}
	}
}

func TestAfterASlowContactOnlyTheLastSecondsPacketsFollow(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	a.send(b, "overtaken")
	b.send(a, "alone")
	edgetest.Next(t, a.need)
	edgetest.Next(t, a.need) // a second later
	a.send(b, "newer")
	tunneltest.Contact(a.End, b.End)
	if got := edgetest.Next(t, b.received); got != "newer" {
		t.Fatalf("got %q first", got)
	}
	a.expect("alone")
}

func TestAnEarlyInitiationIsRepeatedNotReplaced(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	a.send(b, "early")
	a.Add(b.End)
	edgetest.Eventually(t, "a has initiated", a.wire.hasSent)
	b.Add(a.End)
	b.expect("early")
	if _, initiations := a.wire.counts(); initiations != 1 {
		t.Fatalf("it took %d handshakes", initiations)
	}
}

// Two of WireGuard's workers can both accept copies of one initiation. The
// second session then replaces the one that the initiator uses.
func TestCopiesOfAnInitiationThatArriveTogetherMakeOneSession(t *testing.T) {
	t.Parallel()
	for range 10 {
		a, b := pair(t)
		a.wire.hold(true)
		tunneltest.Contact(a.End, b.End)
		a.send(b, "delayed")
		edgetest.Eventually(t, "there are copies", func() bool { sent, _ := a.wire.counts(); return sent >= 3 })
		a.wire.hold(false)
		b.expect("delayed")
	}
}

// With WireGuard's own timer, the lower key would be the one to initiate again
// only half of the time, and the ends would first report each other silent.
func TestCrossedHandshakesAreRestartedByTheLowerKey(t *testing.T) {
	t.Parallel()
	for range 8 {
		low, high := pair(t)
		if low.Peer.Key.String() > high.Peer.Key.String() {
			low, high = high, low
		}
		crossHandshakes(low, high)
		high.expect("crossing")
		low.expect("crossing")
		if _, initiations := high.wire.counts(); initiations != 1 {
			t.Fatalf("the higher key initiated %d times", initiations)
		}
	}
}

func TestCrossedContactsLoseNothing(t *testing.T) {
	t.Parallel()
	for range 20 {
		a, b := pair(t)
		a.send(b, "from a")
		b.send(a, "from b")
		var contacts sync.WaitGroup
		contacts.Go(func() { tunneltest.Contact(a.End, b.End) })
		contacts.Go(func() { tunneltest.Contact(b.End, a.End) })
		contacts.Wait()
		a.expect("from b")
		b.expect("from a")
	}
}

func TestC4NoPacketPassesOnceRemovePeerHasReturned(t *testing.T) {
	t.Parallel()
	for range 10 {
		var delivered atomic.Int64
		port := tunnel.NewPort(func(netip.Addr, []byte) { delivered.Add(1) })
		a, b := newMachine(t, 1, tunnel.Config{Device: port}), newMachine(t, 2, tunnel.Config{})
		a.port = port
		tunneltest.Contact(a.End, b.End)
		var stop atomic.Bool
		var floods sync.WaitGroup
		for _, ends := range [][2]*machine{{a, b}, {b, a}} {
			floods.Go(func() {
				for !stop.Load() {
					ends[0].send(ends[1], strings.Repeat("x", 1000))
				}
			})
		}
		edgetest.Eventually(t, "both directions flow", func() bool { return delivered.Load() > 100 && len(b.received) > 100 })

		a.RemovePeer(b.Peer.Address)
		in := delivered.Load()
		out, _ := a.wire.counts()
		tried, _ := b.wire.counts()
		edgetest.Eventually(t, "b has sent more", func() bool { now, _ := b.wire.counts(); return now > tried+500 })
		stop.Store(true)
		floods.Wait()
		if now, _ := a.wire.counts(); now != out || delivered.Load() != in {
			t.Fatalf("after removal %d packets left and %d came in", now-out, delivered.Load()-in)
		}
	}
}

func TestC1OnlyTheAddedKeyAtItsOwnAddressGetsIn(t *testing.T) {
	t.Parallel()
	a, b := connected(t)
	impostor := newMachine(t, 2, tunnel.Config{}) // b's address, another key
	impostor.Add(a.End)
	impostor.send(a, "wrong key")

	other := newMachine(t, 3, tunnel.Config{}) // a true peer, with b's address
	tunneltest.Contact(other.End, a.End)
	exchange(other, a)
	_ = other.port.SetAddress(b.Peer.Address)
	other.send(a, "wrong source")
	_ = other.port.SetAddress(other.Peer.Address)

	beyond := a.Peer // and a is no router
	beyond.Address = netip.MustParseAddr("100.64.0.9")
	if err := b.AddPeer(beyond); err != nil {
		t.Fatal(err)
	}
	_ = b.port.Send(beyond.Address, []byte("wrong destination"))

	edgetest.Next(t, impostor.silent)
	other.send(a, "last")
	if got := edgetest.Next(t, a.received); got != "last" {
		t.Fatalf("%q got in", got)
	}
}

func TestRotationNeedsANewContactAndLosesNothing(t *testing.T) {
	t.Parallel()
	a, b := connected(t)
	a.Rotate()
	a.send(b, "new key")
	edgetest.Next(t, a.need)
	tunneltest.Contact(a.End, b.End)
	b.expect("new key")
	exchange(b, a)
	if status, _ := b.Status(); strings.Count(status, "public_key=") != 1 || !strings.Contains(status, a.Peer.Key.String()) {
		t.Fatal("b does not have exactly a's new key")
	}
}

func TestARestartedPeerIsReportedAndGetsWhatItMissed(t *testing.T) {
	t.Parallel()
	a, old := connected(t)
	old.Close()
	takeOver(t, old.Peer.Endpoint).Close()
	b := newMachine(t, 2, tunnel.Config{Listen: old.Peer.Endpoint})
	b.Become(old.Private)
	time.Sleep(50 * time.Millisecond) // no copies are kept for a peer that has just been heard
	a.send(b, "missed")
	if got := edgetest.Next(t, a.silent); got != b.Peer.Address {
		t.Fatalf("%s is silent", got)
	}
	tunneltest.Contact(a.End, b.End)
	b.expect("missed")
}

func TestAPeerOnASlowPathIsNotCalledSilentBeforeItCouldAnswer(t *testing.T) {
	t.Parallel()
	a, b := newMachine(t, 1, tunnel.Config{Network: slowPath{delay: time.Second}}), newMachine(t, 2, tunnel.Config{})
	b.Peer.RoundTrip = time.Second
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	b.Close()
	time.Sleep(50 * time.Millisecond)
	// Silence is noticed only when a probe is due, which can hide a round trip too few.
	if roundTrip, patience := a.RoundTripTo(b.Peer.Address), a.PatienceWith(b.Peer.Address); patience < min(3*roundTrip, tunnel.LongestSilence) {
		t.Errorf("it waits %v at a round trip of %v", patience, roundTrip)
	}
	began := time.Now()
	edgetest.Eventually(t, "it is called silent", func() bool { a.send(b, "unanswered"); return len(a.silent) > 0 })
	if time.Since(began) < 3*b.Peer.RoundTrip {
		t.Errorf("it is silent after %v", time.Since(began))
	}
}

// WireGuard refuses a handshake whose timestamp is not newer than the last.
// That is all that a peer sees of a clock that has gone back.
func TestC11ResetAcceptsAnOlderTimestamp(t *testing.T) {
	t.Parallel()
	a, b := connected(t)
	a.wire.mu.Lock()
	old := []byte(a.wire.initiations[0])
	a.wire.mu.Unlock()
	a.Close()
	socket := takeOver(t, a.Peer.Endpoint)
	defer socket.Close()
	responses := make(chan struct{}, 1)
	go func() {
		for buffer := make([]byte, 200); ; {
			if _, _, err := socket.ReadFromUDPAddrPort(buffer); err != nil {
				return
			} else if buffer[0] == device.MessageResponseType {
				offer(responses, struct{}{})
			}
		}
	}()
	initiate := func() { _, _ = socket.WriteToUDPAddrPort(old, b.Peer.Endpoint) }
	for range 12 { // for longer than a Reset spares a new peer
		initiate()
		time.Sleep(100 * time.Millisecond)
	}
	if len(responses) > 0 {
		t.Fatal("the old timestamp was accepted without a reset")
	}
	b.Add(a.End)
	initiate()
	edgetest.Next(t, responses)
}

func TestOneWayTrafficIsNotSilence(t *testing.T) {
	t.Parallel()
	a, b := connected(t)
	before, _ := b.wire.counts()
	edgetest.Eventually(t, "b's tunnel has answered four pings", func() bool {
		a.send(b, "one way")
		now, _ := b.wire.counts()
		return now >= before+4
	})
	if len(a.silent) > 0 || len(a.received) > 0 {
		t.Fatalf("%d reports of silence, %d payloads", len(a.silent), len(a.received))
	}
}

func TestIdlePeersAreReportedAndWireGuardStopsAndStartsAgain(t *testing.T) {
	t.Parallel()
	a, b := newMachine(t, 1, tunnel.Config{IdleAfter: 200 * time.Millisecond}), newMachine(t, 2, tunnel.Config{})
	if a.Running() {
		t.Fatal("WireGuard runs without a peer")
	}
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	a.RemovePeer(edgetest.Next(t, a.idle))
	edgetest.Eventually(t, "WireGuard has stopped", func() bool { return !a.Running() })
	if _, err := tunnel.New(tunnel.Config{Device: tunnel.NewPort(nil), Listen: a.Peer.Endpoint}); err == nil {
		t.Fatal("the port was not kept")
	}
	a.send(b, "again")
	tunneltest.Contact(a.End, b.End)
	b.expect("again")
}

func TestPing(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	go func() {
		<-a.need
		tunneltest.Contact(a.End, b.End)
	}()
	if _, err := a.Ping(t.Context(), b.Peer.Address); err != nil {
		t.Fatal(err)
	}
	b.RemovePeer(a.Peer.Address)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := a.Ping(ctx, b.Peer.Address); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("after removal got %v", err)
	}
}

func TestAScanOfTheMeshHoldsBoundedMemoryAndIsForgotten(t *testing.T) {
	t.Parallel()
	a := newMachine(t, 1, tunnel.Config{})
	to := netip.MustParseAddr("100.65.0.0")
	for range 20_000 {
		to = to.Next()
		_ = a.port.Send(to, make([]byte, tunnel.MaxPayload))
	}
	if routes, held := a.Holding(); routes == 0 || routes > 4096 || held > 4<<20 {
		t.Fatalf("%d routes hold %d bytes", routes, held)
	}
	edgetest.Eventually(t, "all is forgotten", func() bool { routes, held := a.Holding(); return routes+held == 0 })
}

func TestBadPeersAreRefusedByCause(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	for cause, spoil := range map[string]func(*tunnel.Peer){
		"not a mesh address": func(p *tunnel.Peer) { p.Address = netip.MustParseAddr("127.0.0.1") },
		"its own peer":       func(p *tunnel.Peer) { p.Key = a.Peer.Key },
		"no endpoint":        func(p *tunnel.Peer) { p.Endpoint = netip.AddrPort{} },
	} {
		peer := b.Peer
		spoil(&peer)
		if err := a.AddPeer(peer); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	a.Close()
	if err := a.AddPeer(b.Peer); !errors.Is(err, tunnel.ErrClosed) {
		t.Errorf("after Close got %v", err)
	}
}

// FuzzPacket hands the tunnel whatever a peer, or a local program, can.
func FuzzPacket(f *testing.F) {
	var delivered atomic.Int64
	a := tunneltest.New(f, 1, tunnel.Config{Device: tunnel.NewPort(func(netip.Addr, []byte) { delivered.Add(1) })})
	b := tunneltest.New(f, 2, tunnel.Config{Device: tunnel.NewPort(func(netip.Addr, []byte) {})})
	a.Add(b)
	const fromBToA = "\x64\x40\x00\x02\x64\x40\x00\x01"
	f.Add([]byte("\x45\x00\x00\x1d\x00\x00\x00\x00\x40\x11\x00\x00" + fromBToA + "\x00\x07\x00\x07\x00\x09\x00\x00x"))
	f.Add(tunnel.EchoRequest(b.Peer.Address, a.Peer.Address, 1))
	f.Fuzz(func(t *testing.T, packet []byte) {
		before := delivered.Load()
		a.Inject(packet)
		if delivered.Load() > before && string(packet[12:20]) != fromBToA {
			t.Fatalf("delivered %x", packet)
		}
	})
}
