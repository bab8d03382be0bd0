package replica_test

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// Times in these tests are the simulation's, so they do not depend on the host.

func TestLeaderIsReplacedAtAnyPointOfSealing(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		strike func(c *cluster, leader *sim.Node)
		limit  time.Duration
	}{
		"killed":   {func(_ *cluster, n *sim.Node) { n.Crash() }, 500 * time.Millisecond},
		"frozen":   {func(_ *cluster, n *sim.Node) { n.Pause() }, 1200 * time.Millisecond},
		"isolated": {func(c *cluster, n *sim.Node) { c.Isolate(n) }, 1200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for step := range uint64(24) {
				c := newCluster(t, shape{seed: step, replicas: 3, machines: 2})
				c.Run(time.Second)
				leader := c.leader()
				request := c.submit(c.revocation(0))
				c.Run(time.Duration(step) * 400 * time.Microsecond)
				fault.strike(c, leader.Node)
				c.await(fault.limit, "a receipt", request.answered)
				c.Heal()
				leader.Resume()
				c.submit(c.rotation())
				c.settle(3 * time.Second)
			}
		})
	}
}

func TestLeaderWithoutSignersHandsOver(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	leader := c.leader()
	c.Intercept = func(from, to *sim.Node, _ wire.Message) bool {
		return to != leader.Node || !slices.Contains(c.signers, from)
	}
	c.save(4*time.Second, c.revocation(0))
}

func TestAllReplicasRestartAfterALongOutage(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	for _, r := range c.replicas {
		r.Crash()
	}
	c.Run(10 * time.Minute)
	for _, r := range c.replicas {
		r.Restart()
	}
	c.save(time.Second, c.revocation(0))
}

func TestColdStartOfEverythingInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 2})
		c.save(time.Second, c.rotation())
		nodes := append([]*sim.Node{c.replicas[0].Node, c.replicas[1].Node, c.replicas[2].Node}, c.signers...)
		for _, n := range nodes {
			n.PowerOff()
		}
		for _, i := range c.Rand().Perm(len(nodes)) {
			c.Run(time.Duration(c.Rand().IntN(2000)) * time.Millisecond)
			nodes[i].Restart()
		}
		c.submit(c.revocation(0))
		c.settle(8 * time.Second)
	}
}

func TestC24ReplicaReturnsWithAnEmptyDiskUnderLoad(t *testing.T) {
	for victim := range 3 {
		c := newCluster(t, shape{seed: uint64(victim), replicas: 3, machines: 40})
		c.load(2 * time.Second)
		c.replicas[victim].restartOn(kvtest.NewMemory())
		c.load(2 * time.Second)
		c.settle(2 * time.Second)
		if err := c.replicas[victim].Err; err != nil {
			t.Fatal(err)
		}
	}
}

// This is the schedule on which plain Raft loses a write: of the two replicas
// that hold it, one is wiped and the other stops.
func TestC24AcknowledgedUpdateSurvivesTheLossOfBothCopies(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 2})
	leader, wiped, lagging := c.leader(), c.followers()[0], c.followers()[1]
	lagging.Crash()
	c.save(2*time.Second, c.revocation(0))
	leader.PowerOff()
	wiped.restartOn(kvtest.NewMemory())
	lagging.Restart()
	c.submit(c.revocation(1))
	c.settle(3 * time.Second)
}

func TestC25AllReplicasAreRestoredFromBackupOrLost(t *testing.T) {
	for _, lost := range []bool{false, true} {
		c := newCluster(t, shape{replicas: 3, machines: 22})
		c.load(time.Second)
		backup := c.leader().memory().Clone()
		if lost {
			backup = kvtest.NewMemory()
		}
		c.load(time.Second)
		c.settle(time.Second)
		before := c.head().Height()
		for _, r := range c.replicas {
			r.restartOn(backup.Clone())
		}
		if next := c.save(3*time.Second, c.revocation(0)); next.receipt.Head.Height != before+1 {
			t.Fatalf("the log had reached %d, and went on at %d", before, next.receipt.Head.Height)
		}
		c.settle(time.Second)
	}
}

// With no later update to prompt it, the leader must seal the signers' lock.
func TestC25BlockThatSurvivesOnlyAsLocksIsSealedAgain(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	c.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		return !blocks || !slices.Contains(c.signers, to)
	}
	c.save(time.Second, c.revocation(0))
	for _, r := range c.replicas {
		r.PowerOff()
	}
	c.Run(time.Second)
	c.Intercept = nil
	for _, r := range c.replicas {
		r.restartOn(kvtest.NewMemory())
	}
	c.settle(8 * time.Second)
}

func TestFailingDiskAcknowledgesNothingAndRecovers(t *testing.T) {
	for _, failing := range []kvtest.Op{kvtest.OpRead, kvtest.OpWrite, kvtest.OpSync} {
		c := newCluster(t, shape{replicas: 1, machines: 1})
		only := c.replicas[0]
		only.memory().SetFault(func(op kvtest.Op) error {
			if op == failing {
				return syscall.ENOSPC
			}
			return nil
		})
		request := c.submit(c.revocation(0))
		c.await(time.Second, "the failure is reported", func() bool { return errors.Is(only.Err, syscall.ENOSPC) })
		if c.Run(500 * time.Millisecond); request.answered() {
			t.Fatalf("step %d failed, and the update was answered", failing)
		}
		only.memory().SetFault(nil)
		c.settle(5 * time.Second)
	}
}

func TestC23PowerCutAtEveryWriteOfAReplica(t *testing.T) {
	type cut struct {
		files  *vfs.MemFS
		height uint64 // that the replica had made known
	}
	var (
		cuts   []cut
		height atomic.Uint64
	)
	c := newCluster(t, shape{replicas: 1, machines: 400})
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	disk := trusttest.Must(kv.OpenOn(kvtest.BeforeEachWrite(files, func() {
		survivors := vfs.CrashCloneCfg{UnsyncedDataPercent: len(cuts) % 2 * 50, RNG: random}
		cuts = append(cuts, cut{height: height.Load()})
		cuts[len(cuts)-1].files = files.CrashClone(survivors)
	}), "data"))
	only := c.replicas[0]
	only.restartOn(disk)
	// A block is in memory, and is passed on, before its sync. What must survive is all that was called stored or saved.
	c.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		known := max(height.Load(), only.Storage().Stored())
		if saved, is := m.(*wire.SavedHead); is {
			known = max(known, saved.Head.Height)
		}
		height.Store(known)
		return true
	}
	c.load(2 * time.Second)
	c.settle(time.Second)
	trusttest.Must(0, disk.Close())
	c.Intercept = nil
	if len(cuts) < 30 {
		t.Fatalf("only %d cuts", len(cuts))
	}
	for i, cut := range cuts {
		disk := trusttest.Must(kv.OpenOn(cut.files, "data"))
		if only.restartOn(disk); only.Err != nil || only.height() < cut.height {
			t.Fatalf("cut %d: restarted at height %d after %d, with error %v", i, only.height(), cut.height, only.Err)
		}
		c.submit(c.rotation())
		c.settle(5 * time.Second)
		trusttest.Must(0, disk.Close())
	}
}

// changeReplicas seals a new list of coordinators, under load.
func (c *cluster) changeReplicas(to ...trust.Coordinator) {
	c.submit(c.network.Change(func(change *trust.Change) { change.Authority.Coordinators = to }))
	c.load(time.Second)
	c.client.SetCoordinators(to)
}

func TestEachReplicaCanBeReplacedUnderLoad(t *testing.T) {
	for old := range 3 {
		for _, startsEarly := range []bool{true, false} {
			c := newCluster(t, shape{replicas: 3, machines: 40})
			successor := c.addReplica(kvtest.NewMemory())
			if !startsEarly {
				successor.Crash()
			}
			c.load(time.Second)
			next := []trust.Coordinator{coordinator(0), coordinator(1), coordinator(2)}
			next[old] = coordinator(3)
			c.changeReplicas(next...)
			if !startsEarly {
				successor.Restart()
			}
			c.load(time.Second)
			c.replicas[old].PowerOff()
			c.replicas[(old+1)%3].PowerOff() // so the successor must count
			c.load(time.Second)
			c.settle(5 * time.Second)
		}
	}
}

func TestReplicaMovesToANewAddressUnderLoad(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 30})
	next := []trust.Coordinator{coordinator(0), coordinator(1), coordinator(2)}
	next[0].Address = "127.0.9.9:7401"
	c.replicas[0].Crash()
	c.replicas[0].Move(netip.MustParseAddrPort(next[0].Address))
	c.replicas[0].Restart()
	c.changeReplicas(next...)
	c.replicas[1].Crash()
	c.load(time.Second)
	c.settle(5 * time.Second)
}

func TestOneReplicaGrowsToThree(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 30})
	c.addReplica(kvtest.NewMemory())
	c.addReplica(kvtest.NewMemory())
	c.changeReplicas(coordinator(0), coordinator(1), coordinator(2))
	c.await(10*time.Second, "the learners have the change", func() bool { return c.replicas[1].Status().Epoch == 1 })
	c.replicas[0].PowerOff()
	c.load(time.Second)
	c.settle(5 * time.Second)
}

func TestReplacementCoordinatorTakesOverWithNoOldReplica(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 30})
	c.save(time.Second, c.revocation(0))
	for _, r := range c.replicas {
		r.PowerOff()
	}
	c.peers = []trust.Coordinator{coordinator(5), coordinator(3), coordinator(4)}
	for range 3 {
		c.addReplica(kvtest.NewMemory())
	}
	for _, s := range c.signers {
		s.Restart()
	}
	c.client.SetCoordinators(c.peers)
	c.changeReplicas(c.peers...)
	c.settle(5 * time.Second)

	// The setting has lapsed, so the log can shrink the group to one.
	shrink := &trust.Change{Authority: c.head().Authority().Next()}
	shrink.Authority.Coordinators = c.peers[:1]
	c.save(time.Second, c.approved(shrink))
	c.Run(time.Second)
	c.replicas[3].Crash()
	c.replicas[4].Crash()
	c.save(3*time.Second, c.revocation(0))
}

func TestRandomReplicaFaultsLoseNoReceipt(t *testing.T) {
	for seed := range simtest.Seeds(25) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 100})
		backup := c.leader().memory().Clone()
		for range 20 {
			r := c.replicas[c.Rand().IntN(3)]
			faults := []func(){
				r.Restart, r.PowerOff, r.Pause, r.Resume, r.ResetLinks, c.Heal,
				func() { c.Isolate(r.Node) },
				func() { backup = r.memory().Clone() },
				func() { r.restartOn(backup.Clone()) },
				func() { r.restartOn(kvtest.NewMemory()) },
			}
			faults[c.Rand().IntN(len(faults))]()
			c.load(time.Duration(c.Rand().IntN(500)) * time.Millisecond)
		}
		c.Heal()
		for _, r := range c.replicas {
			if r.Resume(); !r.Up() {
				r.Restart()
			}
		}
		c.settle(10 * time.Second)
	}
}

// When the network heals, followers first get the heartbeats that the old leader
// sent before it stepped down, and then its requests for votes.
func TestLeaderIsBackSoonAfterEveryReplicaWasCutOff(t *testing.T) {
	for seed := range simtest.Seeds(30) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 1})
		c.Run(time.Second)
		for _, r := range c.replicas {
			c.Isolate(r.Node)
		}
		c.Run(time.Duration(1000+100*seed) * time.Millisecond)
		c.Heal()
		c.save(1500*time.Millisecond, c.revocation(0))
	}
}
