package netem

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/scenario"
)

// The depots of a natWorld. Each has two machines.
const (
	public = iota
	easy
	alsoEasy
	random
	noUDP
)

// A natWorld runs each depot on a Site of its own, as separate processes would.
type natWorld struct {
	t     *testing.T
	sites []*Site
	// addresses holds those that the machines know as their own, by depot.
	addresses [][2]netip.AddrPort
	config    Config
}

func newNATWorld(t *testing.T) *natWorld {
	kinds := []scenario.NAT{easy: scenario.EasyNAT, alsoEasy: scenario.EasyNAT, random: scenario.RandomNAT, noUDP: scenario.NoUDP}
	w, depots := &natWorld{t: t, addresses: make([][2]netip.AddrPort, len(kinds))}, map[netip.AddrPort]int{}
	w.config = Config{Depots: len(kinds), NATs: kinds, DepotOf: func(a netip.AddrPort) int {
		if depot, found := depots[a]; found {
			return depot
		}
		return -1
	}}
	for depot, kind := range kinds {
		for n := range 2 {
			socket := freeSocket(netip.AddrFrom4([4]byte{127, 0, byte(10 + depot), byte(1 + n)}))
			depots[socket], w.addresses[depot][n] = depot, socket
			if kind != scenario.NoNAT {
				w.addresses[depot][n] = InsideAddress(n)
				w.config.Hidden = append(w.config.Hidden, Hidden{depot, InsideAddress(n), socket})
			}
		}
	}
	for range kinds {
		w.sites = append(w.sites, NewSite(w.config))
	}
	return w
}

var portsTaken atomic.Uint32

// freeSocket returns a port that is free for streams and for datagrams. It lies below the
// ephemeral range, where another program's socket on all addresses could take it at any time.
func freeSocket(ip netip.Addr) netip.AddrPort {
	for {
		address := netip.AddrPortFrom(ip, uint16(12000+portsTaken.Add(1)%4000))
		streams, err := net.Listen("tcp", address.String())
		if err != nil {
			continue
		}
		datagrams, err := net.ListenPacket("udp", address.String())
		streams.Close()
		if err == nil {
			datagrams.Close()
			return address
		}
	}
}

func (w *natWorld) network(depot int) sockets.Network { return w.sites[depot].Network(depot) }

// A station is one machine's datagram socket.
type station struct {
	t *testing.T
	sockets.PacketConn
	address netip.AddrPort
	heard   chan datagram
}

func (w *natWorld) station(depot, n int) *station {
	s := &station{w.t, must(w.network(depot).ListenPacket(w.addresses[depot][n])), w.addresses[depot][n], make(chan datagram, 16)}
	w.t.Cleanup(func() { s.Close() })
	go func() {
		buffer := make([]byte, sockets.MaxDatagram)
		for size, from, err := s.ReadFromUDPAddrPort(buffer); err == nil; size, from, err = s.ReadFromUDPAddrPort(buffer) {
			s.heard <- datagram{data: bytes.Clone(buffer[:size]), from: from}
		}
	}()
	return s
}

func (s *station) send(text string, to netip.AddrPort) { must(s.WriteToUDPAddrPort([]byte(text), to)) }

// expect returns where the next datagram came from.
func (s *station) expect(text string) netip.AddrPort {
	s.t.Helper()
	select {
	case d := <-s.heard:
		if string(d.data) != text {
			s.t.Fatalf("got %.20q of %d bytes from %v: want %.20q", d.data, len(d.data), d.from, text)
		}
		return d.from
	case <-time.After(30 * time.Second):
		s.t.Fatalf("%.20q never came", text)
		return netip.AddrPort{}
	}
}

func (s *station) expectNothing() {
	s.t.Helper()
	select {
	case d := <-s.heard:
		s.t.Fatalf("got %q from %v: want nothing", d.data, d.from)
	case <-time.After(100 * time.Millisecond):
	}
}

// seenBy returns the address at which a public machine sees s.
func (s *station) seenBy(observer *station) netip.AddrPort {
	s.t.Helper()
	s.send("who am I?", observer.address)
	return observer.expect("who am I?")
}

func TestANATShowsOneAddressAndLetsInOnlyAnswers(t *testing.T) {
	for depot, samePort := range map[int]bool{easy: true, random: false} {
		w := newNATWorld(t)
		hidden, next, asked, stranger := w.station(depot, 0), w.station(depot, 1), w.station(public, 0), w.station(public, 1)
		seen := hidden.seenBy(asked)
		if other := next.seenBy(asked); seen.Addr() != OutsideAddress(depot) || other.Addr() != seen.Addr() || other == seen {
			t.Errorf("two machines of depot %d are seen at %v and %v", depot, seen, other)
		}
		if own := sockets.AddrPort(hidden.LocalAddr()); own != InsideAddress(0) {
			t.Errorf("a hidden machine's socket is at %v", own)
		}
		stranger.send("unasked", seen)
		asked.send("to its inside address", hidden.address)
		hidden.expectNothing()
		largest := string(bytes.Repeat([]byte("x"), sockets.MaxDatagram))
		asked.send(largest, seen)
		if from := hidden.expect(largest); from != asked.address {
			t.Errorf("the answer came from %v", from)
		}
		if elsewhere := hidden.seenBy(stranger); (elsewhere == seen) != samePort || hidden.seenBy(asked) != seen {
			t.Errorf("depot %d shows %v to one destination and %v to another", depot, seen, elsewhere)
		}
	}
}

func TestAHoleCanBePunchedOnlyBetweenEasyNATs(t *testing.T) {
	for far, works := range map[int]bool{alsoEasy: true, random: false} {
		w := newNATWorld(t)
		a, b, relay := w.station(easy, 0), w.station(far, 0), w.station(public, 0)
		aSeen, bSeen := a.seenBy(relay), b.seenBy(relay)
		a.send("opens only its own NAT", bSeen)
		b.expectNothing()
		b.send("punch", aSeen)
		if !works {
			a.send("again", bSeen)
			a.expectNothing()
			b.expectNothing()
			continue
		}
		a.send("reply", a.expect("punch"))
		if from := b.expect("reply"); from != aSeen {
			t.Errorf("the reply came from %v, want %v", from, aSeen)
		}
	}
}

func TestThePrivateRangeMeansOnesOwnDepotAndThereIsNoHairpin(t *testing.T) {
	w := newNATWorld(t)
	a, neighbour, twin, relay := w.station(easy, 0), w.station(easy, 1), w.station(alsoEasy, 1), w.station(public, 0)
	aSeen, neighbourSeen := a.seenBy(relay), neighbour.seenBy(relay)
	neighbour.send("hairpin", aSeen)
	a.send("hairpin", neighbourSeen)
	a.expectNothing()
	a.send("meant for the twin", twin.address)
	if from := neighbour.expect("meant for the twin"); from != a.address {
		t.Errorf("a neighbour's datagram came from %v", from)
	}
	twin.expectNothing()
}

func TestADepotWithoutUDPKeepsDatagramsInside(t *testing.T) {
	w := newNATWorld(t)
	a, neighbour, relay := w.station(noUDP, 0), w.station(noUDP, 1), w.station(public, 0)
	a.send("out", relay.address)
	relay.expectNothing()
	relay.send("in", netip.AddrPortFrom(OutsideAddress(noUDP), firstOutsidePort))
	a.expectNothing()
	a.send("inside", neighbour.address)
	neighbour.expect("inside")
}

func TestAMappingLastsThirtySecondsFromItsLastDatagram(t *testing.T) {
	w, now := newNATWorld(t), time.Now()
	remote, at := w.addresses[public][0], func(seconds time.Duration) time.Time { return now.Add(seconds * time.Second) }
	for depot, samePort := range map[int]bool{easy: true, random: false} {
		socket := w.sites[depot].depots[depot].nat.inside[InsideAddress(0)]
		port := socket.mapTo(remote, at(0))
		if !socket.admits(remote, port, at(29)) || !socket.admits(remote, port, at(58)) || socket.admits(remote, port, at(89)) {
			t.Errorf("a mapping of depot %d does not last 30 s", depot)
		}
		if again := socket.mapTo(remote, at(90)); (again == port) != samePort {
			t.Errorf("depot %d gave port %d, and then %d", depot, port, again)
		}
	}
}

func TestStreamsLeaveANATButNeverEnterOne(t *testing.T) {
	w := newNATWorld(t)
	listen := func(depot, n int) net.Listener {
		listener := must(w.network(depot).Listen(w.addresses[depot][n].String()))
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	connect := func(depot int, listener net.Listener, source netip.Addr) {
		t.Helper()
		ours := dial(t, w.network(depot), InsideAddress(0).Addr(), listener.Addr().String())
		theirs := must(listener.Accept())
		defer theirs.Close()
		must(ours.Write([]byte("x")))
		expect(t, theirs, "x")
		if sockets.AddrPort(theirs.RemoteAddr()).Addr() != source || sockets.AddrPort(ours.LocalAddr()).Addr() != InsideAddress(0).Addr() ||
			ours.RemoteAddr().String() != listener.Addr().String() || theirs.LocalAddr().String() != listener.Addr().String() {
			t.Errorf("from depot %d, the dialler sees %v to %v, and the listener %v to %v", depot, ours.LocalAddr(), ours.RemoteAddr(), theirs.RemoteAddr(), theirs.LocalAddr())
		}
	}
	outside := listen(public, 0)
	for _, depot := range []int{easy, random, noUDP} {
		connect(depot, outside, OutsideAddress(depot))
		connect(depot, listen(depot, 1), InsideAddress(0).Addr())
	}
	// Without a source that the kernel can use, as towards another host, a neighbour still sees the inside address.
	listener, unusable := listen(easy, 0), netip.MustParseAddr("192.0.2.7")
	defer dial(t, w.network(easy), unusable, listener.Addr().String()).Close()
	theirs := must(listener.Accept())
	defer theirs.Close()
	if sockets.AddrPort(theirs.RemoteAddr()).Addr() != unusable {
		t.Errorf("a neighbour sees %v", theirs.RemoteAddr())
	}
	for _, address := range []netip.AddrPort{InsideAddress(1), netip.AddrPortFrom(OutsideAddress(easy), firstOutsidePort+1), w.config.Hidden[1].Real} {
		expectUnanswered(t, w.network(public), w.addresses[public][0].Addr(), address.String())
		expectUnanswered(t, w.network(alsoEasy), InsideAddress(0).Addr(), address.String())
	}
}
