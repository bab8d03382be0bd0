package kernel

import (
	"net"
	"net/netip"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// connectAlone moves the test to a network of its own, and returns what opens a connection there.
func connectAlone(t *testing.T) func(from, to netip.Addr) (net.Conn, flow) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("network namespaces need root")
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}
	check(netlink.LinkSetUp(loopback))
	check(netlink.AddrAdd(loopback, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(trust.HostAddress(1), trust.MeshPrefix.Bits()))}))
	listener, err := net.Listen("tcp4", ":80")
	check(err)
	t.Cleanup(func() { listener.Close() })
	return func(from, to netip.Addr) (net.Conn, flow) {
		peer := netip.AddrPortFrom(to, 80)
		conn, err := net.DialTCP("tcp4", &net.TCPAddr{IP: from.AsSlice()}, net.TCPAddrFromAddrPort(peer))
		check(err)
		t.Cleanup(func() { conn.Close() })
		return conn, flow{conn.LocalAddr().(*net.TCPAddr).AddrPort().Port(), peer}
	}
}

func TestACutNeedsNoAddressAndSparesWhatIsExcluded(t *testing.T) {
	connect, d := connectAlone(t), restarted(t, "")
	d.config.exclude = []netip.Prefix{netip.MustParsePrefix("100.100.0.0/16")}
	mesh, _ := connect(trust.HostAddress(1), trust.HostAddress(2))
	other, _ := connect(netip.MustParseAddr("100.100.0.1"), netip.MustParseAddr("100.100.0.2"))
	d.Cut(trust.MeshPrefix)
	if _, err := mesh.Write([]byte{0}); err == nil {
		t.Error("the connection over the mesh is open")
	}
	if _, err := other.Write([]byte{0}); err != nil {
		t.Error(err)
	}
}
