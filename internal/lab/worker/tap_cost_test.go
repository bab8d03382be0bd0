package worker

import (
	"net/netip"
	"testing"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/record"
	"meshlock/internal/protocol/circuit/lane"
)

// tapOfServer returns what taps a response through a relay, at a machine with so many relayed peers.
func tapOfServer(t testing.TB, peers int) (respond func()) {
	tap, err := newTappedTunnel(tunnel.Config{Network: sockets.OS{}, Listen: netip.MustParseAddrPort("127.0.0.1:0")}, func() record.Time { return 1 }, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tap.Close() })
	relay, tag, key := netip.MustParseAddrPort("127.0.0.1:9"), lane.Tag(0), trust.NodeKey{}
	for i := range peers {
		tag, key = lane.Tag(i+1), trust.NodeKey{1, byte(i), byte(i >> 8)}
		tap.notePeerKey(tunnel.Peer{Key: key, Endpoint: lane.StandIn(uint64(i))})
		tap.SetPaths(lane.StandIn(uint64(i)), []lane.Path{{To: relay, Tag: tag}})
	}
	var macs device.CookieGenerator
	response := make([]byte, device.MessageResponseSize)
	response[0] = device.MessageResponseType
	macs.Init(device.NoisePublicKey(key))
	macs.AddMacs(response)
	tag.Mark(response)
	return func() {
		if tap.sent(response, relay); tap.sessions[0].value.peer != key {
			t.Fatal("the tap has not found the peer's key")
		}
	}
}

// Each key that is tried allocates, so this counts them.
func TestTappingAHandshakeCostsABusyServerNoMoreThanAnyMachine(t *testing.T) {
	few, many := testing.AllocsPerRun(50, tapOfServer(t, 1)), testing.AllocsPerRun(50, tapOfServer(t, 2000))
	if many > few+100 {
		t.Errorf("it allocates %v times with one peer, and %v times with 2,000", few, many)
	}
}

func BenchmarkTapAtABusyServer(b *testing.B) {
	for respond := tapOfServer(b, 15000); b.Loop(); {
		respond()
	}
}
