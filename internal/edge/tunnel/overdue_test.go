package tunnel_test

import (
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// A cloggedPath has sockets that are as full as its gauge, and notes when it last took a large datagram.
type cloggedPath struct {
	sockets.OS
	gauge     *os.File
	lastLarge atomic.Pointer[time.Time]
}

type cloggedConn struct {
	sockets.PacketConn
	path *cloggedPath
}

func (p *cloggedPath) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	socket, err := p.OS.ListenPacket(address)
	return cloggedConn{socket, p}, err
}

func (c cloggedConn) SyscallConn() (syscall.RawConn, error) { return c.path.gauge.SyscallConn() }

func (c cloggedConn) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	if len(datagram) > 1000 {
		c.path.lastLarge.Store(new(time.Now()))
	}
	return c.PacketConn.WriteToUDPAddrPort(datagram, to)
}

func TestAPeerThatDoesNotAnswerStopsFillingAFullSocketBeforeItIsCalledSilent(t *testing.T) {
	t.Parallel()
	ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	path := &cloggedPath{gauge: os.NewFile(uintptr(ends[0]), "gauge")}
	t.Cleanup(func() { path.gauge.Close(); unix.Close(ends[1]) })
	a, b := newMachine(t, 1, tunnel.Config{Network: path}), newMachine(t, 2, tunnel.Config{})
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	for err := error(nil); err == nil; {
		_, err = unix.Write(ends[0], make([]byte, 1<<10))
	}
	b.Close()
	for len(a.silent) > 0 {
		<-a.silent
	}
	edgetest.Eventually(t, "the peer is called silent", func() bool { a.send(b, string(make([]byte, 1000))); return len(a.silent) > 0 })
	if last := path.lastLarge.Load(); last != nil && time.Since(*last) < 500*time.Millisecond {
		t.Errorf("it took a large datagram until %v before that", time.Since(*last))
	}
}
