package replica_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestTheLeaderBindsOlderMachinesUnaskedAndANewLeaderGoesOn(t *testing.T) {
	c := newCluster(t, shape{seed: 1, replicas: 3, machines: 1000, unbound: true})
	unbound := func() (count int) {
		for slot := range c.head().Roster.Depots() {
			if !c.head().Roster.Entry(slot).Binding.Bound() {
				count++
			}
		}
		return count
	}
	c.save(10*time.Second, c.network.Set(func(s *trust.Settings) { s.Binds = true }))
	c.await(2*time.Second, "the first bindings", func() bool { return unbound() < 1000 })
	if unbound() == 0 {
		t.Fatal("they were not paced")
	}
	c.leader().PowerOff()
	c.await(15*time.Second, "all bindings", func() bool { return unbound() == 0 })
	height := c.head().Height()
	c.Run(5 * time.Second)
	if c.head().Height() != height {
		t.Error("blocks go on with nothing to bind")
	}
	for _, k := range c.credentials() {
		if !k.Owns(c.head().Roster.Entry(k.Slot)) {
			t.Fatalf("%s is not bound to its credential", k.Name)
		}
	}
}
