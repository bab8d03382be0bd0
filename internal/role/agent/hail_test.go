package agent_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/sim"
)

func TestTrafficThatResumesBringsACutOffMachineItsPeersRevocation(t *testing.T) {
	for seed := range uint64(4) {
		f, till, stolen, office, absent := cutOffDepot(t, seed)
		f.talk(office, till)
		office.node.Sheds = func() bool { return true }
		f.world.Run(10 * time.Second)
		f.world.Partition([]*sim.Node{till.node}, []*sim.Node{office.node})
		f.know(office, stolen, absent, int(seed%2), 1)
		f.world.Run(20 * time.Second)
		f.world.Heal()
		depot := []*sim.Node{f.machines[3].node, f.machines[4].node, stolen.node}
		f.world.Partition(depot, []*sim.Node{office.node})
		f.world.Partition(append(depot, till.node), []*sim.Node{f.replica, f.machines[0].node, f.machines[1].node})
		if !till.tunnel.hailing || !f.send(office, till) {
			t.Fatalf("seed %d: the till does not hail, or the two are peers no more", seed)
		}
		office.tunnel.events.Hailed(till.tunnel.address)
		f.await(3*time.Second, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })
	}
}

// Each hail may cost a visit, just when a fleet has a backlog to catch up with. But a replica that answers may be of no use.
func TestAReplicaThatAnswersPutsHailsOffUntilTheHeadIsStale(t *testing.T) {
	f := newFleet(t, 1, 8)
	for f.world.Elapsed() < feed.StaleAfter { // no head and no beacon comes
		for _, m := range f.machines {
			if m.tunnel.hailing {
				t.Fatalf("%s hails after %v", m.node.Name, f.world.Elapsed())
			}
		}
		f.world.Run(250 * time.Millisecond)
	}
	f.await(13*time.Second, "every machine's hailing", func() bool {
		return !slices.ContainsFunc(f.machines, func(m *machine) bool { return !m.tunnel.hailing })
	})
}

// hail raises the events that the real tunnels would.
func hail(a, b *machine) {
	for _, m := range []*machine{a, b} {
		m.tunnel.tell = func(to netip.Addr, word uint64) {
			for _, peer := range m.fleet.machines {
				if peer.tunnel != nil && peer.tunnel.address == to {
					m.fleet.world.After(m.node.Distance+peer.node.Distance, func() { peer.tunnel.events.Told(m.tunnel.address, word) })
				}
			}
		}
	}
	a.tunnel.events.Hailed(b.tunnel.address)
	b.tunnel.events.Hailed(a.tunnel.address)
}

// Each till reaches the office alone, and only one of the two can dial the other.
func TestAHailEvensOutTwoPeersWhicheverCanDial(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct {
		tills, denials int
		depot          string
		tillsDial      bool
	}{{1, 0, "far", true}, {1, 1, "far", true}, {1, 0, "hq", false}, {1, 1, "hq", false}, {30, 0, "", false}, {12, 1, "shops", false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, uint64(seed), 0)
			f.net.Enrol(0, "absent", 1500)
			hq, tills := f.enrol(0, "hq", 4), []*machine(nil)
			office, stolen := hq[2], hq[3]
			for i := range c.tills {
				tills = append(tills, f.enrol(0, cmp.Or(c.depot, fmt.Sprint("shop", i)), 1)...)
			}
			f.awaitHead(f.machines...)
			for _, till := range tills {
				others := []*sim.Node{f.replica}
				for _, m := range f.machines {
					if m != till && m != office {
						others = append(others, m.node)
					}
				}
				f.world.Partition([]*sim.Node{till.node}, others)
			}
			office.node.Sheds = func() bool { return true }
			hailed := false
			for _, till := range tills {
				till.node.Sheds = func() bool { return c.tillsDial || !hailed }
				till.powerCycle() // which ends its links
			}
			f.world.Run(3 * time.Second)
			target := f.net.Credential(stolen.keys).Target()
			f.know(office, stolen, nil, c.denials, 1)
			f.world.Run(2 * time.Second)
			knows := func(m *machine) bool { return m.State().Gone(target) || m.Blocklist().Blocks(target) }
			if slices.ContainsFunc(tills, knows) {
				t.Fatal("a till has heard before its hail")
			}
			f.world.Run(15 * time.Second)
			hailed, office.node.Sheds = true, func() bool { return !c.tillsDial }
			for _, till := range tills {
				hail(till, office)
			}
			f.await(2*time.Second+time.Duration(c.tills)*time.Second, "every till's knowing", func() bool {
				return !slices.ContainsFunc(tills, func(m *machine) bool { return !knows(m) })
			})
		})
	}
}

// A depot that is cut off may have a signer of its own.
func TestAHailBringsADenialOutToAPeerWhoseHeadIsFresh(t *testing.T) {
	f, till, stolen, office, absent := cutOffDepot(t, 1)
	f.talk(office, till)
	office.node.Sheds = func() bool { return true }
	f.world.Run(2 * time.Second)
	f.know(till, stolen, absent, 1, 0)
	hail(till, office)
	f.await(2*time.Second, "the office's knowing", func() bool { return office.Blocklist().Len() > 0 })
}

func TestAHailEvensOutTwoPeersOnASlowLine(t *testing.T) {
	evenOutSlowly(t, false, 1200*time.Millisecond, 1600*time.Millisecond, 2800*time.Millisecond)
}

func TestAHailEvensOutTwoPeersAtAnyRoundTripThatALinkBears(t *testing.T) {
	evenOutSlowly(t, true, 3200*time.Millisecond, 4800*time.Millisecond)
}

func evenOutSlowly(t *testing.T, slowDatagrams bool, roundTrips ...time.Duration) {
	for _, roundTrip := range roundTrips {
		for seed, c := range []struct{ denials, blocks int }{{10, 0}, {0, 1}} {
			for _, tillDials := range []bool{true, false} {
				t.Run(fmt.Sprintf("%v, %+v, the till dials: %v", roundTrip, c, tillDials), func(t *testing.T) {
					t.Parallel()
					f, till, stolen, office, absent := cutOffDepot(t, uint64(seed))
					f.talk(office, till)
					shedding := func() bool { return true }
					office.node.Sheds, till.node.Sheds = shedding, shedding
					f.world.Run(10 * time.Second)
					f.know(office, stolen, absent, c.denials, c.blocks)
					f.world.Run(20 * time.Second)
					if !f.send(stolen, till) {
						t.Fatal("the till has heard before its hail")
					}
					if office.node.Distance = roundTrip / 2; tillDials {
						office.node.Sheds = nil
					} else {
						till.node.Sheds = nil
					}
					if slowDatagrams {
						till.datagramLag, office.datagramLag = roundTrip/2, roundTrip/2
					}
					hail(till, office)
					f.await(3*time.Second+8*roundTrip, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })
				})
			}
		}
	}
}

type datagramEnv struct {
	node.Env
	machine *machine
}

func (e datagramEnv) SendProbe(to netip.AddrPort, probe []byte) {
	switch m := e.machine; {
	case m.noDatagrams:
	case m.datagramLag > 0:
		e.After(m.datagramLag, func() { e.Env.SendProbe(to, probe) })
	default:
		e.Env.SendProbe(to, probe)
	}
}

func TestAHailEvensOutTwoPeersWithoutDatagramsAndDialsNoneThatIsEven(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct{ denials, blocks int }{{10, 0}, {0, 1}} {
		for _, tillDials := range []bool{true, false} {
			t.Run(fmt.Sprintf("%+v, the till dials: %v", c, tillDials), func(t *testing.T) {
				t.Parallel()
				f, till, stolen, office, absent := cutOffDepot(t, uint64(seed))
				f.talk(office, till)
				till.noDatagrams, office.noDatagrams = true, true
				shedding := func() bool { return true }
				office.node.Sheds, till.node.Sheds = shedding, shedding
				f.world.Run(10 * time.Second)
				f.know(office, stolen, absent, c.denials, c.blocks)
				if f.world.Run(20 * time.Second); !f.send(stolen, till) {
					t.Fatal("the till has heard before its hail")
				}
				if tillDials {
					office.node.Sheds = nil
				} else {
					till.node.Sheds = nil
				}
				hail(till, office)
				f.await(5*time.Second, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })

				office.node.Sheds, till.node.Sheds = nil, nil
				f.world.Run(time.Minute)
				hail(till, office)
				if f.world.RunUntil(6*time.Second, func() bool { return till.node.LinkedTo(office.node) || office.node.LinkedTo(till.node) }) {
					t.Error("one has dialled the other for nothing")
				}
			})
		}
	}
}
