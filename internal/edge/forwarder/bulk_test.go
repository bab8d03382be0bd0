package forwarder

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/circuit/lane"
)

// A publicHost makes a Forwarder use the system's sockets, as a real relay does.
type publicHost struct{ fakeHost }

func (*publicHost) Address() netip.AddrPort { return netip.MustParseAddrPort("192.0.2.1:7413") }

// numbered is a caller's nth packet. Its neighbours often have its size, so that they form trains.
func numbered(tag lane.Tag, caller, n int) []byte {
	sizes := []int{1232, 1232, 1232, 96, 1232, 32, 32, 1452, 1232, 600, 96}
	b := bytes.Repeat([]byte{byte(caller + n)}, sizes[(caller+n/3)%len(sizes)])
	b[0] = 4
	tag.Mark(b)
	binary.BigEndian.PutUint32(b[16:], uint32(caller))
	binary.BigEndian.PutUint32(b[20:], uint32(n))
	return b
}

// openInNamespace moves the test into a network of its own, with a Forwarder.
func openInNamespace(t *testing.T) *Forwarder {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	runtime.LockOSThread() // for good, so the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Fatal(err)
	}
	// The MTU is less than the largest packet, whose trains the system therefore refuses.
	if out, err := exec.Command("ip", "link", "set", "lo", "up", "mtu", "1400").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	f := New(new(publicHost))
	t.Cleanup(f.Close)
	if err := f.Open([]uint16{7413}, lane.Events{}); err != nil {
		t.Fatal(err)
	}
	return f
}

func callRelay(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	socket, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7413})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// Each round fits the sockets' buffers, so nothing may be lost however slow the host is.
func TestManyCallersPacketsArriveWholeAndInOrderUntilTheirRoutesEnd(t *testing.T) {
	const callers, rounds, burst, servers = 48, 40, 4, 3
	f := openInNamespace(t)

	// The receivers after the servers are gone: a closed port, and an address without a route.
	var receivers []netip.AddrPort
	var sinks, sources []*net.UDPConn
	for range servers {
		socket, address := callRelay(t)
		sinks, receivers = append(sinks, socket), append(receivers, address)
	}
	for _, gone := range []string{"127.0.0.1:9", "198.51.100.1:9"} {
		receivers = append(receivers, netip.MustParseAddrPort(gone))
	}
	near, far := func(c int) lane.Tag { return lane.Tag(1 + c) }, func(c int) lane.Tag { return lane.Tag(1001 + c) }
	for c := range callers {
		socket, address := callRelay(t)
		sources = append(sources, socket)
		f.SetRoute(near(c), lane.Route{From: address, To: lane.Origin{From: receivers[c%len(receivers)]}, Tag: far(c)})
	}

	next := make([]int, callers)
	for round := range rounds {
		ended := func(c int) bool { return c < len(receivers) && round >= rounds/2 }
		var sending sync.WaitGroup
		due := make([]int, len(receivers))
		for c, socket := range sources {
			if ended(c) {
				f.DropRoute(near(c))
			} else {
				due[c%len(receivers)] += burst
			}
			sending.Go(func() {
				for i := range burst {
					_, _ = socket.Write(numbered(near(c), c, round*burst+i))
				}
			})
		}
		sending.Wait()
		for s, sink := range sinks {
			_ = sink.SetReadDeadline(time.Now().Add(edgetest.Patience))
			for range due[s] {
				got := make([]byte, 2048)
				n, err := sink.Read(got)
				if err != nil {
					t.Fatalf("round %d, server %d: %v", round, s, err)
				}
				c := int(binary.BigEndian.Uint32(got[16:]) % callers)
				if c%len(receivers) != s || ended(c) || !bytes.Equal(got[:n], numbered(far(c), c, next[c])) {
					t.Fatalf("round %d: server %d got %d bytes, %x, where caller %d is at packet %d", round, s, n, got[:24], c, next[c])
				}
				next[c]++
			}
		}
	}
}
