package store_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// revoke stores a revocation's block, after its denial if it has one.
func (c *chained) revoke(machine int, denied bool) trust.Denial {
	d := c.net.Deny(0, c.net.Credential(c.machines[machine]).Target())
	if denied && !c.deny(d) {
		c.Fatal("the denial is not stored")
	}
	applied := c.net.Commit(c.net.Revoke(0, c.machines[machine]))
	c.chain.Advance(c.net.State, []trust.Applied{applied})
	c.journal.End([]trust.Hash{d.ID()}, c.net.State.Height())
	c.chain.Save()
	c.world.Run(time.Minute)
	return d
}

func TestARevocationCostsTwoSyncs(t *testing.T) {
	l, syncs := newLog(t, 4, 3), 0
	c := l.start(sim.SlowDisk{Disk: l.disk, Wait: func() { syncs++ }})
	c.revoke(0, false) // the first sync of the height covers its name too
	for machine, denied := range []bool{true, false} {
		syncs = 0
		c.revoke(1+machine, denied)
		if syncs != 2 {
			t.Errorf("%d syncs; it had a denial: %v", syncs, denied)
		}
	}
}

func TestG6APowerCutThatRuinsARevocationsBlockLeavesItsDenialOrItsHeight(t *testing.T) {
	for _, newBase := range []bool{false, true} {
		l := newLog(t, 4, 2)
		c := l.start(l.disk)
		before := trusttest.Must(l.disk.Read(store.HeadsFile))
		d := c.revoke(0, true)
		if newBase {
			l.disk.FailAt(1, false) // so that the journal is begun again, without what it may leave out
			c.deny(c.denial(1))
			c.world.Run(5 * time.Second)
		}
		ruined := l.disk.Clone()
		l.must(disk.Replace(ruined, store.HeadsFile, before))
		again := l.start(ruined)
		if owed := again.journal.Owed(); again.has(d) == newBase || newBase && owed.Height != l.net.State.Height() {
			t.Errorf("after a new base: %v; it has the denial: %v, and owes %+v", newBase, again.has(d), owed)
		}
	}
}

func TestP7ARetagIsWitnessedAsARevocationIs(t *testing.T) {
	l, syncs := newLog(t, 4, 3), 0
	c := l.start(sim.SlowDisk{Disk: l.disk, Wait: func() { syncs++ }})
	for _, change := range []func() trust.Update{
		func() trust.Update { return c.net.SetRules([]trust.Tag{{Name: "till"}}, "") },
		func() trust.Update { return c.net.Amendment(c.net.Retag(c.machines[0], trust.TagSet(0))) },
	} {
		syncs = 0
		applied := c.net.Commit(change())
		c.chain.Advance(c.net.State, []trust.Applied{applied})
		c.chain.Save()
		c.world.Run(time.Minute)
	}
	if syncs != 2 {
		t.Errorf("a retag took %d syncs, and needs one for the head and one for its height", syncs)
	}
}
