package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// starts returns the annex that an honest leader would give the next block.
func (c *cluster) starts() (annex trust.Annex) {
	head := c.head()
	for _, s := range c.signers {
		if id, err := s.view.ID(); err == nil && s.sealer.StartNonce() != nil && head.Authority().HasRecords() {
			statement := trust.StartStatement(head.Network, head.Summary.Extension.Lineage.Current(), *s.sealer.StartNonce())
			annex.Starts = append(annex.Starts, trust.Start{Nonce: *s.sealer.StartNonce(), Vote: trust.Vote{Signer: id, Signature: s.cfg.Sealing.Sign(statement)}})
		}
	}
	return annex
}

func (c *cluster) runs() []lineage.Run { return c.head().Summary.Extension.Lineage.Runs }

func TestRestoredSignersBeginAFreshRunThoughTheLostBlocksAreReplayed(t *testing.T) {
	r := newRack(t, "oslo")
	lost := r.grow()
	blocks := trusttest.Must(r.signers[0].ledger.Blocks(r.old.Height(), 0))
	r.canvassing = false
	r.restore(r.snapshot)
	r.settle()
	if reply := r.signers[0].outcome(prepare(&blocks[0].Block)); reply.Outcome != sealing.Invalid {
		t.Fatalf("the lost branch's first block, with the starts of that time: %+v", reply)
	}
	// With its seal they take it, and so are in the lost branch's run. They still owe a new one.
	for _, s := range r.signers {
		r.check(s.feed.Offer(blocks[:1]))
	}
	b := trust.NewBuilder(r.head(), r.newest().ledger.Directory(), nil)
	if reply := r.signers[0].outcome(prepare(&b.Finish(0).Block)); reply.Outcome != sealing.Invalid {
		t.Fatalf("a rival block in the lost branch's run: %+v", reply)
	}
	if live := r.grow(); !lineage.Parted(live.Lineage(), lost.Lineage()) || lineage.Shared(live.Lineage(), lost.Lineage()) != blocks[0].Header.Height {
		t.Errorf("the runs are %v, and were %v", r.runs(), lost.Lineage().Runs)
	}
}

func TestOnlySignersThatStartOrWakeTogetherBeginARun(t *testing.T) {
	r := newRack(t, "oslo")
	r.canvassing = false
	r.run(0, r.grow())
	for _, s := range r.signers {
		s.restartWith(s.db)
		r.grow()
	}
	if len(r.runs()) != 1 {
		t.Fatalf("restarts one by one have left %d runs", len(r.runs()))
	}
	for _, s := range r.signers[:2] {
		s.node.Skew += time.Minute
	}
	r.world.Run(20 * time.Second)
	if r.grow(); len(r.runs()) != 2 {
		t.Errorf("two signers that woke together have left %d runs", len(r.runs()))
	}
}

func TestABlockThatLacksTheStartOfANeededSignerIsBuiltAgain(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(0, 1)
	c.signers[3].node.Crash()
	c.signers[2].node.Crash()
	admission := c.admit(0, c.net.NewMachine("oslo"))
	c.world.Run(time.Second)
	c.signers[2].node.Restart()
	if !c.world.RunUntil(2*time.Second, func() bool { return admission.calls > 0 }) {
		t.Error("the block that was under way is not replaced")
	}
}

func TestASignerRepeatsAStartThatTheLeaderLacks(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(0, 1)
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, annex := m.(*wire.Annex)
		return !annex
	}
	c.signers[2].restartWith(c.signers[2].db)
	c.settle()
	c.world.Intercept = nil
	c.signers[3].node.Crash()
	c.admit(0, c.net.NewMachine("oslo")).must()
}

func TestAHolderThatWithholdsItsRosterStallsNothing(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	r.grow()
	r.snapshot = r.signers[0].db.Clone()
	r.revoke(0, r.net.Credential(r.members[1]).Target()).must()
	r.grow()
	lost := r.grow()
	r.canvassing = false
	r.restore(r.snapshot)
	r.grow()
	r.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, roster := m.(*wire.BranchPart)
		return !roster
	}
	holder := r.run(0, lost)
	r.dialIn(holder)
	r.world.Run(10 * time.Second)
	if live := r.grow(); live.Summary.Extension.Lineage.Overtakes() > 0 || holder.Store.Head != lost {
		t.Fatal("a branch was superseded without its roster")
	}
	r.world.Intercept = nil
	to := r.net.State.Authority().Coordinators[1]
	holder.Feed.Attach(holder.Env().Dial(to.Address, to.Key, holder), feed.Upstream)
	r.await("the holder to move", func() bool { return holder.Store.Head.Head() == r.head().Head() })
	if r.head().Holds(r.net.Credential(r.members[1]).Target()) {
		t.Error("the lost revocation is not repeated")
	}
}
