package netem

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/edge/sockets"
)

// A Machine is one machine's place on the network, through all its lives. It
// can be frozen or lose its power, and neither tells its peers anything.
type Machine struct {
	network *network
	frozen  gate
	powered atomic.Int32 // the lives that have power: one, or none
	dials   atomic.Uint64
}

// Machine adds a machine to a depot. It has no power yet.
func (s *Site) Machine(depot int) *Machine {
	unpowered.Add(1)
	return &Machine{network: s.network(depot)}
}

// Freeze stops the machine's programs at their next use of a socket, or with
// false takes back one freeze. Its kernel still accepts streams and buffers what comes.
func (m *Machine) Freeze(on bool) { m.frozen.set(on) }

// Frozen reports whether a freeze is in force.
func (m *Machine) Frozen() bool { return m.frozen.healed.Load() != nil }

// Dials counts the streams that the machine has tried to open.
func (m *Machine) Dials() uint64 { return m.dials.Load() }

// PowerOn begins a life.
func (m *Machine) PowerOn() *Life {
	m.powered.Add(1)
	unpowered.Add(-1)
	return &Life{machine: m, off: make(chan struct{})}
}

// A Life is the sockets of a Machine until its power is cut.
type Life struct {
	machine *Machine
	off     chan struct{}
	isOff   atomic.Bool
}

// PowerOff silences every socket of this life. Their owners must still close them.
func (l *Life) PowerOff() {
	if !l.isOff.Swap(true) {
		l.machine.powered.Add(-1)
		unpowered.Add(1)
		close(l.off)
	}
}

// Off is closed by PowerOff.
func (l *Life) Off() <-chan struct{} { return l.off }

// Runs waits out a freeze, and reports whether the life still has power.
func (l *Life) Runs() bool { return l.machine.frozen.await(l.off) && !l.isOff.Load() }

// Dial implements sockets.Network.
func (l *Life) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	if !l.Runs() {
		return nil, net.ErrClosed
	}
	l.machine.dials.Add(1)
	conn, err := l.machine.network.Dial(ctx, source, address)
	if err != nil {
		return nil, err
	}
	return l.own(conn), nil
}

// Listen implements sockets.Network.
func (l *Life) Listen(address string) (net.Listener, error) {
	inner, err := l.machine.network.Listen(address)
	if err != nil {
		return nil, err
	}
	return mortalListener{inner, l}, nil
}

// ListenPacket implements sockets.Network.
func (l *Life) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	inner, err := l.machine.network.ListenPacket(address)
	if err != nil {
		return nil, err
	}
	return mortalPackets{inner, l}, nil
}

type mortalListener struct {
	net.Listener
	life *Life
}

func (l mortalListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.life.Runs() // without power, the stream is of no use to its owner
	return l.life.own(conn), nil
}

type mortalPackets struct {
	sockets.PacketConn
	life *Life
}

func (c mortalPackets) SetReadBuffer(bytes int) error { return SetReadBuffer(c.PacketConn, bytes) }

func (c mortalPackets) ReadFromUDPAddrPort(packet []byte) (int, netip.AddrPort, error) {
	n, from, err := c.PacketConn.ReadFromUDPAddrPort(packet)
	if !c.life.Runs() {
		return 0, from, net.ErrClosed
	}
	return n, from, err
}

func (c mortalPackets) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	if !c.life.Runs() {
		return len(packet), nil
	}
	return c.PacketConn.WriteToUDPAddrPort(packet, to)
}

// A mortalConn is a stream whose socket outlives a power cut.
type mortalConn struct {
	net.Conn
	life    *Life
	closing sync.Once
	// missed gets a signal when the other end has sent something since the cut, or has hung up.
	missed chan error
}

func (l *Life) own(conn net.Conn) net.Conn {
	return &mortalConn{Conn: conn, life: l, missed: make(chan error, 1)}
}

func (c *mortalConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.life.Runs() {
		return n, err
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		select {
		case c.missed <- err:
		default:
		}
	}
	return 0, net.ErrClosed
}

func (c *mortalConn) Write(p []byte) (int, error) {
	if !c.life.Runs() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func (c *mortalConn) Close() error {
	if c.life.Runs() {
		return c.Conn.Close()
	}
	c.closing.Do(func() { go c.linger() })
	return nil
}

// linger plays the other end's kernel. That learns of the cut from a reset, when
// a packet of its own finds the machine running again, or else by giving up.
func (c *mortalConn) linger() {
	defer c.Conn.Close()
	_ = c.SetDeadline(time.Time{}) // a broken stream fails the read
	go func() { _, _ = c.Read(make([]byte, 1)) }()
	select {
	case hungUp := <-c.missed:
		for pause, began := firstResend, time.Now(); hungUp == nil && c.unanswered() && time.Since(began) < giveUp; pause = min(2*pause, lastResend) {
			time.Sleep(pause)
		}
	case <-time.After(keepAliveIdle):
		for probe := 0; probe < keepAliveProbes && c.unanswered(); probe++ {
			time.Sleep(keepAliveInterval)
		}
	}
}

func (c *mortalConn) unanswered() bool { return c.life.machine.powered.Load() == 0 }
