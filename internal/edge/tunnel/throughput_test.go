package tunnel_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"
	"github.com/tailscale/wireguard-go/tun"
	"github.com/tailscale/wireguard-go/tun/netstack"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/edge/tunnel/tunneltest"
	"meshlock/internal/edge/tunnel/userspace"
)

var (
	// batching makes a Tunnel use the bind that deployed agents use.
	batching = netip.MustParseAddrPort("0.0.0.0:0")
	sink     = netip.MustParseAddrPort("100.64.0.2:9")
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// BenchmarkThroughput sends one TCP stream through each mode, and through bare
// wireguard-go on the same kind of device. The kernel cases need root.
func BenchmarkThroughput(b *testing.B) {
	b.Run("kernel/bare", func(b *testing.B) {
		near, far := newNamespace(b), newNamespace(b)
		bare := func(in namespace, address string) (wireguard *device.Device) {
			in.do(func() {
				created := must(tun.CreateTUN("bench0", tunnel.MTU))
				check(exec.Command("ip", "address", "add", address+"/10", "dev", "bench0").Run())
				check(exec.Command("ip", "link", "set", "bench0", "up").Run())
				wireguard = newBare(b, stillTUN{created})
			})
			return wireguard
		}
		connectBare(b, bare(near, "100.64.0.1"), bare(far, "100.64.0.2"))
		streamBetween(b, near, far)
	})
	b.Run("kernel/meshlock", func(b *testing.B) { streamInKernel(b, tunnel.Terms{}) })
	b.Run("kernel/rules", func(b *testing.B) { streamInKernel(b, thousandRules()) })
	b.Run("userspace/bare", func(b *testing.B) {
		bare := func(address string) (*device.Device, *netstack.Net) {
			created, stack, err := netstack.CreateNetTUN([]netip.Addr{netip.MustParseAddr(address)}, nil, tunnel.MTU)
			check(err)
			return newBare(b, created), stack
		}
		first, near := bare("100.64.0.1")
		second, far := bare("100.64.0.2")
		connectBare(b, first, second)
		listener := must(far.ListenTCPAddrPort(sink))
		stream(b, listener, must(near.DialTCPAddrPort(sink)))
	})
	b.Run("userspace/meshlock", func(b *testing.B) {
		near, far := must(userspace.New()), must(userspace.New())
		tunneltest.Contact(
			tunneltest.New(b, 1, tunnel.Config{Device: near, Listen: batching}),
			tunneltest.New(b, 2, tunnel.Config{Device: far, Listen: batching}))
		listener := must(far.Listen(sink.Port()))
		stream(b, listener, must(near.Dial(b.Context(), sink)))
	})
}

func streamInKernel(b *testing.B, terms tunnel.Terms) {
	near, far := newNamespace(b), newNamespace(b)
	open := func(in namespace, n byte) *tunneltest.End {
		var opened tunnel.Device
		in.do(func() { opened = must(kernel.Open("bench0")) })
		end := tunneltest.New(b, n, tunnel.Config{Device: deviceIn{opened, in}, Listen: batching})
		end.Peer.Terms = terms
		return end
	}
	tunneltest.Contact(open(near, 1), open(far, 2))
	streamBetween(b, near, far)
}

func stream(b *testing.B, listener net.Listener, client net.Conn) {
	server := must(listener.Accept())
	defer listener.Close()
	defer client.Close()
	defer server.Close()
	const size = 1 << 20
	b.SetBytes(size)
	b.ResetTimer()
	go func(chunks int) {
		for chunk := make([]byte, size); chunks > 0; chunks-- {
			must(client.Write(chunk))
		}
	}(b.N)
	chunk := make([]byte, size)
	for range b.N {
		must(io.ReadFull(server, chunk))
	}
	b.StopTimer()
}

func streamBetween(b *testing.B, near, far namespace) {
	var listener net.Listener
	var client net.Conn
	far.do(func() { listener = must(net.Listen("tcp4", sink.String())) })
	near.do(func() { client = must(net.Dial("tcp4", sink.String())) })
	stream(b, listener, client)
}

func newBare(b testing.TB, created tun.Device) *device.Device {
	wireguard := device.NewDevice(created, conn.NewDefaultBind(), device.NewLogger(device.LogLevelSilent, ""))
	b.Cleanup(wireguard.Close)
	return wireguard
}

// connectBare borrows keys and free ports from two Ends.
func connectBare(b *testing.B, devices ...*device.Device) {
	var ends [2]*tunneltest.End
	for i := range ends {
		ends[i] = tunneltest.New(b, byte(i+1), tunnel.Config{Device: tunnel.NewPort(nil), Listen: batching})
	}
	for i, wireguard := range devices {
		ends[i].Close()
		configureBare(wireguard, ends[i], ends[1-i].Peer)
	}
}

func configureBare(wireguard *device.Device, as *tunneltest.End, peer tunnel.Peer) {
	check(wireguard.IpcSet(fmt.Sprintf("private_key=%x\nlisten_port=%d\npublic_key=%s\nendpoint=%s\nallowed_ip=%s/32\n",
		as.Private, as.Port(), peer.Key, peer.Endpoint, peer.Address)))
	check(wireguard.Up())
}

// A stillTUN reports no events, which WireGuard would act on from outside the
// device's namespace.
type stillTUN struct{ tun.Device }

func (d stillTUN) Events() <-chan tun.Event {
	none := make(chan tun.Event)
	go func() {
		for range d.Device.Events() {
		}
		close(none)
	}()
	return none
}

// A namespace runs functions on a thread that has a network of its own.
type namespace chan func()

func newNamespace(b testing.TB) namespace {
	if os.Geteuid() != 0 {
		b.Skip("network namespaces need root")
	}
	in := make(namespace)
	b.Cleanup(func() { close(in) })
	go func() {
		runtime.LockOSThread() // for good, so the thread ends with the goroutine
		check(syscall.Unshare(syscall.CLONE_NEWNET))
		for f := range in {
			f()
		}
	}()
	return in
}

func (in namespace) do(f func()) {
	var done sync.WaitGroup
	done.Add(1)
	in <- func() { f(); done.Done() }
	done.Wait()
}

type deviceIn struct {
	tunnel.Device
	in namespace
}

func (d deviceIn) SetAddress(address netip.Addr) (err error) {
	d.in.do(func() { err = d.Device.SetAddress(address) })
	return err
}
