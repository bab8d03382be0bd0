package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/wire"
)

// The stranger has overheard a relayed pair's contact, and has a denial that no signer signed. It sends the fuzzer's bytes,
// and each of those datagrams with the bytes laid over it, to every UDP port of a relay and of a public machine.
func FuzzAStrangersDatagramsChangeNothing(f *testing.F) {
	f.Add([]byte{}, uint16(0), uint16(0))
	f.Add([]byte{byte(lane.Confirm)}, uint16(0), uint16(1))
	f.Add([]byte{byte(wire.FromParent)}, uint16(4), uint16(0))
	f.Add(make([]byte, 300), uint16(12), uint16(40))
	f.Fuzz(func(t *testing.T, data []byte, at, cut uint16) {
		w := newWAN(t, 1, 1)
		a, b, public := w.leaf("leeds", "random"), w.leaf("york", "random"), w.depot("centre", 1, nil)[0]
		forged := trust.NewDenial(w.net.ID, 0, trust.NewKey([32]byte{1}), a.credential().Target(), 1)
		overheard := append(broadcast.Datagrams(w.net.ID, wire.FromSigner, []*trust.Denial{forged}), nil)
		w.passes = func(_ *site, _ netip.AddrPort, datagram []byte) bool {
			overheard = append(overheard, slices.Clone(datagram))
			return true
		}
		w.flows(a, b, 8*roundTrip, "relayed")
		w.flows(a, public, 8*roundTrip, "direct")
		w.passes = nil
		state := func() string {
			return fmt.Sprint(a.peers, b.peers, public.peers, w.relays[0].peers, a.resets, b.resets, public.resets)
		}
		before := state()

		stranger, got := w.outsider()
		for _, datagram := range overheard {
			start := min(int(at), len(datagram))
			datagram = slices.Concat(datagram[:start], data, datagram[min(start+len(data), len(datagram)):])
			datagram = datagram[:len(datagram)-int(cut)%(len(datagram)+1)]
			for _, to := range udpPorts(w.relays[0], public, datagram) {
				*got = nil
				stranger.Send(to, datagram)
				w.world.Run(roundTrip + time.Millisecond)
				if answer := slices.Concat(*got...); len(answer) > len(datagram) || slices.ContainsFunc(*got, lane.IsWireGuard) {
					t.Fatalf("%v answered %x with %x", to, datagram, answer)
				}
			}
		}
		if after := state(); after != before {
			t.Fatalf("the peers went from %s to %s", before, after)
		}
		w.flows(a, b, 3*roundTrip, "relayed")
		w.flows(a, public, 3*roundTrip, "direct")
	})
}

// udpPorts lists where a datagram reaches an agent. The real tunnel and forwarder keep the other kinds from it, and have fuzzers of their own.
func udpPorts(relay, public *site, datagram []byte) []netip.AddrPort {
	ports := []netip.AddrPort{relay.m.node.Address(), public.m.node.Address()}
	if lane.TypeOf(datagram) != 0 {
		ports = append(ports, netip.AddrPortFrom(ports[1].Addr(), public.Port()))
	}
	if lane.TypeOf(datagram) != 0 || lane.IsKnock(datagram) {
		ports = append(ports, netip.AddrPortFrom(ports[0].Addr(), relayPort))
	}
	return ports
}
