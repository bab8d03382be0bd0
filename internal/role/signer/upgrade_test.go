package signer

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// upgraded starts the first signers and a replica on stores that 0.5.0 wrote. Signer 0 had noticed
// machines 0 and 1, and machine 1 was pardoned. Signer 1 had proposed to pardon machine 0, and to revoke machine 2.
func upgraded(t *testing.T, signers int) (c *cluster, targets []trust.Target) {
	net := trusttest.New(1, 4)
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

func TestStoredNoticesAreSealedByTheSignersThatHoldThem(t *testing.T) {
	c, targets := upgraded(t, 2)
	for _, held := range []*trust.Denials{c.signers[0].Denials(), c.signers[1].Denials(), c.replicas[0].Feed().Denials()} {
		if !held.Blocks(targets[0]) || held.InForce() != 1 {
			t.Fatalf("it holds %+v", held.All())
		}
	}
	c.awaitGone(targets[0])
	c.world.Run(time.Minute)
	c.check(c.gate(targets[1]))
	if open := c.signers[1].Proposals(); len(open) != 1 || open[0].Proposal.Targets()[0][0] != targets[2] || c.signers[1].Denials().Len() > 0 {
		t.Fatalf("the proposals %+v are left", open)
	}
}

// It may have missed a pardon.
func TestOneSignersStoredNoticeBlocksButRevokesNothingUntilAChangeWouldEndIt(t *testing.T) {
	c, targets := upgraded(t, 1)
	c.world.Run(time.Minute)
	c.signers[0].node.Restart()
	if c.settle(); !c.head().Holds(targets[0]) || !c.signers[0].Denials().Blocks(targets[0]) || len(c.signers[0].Denials().Trouble().Carried) != 1 {
		t.Fatalf("it reports %+v", c.signers[0].Denials().Trouble())
	}
	c.enact(refill("signer-1"), 0, 2)
	c.want(c.gate(targets[0]), trust.ErrNoSuchMachine)
	c.check(c.gate(targets[1]))
}

// Their approvals cross, so neither gives the last. A change that came meanwhile would end the notice.
func TestTheRevocationBehindANoticeWaitsForNobodysTurn(t *testing.T) {
	c, targets := upgraded(t, 0)
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		mail, is := m.(*wire.Mail)
		return !is || wire.Kind(mail.Body[0]) != new(wire.Proposed).Kind()
	}
	for signer, s := range c.signers[:2] {
		s.restartWith(storeOf050(c, signer))
	}
	c.world.Run(30 * time.Second)
	if c.world.Intercept = nil; !c.head().Holds(targets[0]) {
		t.Fatal("the approvals did not cross")
	}
	approved := func(r Review) bool { return r.Proposal.Missing() == 0 }
	if !c.world.RunUntil(time.Minute, func() bool {
		return !c.head().Holds(targets[0]) || slices.ContainsFunc(c.signers[0].Proposals(), approved) || slices.ContainsFunc(c.signers[1].Proposals(), approved)
	}) {
		t.Fatal("the approvals never met")
	}
	if c.world.Run(standByStep / 2); c.head().Holds(targets[0]) {
		t.Fatal("the revocation is not sealed")
	}
}
