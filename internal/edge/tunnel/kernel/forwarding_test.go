package kernel

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestAGuestsConnectionCountsHoweverTheHostForwardsAndWhenHalfClosed(t *testing.T) {
	const byInterface = "cd /proc/sys/net/ipv4; echo 0 >ip_forward; echo 1 >conf/mesh0/forwarding; echo 1 >conf/guest0/forwarding"
	for name, c := range map[string]struct {
		setUp string
		state uint8
	}{"by interface": {byInterface, ctEstablished}, "half closed": {"true", ctCloseWait}} {
		t.Run(name, func(t *testing.T) {
			behind(t, "forward priority 0; ct state established accept")
			shell(t, c.setUp)
			own, peer := netip.MustParseAddr("100.64.0.1"), netip.MustParseAddr("100.64.0.2")
			err := netlink.ConntrackCreate(netlink.ConntrackTable, unix.AF_INET, &netlink.ConntrackFlow{
				FamilyType: unix.AF_INET, TimeOut: 100, ProtoInfo: &netlink.ProtoInfoTCP{State: c.state},
				Forward: netlink.IPTuple{Protocol: unix.IPPROTO_TCP, SrcIP: net.IP{172, 17, 0, 2}, SrcPort: 4000, DstIP: peer.AsSlice(), DstPort: 80},
				Reverse: netlink.IPTuple{Protocol: unix.IPPROTO_TCP, SrcIP: peer.AsSlice(), SrcPort: 80, DstIP: own.AsSlice(), DstPort: 4000},
			})
			if err != nil {
				t.Fatal(err)
			}
			d := &Device{config: config{name: "mesh0"}, address: own}
			if peers := d.Connected(); !slices.Contains(peers, peer) {
				t.Errorf("it has connections with %v", peers)
			}
		})
	}
}
