package kernel

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"meshlock/internal/edge/tunnel/filter"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// behind moves the test to a network of its own, with a mesh interface, a guest and a firewall. It returns what hands the host a peer's packet.
func behind(t *testing.T, firewall string) func(packet []byte) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	if _, err := exec.LookPath("nft"); err != nil || unix.Unshare(unix.CLONE_NEWNET) != nil {
		t.Skip("this needs nft and root")
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	check(err)
	t.Cleanup(func() { unix.Close(device) })
	request, _ := unix.NewIfreq("mesh0")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(device, unix.TUNSETIFF, request))
	check(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	setUp := exec.Command("sh", "-ec", `ip link set lo up; ip link set mesh0 up; ip address add 100.64.0.1/10 dev mesh0
		ip tuntap add guest0 mode tun; ip link set guest0 up; ip address add 172.17.0.1/24 dev guest0; nft -f -`)
	setUp.Stdin = strings.NewReader("table ip other { chain firewall { type filter hook " + firewall + "; }; }")
	if said, err := setUp.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return func(packet []byte) {
		_, err := unix.Write(device, packet) // which returns once the kernel has dealt with it
		check(err)
	}
}

func callTo(address string) []byte {
	return filter.Segment(netip.MustParseAddrPort("100.64.0.2:4000"), netip.AddrPortFrom(netip.MustParseAddr(address), 80), header.TCPFlagSyn, 5, 0)
}

func TestAPeerIsListedAsRefusedOnlyIfTheKernelLetsInNothingOfIts(t *testing.T) {
	call, datagram := callTo("100.64.0.1"), header.IPv4(callTo("100.64.0.1"))
	datagram[9] = uint8(header.UDPProtocolNumber)
	header.UDP(datagram.Payload()).Encode(&header.UDPFields{SrcPort: 4000, DstPort: 53, Length: datagram.PayloadLength()})
	datagram.SetChecksum(0)
	datagram.SetChecksum(^datagram.CalculateChecksum())
	ping := header.IPv4(callTo("100.64.0.1"))
	ping[9] = uint8(header.ICMPv4ProtocolNumber)
	ping.SetChecksum(0)
	ping.SetChecksum(^ping.CalculateChecksum())
	for name, c := range map[string]struct {
		firewall string
		packets  [][]byte
		refused  bool
	}{
		"all is dropped":              {"input priority 0; drop", [][]byte{call, datagram}, true},
		"all is dropped early":        {"prerouting priority -300; drop", [][]byte{call}, true},
		"all is dropped late":         {"input priority 1000; drop", [][]byte{call}, true},
		"the firewall sends a reset":  {"input priority 0; reject with tcp reset", [][]byte{call}, true},
		"the firewall sends an error": {"input priority 0; reject", [][]byte{call}, true},
		"a guest's call is dropped":   {"forward priority 0; drop", [][]byte{callTo("172.17.0.2")}, true},
		"only ICMP gets in":           {"input priority 0; meta l4proto != icmp drop", [][]byte{ping, call}, true},
		"a closed port sends a reset": {"input priority 0; ip saddr != 100.64.0.2 drop", [][]byte{call}, false},
		"only a datagram gets in":     {"input priority 0; meta l4proto tcp drop", [][]byte{datagram, call}, false},
		"only a guest is called":      {"input priority 0; drop", [][]byte{callTo("172.17.0.2"), call}, false},
	} {
		t.Run(name, func(t *testing.T) {
			deliver := behind(t, c.firewall)
			callers := logCallers("mesh0")
			defer callers.close()
			for _, packet := range c.packets {
				deliver(packet)
			}
			if refused, err := callers.refused(); callers == nil || err != nil || (len(refused) == 1) != c.refused {
				t.Errorf("the refused are %v, %v", refused, err)
			}
		})
	}
}

func TestAListOfPeersRefusesJustThoseThatAreNotOnIt(t *testing.T) {
	deliver := behind(t, "input priority 0; ip saddr != { 100.64.0.2, 100.64.0.3 } drop")
	callers := logCallers("mesh0")
	defer callers.close()
	for _, peer := range []string{"100.64.0.9:4000", "100.64.0.2:4000", "100.64.0.4:4000"} {
		deliver(filter.Segment(netip.MustParseAddrPort(peer), netip.MustParseAddrPort("100.64.0.1:80"), header.TCPFlagSyn, 5, 0))
	}
	wantRefused := func() {
		t.Helper()
		if refused, err := callers.refused(); err != nil || fmt.Sprint(refused) != "[100.64.0.4 100.64.0.9]" {
			t.Errorf("the refused are %v, %v", refused, err)
		}
	}
	wantRefused()
	if said, err := exec.Command("sh", "-c", "{ echo flush ruleset; nft list ruleset; } | nft -f -").CombinedOutput(); err != nil {
		t.Errorf("a firewall that was saved meanwhile does not load: %v: %s", err, said)
	}
	wantRefused()
}
