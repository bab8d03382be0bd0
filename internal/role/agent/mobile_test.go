package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

func (s *site) isMobile() bool { return s.m.Status().Relay.Mobile }

// unplug has a machine take its address from its host, as a real one does.
func (s *site) unplug() *site {
	m := s.m
	m.config.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), m.node.Address().Port())
	m.config.HostHas = func(ip netip.Addr) bool { return ip == m.node.Address().Addr() }
	m.config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr {
		if own := m.node.Address().Addr(); ip == own || ip == netip.IPv4Unspecified() {
			return own
		}
		return netip.Addr{}
	}
	m.flush()
	m.node.Restart()
	return s
}

// moveTo takes a machine to an address behind a NAT. Its links fall silent.
func (s *site) moveTo(nat *sim.NAT, ip netip.Addr) {
	s.wan.spares++
	dead, port := sim.NewNAT(netip.AddrFrom4([4]byte{198, 19, 0, byte(s.wan.spares)})), s.m.node.Address().Port()
	s.m.node.Hide(dead)
	dead.ChangeLine()
	s.m.node.Move(netip.AddrPortFrom(ip, port))
	s.m.node.Hide(nat)
	s.m.NetworkChanged()
}

func (w *wan) carrier() *sim.NAT {
	w.spares++
	nat := sim.NewNAT(netip.AddrFrom4([4]byte{198, 18, 0, byte(w.spares)}))
	nat.RandomPorts = true
	return nat
}

// roam takes it to a carrier's network that it has not been on.
func (s *site) roam() {
	s.moveTo(s.wan.carrier(), netip.AddrFrom4([4]byte{10, byte(s.wan.spares), 0, 2}))
}

// driver returns a mobile machine of one rank, and the rest of its depot.
func (w *wan) driver(rank int) (van *site, york []*site) {
	york = w.hidden("york", 12)
	van = york[rank].unplug()
	w.keepFresh(5 * time.Second)
	van.roam()
	w.await(3*time.Second, "a mobile machine", van.isMobile)
	w.keepFresh(10 * time.Second)
	return van, slices.Delete(york, rank, rank+1)
}

// beat runs a network with a beacon every 10 s.
func (w *wan) beat(lasting time.Duration) {
	for range lasting / (10 * time.Second) {
		w.beacon(w.replica.Env().Now())
		w.world.Run(10 * time.Second)
	}
}

func TestAMachineIsMobileWhileItIsAwayAndHoldsNoOffice(t *testing.T) {
	t.Parallel()
	for _, rank := range []int{0, 3, 11} {
		t.Run(fmt.Sprint(rank), func(t *testing.T) {
			w := newWAN(t, uint64(rank), 4)
			caller := w.leaf("leeds", "easy")
			van, york := w.driver(rank)
			home := van.credential().Address
			w.keepFresh(time.Minute)
			if status := van.m.Status().Relay; status.Door || status.FromReplica || status.Followers > 0 || status.Relays != circuit.PerDepot {
				t.Errorf("its place is %+v", status)
			}
			if doors := doorRanks(york); len(doors) != wire.MaxDoors {
				t.Errorf("the depot's doors are %v", doors)
			}
			w.flows(caller, van, 10*roundTrip, "relayed")
			w.flows(york[9], van, 20*roundTrip, "relayed")
			w.keepFresh(time.Minute)
			van.moveTo(van.nat, home.Addr())
			w.keepFresh(40 * time.Second)
			if status := van.m.Status().Relay; status.Mobile || status.Source == "" || status.Door != (rank < wire.MaxDoors) {
				t.Errorf("back in its depot its place is %+v", status)
			}
			if van.credential().Generation != york[5].credential().Generation {
				t.Error("its trip cost a block")
			}
		})
	}
}

func TestAMobileMachineThatReturnsToAnotherAddressLogsThat(t *testing.T) {
	w := newWAN(t, 1, 2)
	van, _ := w.driver(0)
	van.moveTo(van.nat, netip.MustParseAddr("127.1.0.200"))
	w.await(10*time.Second, "the address in the log", func() bool { return van.credential().Address == van.m.node.Address() })
	if van.isMobile() {
		t.Error("it is still mobile")
	}
}

func TestAnIdleMobileMachineFallsSilentAndCostsTheReplicasNothing(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(*wan, time.Duration){"blocks": (*wan).keepFresh, "beacons": (*wan).beat} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 2, 4)
			van, york := w.driver(4)
			run(w, time.Minute)
			last, silent := w.world.Elapsed(), time.Duration(0)
			w.world.Meter = func(from, to *sim.Node, _ sim.Traffic, _ int) {
				if from != van.m.node && to != van.m.node {
					return
				}
				if from == w.replica || to == w.replica {
					t.Error("it has used the replica")
				}
				if gap := w.world.Elapsed() - last; gap >= 20*time.Second {
					silent += gap
				}
				last = w.world.Elapsed()
			}
			for range 60 {
				before := w.net.State.Height()
				if run(w, 10*time.Second); van.m.Status().Stale || van.m.State().Height()+5 < before {
					t.Fatalf("it is stale, or at %d of %d", van.m.State().Height(), before)
				}
			}
			if silent < 9*time.Minute {
				t.Errorf("long silences took only %v of ten minutes", silent)
			}
			if took := w.timeDenial(w.relays, []*site{van}, york[2]); took > oneWay+10*time.Millisecond {
				t.Errorf("a denial took %v", took)
			}
		})
	}
}

func TestAMobileMachineIsRungOnlyForItself(t *testing.T) {
	w := newWAN(t, 3, 2)
	caller := w.leaf("leeds", "easy")
	van, york := w.driver(0)
	w.strike(york[0])
	w.strike(york[1])
	w.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case wire.Ringer, *wire.SignedRing:
			if to == van.m.node {
				t.Errorf("it was sent a %T", m)
			}
		}
		return true
	}
	w.flows(caller, york[10], 2*time.Second, "direct")
}

func TestARestingMobileMachineGetsUrgentBlocksAndPollsAtOnce(t *testing.T) {
	w := newWAN(t, 4, 2)
	van, york := w.driver(4)
	for range 3 {
		w.keepFresh(10 * time.Second)
		var height uint64
		w.feed.Poll(wire.Poll{Nonce: [16]byte{byte(w.net.State.Height())}, Height: w.net.State.Height()}, func(reports []wire.Report) {
			for _, r := range reports {
				if r.Slot == van.credential().Slot {
					height = r.Height
				}
			}
		})
		w.await(time.Second, "its report", func() bool { return height == w.net.State.Height() })
	}
	w.commit(w.net.Revoke(0, york[0].m.keys))
	w.await(time.Second/2, "the revocation's block", func() bool { return van.m.State().Height() == w.net.State.Height() })
}

func TestAMobileMachineOutlivesItsRelays(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *wan, used []*site){
		"two are off":      func(w *wan, used []*site) { w.strikeAll(used[:2]) },
		"its own are off":  func(w *wan, used []*site) { w.strikeAll(used[:circuit.PerDepot]) },
		"all are off":      func(w *wan, used []*site) { w.strikeAll(used) },
		"two withhold":     func(w *wan, used []*site) { w.withhold(used[:2]) },
		"its own withhold": func(w *wan, used []*site) { w.withhold(used[:circuit.PerDepot]) },
		"all withhold":     func(w *wan, used []*site) { w.withhold(used) },
		"its NAT forgets":  nil,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 5, 0)
			used := w.hubs(circuit.PerDepot+1, "york")
			van, _ := w.driver(4)
			nat := w.carrier()
			van.moveTo(nat, netip.MustParseAddr("10.200.0.2"))
			w.keepFresh(30 * time.Second)
			if fault == nil {
				nat.ChangeLine()
			} else {
				fault(w, used)
			}
			w.world.Meter = func(from, to *sim.Node, kind sim.Traffic, _ int) {
				if from == van.m.node && to == w.replica && kind != sim.Probe && (name == "two withhold" || name == "its own withhold") {
					t.Error("it has dialled the replica, although a relay had the news")
				}
			}
			for range 3 {
				w.commit()
				sealed := w.net.State.Height()
				if w.keepFresh(time.Minute); van.m.State().Height() < sealed {
					t.Fatalf("it is at %d, a minute after block %d", van.m.State().Height(), sealed)
				}
			}
			w.world.Intercept, w.world.Meter = nil, func(_, _ *sim.Node, _ sim.Traffic, _ int) {}
			for _, r := range used {
				r.m.node.Restart()
			}
			w.keepFresh(time.Minute)
			if status := van.m.Status().Relay; !status.Mobile || status.FromReplica || status.Relays != circuit.PerDepot || van.credential().Generation > used[0].credential().Generation {
				t.Errorf("afterwards its place is %+v, or it has rotated", status)
			}
		})
	}
}

func (w *wan) strikeAll(sites []*site) {
	for _, s := range sites {
		w.strike(s)
	}
}

// withhold has some relays get no more heads.
func (w *wan) withhold(relays []*site) {
	w.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Blocks, *wire.Checkpoints, *wire.Manifest, *wire.Front:
			return !slices.Contains(nodesOf(relays...), to)
		}
		return true
	}
}

func TestTrafficGoesOnThroughTenChangesOfNetworkWithNoBlock(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{1, 3} {
		w := newWAN(t, 6, relays)
		server := w.leaf("centre", "public")
		van, _ := w.driver(4)
		w.stream(server, van, 3*time.Second)
		height, dials := w.net.State.Height(), 0
		w.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
			if _, first := m.(*wire.Introduce); first && from == van.m.node {
				dials++
			}
			return true
		}
		for i := range 10 {
			w.beacon(w.replica.Env().Now())
			van.roam()
			if gap := w.stream(server, van, 5*time.Second); gap > time.Second {
				t.Errorf("with %d relays, change %d stopped the traffic for %v", relays, i, gap)
			}
		}
		if w.beat(time.Minute); w.net.State.Height() != height || relays > 1 && dials > 10*relays {
			t.Errorf("%d blocks were sealed, and it made %d links", w.net.State.Height()-height, dials)
		}
	}
}

func TestAMachineOnANewNetworkEnforcesWhatItMissedBeforeAnyPacket(t *testing.T) {
	w := newWAN(t, 7, 2)
	thief := w.leaf("centre", "public")
	van, _ := w.driver(4)
	w.stream(van, thief, 3*time.Second)
	others := []*sim.Node{w.replica}
	for _, m := range w.machines {
		if m != van.m && m != thief.m {
			others = append(others, m.node)
		}
	}
	w.world.Partition(nodesOf(van, thief), others)
	for _, relay := range w.relays {
		relay.m.node.Distance = 100 * time.Millisecond // so that the thief answers first
		must(relay.m.Deny(w.denialOf(0, thief.m)))
	}
	w.world.Run(time.Second)
	van.roam()
	w.world.Heal()
	w.world.Partition(nodesOf(thief), others)
	got := thief.got
	if w.stream(van, thief, 3*time.Second); thief.got > got || van.m.Blocklist().Len() == 0 {
		t.Errorf("%d packets passed, and it has %d denials", thief.got-got, van.m.Blocklist().Len())
	}
}

func TestMachinesThatAreNotAwayAreNeverMobile(t *testing.T) {
	t.Parallel()
	elsewhere := func(third, host int) netip.Addr { return netip.AddrFrom4([4]byte{10, 50, byte(third), byte(host)}) }
	for name, set := range map[string]func(w *wan) []*site{
		"alone at night": func(w *wan) []*site {
			york := w.hidden("york", 4)
			for _, s := range york[:3] {
				s.m.node.PowerOff()
			}
			return []*site{york[3].unplug()}
		},
		"a depot of one that moves": func(w *wan) []*site {
			shop := w.hidden("shop", 1)
			shop[0].unplug().roam()
			return shop
		},
		"a depot whose line changes": func(w *wan) []*site {
			york := w.hidden("york", 12)
			york[0].nat.ChangeLine()
			return york
		},
		"a new address from DHCP": func(w *wan) []*site {
			york := w.hidden("york", 4)
			york[0].unplug().moveTo(york[0].nat, netip.MustParseAddr("127.1.0.201"))
			york[3].unplug().moveTo(york[0].nat, elsewhere(1, 1))
			return york
		},
		"a server whose public address changes": func(w *wan) []*site {
			centre := w.depot("centre", 2, nil)
			centre[1].m.node.PowerOff()
			centre[0].unplug().m.node.Move(netip.AddrPortFrom(elsewhere(2, 1), centre[0].m.node.Address().Port()))
			return centre[:1]
		},
		"a second site": func(w *wan) []*site {
			w.hidden("york", 10)
			return w.hidden("york", 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 8, 2)
			machines := set(w)
			for i := range 600 {
				if w.world.Run(100 * time.Millisecond); i%50 == 0 {
					w.commit()
				}
				if slices.ContainsFunc(machines, (*site).isMobile) {
					t.Fatal("a machine is mobile")
				}
			}
			for _, s := range machines {
				if s.credential().Address != s.m.node.Address() {
					t.Errorf("%s is at %v, and the log says %v", s.m.node.Name, s.m.node.Address(), s.credential().Address)
				}
			}
		})
	}
}

func TestARenumberedDepotFindsItselfAgain(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2, 12} {
		w := newWAN(t, 9, 2)
		york, router := w.hidden("york", size), w.carrier()
		for i, s := range york {
			s.unplug()
			w.world.Run(100 * time.Millisecond)
			s.moveTo(router, netip.AddrFrom4([4]byte{10, 60, 0, byte(10 + i)}))
		}
		w.keepFresh(2 * time.Minute)
		for _, s := range york {
			if s.isMobile() || s.credential().Address != s.m.node.Address() {
				t.Errorf("of %d, %s is mobile, or logged at %v", size, s.m.node.Name, s.credential().Address)
			}
		}
	}
}

// Nobody can tell two handhelds in a hotel from a small branch that has a new router.
func TestTwoMachinesThatFindEachOtherOnANewNetworkSettleThere(t *testing.T) {
	w := newWAN(t, 10, 2)
	york, hotel := w.hidden("york", 6), w.carrier()
	for i, s := range york[4:] {
		s.unplug().moveTo(hotel, netip.AddrFrom4([4]byte{10, 70, 0, byte(10 + i)}))
	}
	if w.keepFresh(2 * time.Minute); york[4].isMobile() || york[5].isMobile() {
		t.Error("they are hidden from each other")
	}
}

func TestALaptopIsMobileAlthoughItCanDialItsPublicDepot(t *testing.T) {
	w := newWAN(t, 11, 2)
	laptop := w.depot("centre", 4, nil)[3].unplug()
	laptop.roam()
	if w.keepFresh(time.Minute); !laptop.isMobile() {
		t.Errorf("its place is %+v", laptop.m.Status().Relay)
	}
}

func TestAMobileMachineKeepsItsLoggedAddressThroughARotation(t *testing.T) {
	w := newWAN(t, 12, 2)
	van, york := w.driver(4)
	home := van.credential().Address
	for range 2 { // the first shows it the address from which it reaches a replica
		w.rotate(van.m)
	}
	if van.credential().Address != home {
		t.Errorf("it is logged at %v", van.credential().Address)
	}
	w.flows(york[9], van, 20*roundTrip, "relayed")
}

func TestARestingMobileMachineHearsOfItsOwnEnd(t *testing.T) {
	w := newWAN(t, 13, 2)
	van, _ := w.driver(4)
	w.keepFresh(30 * time.Second)
	for _, relay := range w.relays { // so that the block is no urgent one
		must(relay.m.Deny(w.net.Revoke(0, van.m.keys).Hold))
	}
	w.commit(w.net.Revoke(0, van.m.keys))
	w.await(2*time.Second, "its departure", func() bool { return van.m.Status().Standing == agent.StandingDeparted })
}

func TestAMobileMachineWithTrafficSoonNoticesThatItsCarrierHasDroppedItsLinks(t *testing.T) {
	for seed := range uint64(3) {
		w := newWAN(t, seed, 2)
		caller := w.leaf("leeds", "random")
		van, york := w.driver(4)
		nat := w.carrier()
		van.moveTo(nat, netip.MustParseAddr("10.200.0.2"))
		w.flows(van, caller, 20*roundTrip, "relayed")
		nat.ChangeLine()
		w.stream(van, caller, 3*time.Second)
		if took := w.timeDenial(w.relays, []*site{van}, york[2]); took > time.Second {
			t.Errorf("a denial took %v", took)
		}
	}
}

func TestAMachineInASubnetOfItsOwnSettlesWhenItsDepotStarts(t *testing.T) {
	w := newWAN(t, 15, 2)
	york := w.hidden("york", 3)
	first := york[0].unplug()
	first.moveTo(first.nat, netip.MustParseAddr("10.50.1.1"))
	w.await(time.Minute, "the address in the log", func() bool { return first.credential().Address == first.m.node.Address() })
	w.keepFresh(10 * time.Second)
	york[1].m.flush()
	york[1].m.node.PowerOff()
	york[2].m.node.PowerOff()
	first.m.node.Restart()
	if w.keepFresh(30 * time.Second); !first.isMobile() {
		t.Fatal("the test needs it to guess wrongly")
	}
	york[1].m.node.Restart()
	w.await(3*time.Second, "a door", first.m.isDoor)
}
