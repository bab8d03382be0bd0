package replica_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/replica"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

func TestFarReplicasElectALeaderAfterAnyOutage(t *testing.T) {
	for seed := range simtest.Seeds(40) {
		c := newCluster(t, shape{seed: seed, replicas: 3 + 2*int(seed%2), machines: 2})
		roundTrip := 300*time.Millisecond + time.Duration(seed)*40*time.Millisecond
		limit := max(30*time.Second, 60*roundTrip)
		for _, r := range c.replicas {
			r.Distance = roundTrip / 4
			c.Isolate(r.Node)
		}
		c.Run(8 * time.Second)
		c.Heal()
		c.save(limit, c.revocation(0))
		c.await(5*time.Second, "a leader", func() bool { return c.leader() != nil })
		c.leader().Crash()
		c.save(limit, c.revocation(0))
	}
}

func TestTheOldHostOfAMovedReplicaDisturbsNobody(t *testing.T) {
	for seed := range simtest.Seeds(24) {
		c := newCluster(t, shape{seed: seed, replicas: 3, machines: 40})
		c.Network.Delay = 25 * time.Millisecond
		i, oldStopsFirst := seed%3, seed%2 == 0
		old, next := c.replicas[i], []trust.Coordinator{coordinator(0), coordinator(1), coordinator(2)}
		if next[i].Address = "127.0.9.9:7400"; oldStopsFirst {
			old.Crash()
		}
		moved := &testReplica{disk: old.memory().Clone()}
		moved.Node = c.Add("moved", netip.MustParseAddrPort(next[i].Address), next[i].Key, func(env node.Env) (err error) {
			moved.Replica, err = replica.Start(env, replica.Config{Key: next[i].Key, DB: moved.disk, Genesis: c.network.Genesis})
			return err
		})
		c.replicas = append(c.replicas, moved)
		c.Run(2 * time.Second)
		c.changeReplicas(next...)
		c.settle(5 * time.Second)
		if oldStopsFirst {
			old.Restart()
		}
		c.Run(3 * time.Second)

		stays := c.replicas[(i+1)%3]
		elections := stays.Status().Elections
		c.load(2 * time.Second)
		c.Run(12 * time.Second)
		if s := stays.Status(); s.Elections != elections || !moved.Status().Ready || old.Status().Ready {
			t.Fatalf("seed %d: %d elections; the new host says %q, and the old %q", seed, s.Elections-elections, moved.Status().Waiting, old.Status().Waiting)
		}
		c.await(6*time.Second, "the old host is named", func() bool { return len(stays.Status().Twins) == 1 })
		c.Partition([]*sim.Node{c.replicas[(i+2)%3].Node}, []*sim.Node{stays.Node, moved.Node}) // so the new host must count
		c.save(5*time.Second, c.revocation(0))
	}
}
