package kernel

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestARestoredConnectionStaysHoweverLateTheKernelForgets(t *testing.T) {
	behind(t, "forward priority 0")
	shell(t, `nft 'table ip n { chain p { type nat hook postrouting priority srcnat; masquerade; }; }'`)
	own, guest := netip.MustParseAddr("100.64.0.1"), netip.MustParseAddr("172.17.0.1")
	peer := netip.MustParseAddrPort("100.64.0.2:80")
	const recorded, unrecorded = 4000, 4001
	for _, port := range []uint16{recorded, unrecorded} {
		socket, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		defer unix.Close(socket)
		_ = unix.Bind(socket, &unix.SockaddrInet4{Addr: guest.As4(), Port: int(port)}) // a failure shows below
		_ = unix.Connect(socket, &unix.SockaddrInet4{Addr: peer.Addr().As4(), Port: int(peer.Port())})
	}
	var h flowRecord
	h.flows.load("")
	defer h.close()
	translated := func(port uint16) bool {
		return h.tracker.origin(originOf(netip.AddrPortFrom(own, port), peer)) == originOf(netip.AddrPortFrom(guest, port), peer)
	}
	if !translated(recorded) || !translated(unrecorded) {
		t.Fatal("the kernel has not masqueraded the connections")
	}
	h.flows.put(flow{recorded, peer}, known|open).origin = originOf(netip.AddrPortFrom(guest, recorded), peer)

	h.masqueradeAgain(own)
	shell(t, "ip link set mesh0 down")
	for began := time.Now(); translated(unrecorded); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the kernel has forgotten nothing")
		}
	}
	time.Sleep(200 * time.Millisecond) // for the rest of its sweep
	if !translated(recorded) {
		t.Error("the kernel has forgotten the restored connection")
	}
}
