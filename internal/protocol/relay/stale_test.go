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

// loneDepot runs one depot of a fleet whose other 3,000 machines are off, so no random dial or ping finds anybody.
func loneDepot(t *testing.T, size int, empty bool, test func(*fleet)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := layOut(t, seed, []depot{{size: size}}, empty)
			f.network.Enrol(0, "absent", 3000)
			f.seal(f.replicas)
			f.expectHead("at the start", f.machines, 5*time.Second)
			f.Run(10 * time.Second)
			test(f)
		})
	}
}

// rejoin has a machine leave, and join again at its address with nothing but the genesis.
func (f *fleet) rejoin(i int) {
	was := f.network.Credential(f.keys[i])
	f.commit(f.replicas, f.network.Leave(f.keys[i]))
	f.Run(2 * time.Second)
	f.machines[i].Crash()
	f.machines[i].Move(netip.AddrPort{})
	m := f.network.NewMachine(was.Depot)
	m.Application = trust.NewApplication(f.network.ID, m.Identity, m.Application.Name, was.Depot, m.Application.NodeKey, was.Address)
	f.commit(f.replicas, f.network.Admit(0, m))
	k := f.network.Credential(m)
	f.keys[i], f.machines[i] = m, feedtest.Add(f.World, k.Address, k.Identity, f.network.Begin(), func(n *feedtest.Node, env node.Env) {
		f.relays[i] = relay.Start(env, n.Feed, relay.Config{Slot: k.Slot, Depot: k.Depot})
	})
	f.Run(7 * time.Second)
}

func TestADepotWhoseFirstMachinesJoinAgainKeepsItsRoots(t *testing.T) {
	loneDepot(t, 6, true, func(f *fleet) {
		for i := range 3 {
			f.rejoin(i)
		}
		f.seal(f.replicas)
		f.expectHead("by the tree", f.machines, 100*time.Millisecond)
	})
}

func (f *fleet) nodes(machines []*feedtest.Node) (nodes []*sim.Node) {
	for _, n := range machines {
		nodes = append(nodes, n.Node)
	}
	return nodes
}

func TestADepotGetsEachHeadWithinAMinuteThroughAnyMachineThatReachesAReplica(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size, cut int
		tcpOnly   bool
	}{
		"both roots are cut off":               {size: 4, cut: 2},
		"all but the last of 100 are":          {size: 100, cut: 99},
		"both roots are, and datagrams vanish": {size: 30, cut: 2, tcpOnly: true},
		"99 are, and datagrams vanish":         {size: 100, cut: 99, tcpOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			loneDepot(t, c.size, false, func(f *fleet) {
				f.Partition(f.nodes(f.machines[:c.cut]), f.nodes(f.replicas))
				for _, replica := range f.replicas {
					if c.tcpOnly {
						replica.Env().AcceptProbes(func(netip.AddrPort, []byte) {})
					}
				}
				for range 3 {
					f.seal(f.replicas)
					f.expectHead("without the roots", f.machines, time.Minute)
					f.Run(5 * time.Second)
				}
			})
		})
	}
}

// All that the machine keeps links to are alive, and give it one old block every 10 s, so it is never stale.
func TestSourcesThatDripOldHeadsDoNotKeepAMachineFromTheReplicas(t *testing.T) {
	loneDepot(t, 3, false, func(f *fleet) {
		leaf, liars := f.machines[2], f.nodes(f.machines[:2])
		f.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			have, marks := m.(*wire.Have)
			if marks && to == leaf.Node && slices.Contains(liars, from) {
				have.SyncSummary = leaf.Feed.SyncSummary()
			}
			return marks || to != leaf.Node || !slices.Contains(liars, from)
		}
		for _, liar := range liars {
			liar.Env().AcceptProbes(func(netip.AddrPort, []byte) {})
		}
		for range 12 {
			f.seal(f.replicas)
		}
		for waited := time.Duration(0); leaf.Height() < f.network.State.Height(); waited += 10 * time.Second {
			if waited >= time.Minute {
				f.t.Fatal("it lacks a head that is a minute old")
			}
			if err := leaf.Feed.Offer(f.network.Blocks[:leaf.Height()+1]); err != nil {
				f.t.Fatal(err)
			}
			f.Run(10 * time.Second)
		}
	})
}
