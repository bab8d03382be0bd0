package agent_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/sim"
)

func TestAPairLeavesItsCircuitWhenUDPReturns(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{6 * time.Second, 3 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			w := newWAN(t, 21, 2)
			a, b := w.leaf("leeds", "public"), w.leaf("york", "public")
			w.flows(a, b, time.Second, "direct")
			w.passes = func(from *site, _ netip.AddrPort, _ []byte) bool { return from != a }
			w.stream(a, b, outage)
			if path := a.pathTo(b); path != "on a link" {
				t.Fatalf("without UDP the path is %s", path)
			}
			w.passes = nil
			if gap := w.stream(a, b, 20*time.Second); gap > 3*roundTrip {
				t.Errorf("no reply for %v", gap)
			}
			w.flows(a, b, 2*roundTrip, "direct")
		})
	}
}

func TestASiteThatDropsOnlyWireGuardFallsBackOnTLS(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"public", "easy", "random"} {
		for _, calls := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, the site calls: %v", kind, calls), func(t *testing.T) {
				w := newWAN(t, 22, 2)
				router := netip.AddrFrom4([4]byte{192, 0, 2, 200})
				hotel, other := w.depot("hotel", 3, sim.NewNAT(router))[2], w.leaf("york", kind)
				w.passes = func(from *site, to netip.AddrPort, d []byte) bool {
					return !lane.IsWireGuard(d) || from != hotel && to.Addr() != router
				}
				from, to := other, hotel
				if calls {
					from, to = hotel, other
				}
				if gap := w.stream(from, to, 15*time.Second); gap > 7*time.Second {
					t.Fatalf("no reply for %v", gap)
				}
				if gap := w.stream(from, to, time.Minute); gap > 3*roundTrip || hotel.pathTo(other) != "on a link" {
					t.Errorf("later there was no reply for %v, and the path is %s", gap, hotel.pathTo(other))
				}
			})
		}
	}
}

func TestALateConfirmLeavesANewerSessionAlone(t *testing.T) {
	t.Parallel()
	for kind, path := range map[string]string{"public": "direct", "random": "relayed"} {
		t.Run(kind, func(t *testing.T) {
			w := newWAN(t, 23, 1)
			a, b := w.leaf("leeds", kind), w.leaf("york", kind)
			var deliver []func()
			w.passes = func(from *site, to netip.AddrPort, d []byte) bool {
				switch {
				case lane.TypeOf(d) != lane.Confirm, from == a && path == "relayed":
					return true
				case from == a:
					deliver = append(deliver, func() { a.socket.Send(to, d) })
				default:
					deliver = append(deliver, func() { from.relaying.Send(to, d) })
				}
				return false
			}
			a.sendPacket(b)
			w.await(time.Second, "a Confirm", func() bool { return len(deliver) > 0 })
			a.m.node.Restart()
			w.passes = nil
			w.world.Run(3 * time.Second)
			w.flows(b, a, time.Second, path)
			deliver[0]()
			w.flows(b, a, 3*roundTrip, path)
			if b.resets != 1 {
				t.Errorf("the callee began %d sessions", b.resets)
			}
		})
	}
}

func TestDatagramsThatOnlyComeInDoNotUseUpTheTimeForAsking(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"a Call after a start", "a Call during a freeze", "a Confirm during a freeze"} {
		t.Run(how, func(t *testing.T) {
			w := newWAN(t, 24, 0)
			good, server, laptop := w.leaf("leeds", "public"), w.depot("york", 1, nil)[0], w.depot("roaming", 1, nil)[0]
			if how == "a Confirm during a freeze" {
				good.sendPacket(server)
				w.world.Run(roundTrip)
			}
			server.m.node.Pause()
			if how == "a Call during a freeze" {
				good.sendPacket(server)
			}
			w.world.Run(roundTrip)
			w.world.Isolate(laptop.m.node)
			w.world.Isolate(server.m.node)
			w.commit(w.net.Revoke(0, laptop.m.keys))
			w.world.Run(12 * time.Second)
			server.m.node.Resume()
			if how == "a Call after a start" {
				server.m.node.Restart()
				w.world.Heal()
				w.world.Isolate(laptop.m.node)
				w.world.Cut(server.m.node, w.replica)
				for _, m := range w.machines {
					w.world.Cut(server.m.node, m.node)
				}
				good.sendPacket(server)
			}
			w.world.Run(4 * time.Second)
			w.world.Heal()
			w.world.Isolate(server.m.node, laptop.m.node)
			w.stream(laptop, server, time.Second)
			if server.got > 0 {
				t.Errorf("the server took %d packets from a revoked machine, and has had no time to ask anyone", server.got)
			}
		})
	}
}
