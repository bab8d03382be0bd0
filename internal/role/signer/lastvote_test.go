package signer

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

// withRow returns a copy of a store in which one row is that of another.
func withRow(db *kvtest.Memory, key string, from *kvtest.Memory) *kvtest.Memory {
	var batch kv.Batch
	batch.Set([]byte(key), trusttest.Must(from.Get([]byte(key))))
	db = db.Clone()
	if err := db.Write(&batch); err != nil {
		panic(err)
	}
	return db
}

func TestASignerWhoseStoreLostItsLastWritesVotesForNoRival(t *testing.T) {
	t.Parallel()
	for lostBlocks := range 3 {
		for _, lost := range []string{"prepare", "lock", "copy"} {
			t.Run(fmt.Sprint(lostBlocks, "/", lost), func(t *testing.T) {
				c := newCluster(t, 4)
				c.enrol(1, 1)
				c.world.Run(time.Second)
				s := c.signers[0]
				before := s.db.Clone()
				for range lostBlocks {
					c.enrol(1, 1)
				}
				c.stopReplicas()
				block, rival := c.blockOf(c.admissionBy(1)), c.blockOf(c.admissionBy(2))
				request, refused := prepare(block), prepare(rival)
				if lost == "lock" {
					request, refused = c.commit(block), c.commit(rival)
				}
				if reply := s.outcome(request); reply.Outcome != sealing.Signed {
					t.Fatalf("the first vote: %+v", reply)
				}
				if lost == "copy" { // and once that is mended, the store's turn comes
					s.restartWith(withRow(s.db, LastVoteKey, before))
					c.world.Run(time.Second)
				}
				s.restartWith(withRow(before, LastVoteKey, s.db))
				c.startReplicas()
				c.await("the signer", s.sealer.Ready)
				if reply := s.outcome(refused); reply.Outcome == sealing.Signed {
					t.Fatal("it has voted for two blocks in one round")
				}
				c.enrol(3, 1)
			})
		}
	}
}

func TestSignersThatAllLostTheirLastBlocksKnowItByTheirVotes(t *testing.T) {
	r := newRack(t, "oslo")
	r.grow()
	latest := r.grow()
	r.world.Run(time.Second)
	r.run(0, r.old)
	damaged := withRow(r.snapshot, LastVoteKey, r.signers[0].db)
	r.restore(damaged)
	r.staysStopped(fmt.Sprint("it has held height ", latest.Height()-1))
	r.approve(r.propose(0, resumption).must(), 1)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.settle()
	r.world.Run(time.Second)
	for _, s := range r.signers {
		if s.restartWith(s.db); s.startup.SetBack() {
			t.Error("a signer still waits for what the recovery gave up")
		}
	}
}

func TestALateSignerVotesAfterTheOthersHaveEndedTheirWait(t *testing.T) {
	for _, lostEpochs := range []int{0, 1, 2} {
		r := newRack(t, "oslo")
		r.keepPasts()
		for range lostEpochs {
			r.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}, 0, 1, 2)
		}
		r.grow()
		r.grow()
		r.world.Run(time.Second)
		late := r.signers[3]
		past, db := late.past, withRow(r.snapshot, LastVoteKey, late.db)
		r.restoreBackups(r.snapshot)
		late.node.Crash()
		r.world.Run(time.Second)
		r.approve(r.propose(0, resumption).must(), 1)
		r.await("the resumption", func() bool { return r.signers[0].state().Authority().Epoch == 1 })
		r.world.Run(time.Second)
		r.run(0, r.signers[0].state())
		r.signers[2].node.Crash()
		late.past, late.past.Restored = past, true
		late.restartWith(db)
		r.resumesWithin(20*time.Second, 3)
		r.world.Run(time.Second)
		if late.restartWith(late.db); late.startup.SetBack() {
			t.Error("its next start waits for the old height again")
		}
	}
}
