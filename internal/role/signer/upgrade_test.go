package signer

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

// upgraded starts the first signers and a replica on stores that 0.5.0 wrote. Signer 0 had noticed
// machines 0 and 1, and machine 1 was pardoned. Signer 1 had proposed to pardon machine 0, and to revoke machine 2.
func upgraded(t *testing.T, signers int) (c *cluster, targets []trust.Target) {
	net := trusttest.New(1, 4, trusttest.FirstRules)
	for _, m := range net.Enrol(0, "depot", 3) {
		targets = append(targets, net.Credential(m).Target())
	}
	c = startCluster(t, net, 1)
	c.stopReplicas()
	c.replicas[0].db = storeOf050(c, 2)
	for i := range signers {
		c.signers[i].restartWith(storeOf050(c, i))
	}
	c.startReplicas()
	return c, targets
}

func storeOf050(c *cluster, i int) *kvtest.Memory {
	var stores [3][][2][]byte
	c.check(json.Unmarshal(trusttest.Must(os.ReadFile("testdata/notices-0.5.0.json")), &stores))
	db, batch := kvtest.NewMemory(), new(kv.Batch)
	for _, row := range stores[i] {
		batch.Set(row[0], row[1])
	}
	c.check(db.Write(batch))
	return db
}

func TestStoredNoticesBlockThroughAnyChangeUntilTheyAreRevokedOrReleased(t *testing.T) {
	for _, release := range []bool{false, true} {
		c, targets := upgraded(t, 2)
		holders := func() []*blocklist.List {
			return []*blocklist.List{c.signers[0].Denials(), c.signers[1].Denials(), c.replicas[0].Feed().Blocklist()}
		}
		c.settle()
		c.send(c.net.Change(func(*trust.Change) {})).must()
		c.signers[0].node.Restart()
		c.settle()
		for _, held := range holders() {
			if !held.Blocks(targets[0]) || held.InForce() != 1 || !names(held.Trouble().Stale, targets[0]) {
				t.Fatalf("it holds %+v", held.All())
			}
		}
		c.check(c.gate(targets[1]))
		if open := c.signers[1].Proposals(); len(open) != 1 || !errors.Is(open[0].Problem, proposal.ErrOutdated) {
			t.Fatalf("the proposals %+v are left", open)
		}
		c.enact(Draft{Edit: proposal.Edit{Rules: new(uint32(trust.Rules))}}, 2, 3)
		if release {
			c.approve(c.propose(2, Draft{Release: "signer-0"}).must(), 3)
		} else {
			c.revoke(2, targets[0]).must()
		}
		c.await("its end", func() bool {
			return !slices.ContainsFunc(holders(), func(held *blocklist.List) bool { return held.InForce() > 0 })
		})
	}
}

func TestOldBackupsRevokeNothingForANoticeThatMayHaveBeenPardoned(t *testing.T) {
	c, targets := upgraded(t, 0)
	c.enrol(2, 1)
	for signer, s := range c.signers[:2] {
		s.restartWith(storeOf050(c, signer))
		for range 2 {
			c.world.Run(10 * time.Second)
			s.node.Restart()
		}
	}
	if c.world.Run(time.Minute); !c.head().Holds(targets[0]) {
		t.Fatal("it is revoked, and nobody has approved that")
	}
}
