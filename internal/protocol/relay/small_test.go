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
	"meshlock/internal/sim/simtest"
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

// hideFromReplicas lets only the first two machines dial anyone back.
func (f *fleet) hideFromReplicas() {
	f.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if back, is := m.(*wire.DialledBack); is {
			back.Reached = from == f.machines[0].Node || from == f.machines[1].Node
		}
		return true
	}
}

func TestSmallDepotsThatCanDialOnlyEachOtherKeepAReplica(t *testing.T) {
	amongAbsent(t, 70, []depot{{size: 1}, {size: 1}}, func(f *fleet) {
		f.hideFromReplicas()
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

// expectToFollowTheFirst checks that the second machine follows the first. A spare would bring it neither beacons nor polls.
func (f *fleet) expectToFollowTheFirst() {
	f.t.Helper()
	if status := f.relays[1].Status(); status.Source == "" || status.FromReplica || f.machines[0].Feed.Followers() == 0 {
		f.t.Fatalf("after %v the small depot says %+v", f.Elapsed(), status)
	}
}

func TestAStaleSmallDepotFollowsAnotherWhileNoReplicaAnswers(t *testing.T) {
	amongAbsent(t, 70, []depot{{size: 1}, {size: 2, hidden: true}}, func(f *fleet) {
		f.idleFor(time.Minute)
		f.Partition(f.nodes(f.machines), f.nodes(f.replicas))
		f.idleFor(time.Minute)
		if !f.machines[1].Feed.Stale() {
			f.t.Fatal("fresh without a replica")
		}
		f.expectToFollowTheFirst()
		f.Heal()
		f.Partition(f.nodes(f.machines[1:]), f.nodes(f.replicas))
		f.idleFor(time.Minute)
		if f.machines[1].Feed.Stale() {
			f.t.Fatal("stale beside a depot that has a replica again")
		}
	})
}

func TestASmallDepotThatItsNeighbourCanDialFollowsItWhileNoReplicaAnswers(t *testing.T) {
	amongAbsent(t, 70, []depot{{size: 1}, {size: 1}}, func(f *fleet) {
		f.hideFromReplicas()
		f.idleFor(time.Minute)
		f.Partition(f.nodes(f.machines[1:]), f.nodes(f.replicas))
		f.idleFor(time.Minute)
		f.expectToFollowTheFirst()
		if f.machines[1].Feed.Stale() {
			f.t.Fatal("stale beside a depot that has a replica")
		}
		f.Heal()
		f.idleFor(time.Minute)
		if status := f.relays[1].Status(); !status.FromReplica || f.machines[0].Feed.Followers() > 0 {
			f.t.Fatalf("with the replicas in reach it says %+v, and its neighbour %+v", status, f.relays[0].Status())
		}
	})
}

// This is an expected failure. The depot goes back to a replica only once it is stale.
func TestASmallDepotWhoseSourceIsCutOffGetsARevocationAtOnce(t *testing.T) {
	amongAbsent(t, 70, []depot{{size: 1}, {size: 2, hidden: true}}, func(f *fleet) {
		f.idleFor(time.Minute)
		f.Partition(f.nodes(f.machines[:1]), f.nodes(f.replicas))
		f.seal(f.replicas)
		began := f.Elapsed()
		f.expectHead("after the cut", f.machines[1:], 45*time.Second)
		took := f.Elapsed() - began
		simtest.ExpectFault(f.t, took > 5*time.Second, fmt.Sprint("the head took ", took))
	})
}
