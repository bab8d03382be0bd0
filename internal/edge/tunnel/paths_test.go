package tunnel

import (
	"net/netip"
	"testing"

	"meshlock/internal/protocol/circuit/lane"
)

func FuzzOnlyAPathsRelayAndTagReachWireGuard(f *testing.F) {
	relay, other := netip.MustParseAddrPort("192.0.2.1:7413"), netip.MustParseAddrPort("192.0.2.2:7413")
	f.Add(append([]byte{4, 7, 0, 0}, make([]byte, 28)...), true)
	f.Add(append([]byte{4, 7, 0, 0}, make([]byte, 28)...), false)
	f.Add(append([]byte{0xf1, 7}, make([]byte, 34)...), true)
	f.Fuzz(func(t *testing.T, datagram []byte, fromRelay bool) {
		var tunnel Tunnel
		tunnel.SetPaths(lane.StandIn(3), []lane.Path{{To: relay, Tag: 7}})
		from, wanted := other, fromRelay && lane.TagOf(datagram) == 7 && lane.IsWireGuard(datagram)
		if fromRelay {
			from = relay
		}
		bare := lane.TagOf(datagram) == 0
		size, sender := tunnel.paths.identify(datagram, &endpoint{to: from})
		if bare && size == len(datagram) && addressOf(sender) == from {
			return // it is direct traffic, and has not been touched
		}
		if passed := size > 0; bare || passed != wanted || passed && (addressOf(sender) != lane.StandIn(3) || lane.TagOf(datagram) != 0) {
			t.Errorf("%x from %v came out as %d bytes from %v", datagram, from, size, addressOf(sender))
		}
	})
}
