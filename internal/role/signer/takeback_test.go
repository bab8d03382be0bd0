package signer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim/simtest"
)

// Discard plans and commits at once, on whatever head the signer has.
func (s *testSigner) Discard(p *proposal.Proposal) error {
	return s.CommitDiscard(p, trusttest.Must(s.PlanDiscard(p)))
}

// discard does as the command, and reports whether that succeeds in time.
func (c *cluster) discard(signer int, p *proposal.Proposal) (confirmed bool) {
	s := c.signers[signer]
	s.ConfirmHead(4*time.Second, func(err error) {
		if err == nil && s.Discard(p) == nil {
			s.AwaitDiscards(func(err error) { confirmed = err == nil })
		}
	})
	return c.world.RunUntil(5*time.Second, func() bool { return confirmed })
}

// wantCounted checks whether every signer counts an approval of signer 1's when it is handed each of some files.
func (c *cluster) wantCounted(want bool, story string, files ...*proposal.Proposal) {
	c.t.Helper()
	for i, s := range c.signers {
		for _, file := range files {
			review := trusttest.Must(s.Review(file))
			if got := (&held{Proposal: *review.Proposal}).approvedBy(1); got != want {
				c.t.Fatalf("after %s, signer %d counts the approval: %t", story, i, got)
			}
		}
	}
}

// G2: signer 1 approves and discards two proposals, and is put back on old disks, with and without the coordinator.
// Once it has caught up, its last word on each proposal stands on every signer, if that command succeeded.
func TestG2ASignersLastConfirmedWordOnAProposalStands(t *testing.T) {
	for seed := range simtest.Seeds(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, c := rand.New(rand.NewPCG(seed, 2)), startCluster(t, trusttest.New(1, 4, threeApprove), seed)
			s := c.signers[1]
			proposals := []*proposal.Proposal{c.propose(0, Draft{Revoke: c.enrol(0, 2)}).must(), c.propose(0, retire("signer-3")).must()}
			files, lastWord, story := [2][]*proposal.Proposal{}, map[int]bool{}, ""
			c.world.Run(time.Second)
			backups := []*kvtest.Memory{kvtest.NewMemory()}
			for range 10 {
				outage, which := random.IntN(3) == 0, random.IntN(2)
				if outage {
					story += "outage, "
					c.stopReplicas()
				}
				if random.IntN(2) == 0 {
					story += "restore, "
					s.restartWith(backups[random.IntN(len(backups))].Clone())
					c.world.Run(time.Second)
				}
				_, err := s.Review(proposals[which])
				switch {
				case err != nil: // an empty disk lacks the proposal's machines
				case random.IntN(2) == 0:
					story += fmt.Sprint("approve ", which, ", ")
					files[which], lastWord[which] = append(files[which], c.approve(proposals[which], 1)), true
				case s.findHeld(digestOf(proposals[which])) != nil:
					story += fmt.Sprint("discard ", which, ", ")
					if c.discard(1, proposals[which]) {
						lastWord[which] = false
					} else if !outage {
						delete(lastWord, which)
					}
				}
				if outage {
					c.startReplicas()
				}
				c.settle()
				c.world.Run(2 * health.Round)
				for i, approved := range lastWord {
					c.wantCounted(approved, story, append(files[i], proposals[i])...)
				}
				c.stored(s)
				backups = append(backups, s.db.Clone())
			}
		})
	}
}

func TestALateDiscardSparesTheNextApproval(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	p := c.propose(0, Draft{Revoke: c.enrol(0, 1)}).must()
	first := c.approve(p, 1)
	plan := trusttest.Must(c.signers[1].PlanDiscard(p))
	c.stopReplicas()
	c.check(c.signers[1].CommitDiscard(p, plan))
	c.approve(p, 1)
	c.check(c.signers[1].CommitDiscard(p, plan)) // a request that was read late
	c.stored(c.signers[1])
	c.signers[1].node.Restart()
	c.startReplicas()
	c.world.Run(2 * health.Round)
	c.wantCounted(true, "a second approval", p, first)
	if logged, listed := c.entries(trust.KindDiscard), c.signers[1].Proposals(); len(logged) != 1 || len(listed) != 1 {
		t.Errorf("%d discards are logged, and %d proposals listed", len(logged), len(listed))
	}
}

func TestOnlyItsSignerDiscardsAnApproval(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	file := c.approve(c.propose(0, retire("signer-3")).must(), 1)
	c.send(c.steal(3, trust.NewRecord(trust.NewDiscard(file.Statements()[0], file.Approvals[1].Signatures[0])))).must()
	c.settle()
	c.wantCounted(true, "another's discard", file)
}

func TestAChangeThatIsCompletedAsItsApprovalIsDiscardedWaitsForAnother(t *testing.T) {
	c := newCluster(t, 4)
	file := c.propose(1, Draft{Edit: proposal.Edit{Budget: new(uint32(7))}}).must()
	c.world.Isolate(c.signers[2].node)
	if !c.discard(1, file) {
		t.Fatal("the discard was not confirmed")
	}
	complete := c.approve(file, 2)
	c.world.Heal()
	c.signers[3].ask(c.mailFrom(2, &wire.Proposed{Proposal: *complete}))
	c.world.Run(3 * health.Round)
	c.wantCounted(false, "the discard", complete)
	c.submit(3, c.approve(complete, 3)).must()
}

// Every signer's store says, as 0.7.0 wrote it, that signer 1 took its approval back.
func TestADiscardFromAnEarlierReleaseStandsAndIsLoggedAfterTheSwitch(t *testing.T) {
	c := newCluster(t, 5, threeApprove, trusttest.FirstRules)
	p := c.propose(0, Draft{Revoke: c.enrol(0, 1)}).must()
	file := c.approve(p, 1)
	c.world.Run(time.Second)
	digest := digestOf(p)
	for _, s := range c.signers {
		c.stored(s)
		db, batch := s.db.Clone(), new(kv.Batch)
		batch.Set([]byte("Sr\x00\x00\x00\x00\x00\x00\x00\x01"), slices.Concat([]byte{1, 9, 1}, digest[:], codec.Encode(new(trust.Signature))))
		c.check(db.Write(batch))
		s.restartWith(db)
	}
	c.settle()
	c.wantCounted(false, "the upgrade", file)
	c.net.State = c.head()
	c.send(c.net.Switch()).must()
	c.world.Run(time.Second)
	c.signers[2].restartWith(kvtest.NewMemory())
	c.settle()
	c.wantCounted(false, "the switch", file)
	c.approve(p, 1)
	c.world.Run(time.Second)
	c.wantCounted(true, "a second approval", p)
}

func TestADiscardOutlastsARecovery(t *testing.T) {
	c := newCluster(t, 5, threeApprove)
	file := c.propose(1, Draft{Revoke: c.enrol(0, 1)}).must()
	if !c.discard(1, file) {
		t.Fatal("the discard was not confirmed")
	}
	c.settle()
	c.net.State = c.head()
	c.send(c.net.Recover()).must()
	c.world.Run(5 * time.Second)
	c.wantCounted(false, "a recovery", file)
}

// Votes wait for the disk too, so the approvals with which a stolen signer keeps replacing its own must share their writes.
func TestAFloodOfNewApprovalsCostsFewSyncs(t *testing.T) {
	c := newCluster(t, 4)
	s, thief, syncs := c.signers[0], c.net.Signers[3].Signing, 0
	p := trusttest.Must(s.Draft(Draft{Edit: proposal.Edit{Budget: new(uint32(7))}}))
	s.db.SetFault(func(op kvtest.Op) error {
		if op == kvtest.OpSync {
			syncs++
		}
		return nil
	})
	for generation := range uint32(400) {
		p.Approvals = []proposal.Approval{{Signer: 3, Signatures: []trust.Signature{thief.Approve(p.Statements()[0], generation)}}}
		s.ask(c.mailFrom(3, &wire.Proposed{Proposal: *p}))
	}
	c.world.Run(2 * time.Second)
	if listed := s.Proposals(); syncs > 5 || len(listed) != 1 || len(listed[0].Proposal.Approvals) != 1 {
		t.Errorf("%d syncs, and it holds %+v", syncs, listed)
	}
}
