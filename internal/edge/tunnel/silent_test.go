package tunnel_test

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// An air is a Network in memory, on which time can be simulated. It notes when any datagram was sent.
type air struct {
	sockets.Network
	mu    sync.Mutex
	ports map[netip.AddrPort]*airPort
	sent  []time.Time
}

type airPort struct {
	air     *air
	address netip.AddrPort
	in      chan airborne
	closed  chan struct{}
}

type airborne struct {
	from     netip.AddrPort
	datagram []byte
}

func (a *air) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ports[address] = &airPort{a, address, make(chan airborne, 100), make(chan struct{})}
	return a.ports[address], nil
}

func (p *airPort) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	select {
	case got := <-p.in:
		return copy(buffer, got.datagram), got.from, nil
	case <-p.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (p *airPort) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	p.air.mu.Lock()
	defer p.air.mu.Unlock()
	p.air.sent = append(p.air.sent, time.Now())
	offer(p.air.ports[to].in, airborne{p.address, slices.Clone(datagram)})
	return len(datagram), nil
}

func (p *airPort) SetReadDeadline(time.Time) error { return nil }
func (p *airPort) LocalAddr() net.Addr             { return net.UDPAddrFromAddrPort(p.address) }

func (p *airPort) Close() error {
	p.air.mu.Lock()
	defer p.air.mu.Unlock()
	select {
	case <-p.closed:
	default:
		close(p.closed)
	}
	return nil
}

// silences returns the times between the bursts of datagrams that pass while f runs.
func (a *air) silences(f func()) (silences []time.Duration) {
	a.mu.Lock()
	a.sent = nil
	a.mu.Unlock()
	f()
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := 1; i < len(a.sent); i++ {
		if gap := a.sent[i].Sub(a.sent[i-1]); gap > 100*time.Millisecond {
			silences = append(silences, gap)
		}
	}
	return silences
}

// A talkingPort has a connection with one address.
type talkingPort struct {
	*tunnel.Port
	with netip.Addr
}

func (p talkingPort) Connected() []netip.Addr { return []netip.Addr{p.with} }
func (p talkingPort) Cut(...netip.Prefix)     {}

func TestASilentConnectionLetsTheRadioSleepAndKeepsItsNAT(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &air{ports: map[netip.AddrPort]*airPort{}}
		end := func(n, other byte) (m *machine) {
			port := tunnel.NewPort(func(_ netip.Addr, payload []byte) { offer(m.received, string(payload)) })
			m = newMachine(t, n, tunnel.Config{
				Network: network, Listen: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, n}), 1),
				Device: talkingPort{port, netip.AddrFrom4([4]byte{100, 64, 0, other})},
			})
			m.port = port
			return m
		}
		a := end(1, 2)
		time.Sleep(300 * time.Millisecond)
		b := end(2, 1)
		tunneltest.Contact(a.End, b.End)
		exchange(a, b)
		between := func(what string, least, most time.Duration, f func()) {
			if got := network.silences(f); len(got) < 2 || slices.Min(got) < least || slices.Max(got) > most {
				t.Errorf("%s, the silences were %v", what, got)
			}
		}
		time.Sleep(2 * time.Minute)
		between("left alone", 20*time.Second, 28*time.Second, func() { time.Sleep(10 * time.Minute) })
		b.PingEarly()
		between("with early pings", 22*time.Second, 22*time.Second, func() {
			for range 20 {
				time.Sleep(22 * time.Second)
				if !b.PingEarly() {
					t.Error("a silent connection counts as traffic")
				}
			}
		})
		exchange(a, b)
		if b.PingEarly() {
			t.Error("traffic counts as silence")
		}
		between("after traffic", 0, 4*time.Second, func() { time.Sleep(11 * time.Second) })
		if len(a.silent)+len(a.idle)+len(b.silent)+len(b.idle) > 0 {
			t.Error("a peer was taken for silent or idle")
		}
	})
}
