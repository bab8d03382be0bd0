package signer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// pardonBy1 is signer 1's pardon of signer 0's notices, in any round.
func (c *cluster) pardonBy1(round uint32, targets ...trust.Target) *proposal.Proposal {
	p := &proposal.Proposal{Proof: c.head().Epochs, Kind: proposal.KindPardon, Round: round, Machines: trusttest.Must(c.signers[1].credentials(targets))}
	c.check(p.Approve(c.net.Signers[1].Signing))
	return p
}

// block has signer 0 issue its next notice against a machine, while nothing is sealed.
func (c *cluster) block(target trust.Target) *result[ledger.Receipt] {
	c.dropRevocations()
	revocation := c.revoke(0, target)
	c.await("the notice", func() bool {
		return !slices.ContainsFunc(c.signers, func(s *testSigner) bool { return !slices.Contains(s.Notices().Blocked(s.state(), 0), target) })
	})
	return revocation
}

func (c *cluster) blockAndPardon(target trust.Target) {
	revocation := c.block(target)
	c.enact(Draft{Pardon: []trust.Target{target}}, 1, 2)
	c.want(revocation.wait(), ErrPardoned)
}

func TestAPardonWithAnInflatedRoundIsRefused(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 3)
	never, once, twice := targets[0], targets[1], targets[2]
	c.blockAndPardon(twice)
	c.block(twice)
	c.block(once)
	for name, p := range map[string]*proposal.Proposal{
		"with no notice":                 c.pardonBy1(1, never),
		"one past a first notice":        c.pardonBy1(1, once),
		"one past a second notice":       c.pardonBy1(2, twice),
		"in the last round":              c.pardonBy1(math.MaxUint32, twice),
		"beside a machine that earns it": c.pardonBy1(1, twice, never),
	} {
		_, approveErr := c.signers[2].Approve(p)
		_, importErr := c.signers[2].Import(p)
		for _, err := range []error{trusttest.Must(c.signers[2].Review(p)).Problem, approveErr, importErr} {
			if !errors.Is(err, ErrInflatedPardon) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
	if held := len(c.signers[2].Proposals()); held > 0 {
		t.Errorf("%d proposals are held", held)
	}
}

func TestMachinesInDifferentLaterRoundsShareAPardon(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	for _, i := range []int{0, 1, 1} {
		c.blockAndPardon(targets[i])
	}
	c.block(targets[0])
	c.block(targets[1])
	c.enact(Draft{Pardon: targets}, 1, 2)
}

func TestASignerThatMissedTheNoticeApprovesItsPardon(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	c.blockAndPardon(targets[1])
	c.settle()
	c.world.Isolate(c.signers[2].node)
	for round, target := range targets {
		_, err := c.signers[2].Approve(c.pardonBy1(uint32(round), target))
		c.check(err)
	}
}

func TestASignerThatMissedEarlierPardonsGoesByTheNotice(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.settle()
	key := c.net.Signers[0].Signing
	c.check(c.signers[2].feed.Notify(trust.NewRevokeNotice(c.net.ID, 0, key, target).Date(c.net.ID, key, 3, 1)))
	_, err := c.signers[2].Approve(c.pardonBy1(3, target))
	c.check(err)
}

// An approver that lacks a retired signer's notice can never get it.
func TestARetiredSignersNoticeIsPardonedInAnyRound(t *testing.T) {
	c := newCluster(t, 5)
	target := c.enrol(2, 1)[0]
	c.enact(retire("signer-0"), 1, 2)
	c.settle()
	_, err := c.signers[2].Approve(c.pardonBy1(3, target))
	c.check(err)
}

func TestANoticeInTheLastRoundIsNotReportedAsPardoned(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	key := c.net.Signers[0].Signing
	c.check(c.signers[2].feed.Notify(trust.NewRevokeNotice(c.net.ID, 0, key, target).Date(c.net.ID, key, trust.LastRound, 1)))
	_, err := c.signers[2].Draft(Draft{Pardon: []trust.Target{target}})
	c.want(err, errLastRound)
	_, err = c.signers[2].Approve(c.pardonBy1(trust.LastRound, target))
	c.want(err, errLastRound)
}

// pardonWithoutQuorum has signer 0 revoke machines while two of four signers are down, and pardons the first.
func (c *cluster) pardonWithoutQuorum(targets ...trust.Target) {
	c.signers[2].node.Crash()
	c.signers[3].node.Crash()
	c.revoke(0, targets...)
	c.await("the notices", func() bool { return c.signers[1].Notices().Len() == len(targets) })
	c.submit(0, c.approve(c.propose(1, Draft{Pardon: targets[:1]}).must(), 0)).must()
	c.world.Run(time.Second)
}

func TestAPardonHoldsWhenTheQuorumReturns(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"at once":                func(*cluster) {},
		"much later":             func(c *cluster) { c.world.Run(time.Minute) },
		"the issuer restarts":    func(c *cluster) { c.signers[0].node.Restart() },
		"replica 0 is lost":      func(c *cluster) { c.replicas[0].node.Crash() },
		"replica 1 is lost":      func(c *cluster) { c.replicas[1].node.Crash() },
		"replica 2 is lost":      func(c *cluster) { c.replicas[2].node.Crash() },
		"every replica restarts": func(c *cluster) { c.stopReplicas(); c.startReplicas() },
	} {
		for _, machines := range []int{1, 3} {
			t.Run(fmt.Sprint(name, "/", machines), func(t *testing.T) {
				c := newCluster(t, 4)
				targets := c.enrol(0, machines+1)
				c.pardonWithoutQuorum(targets[:machines]...)
				meanwhile(c)
				c.signers[2].node.Restart()
				c.signers[3].node.Restart()
				c.revoke(0, targets[machines]).must()
				c.awaitGone(targets[1:]...)
				c.world.Run(time.Minute)
				c.check(c.gate(targets[0]))

				start := c.world.Elapsed()
				c.revoke(0, targets[0]).must()
				if took := c.world.Elapsed() - start; took >= NoticeDelay {
					t.Fatalf("revoking it again took %v", took)
				}
			})
		}
	}
}

func TestASignerThatInsistsOnAPardonedRevocationIsNotWedged(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 2)
	c.dropSubmissions()
	c.revoke(0, targets[0])
	c.await("the notice", func() bool { return c.signers[1].Notices().Len() == 1 })
	submitting := false
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Notices, *wire.Mail:
			return to != c.signers[0].node
		case *wire.Submit:
			return submitting
		}
		return true
	}
	c.submit(2, c.approve(c.propose(1, Draft{Pardon: targets[:1]}).must(), 2)).must()
	c.world.Run(time.Second)
	submitting = true
	next := c.revoke(0, targets[1])
	c.world.Run(10 * time.Second)
	if !c.head().Holds(targets[0]) {
		t.Fatal("the replicas did not hold the revocation back")
	}
	next.must()
}

// The leader cannot withdraw a block that signers are locked on, and must not stall over it.
func TestAPardonAtEachStepOfSealingStallsNothing(t *testing.T) {
	for _, step := range []sealing.Step{sealing.StepPrepare, sealing.StepCommit} {
		for reached := range 5 {
			t.Run(fmt.Sprint("step ", step, "/", reached, " signers"), func(t *testing.T) {
				c := newCluster(t, 4)
				targets := c.enrol(0, 3)
				c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
					switch m := m.(type) {
					case *wire.SealRequest:
						return m.Step != step || slices.ContainsFunc(c.signers[:reached], func(s *testSigner) bool { return s.node == to })
					case *wire.SealReply:
						return m.Step != step
					}
					return true
				}
				c.revoke(0, targets[0])
				c.await("the notice", func() bool { return c.signers[1].Notices().Len() == 1 })
				behind, beside := c.revoke(0, targets[1]), c.revoke(3, targets[2])
				c.submit(2, c.approve(c.propose(1, Draft{Pardon: targets[:1]}).must(), 2)).must()
				c.world.Run(time.Second)
				c.world.Intercept = nil
				start := c.world.Elapsed()
				behind.must()
				beside.must()
				if took := c.world.Elapsed() - start; took >= NoticeDelay {
					t.Errorf("the other revocations took %v", took)
				}
				if step == sealing.StepPrepare {
					c.check(c.gate(targets[0]))
				}
			})
		}
	}
}
