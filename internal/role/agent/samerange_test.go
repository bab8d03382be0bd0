package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/sim"
)

// atHome returns a stopped newcomer at 192.168.1.host, behind a NAT.
func (f *fleet) atHome(nat *sim.NAT, host byte) *machine {
	m := f.newcomer(f.token(1), fmt.Sprint("till-", len(f.machines)))
	m.node.Hide(nat)
	m.node.Move(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, host}), 7410))
	return m
}

// joinSite has machines join behind a new NAT, one after another or all together.
func (f *fleet) joinSite(hosts []int, together bool) (site []*machine) {
	nat := sim.NewNAT(f.spareAddress().Addr())
	for i, host := range hosts {
		site = append(site, f.atHome(nat, byte(host)))
		site[i].node.Restart()
		if !together || i == len(hosts)-1 {
			f.await(5*time.Second, "the joins", func() bool { return !slices.ContainsFunc(site, func(m *machine) bool { return !m.atHead() }) })
		}
	}
	f.world.Run(5 * time.Second)
	return site
}

func TestEverySiteOfADepotHasARootThoughAllShareOneRange(t *testing.T) {
	t.Parallel()
	for _, hosts := range [][]int{{2}, {2, 3, 4}, {4, 3, 2}, {3, 2, 4}} {
		for _, together := range []bool{false, true} {
			t.Run(fmt.Sprint(hosts, together), func(t *testing.T) {
				f := newFleet(t, 40, 0)
				f.world.Network.Delay = 5 * time.Millisecond
				f.joinSite([]int{2, 3, 4}, false)
				for range 3 {
					site := f.joinSite(hosts, together)
					if !slices.ContainsFunc(site, func(m *machine) bool { return m.Status().Relay.FromReplica }) {
						t.Errorf("the site of %s has no root", site[0].node)
					}
					for _, m := range site {
						if source := m.Status().Relay.Source; source == m.node.Address().String() {
							t.Errorf("%s follows itself", m.node)
						}
					}
				}
			})
		}
	}
}

func TestANewcomerAtAnotherDepotsSiteDoesNotFollowThatDepot(t *testing.T) {
	f := newFleet(t, 41, 0)
	home, away := sim.NewNAT(f.spareAddress().Addr()), sim.NewNAT(f.spareAddress().Addr())
	for i, m := range f.enrol(0, "york", 2) {
		m.node.Hide(away)
		m.node.Move(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, byte(2 + i)}), 7410))
	}
	north := []*machine{f.atHome(home, 2), f.atHome(home, 3), f.atHome(away, 9)}
	for _, m := range north {
		m.node.Restart()
		f.awaitHead(m)
		f.world.Run(5 * time.Second)
	}
	if place := north[2].Status().Relay; !place.FromReplica {
		t.Errorf("the visitor's place is %+v", place)
	}
}
