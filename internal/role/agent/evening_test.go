package agent_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// cutOffDepot has a till that reaches its own depot and one machine of an office, which no random dial would find.
func cutOffDepot(t *testing.T, seed uint64) (f *fleet, till, stolen, office *machine, absent []trust.Target) {
	f = newFleet(t, seed, 0)
	for _, m := range f.net.Enrol(0, "absent", 1500) {
		absent = append(absent, f.net.Credential(m).Target())
	}
	hq, depot := f.enrol(0, "hq", 3), f.enrol(0, "far", 4)
	f.awaitHead(f.machines...)
	till, stolen, office = depot[2], depot[3], hq[2]
	for _, m := range depot {
		for _, other := range []*sim.Node{f.replica, hq[0].node, hq[1].node, office.node} {
			if m != till || other != office.node {
				f.world.Partition([]*sim.Node{m.node}, []*sim.Node{other})
			}
		}
	}
	for _, m := range f.machines {
		m.powerCycle() // which ends the links between them
	}
	f.world.Run(4 * time.Second)
	f.talk(stolen, till)
	return f, till, stolen, office, absent
}

// know gives some machines a revocation: as the last of so many denials, or sealed so many blocks ago.
func (f *fleet) know(knower, stolen *machine, absent []trust.Target, denials, blocks int) {
	for i := 1; i < denials; i++ {
		signer := trust.SignerID(i % 3)
		must(knower.Deny(f.net.Deny(signer, absent[i])))
	}
	if denials > 0 {
		must(knower.Deny(f.denialOf(3, stolen)))
		return
	}
	f.commit(f.net.Revoke(3, stolen.keys))
	f.churn(blocks)
	f.awaitHead(knower)
}

func TestAContactBringsEveryRevocationThatTheOtherKnowsOf(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct{ denials, blocks int }{{1, 0}, {30, 0}, {0, 1}, {0, 21}, {0, 300}} {
		for _, tillDials := range []bool{true, false} {
			t.Run(fmt.Sprintf("%+v, the till dials: %v", c, tillDials), func(t *testing.T) {
				t.Parallel()
				f, till, stolen, office, absent := cutOffDepot(t, uint64(seed))
				if f.know(office, stolen, absent, c.denials, c.blocks); !f.send(stolen, till) {
					t.Fatal("the till has heard before the contact")
				}
				if tillDials {
					f.talk(till, office)
				} else {
					f.talk(office, till)
				}
				f.await(4*time.Second, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })
				f.mute(stolen, till)
			})
		}
	}
}

func TestAMachineThatIsCutOffKeepsHearingFromAPeer(t *testing.T) {
	for seed, c := range []struct{ denials, blocks int }{{1, 0}, {0, 1}} {
		f, till, stolen, office, absent := cutOffDepot(t, uint64(seed))
		f.talk(till, office)
		f.world.Run(10 * time.Second)
		f.know(office, stolen, absent, c.denials, c.blocks)
		f.await(time.Minute, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })
	}
}

func TestAMachineThatIsCutOffAndCannotDialItsPeerIsVisitedByIt(t *testing.T) {
	for seed, c := range []struct{ denials, blocks int }{{1, 0}, {0, 1}} {
		f, till, stolen, office, absent := cutOffDepot(t, uint64(seed))
		f.talk(office, till)
		office.node.Sheds = func() bool { return true }
		f.world.Run(10 * time.Second)
		f.know(office, stolen, absent, c.denials, c.blocks)
		f.await(time.Minute, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })
	}
}

func TestAContactCarriesOnlyTheDenialsThatOneEndLacks(t *testing.T) {
	f, till, stolen, office, absent := cutOffDepot(t, 1)
	f.know(office, stolen, absent, 30, 0)
	for _, d := range office.Blocklist().Open()[2:] {
		must(till.Deny(d))
	}
	carried := 0
	f.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Denial); is && (from == office.node && to == till.node || from == till.node && to == office.node) {
			carried++
		}
		return true
	}
	f.talk(till, office)
	if f.world.Run(3 * time.Second); carried != 2 || till.Blocklist().Len() != 30 || till.node.LinkedTo(office.node) {
		t.Errorf("%d denials crossed, and the till has %d; the link is open: %v", carried, till.Blocklist().Len(), till.node.LinkedTo(office.node))
	}
}

func TestAContactThatSkipsTheListIsSentTheDenials(t *testing.T) {
	f, till, stolen, office, absent := cutOffDepot(t, 1)
	f.know(office, stolen, absent, 30, 0)
	f.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		_, names := m.(*wire.Inventory)
		_, even := m.(*wire.Even)
		return !names && !even || from != till.node && to != till.node
	}
	f.talk(office, till)
	f.await(4*time.Second, "the till's cutting the revoked machine off", func() bool { return !f.send(stolen, till) })
}
