package relay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// mostlyHidden has so many depots of a size, of which one in ten can be dialled.
func mostlyHidden(t *testing.T, count, size int, test func(*fleet)) {
	depots := make([]depot, count)
	for i := range depots {
		depots[i] = depot{size: size, hidden: i%10 != 0}
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(layOut(t, seed, depots, false))
		})
	}
}

// addSigner starts one that has no link but those to machines.
func (f *fleet) addSigner() *feedtest.Node {
	return feedtest.Add(f.World, netip.MustParseAddrPort("127.0.2.1:1"), trust.PublicKey{1}, f.network.State, func(n *feedtest.Node, env node.Env) {
		relay.ForSigner(env, n.Feed)
	})
}

func (f *fleet) replicaFollowers() (count int) {
	for _, replica := range f.replicas {
		count += replica.Feed.Followers()
	}
	return count
}

func TestDepotsBehindNATLearnOfNewReplicasFromTheSigners(t *testing.T) {
	mostlyHidden(t, 30, 6, func(f *fleet) {
		for _, replica := range f.replicas {
			replica.Crash()
		}
		signer := f.addSigner()
		f.Run(20 * time.Second)
		fresh := trust.Coordinator{Address: "127.0.2.2:7400", Key: trust.GenerateKey(f.network.Entropy).Public()}
		f.commit([]*feedtest.Node{signer}, f.network.Change(func(c *trust.Change) { c.Authority.Coordinators = []trust.Coordinator{fresh} }))
		f.replicas = []*feedtest.Node{feedtest.Add(f.World, netip.MustParseAddrPort(fresh.Address), fresh.Key, f.network.State, nil)}
		f.expectHead("by the spares", f.machines, time.Second)
		signer.Crash()
		f.Run(time.Second)
		f.seal(f.replicas)
		f.expectHead("from the new replica", f.machines, 20*time.Millisecond)
	})
}

func TestTheReplicasKeepNoLinkForAHomeThatCanOnlyDialOut(t *testing.T) {
	mostlyHidden(t, 300, 1, func(f *fleet) {
		f.Run(20 * time.Second)
		f.seal(f.replicas)
		if f.expectHead("by way of the others", f.machines, 20*time.Millisecond); f.replicaFollowers() != 30 {
			f.t.Fatalf("30 homes can be dialled, and %d follow a replica", f.replicaFollowers())
		}
		for i := 0; i < len(f.machines); i += 10 {
			f.machines[i].PowerOff()
		}
		f.Run(45 * time.Second)
		f.seal(f.replicas)
		f.expectHead("with no other left", f.machines, 20*time.Millisecond)
	})
}

func TestEveryMachineFindsOutWhetherItCanBeDialled(t *testing.T) {
	mostlyHidden(t, 11, 4, func(f *fleet) {
		f.Run(30 * time.Second)
		for i, r := range f.relays {
			if want := map[bool]relay.Reach{true: relay.Reachable, false: relay.DialsOutOnly}[f.nats[i] == nil]; r.Status().Reach != want {
				f.t.Errorf("machine %d says %+v", i, r.Status())
			}
		}
	})
}

func TestASpareStandsInForAFrozenParentAndThenBack(t *testing.T) {
	for _, frozen := range []int{0, 1, 2} {
		f := newFleet(t, 1, false)
		f.Run(6 * time.Second)
		f.machines[frozen].Pause()
		f.seal(f.replicas)
		f.expectHead("after a moment", f.machines, 650*time.Millisecond)
		f.seal(f.replicas)
		f.expectHead("by the way that worked", f.machines, 40*time.Millisecond)
		f.machines[frozen].Resume()
		f.Run(time.Second)
		f.seal(f.replicas) // which shows that the parent is back
		f.Run(2 * time.Second)
		f.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			if blocks, is := m.(*wire.Blocks); is && blocks.Pulled && len(blocks.Blocks) > 0 && slices.ContainsFunc(f.machines[2:150], func(n *feedtest.Node) bool { return n.Node == to }) {
				t.Fatalf("%s still pulls from %s", to, from)
			}
			return true
		}
		f.expectTree("afterwards")
	}
}

func TestASpareThatDiesInSilenceIsReplaced(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.machines[151].Pause()
		f.Run(45 * time.Second)
		f.machines[150].Pause()
		f.seal(f.replicas)
		f.expectHead("with both roots frozen", f.machines, 650*time.Millisecond)
	})
}

func TestADepotThatStartsAgainFormsItsTreeWithFewLinksOutside(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		for _, n := range f.machines[:150] {
			n.PowerOff()
		}
		f.seal(f.replicas)
		f.Run(time.Minute)
		inside, outside := 0, 0
		f.Meter = func(from, to *sim.Node, kind sim.Traffic, _ int) {
			within := func(n *sim.Node) bool {
				return slices.ContainsFunc(f.machines[:150], func(m *feedtest.Node) bool { return m.Node == n })
			}
			if kind == sim.Handshake && within(from) && within(to) {
				inside++
			} else if kind == sim.Handshake && within(from) {
				outside++
			}
		}
		for _, i := range f.Rand().Perm(150) {
			f.machines[i].Restart()
			f.Run(10 * time.Millisecond)
		}
		f.expectHead("after the last has started", f.machines, 1500*time.Millisecond)
		f.seal(f.replicas) // stale machines try replicas
		f.Run(6 * time.Second)
		if f.expectTree("afterwards"); inside > 4*150 || outside > 150/4 {
			f.t.Errorf("150 machines opened %d links inside their depot, and %d outside", inside, outside)
		}
	})
}

func TestMachinesThatWereAllHeldUpKeepTheirLinks(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		dials := 0
		f.Meter = func(_, _ *sim.Node, kind sim.Traffic, _ int) {
			if kind == sim.Handshake {
				dials++
			}
		}
		for _, n := range f.machines {
			n.Block(11*time.Second + time.Duration(f.Rand().IntN(1000))*time.Millisecond)
		}
		if f.Run(13 * time.Second); dials > len(f.machines)/10 {
			f.t.Fatalf("they opened %d links", dials)
		}
	})
}

func TestAHomeLeavesAMachineThatIsRevokedAtOnce(t *testing.T) {
	mostlyHidden(t, 100, 1, func(f *fleet) {
		f.Run(40 * time.Second)
		f.seal(f.replicas, f.keys[0], f.keys[10], f.keys[20], f.keys[30])
		f.Run(time.Second + 100*time.Millisecond)
		for i := 0; i < 40; i += 10 {
			f.machines[i].Pause()
		}
		f.Run(time.Second)
		f.seal(f.replicas)
		f.expectHead("by way of others", f.machines, 20*time.Millisecond)
		for i, r := range f.relays {
			if status := r.Status(); f.nats[i] != nil && status.Spares == 0 {
				f.t.Fatalf("home %d has no spare: %+v", i, status)
			}
		}
	})
}

// Depots behind one NAT can dial each other, though nothing outside can.
func TestAMachineThatOnlyAnotherDepotCanDialNeverSaysThatItIsReachable(t *testing.T) {
	f, byDepot, byReplica := layOut(t, 1, []depot{{size: 1}, {size: 1}}, false), 0, 0
	f.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if back, is := m.(*wire.DialledBack); is && slices.ContainsFunc(f.replicas, func(r *feedtest.Node) bool { return r.Node == from }) {
			back.Reached = false
			byReplica++
		} else if is && back.Reached {
			byDepot++
		}
		return true
	}
	if f.RunUntil(30*time.Second, func() bool { return f.relays[0].Status().Reach == relay.Reachable }) {
		t.Fatalf("it says so after %v", f.Elapsed())
	}
	if reach := f.relays[0].Status().Reach; byDepot == 0 || reach != relay.DialsOutOnly {
		t.Fatalf("after %d answers of the other depot and %d of replicas it says %q", byDepot, byReplica, reach)
	}
}

func TestNoDepotsWordTakesBackAReplicasThatItCannotDialAMachine(t *testing.T) {
	f, joined, byDepot := layOut(t, 1, []depot{{size: 1}, {size: 1}}, false), false, 0
	f.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if back, is := m.(*wire.DialledBack); is && to == f.machines[0].Node {
			if back.Reached = joined && from == f.machines[1].Node; back.Reached {
				byDepot++
			}
		}
		return true
	}
	f.Run(30 * time.Second)
	joined = true
	f.machines[1].Restart()
	if f.RunUntil(time.Minute, func() bool { return f.relays[0].Status().Reach != relay.DialsOutOnly }) || byDepot == 0 {
		t.Fatalf("after %d answers of the other depot it says %q", byDepot, f.relays[0].Status().Reach)
	}
}
