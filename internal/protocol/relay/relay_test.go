package relay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// A fleet has one depot of 150 machines, which needs three levels, and four of 10.
type fleet struct {
	*sim.World
	t        *testing.T
	network  *trusttest.Network
	keys     []*trusttest.Machine
	replicas []*feedtest.Node
	machines []*feedtest.Node
	relays   []*relay.Relay
	nats     []*sim.NAT // nil for a machine that can be dialled
}

func newFleet(t *testing.T, seed uint64, empty bool, edits ...func(*trust.Authority)) *fleet {
	return layOut(t, seed, []depot{{size: 150}, {size: 10}, {size: 10}, {size: 10}, {size: 10}}, empty, edits...)
}

// A depot that is hidden is behind NAT, and has the same private addresses as every other such.
type depot struct {
	size   int
	hidden bool
}

func layOut(t *testing.T, seed uint64, depots []depot, empty bool, edits ...func(*trust.Authority)) *fleet {
	simtest.Parallel(t)
	f := &fleet{World: sim.NewWorld(seed), t: t, network: trusttest.New(seed, 1, edits...)}
	f.network.Clock = func() time.Time { return time.UnixMilli(0).Add(f.Elapsed()) }
	for number, d := range depots {
		nat, members := sim.NewNAT(netip.AddrFrom4([4]byte{198, 18, byte(number >> 8), byte(number)})), make([]*trusttest.Machine, d.size)
		for i := range members {
			members[i] = f.network.NewMachine(fmt.Sprint(number))
			if f.nats = append(f.nats, nil); d.hidden {
				was, private := members[i].Application, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, byte(i >> 8), byte(i)}), 7410)
				members[i].Application = trust.NewApplication(f.network.ID, members[i].Identity, was.Name, was.Depot, was.NodeKey, private)
				f.nats[len(f.nats)-1] = nat
			}
		}
		f.network.Commit(f.network.Admit(0, members...))
		f.keys = append(f.keys, members...)
	}
	start := f.network.State
	for _, k := range start.Authority().Coordinators {
		replica := feedtest.Add(f.World, netip.MustParseAddrPort(k.Address), k.Key, start, nil)
		replica.WholeLog = true
		replica.Restart()
		f.replicas = append(f.replicas, replica)
	}
	if empty {
		start = f.network.Begin()
	}
	f.relays, f.machines = make([]*relay.Relay, len(f.keys)), make([]*feedtest.Node, len(f.keys))
	for _, i := range f.Rand().Perm(len(f.keys)) {
		k := f.network.Credential(f.keys[i])
		address := k.Address
		if f.nats[i] != nil {
			address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 1) // until it is hidden
		}
		f.machines[i] = feedtest.Add(f.World, address, k.Identity, start, func(n *feedtest.Node, env node.Env) {
			f.relays[i] = relay.Start(env, n.Feed, relay.Config{Slot: k.Slot, Depot: k.Depot})
		})
		if f.nats[i] != nil {
			f.machines[i].Hide(f.nats[i])
			f.machines[i].Move(k.Address)
		}
		f.Run(time.Millisecond)
	}
	return f
}

func eachSeed(t *testing.T, empty bool, test func(*fleet)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, seed, empty)
			if !empty {
				f.Run(6 * time.Second)
			}
			test(f)
		})
	}
}

// seal gives the running holders a new block that revokes some machines, or else
// one that is already gone.
func (f *fleet) seal(holders []*feedtest.Node, revoked ...*trusttest.Machine) {
	if len(revoked) > 0 {
		f.commit(holders, f.network.Order(revoked...))
	} else {
		nobody := f.network.SignHold(trust.Hold{Ticket: f.network.State.Summary.Tickets(0).Unspent[0]})
		if _, owed := f.network.State.Summary.NextReturn(0); owed {
			f.commit(holders, f.network.Return(0), nobody.Update(nil))
		} else {
			f.commit(holders, nobody.Update(nil))
		}
	}
}

func (f *fleet) commit(holders []*feedtest.Node, updates ...trust.Update) {
	f.network.Commit(updates...)
	for _, n := range holders {
		if n.Up() && !n.Paused() {
			if err := n.Feed.Offer(f.network.Blocks); err != nil {
				f.t.Fatal(err)
			}
		}
	}
}

func (f *fleet) expectHead(what string, machines []*feedtest.Node, limit time.Duration) {
	f.t.Helper()
	behind := func(n *feedtest.Node) bool { return n.Up() && !n.Paused() && n.Height() != f.network.State.Height() }
	if !f.RunUntil(limit, func() bool { return !slices.ContainsFunc(machines, behind) }) {
		i := slices.IndexFunc(machines, behind)
		f.t.Fatalf("%s: machine %d is behind after %v, following %+v", what, i, limit, f.relays[i].Status())
	}
}

// expectTree checks that a block needs no gossip, and that few follow replicas.
func (f *fleet) expectTree(what string) {
	f.t.Helper()
	f.seal(f.replicas)
	f.expectHead(what, f.machines, 20*time.Millisecond)
	if followers := f.replicaFollowers(); followers > 2*5 {
		f.t.Fatalf("%s: %d machines follow replicas", what, followers)
	}
}

func TestMachinesFormATreeWhateverOrderTheyStartIn(t *testing.T) {
	eachSeed(t, false, func(f *fleet) { f.expectTree("at the start") })
}

func TestEmptyMachinesGetTheRosterFromTheirDepot(t *testing.T) {
	eachSeed(t, true, func(f *fleet) {
		f.expectHead("from empty", f.machines, time.Second)
		f.Run(6 * time.Second)
		f.expectTree("afterwards")
	})
}

func TestEmptyMachinesGetTheRosterWithoutDatagramsToo(t *testing.T) {
	f := newFleet(t, 1, true)
	f.expectHead("from empty", f.machines, time.Second)
	for _, replica := range f.replicas {
		replica.Env().AcceptProbes(func(netip.AddrPort, []byte) {})
	}
	last := f.machines[149]
	last.Store = feedtest.Store{Head: f.network.Begin()}
	last.Restart()
	f.expectHead("with UDP blocked", f.machines, 3*time.Second)
	if status := f.relays[149].Status(); status.FromReplica {
		t.Errorf("it follows %+v, and not its depot", status)
	}
}

func TestAFrozenReplicaHoldsUpNoDepot(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		for _, replica := range f.replicas {
			replica.Pause()
			f.seal(f.replicas)
			f.expectHead("with a frozen replica", f.machines, 20*time.Millisecond)
			f.Run(8 * time.Second)
			replica.Resume()
			f.Run(70 * time.Second)
		}
	})
}

func TestDeadSilentAndRevokedRelaysAreReplacedWithNoUpdateFlowing(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.machines[2].Crash()
		f.Run(time.Second)
		f.expectTree("after a crash")
		f.machines[0].Pause()
		f.machines[1].PowerOff()
		f.Run(25 * time.Second)
		f.seal(f.replicas)
		f.expectHead("with both roots silent", f.machines, 20*time.Millisecond)

		f.seal(f.replicas, f.keys[150], f.keys[151])
		f.Run(time.Second)
		f.machines[150].Pause()
		f.machines[151].Pause()
		f.seal(f.replicas)
		f.expectHead("with both roots revoked", f.machines, 20*time.Millisecond)
	})
}

func TestMachinesComeBackQuicklyAfterALongOutage(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		for _, replica := range f.replicas {
			replica.Crash()
		}
		f.Run(5 * time.Minute)
		for _, replica := range f.replicas {
			replica.Restart()
		}
		f.seal(f.replicas)
		f.expectHead("after the outage", f.machines, time.Second)
	})
}

func TestC12GossipGetsRoundACoordinatorThatWithholds(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		if f.Run(30 * time.Second); !f.machines[0].Feed.Stale() {
			f.t.Fatal("a machine that hears nothing fresh does not say so")
		}
		f.Intercept = func(_, to *sim.Node, _ wire.Message) bool {
			return !slices.ContainsFunc(f.replicas, func(r *feedtest.Node) bool { return r.Node == to })
		}
		signer := feedtest.Add(f.World, netip.MustParseAddrPort("127.0.2.1:1"), trust.PublicKey{1}, f.network.State, nil)
		f.seal([]*feedtest.Node{signer})
		relay.ForSigner(signer.Env(), signer.Feed)
		f.expectHead("withheld from all", f.machines, 5*time.Second)
	})
}

func TestACutOffDepotSharesWhatOneOfItsMachinesKnows(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		depot := f.machines[150:160]
		var nodes []*sim.Node
		for _, n := range depot {
			nodes = append(nodes, n.Node)
		}
		f.Isolate(nodes...)
		for _, n := range depot {
			n.Restart()
		}
		f.seal(depot[9:])
		f.expectHead("inside the depot", depot, 3*time.Second)
		f.Heal()
		f.expectHead("outside it", f.machines, 5*time.Second)
	})
}

func TestRoutineBlocksShareAWaveAndARevocationStartsOne(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.commit(f.replicas, f.network.Rotate(f.keys[5]))
		prompt := slices.Concat(f.machines[:4], f.machines[150:]) // the large depot's leaves take turns
		f.expectHead("after a quiet time", prompt, 20*time.Millisecond)
		root, waves, batches := f.machines[150], 0, map[*sim.Node]int{}
		f.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			if _, blocks := m.(*wire.Blocks); blocks {
				batches[to]++
				if to == root.Node && slices.Contains(f.nodes(f.replicas), from) {
					waves++
				}
			}
			return true
		}
		// The first root has each block early, as if it were the machine that rotates.
		for range 50 {
			f.commit(append(f.replicas, f.machines[0]), f.network.Rotate(f.keys[0]))
			f.Run(100 * time.Millisecond)
		}
		f.expectHead("routine blocks", prompt, time.Second+20*time.Millisecond)
		if waves > 6 {
			f.t.Fatalf("50 blocks in 5 s came in %d waves", waves)
		}
		for _, below := range []int{2, 3, 100} {
			if got := batches[f.machines[below].Node]; got == 0 || got > 6 {
				f.t.Errorf("machine %d, below the root that had each block early, took %d batches", below, got)
			}
		}
		f.commit(f.replicas, f.network.Rotate(f.keys[0]))
		f.expectTree("right after a wave")
	})
}

func TestADepotThatGetsAWaveEarlyDrawsNoVisits(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.seal(f.replicas) // routine blocks now wait
		f.Run(50 * time.Millisecond)
		f.commit(f.replicas, f.network.Rotate(f.keys[20]))
		early, others, visits := f.machines[:150], f.machines[150:], 0
		feeder := feedtest.Add(f.World, netip.MustParseAddrPort("127.9.9.9:1"), trust.PublicKey{1}, f.network.State, nil)
		early[0].Link(feeder, feed.Upstream)
		f.expectHead("the early wave", early, 100*time.Millisecond)
		f.Intercept = func(from, to *sim.Node, _ wire.Message) bool {
			is := func(n *sim.Node) func(*feedtest.Node) bool { return func(m *feedtest.Node) bool { return m.Node == n } }
			if slices.ContainsFunc(others, is(from)) && slices.ContainsFunc(early, is(to)) {
				visits++
			}
			return true
		}
		f.expectHead("the replicas' wave", others, 2*time.Second)
		if f.Run(3 * time.Second); visits > 0 {
			f.t.Fatalf("the depot got %d messages from others", visits)
		}
	})
}

func TestAnEmptyMachineWithTrafficDoesNotWaitForItsDepot(t *testing.T) {
	f := newFleet(t, 1, true)
	f.Run(time.Second)
	for _, n := range f.machines[150:159] {
		n.Pause()
	}
	last := f.machines[159]
	last.Store = feedtest.Store{Head: f.network.Begin()}
	last.Restart()
	f.relays[159].Hurry()
	f.expectHead("in a hurry", f.machines[159:160], 100*time.Millisecond)
}

func TestAJoiningMachineWaitsForNoDatagram(t *testing.T) {
	f := newFleet(t, 1, false)
	joining := feedtest.Add(f.World, netip.MustParseAddrPort("127.0.2.1:1"), trust.PublicKey{1}, f.network.Begin(), func(n *feedtest.Node, env node.Env) {
		relay.Start(env, n.Feed, relay.Config{Slot: roster.MaxSlots, Depot: "1"})
	})
	f.expectHead("while joining", []*feedtest.Node{joining}, 100*time.Millisecond)
}

// blackOut restarts every machine empty, and leaves the replicas down.
func (f *fleet) blackOut() {
	for _, n := range slices.Concat(f.replicas, f.machines) {
		n.Crash()
	}
	f.Run(10 * time.Millisecond) // or a call that was on its way would lead its depot to the root
	for _, n := range f.machines {
		n.Store = feedtest.Store{Head: f.network.Begin()}
		n.Restart()
	}
}

func TestReplicasThatComeBackServeAMachineWithTrafficFirst(t *testing.T) {
	eachSeed(t, true, func(f *fleet) {
		f.blackOut()
		f.Run(2 * time.Second)
		f.relays[100].Hurry()
		f.Run(time.Second)
		for _, replica := range f.replicas {
			replica.Restart()
		}
		f.expectHead("with traffic waiting", f.machines[100:101], 220*time.Millisecond)
		if held := slices.DeleteFunc(slices.Clone(f.machines), func(n *feedtest.Node) bool { return n.Height() == 0 }); len(held) > len(f.machines)/8 {
			f.t.Fatalf("%d machines got a roster as soon as the one with traffic", len(held))
		}
		f.expectHead("after the outage", f.machines, 3*time.Second)
	})
}

func TestARootThatGetsItsRosterDialsNoEmptyMachineAbroad(t *testing.T) {
	eachSeed(t, true, func(f *fleet) {
		f.blackOut()
		f.Run(3 * time.Second)
		f.Dialled = func(from *sim.Node, address string) {
			caller := slices.IndexFunc(f.machines, func(n *feedtest.Node) bool { return n.Node == from })
			callee := slices.IndexFunc(f.machines, func(n *feedtest.Node) bool { return n.Address().String() == address })
			if callee >= 0 && f.machines[callee].Height() == 0 && f.keys[caller].Application.Depot != f.keys[callee].Application.Depot {
				f.t.Fatalf("machine %d dials machine %d, which then takes its roster out of turn", caller, callee)
			}
		}
		for _, replica := range f.replicas {
			replica.Restart()
		}
		f.expectHead("after the outage", f.machines, 3*time.Second)
	})
}

func TestAMachineThatIsGivenARosterBeforeItsParentsIsNoRoot(t *testing.T) {
	eachSeed(t, true, func(f *fleet) {
		f.blackOut()
		f.Run(3 * time.Second)
		m, pinged := f.machines[100], 0
		f.Meter = func(from, to *sim.Node, what sim.Traffic, _ int) {
			if what == sim.Probe && from == m.Node && slices.ContainsFunc(f.machines[150:], func(n *feedtest.Node) bool { return n.Node == to }) {
				pinged++
			}
		}
		if err := m.Feed.Offer(f.network.Blocks); err != nil {
			f.t.Fatal(err)
		}
		if f.Run(100 * time.Millisecond); pinged > 2 {
			f.t.Fatalf("it searches other depots, with %d pings", pinged)
		}
	})
}

func TestNoEmptyMachineAsksOnALinkWheneverTheReplicasComeBack(t *testing.T) {
	f := newFleet(t, 1, true)
	f.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if _, asks := m.(*wire.AskSources); asks {
			t.Fatalf("%s asked on a link", from.Name)
		}
		return true
	}
	for outage := time.Duration(0); outage < 20*time.Second; outage += 300*time.Millisecond + outage/2 {
		f.blackOut()
		f.Run(outage)
		for _, replica := range f.replicas {
			replica.Restart()
			replica.Pause() // it listens, and loads its ledger
		}
		f.Run(700 * time.Millisecond)
		for _, replica := range f.replicas {
			replica.Resume()
		}
		f.expectHead(fmt.Sprint("after ", outage), f.machines, 10*time.Second)
	}
}

func TestAMachineCatchesUpFromOthersThatItsRosterDoesNotList(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		for _, replica := range f.replicas {
			replica.Crash()
		}
		last := f.machines[len(f.machines)-1]
		last.Store = feedtest.Store{Head: f.network.Begin()}
		last.Restart()
		f.expectHead("with no replica", f.machines, 45*time.Second)
	})
}

func TestFewEmptyMachinesDialReplicasThatComeBack(t *testing.T) {
	eachSeed(t, true, func(f *fleet) {
		for _, n := range slices.Concat(f.replicas, f.machines) {
			n.Crash()
		}
		for _, n := range f.machines {
			n.Store = feedtest.Store{Head: f.network.Begin()}
			n.Restart()
		}
		f.Run(3 * time.Second)
		asked := 0
		f.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			if _, is := m.(*wire.AskSources); is {
				asked++
			}
			return true
		}
		for _, replica := range f.replicas {
			replica.Restart()
		}
		if f.expectHead("after the outage", f.machines, time.Second); asked > len(f.machines)/8 {
			f.t.Fatalf("%d of %d machines asked on a link", asked, len(f.machines))
		}
	})
}

func TestAnEmptyMachineWithTrafficVisitsTheFirstMachineThatProbesIt(t *testing.T) {
	f := newFleet(t, 1, false)
	f.Run(time.Second)
	for _, replica := range f.replicas {
		replica.Crash()
	}
	last, sender := f.machines[159], f.machines[0]
	last.Store = feedtest.Store{Head: f.network.Begin()}
	last.Restart()
	f.relays[159].Hurry()
	head := sender.Feed.State()
	probe := wire.Probe{Network: [4]byte(head.Network[:]), SyncSummary: sender.Feed.SyncSummary()}
	sender.Env().SendProbe(head.Roster.Entry(159).Address, codec.Encode(&probe))
	f.expectHead("after one probe", f.machines[159:160], 100*time.Millisecond)
}

// A replica is first with most heads, so the trial would last, and each head would cross the uplink once more.
func TestANewcomersTrialOfAReplicaEndsWithItsFirstRoster(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		newcomer := f.machines[149]
		newcomer.Store = feedtest.Store{Head: f.network.Begin()}
		triesReplica := func() bool {
			return slices.ContainsFunc(f.replicas, func(r *feedtest.Node) bool { return newcomer.LinkedTo(r.Node) })
		}
		f.Intercept = func(from, to *sim.Node, m wire.Message) bool { // its parent is slow to answer
			_, pull := m.(*wire.Pull)
			return !pull || from != newcomer.Node || slices.ContainsFunc(f.replicas, func(r *feedtest.Node) bool { return r.Node == to })
		}
		newcomer.Restart()
		f.Run(100 * time.Millisecond)
		f.relays[149].Hurry()
		if !f.RunUntil(time.Second, triesReplica) || newcomer.Height() > 0 || f.relays[149].Status().Source == "" {
			f.t.Fatalf("it has no parent, or tries no replica for its roster: %+v", f.relays[149].Status())
		}
		f.expectHead("with traffic waiting", f.machines[149:150], time.Second)
		if f.Run(100 * time.Millisecond); triesReplica() {
			f.t.Fatalf("it keeps the replica, with %+v", f.relays[149].Status())
		}
	})
}
