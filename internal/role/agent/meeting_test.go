package agent_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

const roundTrip = 2 * oneWay

func TestColdPairsMeetInDatagramsWithTheCoordinatorDead(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		caller, callee, path string
		// legs counts the trips of a datagram until both gates have passed. The callee is a door, so it is rung on its own link.
		legs time.Duration
	}{
		{"public", "public", "direct", 3}, {"random", "public", "direct", 3}, {"public", "random", "direct", 4},
		{"easy", "easy", "direct", 5}, {"easy", "random", "relayed", 6}, {"random", "random", "relayed", 6},
	} {
		t.Run(c.caller+" to "+c.callee, func(t *testing.T) {
			w := newWAN(t, 1, 2)
			a, b := w.leaf("leeds", c.caller), w.leaf("york", c.callee)
			w.replica.Crash()
			began := w.world.Elapsed()
			w.flows(a, b, 8*roundTrip, c.path)
			if took := b.added - began; took != c.legs*oneWay {
				t.Errorf("the contact took %v", took)
			}
			if c.callee != "public" { // the NATs keep the path while it is idle
				w.world.Run(100 * time.Second)
			}
			w.flows(b, a, 3*roundTrip, c.path)
			if w.hellos+w.compares > 0 || a.resets+b.resets != 2 {
				t.Errorf("it took %d greetings on links, %d comparisons and %d sessions", w.hellos, w.compares, a.resets+b.resets)
			}
			a.m.node.Restart()
			b.m.node.Restart()
			w.flows(a, b, 5*time.Second, c.path)
		})
	}
}

// Each takes one leg more than a call to a door: the step from the door to the callee.
func TestAColdCallToAMachineThatIsNoDoor(t *testing.T) {
	t.Parallel()
	for caller, c := range map[string]struct {
		path string
		legs time.Duration
	}{"public": {"direct", 5}, "random": {"relayed", 7}} {
		w := newWAN(t, 1, 2)
		nat := sim.NewNAT(netip.MustParseAddr("192.0.2.99"))
		nat.RandomPorts = true
		a, b := w.leaf("leeds", caller), w.depot("york", 12, nat)[11]
		w.replica.Crash()
		began := w.world.Elapsed()
		w.flows(a, b, 8*roundTrip, c.path)
		if took := b.added - began; took != c.legs*oneWay {
			t.Errorf("the contact from %s took %v", caller, took)
		}
	}
}

// An Answer is larger than a Call without its padding, so only a ring may bring one.
func TestACallWithoutItsPaddingDrawsNoAnswer(t *testing.T) {
	w := newWAN(t, 1, 0)
	a, b := w.leaf("leeds", "public"), w.leaf("york", "public")
	stranger, got := w.outsider()
	var call []byte
	var callee netip.AddrPort
	w.passes = func(from *site, to netip.AddrPort, datagram []byte) bool {
		if lane.TypeOf(datagram) == lane.Call {
			call, callee = slices.Clone(datagram), to
		}
		return from != a
	}
	w.stream(a, b, roundTrip)
	for i, datagram := range [][]byte{greeting.Unpadded(call), call} {
		stranger.Send(callee, datagram)
		if w.world.Run(2 * roundTrip); len(*got) != i {
			t.Fatalf("a Call of %d bytes drew %d answers", len(datagram), len(*got))
		}
	}
}

func TestAnEndWithoutUDPIsReachedOnLinks(t *testing.T) {
	w := newWAN(t, 2, 1)
	mute, easy, public := w.leaf("leeds", "no UDP"), w.leaf("york", "easy"), w.leaf("centre", "public")
	for _, pair := range [][2]*site{{mute, public}, {easy, mute}} {
		if gap := w.stream(pair[0], pair[1], 10*time.Second); gap > 1500*time.Millisecond || pair[0].pathTo(pair[1]) == "direct" {
			t.Errorf("no reply for %v, and the path is %s", gap, pair[0].pathTo(pair[1]))
		}
	}
}

func TestCallsThatCrossAtAnyMomentLeaveOnePath(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][3]string{{"public", "public", "direct"}, {"easy", "public", "direct"}, {"public", "easy", "direct"}, {"easy", "easy", "direct"}, {"random", "easy", "relayed"}} {
		t.Run(fmt.Sprint(kinds), func(t *testing.T) {
			w := newWAN(t, 3, 3)
			a, b := w.leaf("leeds", kinds[0]), w.leaf("york", kinds[1])
			w.world.Network.Jitter = oneWay / 2
			for lag := time.Duration(0); lag < 5*roundTrip; lag += oneWay / 5 {
				a.sendPacket(b)
				w.world.Run(lag)
				b.sendPacket(a)
				w.world.Run(time.Second)
				w.flows(a, b, 4*roundTrip, kinds[2])
				a.events.Idle(b.address)
				b.events.Idle(a.address)
				w.world.Run(time.Second)
				a, b = b, a
			}
			if w.hellos > 0 {
				t.Errorf("%d greetings went on links", w.hellos)
			}
		})
	}
}

func TestAnyOneLostDatagramCostsNoPairItsDirectPath(t *testing.T) {
	w := newWAN(t, 4, 2)
	a, b := w.leaf("leeds", "easy"), w.leaf("york", "easy")
	for lost := range 16 {
		sent := 0
		w.passes = func(_ *site, _ netip.AddrPort, datagram []byte) bool {
			if lane.TypeOf(datagram) == 0 {
				return true
			}
			sent++
			return sent != lost+1
		}
		w.flows(a, b, time.Second, "direct")
		a.events.Idle(b.address)
		b.events.Idle(a.address)
		w.world.Run(time.Minute)
	}
	if circuits := w.relays[0].m.Relaying().Circuits + w.relays[1].m.Relaying().Circuits; circuits > 0 {
		t.Errorf("the relays keep %d circuits that nobody uses", circuits)
	}
}

func TestAStreamOutlivesItsPath(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind, before, after string
		fault               func(w *wan, a, b *site)
	}{
		"the relay dies":    {"random", "relayed", "relayed", func(w *wan, a, b *site) { w.firstRelay(a, b).m.node.PowerOff() }},
		"the relay freezes": {"random", "relayed", "relayed", func(w *wan, a, b *site) { w.firstRelay(a, b).m.node.Pause() }},
		"the relay swallows traffic": {"random", "relayed", "relayed", func(w *wan, a, b *site) {
			w.passes = func(from *site, _ netip.AddrPort, d []byte) bool {
				return from != w.firstRelay(a, b) || !lane.IsWireGuard(d)
			}
		}},
		"the relay is removed": {"random", "relayed", "relayed", func(w *wan, a, b *site) {
			w.name(slices.DeleteFunc(slices.Clone(w.relays), func(r *site) bool { return r == w.firstRelay(a, b) })...)
		}},
		"the callee restarts":   {"random", "relayed", "relayed", func(_ *wan, _, b *site) { b.m.node.Restart() }},
		"a NAT forgets a relay": {"random", "relayed", "relayed", func(_ *wan, a, _ *site) { a.nat.Forget() }},
		"a NAT forgets a peer":  {"easy", "direct", "direct", func(_ *wan, _, b *site) { b.nat.Forget() }},
		"a carrier's NAT takes over": {"easy", "direct", "relayed", func(_ *wan, _, b *site) {
			b.nat.RandomPorts = true
			b.nat.Forget()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 5, 2)
			a, b := w.leaf("leeds", c.kind), w.leaf("york", c.kind)
			w.flows(a, b, time.Second, c.before)
			c.fault(w, a, b)
			w.flows(a, b, 3*time.Second, c.after)
		})
	}
}

func TestAPairStaysRelayedWhileItsDirectPathIsBlockedOneWay(t *testing.T) {
	t.Parallel()
	for blocked := range 2 {
		t.Run(fmt.Sprint(blocked), func(t *testing.T) {
			w := newWAN(t, 6, 1)
			a, b := w.leaf("leeds", "easy"), w.leaf("york", "easy")
			w.passes = func(from *site, to netip.AddrPort, _ []byte) bool {
				return from != []*site{a, b}[blocked] || to.Port() == relayPort
			}
			w.flows(a, b, time.Second, "relayed")
			gap := w.stream(a, b, 2*time.Minute)
			w.passes = nil
			gap = max(gap, w.stream(a, b, 20*time.Second))
			w.flows(a, b, 2*roundTrip, "direct")
			if gap > 3*roundTrip || a.resets+b.resets != 2 {
				t.Errorf("no reply for %v, and %d sessions", gap, a.resets+b.resets)
			}
		})
	}
}

func TestADirectPathThatPassesOnlyProbesIsTriedLessAndLess(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"easy", "public"} {
		t.Run(kind, func(t *testing.T) {
			w := newWAN(t, 7, 1)
			a, b := w.leaf("leeds", "easy"), w.leaf("york", kind)
			w.passes = func(from *site, to netip.AddrPort, d []byte) bool {
				return from != a || to.Port() == relayPort || !lane.IsWireGuard(d)
			}
			w.flows(a, b, 4*time.Second, "relayed")
			if gap := w.stream(a, b, 5*time.Minute); gap > 3*time.Second || a.resets > 7 {
				t.Errorf("no reply for %v, and %d sessions", gap, a.resets)
			}
		})
	}
}

func TestARotationKeepsAHiddenPairDirect(t *testing.T) {
	w := newWAN(t, 9, 1)
	a, b := w.leaf("leeds", "easy"), w.leaf("york", "easy")
	for _, s := range []*site{a, b, w.relays[0]} {
		w.flows(a, b, time.Second, "direct")
		w.rotate(s.m)
		w.flows(a, b, 3*time.Second, "direct")
	}
}

// outsider returns a socket on a new host, and what comes to that.
func (w *wan) outsider() (*sim.Socket, *[][]byte) {
	var got [][]byte
	host := w.world.Add(fmt.Sprint("outsider-", w.spares), w.spareAddress(), trust.PublicKey{1}, func(node.Env) error { return nil })
	return host.OpenSocket(9, func(_ netip.AddrPort, datagram []byte) { got = append(got, datagram) }), &got
}

func TestReplaysNeitherOpenResetNorMoveATunnel(t *testing.T) {
	t.Parallel()
	for kind, path := range map[string]string{"public": "direct", "easy": "direct", "random": "relayed"} {
		t.Run(kind, func(t *testing.T) {
			w := newWAN(t, 10, 1)
			a, b := w.leaf("leeds", kind), w.leaf("york", kind)
			stranger, got := w.outsider()
			var replays []func()
			asked := 0
			w.passes = func(from *site, to netip.AddrPort, datagram []byte) bool {
				if lane.TypeOf(datagram) != 0 {
					replays = append(replays, func() {
						asked += len(datagram)
						stranger.Send(to, datagram)
						from.socket.Send(to, datagram) // as with a forged source
					})
				}
				return true
			}
			w.stream(a, b, time.Second)
			w.passes = nil
			replay := func() {
				for _, f := range slices.Concat(replays, replays) {
					f()
					w.world.Run(oneWay)
				}
			}
			before := fmt.Sprint(a.peers, b.peers)
			for range 2 { // the second time, all have forgotten the handshake
				replay()
				w.flows(a, b, 3*roundTrip, path)
				w.stream(a, b, 100*time.Second)
			}
			if after := fmt.Sprint(a.peers, b.peers); after != before || slices.ContainsFunc(*got, lane.IsWireGuard) || len(slices.Concat(*got...)) > asked {
				t.Errorf("the peers went from %s to %s, or the stranger got traffic or more than it sent", before, after)
			}
			a.events.Idle(b.address)
			b.events.Idle(a.address)
			replay()
			if a.resets+b.resets != 2 {
				t.Errorf("there were %d sessions", a.resets+b.resets)
			}
		})
	}
}

// intrude makes a whole contact by hand, at a machine's own address or through a relay. It reports whether anyone was let in.
func (w *wan) intrude(key trust.PrivateKey, claimed, shown *trust.Credential, callee, relay *site) bool {
	socket, got := w.outsider()
	party := &greeting.Party{Network: w.net.ID, Identity: key, Verifier: new(trust.Verifier), Entropy: w.net.Entropy}
	call, before := party.Call(greeting.Caller{Slot: claimed.Slot, Fingerprint: claimed.Fingerprint()}, callee.credential().Fingerprint()), callee.resets
	to, reply := netip.AddrPortFrom(callee.m.node.Address().Addr(), callee.Port()), new(greeting.Reply)
	if relay == nil {
		socket.Send(callee.m.node.Address(), call.Call)
	} else {
		to = netip.AddrPortFrom(relay.m.node.Address().Addr(), relayPort)
		socket.Send(to, party.SealRequest(&greeting.Request{Credential: *shown, Callee: callee.credential().Slot, Datagram: call.Call}, relay.m.node.Key))
	}
	w.world.Run(time.Second)
	for _, datagram := range *got {
		if reply.Datagram = datagram; lane.TypeOf(datagram) == lane.Reply {
			reply = greeting.OpenReply(datagram, new([32]byte))
		}
		if _, channel := call.ReadAnswer(reply.Datagram); channel != nil {
			confirm := channel.Confirm(&greeting.Greeting{Credential: *shown, Relayed: relay != nil})
			reply.Tag.Mark(confirm)
			socket.Send(to, confirm)
		}
	}
	w.world.Run(time.Second)
	return callee.resets > before
}

func TestTheGateIsAsStrictInDatagrams(t *testing.T) {
	w := newWAN(t, 11, 1)
	public, hidden := w.leaf("centre", "public"), w.leaf("york", "easy")
	others := w.net.Enrol(0, "leeds", 4)
	member, revoked, denied, rotated := w.net.Credential(others[0]), w.net.Credential(others[1]), w.net.Credential(others[2]), w.net.Credential(others[3])
	w.commit(w.net.Revoke(0, others[1]), w.net.Rotate(others[3]))
	w.world.Run(5 * time.Second)
	public.m.deny(w.net.Deny(0, denied.Target()))
	w.world.Run(5 * time.Second)
	thief, forged := trust.NewKey([32]byte{1}), *member
	forged.Identity = thief.Public()
	for callee, relay := range map[*site]*site{public: nil, hidden: w.relays[0]} {
		for name, in := range map[string]bool{
			"another's credential":         w.intrude(thief, member, member, callee, relay),
			"a forged credential":          w.intrude(thief, member, &forged, callee, relay),
			"a revoked machine":            w.intrude(others[1].Identity, revoked, revoked, callee, relay),
			"one that calls as a member":   w.intrude(others[1].Identity, member, revoked, callee, relay),
			"a denied machine":             w.intrude(others[2].Identity, denied, denied, callee, relay),
			"a key from before a rotation": w.intrude(others[3].Identity, w.net.Credential(others[3]), rotated, callee, relay),
		} {
			if in || relay != nil && relay.m.Relaying().Circuits > 0 {
				t.Errorf("%s got a tunnel or a circuit", name)
			}
		}
		if !w.intrude(others[0].Identity, member, member, callee, relay) {
			t.Error("a member does not get in by the same steps")
		}
	}
}

func TestADenialEndsABridgeAtOnceAndALinkSaysWhy(t *testing.T) {
	w := newWAN(t, 12, 1)
	thief, victim, server := w.leaf("leeds", "random"), w.leaf("york", "random"), w.leaf("centre", "public")
	w.flows(thief, victim, time.Second, "relayed")
	w.replica.Crash()
	must(w.relays[0].m.Deny(w.denialOf(0, thief.m)))
	if routes := len(w.relays[0].routes); routes != 0 {
		t.Errorf("the relay keeps %d routes", routes)
	}
	w.world.Run(time.Second)
	if err := w.reach(server.m, thief.address); !errors.Is(err, trust.ErrDenied) && !errors.As(err, new(*wire.Declined)) || len(server.peers)+len(victim.peers) > 0 {
		t.Errorf("a call to the thief ends with %v", err)
	}
}

func TestHeadsThatDifferALittleCostNoLink(t *testing.T) {
	w := newWAN(t, 13, 1)
	a, b := w.leaf("leeds", "easy"), w.leaf("centre", "public")
	for _, late := range []*site{a, b} {
		late.m.node.Distance = 400 * time.Millisecond // of its links only
		w.churn(3)
		w.await(5*time.Second, "a head at one end", func() bool { return a.m.State().Height() != b.m.State().Height() })
		w.flows(a, b, 4*roundTrip, "direct")
		late.m.node.Distance = 0
		a.events.Idle(b.address)
		b.events.Idle(a.address)
		w.world.Run(5 * time.Second)
	}
	if w.hellos+w.compares > 0 {
		t.Errorf("%d greetings and %d comparisons went on links", w.hellos, w.compares)
	}
}

func TestAMachineThatHearsNothingElseLearnsFromItsPeer(t *testing.T) {
	t.Parallel()
	for _, news := range []string{"denial", "head"} {
		for _, calls := range []bool{true, false} {
			for _, cutFor := range []time.Duration{3 * time.Second, time.Minute} {
				t.Run(fmt.Sprintf("a %s after %v, it calls: %v", news, cutFor, calls), func(t *testing.T) {
					learnFromPeer(t, news, cutFor, calls)
				})
			}
		}
	}
}

func learnFromPeer(t *testing.T, news string, cutFor time.Duration, calls bool) {
	w := newWAN(t, 14, 0)
	office, till, gone := w.leaf("centre", "public"), w.depot("leeds", 1, nil)[0], w.depot("york", 1, nil)[0]
	gone.m.node.Crash()
	w.world.Isolate(till.m.node)
	if news == "head" {
		w.commit(w.net.Revoke(0, gone.m.keys))
	} else {
		office.m.deny(w.denialOf(0, gone.m))
	}
	w.world.Run(cutFor)
	// Only the office can be reached now, and only a comparison carries anything.
	count := w.world.Intercept
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		_, introduces := m.(*wire.Introduce)
		return count(from, to, m) && (to != till.m.node || introduces || w.compares > 0)
	}
	w.world.Heal()
	for _, m := range w.machines {
		if m != office.m && m != till.m {
			w.world.Partition([]*sim.Node{till.m.node}, []*sim.Node{m.node, w.replica})
		}
	}
	if calls {
		till.sendPacket(office)
	} else {
		office.sendPacket(till)
	}
	limit := 3 * time.Second
	if cutFor == time.Minute {
		limit = 8 * roundTrip
	}
	w.await(limit, "the news", func() bool {
		return till.m.Blocklist().Len() == office.m.Blocklist().Len() && till.m.State().Height() == w.net.State.Height()
	})
	w.world.Run(5 * time.Second)
	if till.resets+office.resets != 2 || w.hellos > 0 || w.compares != 1 {
		t.Errorf("it took %d sessions, %d greetings on links and %d comparisons", till.resets+office.resets, w.hellos, w.compares)
	}
}
