package signer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
)

// unlimitedWaits restore every server of a rack in the two ways after which the wait for machines has no limit.
var unlimitedWaits = map[string]func(t *testing.T) (r *rack, restore func()){
	"from a backup": func(t *testing.T) (*rack, func()) {
		r := newRack(t, "oslo", "rome", "bern")
		return r, func() { r.restoreBackup(r.snapshot) }
	},
	"from an image, before version 3": func(t *testing.T) (*rack, func()) {
		net, r := trusttest.New(1, 4, trusttest.FirstRules), new(rack)
		for _, depot := range []string{"oslo", "rome", "bern"} {
			r.members = append(r.members, net.Enrol(0, depot, 1)...)
		}
		r.cluster = startCluster(t, net, 1)
		r.snapshot, r.old, r.canvassing = r.signers[0].db.Clone(), r.head(), true
		return r, func() { r.restore(r.snapshot) }
	},
}

func TestAWaitWithoutALimitListensWhenTheWayToTheDepotsOpensAMinuteLate(t *testing.T) {
	t.Parallel()
	for name, build := range unlimitedWaits {
		t.Run(name, func(t *testing.T) {
			r, restore := build(t)
			latest := r.grow()
			restore()
			r.world.Run(time.Minute)
			r.run(0, r.old)
			r.run(1, r.old)
			r.run(2, latest).Distance = 200 * time.Millisecond
			r.neverVotes(25 * time.Second)
		})
	}
}

func TestEveryReplicaStillReportsAWaitWithoutALimitAfterHalfAMinute(t *testing.T) {
	t.Parallel()
	for name, build := range unlimitedWaits {
		t.Run(name, func(t *testing.T) {
			r, restore := build(t)
			restore()
			r.world.Run(30 * time.Second)
			for _, replica := range r.replicas {
				if s := replica.Status(); s.Ready || !strings.Contains(s.Waiting, "wait for machines") || len(s.Starting) != 4 {
					t.Fatalf("a replica says %+v", s)
				}
			}
			for member := range r.members {
				r.run(member, r.old)
			}
			r.resumesWithin(10*time.Second, 4)
			r.world.Run(100 * time.Millisecond)
			if slices.ContainsFunc(r.replicas, func(p *testReplica) bool { return len(p.Status().Starting) > 0 }) {
				t.Error("a replica still counts signers as starting")
			}
		})
	}
}
