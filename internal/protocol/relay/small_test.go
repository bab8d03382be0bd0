package relay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// amongAbsent runs some depots of a fleet in which so many others, of 40 machines each, are off. The replicas take no datagrams.
func amongAbsent(t *testing.T, absent int, depots []depot, test func(*fleet)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := layOut(t, seed, depots, false)
			for _, replica := range f.replicas {
				replica.Env().AcceptProbes(func(netip.AddrPort, []byte) {})
			}
			f.Run(5 * time.Second)
			for i := range absent {
				f.network.Enrol(0, fmt.Sprint("absent-", i), 40)
			}
			f.seal(f.replicas)
			f.expectHead("at the start", f.machines, 5*time.Second)
			test(f)
		})
	}
}

func TestSmallDepotsThatCanDialOnlyEachOtherKeepAReplica(t *testing.T) {
	amongAbsent(t, 70, []depot{{size: 1}, {size: 1}}, func(f *fleet) {
		f.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
			if back, is := m.(*wire.DialledBack); is {
				back.Reached = from == f.machines[0].Node || from == f.machines[1].Node
			}
			return true
		}
		f.idleFor(time.Minute)
		for i, r := range f.relays {
			if r.Status().Reach != relay.DialsOutOnly {
				f.t.Fatalf("machine %d says %+v", i, r.Status())
			}
		}
		f.seal(f.replicas)
		f.expectHead("by the standing links", f.machines, 20*time.Millisecond)
	})
}

func TestASmallDepotWhoseSourceIsCutOffGoesBackToAReplica(t *testing.T) {
	amongAbsent(t, 70, []depot{{size: 1}, {size: 2, hidden: true}}, func(f *fleet) {
		expectNoReplica := func() {
			if f.replicaFollowers() != 1 {
				f.t.Fatalf("%d machines follow a replica after %v", f.replicaFollowers(), f.Elapsed())
			}
		}
		f.idleFor(time.Minute)
		expectNoReplica()
		f.Partition(f.nodes(f.machines[:1]), f.nodes(f.replicas))
		f.seal(f.replicas)
		f.expectHead("after the cut", f.machines[1:], 45*time.Second)
		f.idleFor(20 * time.Second)
		f.seal(f.replicas)
		f.expectHead("the next time", f.machines[1:], 20*time.Millisecond)
		f.Heal()
		f.idleFor(11 * time.Minute)
		expectNoReplica()
	})
}

func TestASmallDepotWhoseReplicaIsCutOffTriesAnother(t *testing.T) {
	amongAbsent(t, 60, []depot{{size: 1, hidden: true}}, func(f *fleet) {
		f.idleFor(time.Minute)
		f.seal(slices.DeleteFunc(slices.Clone(f.replicas), func(n *feedtest.Node) bool { return n.Feed.Followers() > 0 }))
		f.expectHead("from another replica", f.machines, time.Minute)
	})
}
