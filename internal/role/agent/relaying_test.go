package agent_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// nameAt names one relay, at an IP address that need not be its own.
func (w *wan) nameAt(relay *site, ip netip.Addr) {
	w.relays = []*site{relay}
	w.commit(w.net.Set(func(s *trust.Settings) {
		addresses := []netip.AddrPort{netip.AddrPortFrom(ip, relayPort), netip.AddrPortFrom(ip, relay.m.node.Address().Port())}
		s.Relays = []trust.Relay{{Machine: relay.credential().Target(), Addresses: addresses}}
	}))
	w.world.Run(10 * time.Second)
}

func TestARelayIsFoundAtItsRosterAddress(t *testing.T) {
	w := newWAN(t, 50, 1)
	a, b, mute := w.leaf("leeds", "random"), w.leaf("york", "random"), w.leaf("hull", "no UDP")
	w.nameAt(w.relays[0], netip.MustParseAddr("198.51.100.1"))
	w.flows(a, b, time.Second, "relayed")
	if gap := w.stream(mute, b, 5*time.Second); gap > 3*time.Second {
		t.Errorf("on links there was no reply for %v", gap)
	}
}

func TestARelayThatCannotReachItsPublicAddressUsesItself(t *testing.T) {
	w := newWAN(t, 51, 1)
	hub, a := w.relays[0], w.leaf("leeds", "random")
	local := netip.MustParseAddr("192.168.2.10")
	hub.m.config.Local = local
	hub.m.node.Restart()
	w.world.Run(10 * time.Second)
	requests := 0
	w.passes = func(from *site, to netip.AddrPort, d []byte) bool {
		if from == hub && to == netip.AddrPortFrom(local, relayPort) && lane.TypeOf(d) == lane.Request {
			requests++
		}
		return true
	}
	w.stream(hub, a, time.Second)
	if requests == 0 {
		t.Error("the relay called only through its public address")
	}
}

func TestNoDatagramOfAContactGoesIntoTheTunnel(t *testing.T) {
	w := newWAN(t, 52, 1)
	a, b := w.leaf("leeds", "random"), w.leaf("york", "random")
	for _, s := range []*site{a, b} {
		s.m.config.OnMesh = trust.MeshPrefix.Contains
		s.m.node.Restart()
	}
	w.nameAt(w.relays[0], w.relays[0].address)
	w.passes = func(from *site, to netip.AddrPort, _ []byte) bool {
		if trust.MeshPrefix.Contains(to.Addr()) {
			t.Errorf("%s sent to %s", from.m.node, to)
		}
		return true
	}
	w.flows(a, b, time.Second, "relayed")
}

func TestABeatenCopyLeavesRingsToTheHolder(t *testing.T) {
	w := newWAN(t, 53, 1)
	caller, holder := w.leaf("leeds", "random"), w.leaf("york", "random")
	twin := &site{m: w.add(holder.m.disk.Clone(), netip.AddrPort{}), wan: w, nat: holder.nat}
	twin.m.keys, twin.m.config.Tunnel = holder.m.keys, twin
	twin.m.node.Hide(holder.nat)
	w.rotate(holder.m)
	twin.m.node.Restart()
	beaten := func(s *site) bool { return errors.Is(s.m.Status().NoTraffic, agent.ErrCloned) }
	w.await(time.Minute, "a copy that gives up", func() bool { return beaten(holder) || beaten(twin) })
	if beaten(holder) {
		holder, twin = twin, holder
	}
	holder.m.node.Distance = oneWay // so the copy hears each ring first
	w.world.Run(15 * time.Second)
	w.passes = func(from *site, _ netip.AddrPort, _ []byte) bool {
		if from == twin {
			t.Error("the beaten copy answers")
		}
		return true
	}
	if err := w.reach(caller.m, holder.address); err != nil {
		t.Error(err)
	}
}

func TestARelayKeepsThePathOfAMachineThatIsVouchedForAgain(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"random", "no UDP"} {
		t.Run(kind, func(t *testing.T) {
			w := newWAN(t, 54, 1)
			a, b := w.leaf("leeds", "random"), w.leaf("york", kind)
			w.stream(a, b, 10*time.Second)
			var kept []trust.Revouch
			for _, m := range w.machines[5:] {
				kept = append(kept, w.net.Revouch(1, m.keys))
			}
			w.commit(w.net.Remove(0, 1, b.credential().Vouched-1, true, kept...))
			if gap := w.stream(a, b, 10*time.Second); gap > 3*roundTrip {
				t.Errorf("no reply for %v", gap)
			}
		})
	}
}

func TestARefusalIsNamedThroughARelayToo(t *testing.T) {
	w := newWAN(t, 55, 2)
	caller, york := w.leaf("leeds", "random"), w.hidden("york", 3)
	denied, cut := york[2], w.depot("york", 1, york[0].nat)[0]
	w.commit(w.net.Remove(0, 1, cut.credential().Vouched-1, true))
	w.world.Run(5 * time.Second)
	must(w.relays[0].m.Deny(w.denialOf(1, denied.m)))
	w.world.Run(time.Second)
	for _, c := range []struct {
		from, to *site
		want     error
	}{{caller, denied, trust.ErrDenied}, {caller, cut, trust.ErrVouchCutOff}, {cut, caller, trust.ErrVouchCutOff}} {
		if err := w.reach(c.from.m, c.to.address); !errors.Is(err, c.want) {
			t.Errorf("%s to %s: %v, and not: %v", c.from.m.node, c.to.m.node, err, c.want)
		}
	}
}

func TestACallThatWaitsAtARelayOutlivesASecondRotation(t *testing.T) {
	w := newWAN(t, 56, 1)
	a, b := w.hidden("leeds", 1)[0], w.leaf("york", "no UDP")
	old, calls := *a.credential(), 0
	w.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if call, is := m.(*wire.Call); is && calls == 0 {
			call.Credential = old // as if the relay had skipped the head that holds the key in the call
			calls++
			w.hellos++
		}
		return true
	}
	w.spoilCallsUntilALink()
	w.rotate(a.m)
	w.world.Run(5 * time.Second) // a key that is this old holds up no rotation
	a.sendPacket(b)
	w.await(3*time.Second, "a call at the relay", func() bool { return calls > 0 })
	w.rotate(a.m)
	if gap := w.stream(a, b, 8*time.Second); gap > 2*time.Second {
		t.Errorf("no reply for %v", gap)
	}
}

func TestJunkCostsARelayABoundedNumberOfKeyExchanges(t *testing.T) {
	w := newWAN(t, 57, 1)
	relay, a, b := w.relays[0], w.leaf("leeds", "random"), w.leaf("york", "random")
	socket, _ := w.outsider()
	party := &greeting.Party{Network: w.net.ID, Identity: a.m.keys.Identity, Verifier: new(trust.Verifier), Entropy: w.net.Entropy}
	call := party.Call(greeting.Caller{Slot: a.credential().Slot, Fingerprint: a.credential().Fingerprint()}, b.credential().Fingerprint())
	request := party.SealRequest(&greeting.Request{Credential: *a.credential(), Callee: b.credential().Slot, Datagram: call.Call}, relay.m.node.Key)
	to := netip.AddrPortFrom(relay.m.node.Address().Addr(), relayPort)
	for sent := range 501 {
		if sent == 1 { // of the requests that wait, the oldest is opened last
			socket.Send(to, request)
		}
		socket.Send(to, slices.Concat(request[:len(request)-1], []byte{^request[len(request)-1]}))
	}
	w.world.Run(time.Second)
	if relay.m.Relaying().Calls > 0 {
		t.Error("the relay still opened a request behind 500 false ones")
	}
	w.flows(a, b, 8*roundTrip, "relayed")
}

func TestARelayThatWaitsForTheSignersCarriesCallsButNoTrafficOfItsOwn(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"read-only", "journal lost"} {
		t.Run(loss, func(t *testing.T) {
			w := newWAN(t, 58, 1)
			hub, a, b, mute, out := w.relays[0].m, w.leaf("leeds", "random"), w.leaf("york", "random"), w.leaf("hull", "no UDP"), w.leaf("bath", "random")
			w.world.Isolate(out.m.node)
			w.commit(w.net.Revoke(0, out.m.keys))
			w.awaitHead(hub, a.m, b.m, mute.m)
			w.replica.PowerOff()
			hub.flush()
			hub.node.Crash()
			losses[loss](hub)
			hub.reported, hub.config.Volatile = 0, disktest.NewMemory()
			hub.node.Restart()
			w.world.Run(10 * time.Second)
			w.world.Heal()
			if w.stream(out, a, 3*time.Second); hub.Relaying().Calls > 0 {
				t.Error("the relay served a machine that it knows to be revoked")
			}
			for _, caller := range []*site{a, mute} {
				if gap := w.stream(caller, b, 5*time.Second); gap > 3*time.Second {
					t.Errorf("%s had no reply for %v", caller.m.node, gap)
				}
			}
			if err := w.reach(hub, a.address); err == nil || !hub.waitsForSigners() {
				t.Errorf("the relay's own call: %v, with status %+v", err, hub.Status())
			}
		})
	}
}

func TestARelayThatHasLostItsHeadsListensAtItsPorts(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 58, 1)
	hub := w.relays[0]
	w.world.Isolate(hub.m.node)
	hub.m.flush()
	hub.m.node.Crash()
	losses["heads and height lost"](hub.m)
	hub.m.reported, hub.m.config.Volatile, hub.listening = 0, disktest.NewMemory(), nil
	hub.m.node.Restart()
	expect := func(when string, listening, relaying bool) {
		t.Helper()
		w.world.Run(time.Minute)
		if (len(hub.listening) > 0) != listening || hub.m.Relaying().Relaying != relaying {
			t.Fatalf("%s it listens at %v, with %+v", when, hub.listening, hub.m.Relaying())
		}
	}
	expect("without a head", true, false)
	w.world.Heal()
	expect("with a head", true, true)
	w.name()
	expect("after its removal", false, false)
}

func TestARelayThatHasLostItsLastHeadsListensAtItsNewPort(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 59, 1)
	hub, before := w.relays[0], w.net.State
	w.commit(w.net.Set(func(s *trust.Settings) {
		s.Relays = []trust.Relay{{Machine: hub.credential().Target(), Addresses: []netip.AddrPort{netip.AddrPortFrom(hub.m.node.Address().Addr(), 443)}}}
	}))
	w.awaitHead(hub.m)
	w.world.Isolate(hub.m.node)
	for range 2 { // the first start must not overwrite the stored ports
		hub.m.flush()
		hub.m.node.Crash()
		losses["heads and height lost"](hub.m)
		must(agent.ProvisionHead(hub.m.disk, before))
		hub.m.reported, hub.m.config.Volatile, hub.listening = 0, disktest.NewMemory(), nil
		hub.m.node.Restart()
		w.world.Run(5 * time.Second)
		if !slices.Contains(hub.listening, 443) || !slices.Contains(hub.listening, relayPort) {
			t.Fatalf("at the old head it listens at %v", hub.listening)
		}
	}
	w.world.Heal()
	w.await(time.Minute, "the old ports to close", func() bool { return slices.Equal(hub.listening, []uint16{443}) })
}
