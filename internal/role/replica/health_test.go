package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

const hang = 40 * time.Second

func slowDown(n *sim.Node, db *kvtest.Memory, sync time.Duration) {
	db.SetWait(func() { n.Block(sync) })
}

// dropFrom loses the messages of one kind that some nodes send.
func dropFrom[M wire.Message](c *cluster, nodes ...*sim.Node) {
	c.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		_, is := m.(M)
		return !is || !slices.Contains(nodes, from)
	}
}

// healthy names the running servers that say a change can be sealed.
func (c *cluster) healthy() (names []string) {
	for _, r := range c.replicas {
		if r.running() && r.Status().Ready {
			names = append(names, r.Name)
		}
	}
	for i, n := range c.signers {
		if n.Up() && !n.Paused() && c.voters[i].Status().Unsealable == "" {
			names = append(names, n.Name)
		}
	}
	return names
}

func (c *cluster) allHealthy() bool { return len(c.healthy()) == len(c.replicas)+len(c.signers) }

func TestNoServerIsHealthyWhileNothingCanBeSealed(t *testing.T) {
	t.Parallel()
	onSigners := func(fault func(c *cluster, i int)) func(*cluster) {
		return func(c *cluster) {
			for _, i := range c.Rand().Perm(len(c.signers))[:2] {
				fault(c, i)
			}
		}
	}
	onReplicas := func(fault func(c *cluster, r *testReplica)) func(*cluster) {
		return func(c *cluster) {
			for _, i := range c.Rand().Perm(len(c.replicas))[:2] {
				fault(c, c.replicas[i])
			}
		}
	}
	for name, strike := range map[string]func(*cluster){
		"signers are killed":   onSigners(func(c *cluster, i int) { c.signers[i].Crash() }),
		"signers freeze":       onSigners(func(c *cluster, i int) { c.signers[i].Pause() }),
		"signers are cut off":  onSigners(func(c *cluster, i int) { c.Isolate(c.signers[i]) }),
		"signers' disks hang":  onSigners(func(c *cluster, i int) { slowDown(c.signers[i], c.voters[i].disk, hang) }),
		"replicas are killed":  onReplicas(func(_ *cluster, r *testReplica) { r.Crash() }),
		"replicas freeze":      onReplicas(func(_ *cluster, r *testReplica) { r.Pause() }),
		"replicas' disks hang": onReplicas(func(_ *cluster, r *testReplica) { slowDown(r.Node, r.memory(), hang) }),
		"replicas are parted": func(c *cluster) {
			c.Partition([]*sim.Node{c.replicas[0].Node}, []*sim.Node{c.replicas[1].Node}, []*sim.Node{c.replicas[2].Node})
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(6) {
				c := newCluster(t, shape{seed: seed, replicas: 3, machines: 1})
				c.await(3*time.Second, "all are healthy", c.allHealthy)
				c.Run(time.Duration(c.Rand().IntN(5000)) * time.Millisecond)
				if strike(c); seed%2 == 0 { // otherwise the log is quiet, and nothing else finds the fault
					c.submit(c.revocation(0))
				}
				c.Run(12 * time.Second)
				if c.RunUntil(20*time.Second, func() bool { return c.healthy() != nil }) {
					t.Fatalf("seed %d: %v report health", seed, c.healthy())
				}
				c.mend()
				c.await(hang, "all are healthy again", c.allHealthy)
				c.settle(5 * time.Second)
			}
		})
	}
}

func (c *cluster) mend() {
	c.Heal()
	nodes := slices.Clone(c.signers)
	for _, r := range c.replicas {
		r.memory().SetWait(nil)
		nodes = append(nodes, r.Node)
	}
	for _, s := range c.voters {
		s.disk.SetWait(nil)
	}
	for _, n := range nodes {
		if n.Resume(); !n.Up() {
			n.Restart()
		}
	}
}

func TestFaultsThatLeaveAQuorumLeaveTheOthersHealthy(t *testing.T) {
	for seed := range uint64(6) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 1})
		hung := c.replicas[seed%3]
		slowDown(hung.Node, hung.memory(), hang)
		slowDown(c.signers[3], c.voters[3].disk, hang)
		c.Run(12 * time.Second)
		if c.RunUntil(20*time.Second, func() bool { return len(c.healthy()) != 5 }) {
			t.Fatalf("seed %d: healthy are %v", seed, c.healthy())
		}
		if s, r := c.voters[0].Status(), c.leader().Status(); len(s.Heard) != 3 || len(s.Unable) != 1 || r.Votes != 3 || len(r.Unable) != 1 || r.Storing != 2 {
			t.Fatalf("a signer says %+v, and the leader %+v", s, r)
		}
		c.save(time.Second, c.revocation(0))
	}
}

func TestABlockThatStandsStillIsReportedWhateverTheServersSay(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 1})
	dropFrom[*wire.SealReply](c, c.signers[:2]...)
	c.submit(c.revocation(0))
	if c.Run(12 * time.Second); c.healthy() != nil || !strings.Contains(c.leader().Status().Waiting, "for its seal") {
		t.Fatalf("%v report health, and the leader says %q", c.healthy(), c.leader().Status().Waiting)
	}
}

func TestALeaderHandsOverIfItsQuorumHoldsASignerThatDoesNotVote(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		strike func(c *cluster)
		limit  time.Duration
	}{
		"its disk hangs":      {func(c *cluster) { slowDown(c.signers[1], c.voters[1].disk, hang) }, 9 * time.Second},
		"it says that it can": {func(c *cluster) { dropFrom[*wire.SealReply](c, c.signers[1]) }, 16 * time.Second},
		"another's line is busy at times": {func(c *cluster) {
			dropFrom[*wire.SealReply](c, c.signers[1])
			c.signers[2].Uplink = &sim.Uplink{BytesPerSecond: 2 * megabit}
			node.Every(c.signers[2].Env(), 3*time.Second, 4*time.Second, func() {
				keys := make([]trust.PublicKey, trust.MaxItems)
				for i := range keys {
					keys[i] = trust.GenerateKey(c.network.Entropy).Public()
				}
				c.voters[2].Book().Withdraw(admit.Withdrawal{Keys: keys}, func(ledger.Receipt, error) {})
			})
		}, 40 * time.Second},
		"it refuses every block": {func(c *cluster) { c.refuseAt(c.signers[1], func(*trust.Block) bool { return true }) }, 18 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := newCluster(t, shape{seed: seed, replicas: 3, machines: 1})
				c.Partition([]*sim.Node{c.leader().Node}, c.signers[:1])
				fault.strike(c)
				c.save(fault.limit, c.revocation(3))
			}
		})
	}
}

func TestAnEmptyReplicaIsNotReadyBeforeItHasTheLog(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 11})
		c.load(time.Second)
		c.settle(time.Second)
		emptied, height := c.replicas[seed%3], c.head().Height()
		emptied.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
		emptied.restartOn(kvtest.NewMemory())
		c.await(30*time.Second, "it is ready", func() bool { return emptied.Status().Ready })
		if emptied.height() < height {
			t.Fatalf("seed %d: ready at height %d of %d", seed, emptied.height(), height)
		}
	}
}

func TestALeaderWithAWrongClockDatesBlocksAndBeaconsByTheSigners(t *testing.T) {
	for _, skew := range []time.Duration{90 * time.Second, -90 * time.Second, 240 * time.Hour} {
		c := newCluster(t, shape{replicas: 3, machines: 1})
		c.leader().Skew, c.signers[0].Skew = skew, skew
		if c.RunUntil(time.Minute, c.followers()[0].Feed().Stale) {
			t.Fatalf("no beacons from a leader that is off by %v", skew)
		}
		c.save(time.Second, c.revocation(1))
		if off := c.signers[1].Env().Now().Sub(time.UnixMilli(int64(c.head().Header.Time))).Abs(); off > time.Second {
			t.Fatalf("a leader that is off by %v dated a block %v wrong", skew, off)
		}
	}
}

// refuseAt makes a signer find some blocks invalid.
func (c *cluster) refuseAt(signer *sim.Node, refuses func(*trust.Block) bool) {
	c.Intercept = func(_, to *sim.Node, message wire.Message) bool {
		if m, is := message.(*wire.SealRequest); is && to == signer && m.Step == sealing.StepPrepare && refuses(m.Block) {
			m.Block.Body = nil
		}
		return true
	}
}

func TestHealthHoldsStillUnderLoad(t *testing.T) {
	for seed := range uint64(3) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 200})
		c.Network.Jitter = 20 * time.Millisecond
		for i, r := range c.followers() {
			slowDown(r.Node, r.memory(), time.Duration(1+100*i)*time.Millisecond)
		}
		c.await(3*time.Second, "all are healthy", c.allHealthy)
		c.Run(time.Second)
		for len(c.machines) > 0 {
			c.submit(c.rotation())
			if c.RunUntil(20*time.Millisecond, func() bool { return !c.allHealthy() }) {
				t.Fatalf("seed %d: at height %d only %v are healthy", seed, c.head().Height(), c.healthy())
			}
		}
	}
}

func TestAServerThatIsKeptFromTheBlocksIsNotHealthy(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	c.await(3*time.Second, "all are healthy", c.allHealthy)
	kept := []*sim.Node{c.followers()[0].Node, c.signers[3]}
	c.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		_, request := m.(*wire.SealRequest) // a signer would join its locked block with the seal
		return !blocks && !request || !slices.Contains(kept, to)
	}
	c.save(time.Second, c.revocation(0))
	c.Run(8 * time.Second)
	if healthy := c.healthy(); len(healthy) != 5 || slices.Contains(healthy, kept[0].Name) || slices.Contains(healthy, kept[1].Name) {
		t.Fatalf("healthy are %v, with no blocks for %v", healthy, kept)
	}
}

func TestABlockStandsStillThroughEachChangeOfLeader(t *testing.T) {
	for seed := range uint64(4) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 1})
		first, changed := c.leader(), false
		dropFrom[*wire.SealReply](c, c.signers[:2]...)
		c.submit(c.revocation(0))
		c.Run(12 * time.Second)
		if c.RunUntil(70*time.Second, func() bool {
			changed = changed || c.leader() != first
			return c.healthy() != nil
		}) || !changed {
			t.Fatalf("seed %d: %v report health; the leader has changed: %v", seed, c.healthy(), changed)
		}
		c.Intercept = nil
		c.await(10*time.Second, "all are healthy again", c.allHealthy)
	}
}
