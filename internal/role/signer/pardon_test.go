package signer

import (
	"errors"
	"math"
	"slices"
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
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
