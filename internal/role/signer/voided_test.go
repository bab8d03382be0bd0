package signer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim"
)

func setBudget(n uint32) Draft { return Draft{Edit: proposal.Edit{Budget: &n}} }

func TestRepeatingARemovalLaterDoesNotMoveItsCutOff(t *testing.T) {
	c := newCluster(t, 5)
	c.enrol(0, 1)
	c.world.Run(time.Minute)
	theft, good := c.world.Elapsed(), c.head().Height()
	c.world.Run(time.Second)
	c.enrol(0, 1)
	c.world.Run(time.Hour)
	ago := c.world.Elapsed() - theft
	again := func() Draft {
		return remove(proposal.Removal{Signer: "signer-0", Stolen: true, Before: sim.Epoch.Add(c.world.Elapsed() - ago)})
	}
	expectCutOff := func(when string, signer int, d Draft, want uint64) {
		t.Helper()
		if got := handOverIn(trusttest.Must(c.signers[signer].Draft(d)), 0).CutOff.Height; got != want {
			t.Errorf("%s, the cut-off is %d, want %d", when, got, want)
		}
	}
	c.propose(1, again()).must()
	c.world.Run(10 * time.Minute)
	expectCutOff("while it waits", 1, again(), good)

	c.enact(setBudget(20), 2, 3)
	c.signers[1].node.Restart()
	c.settle()
	expectCutOff("once it is void", 1, again(), good)
	if _, err := c.signers[4].Draft(again()); !errors.Is(err, ErrUntimed) || !strings.Contains(err.Error(), fmt.Sprint("gave height ", good)) {
		t.Errorf("another heir is not told of the earlier cut-off: %v", err)
	}
	expectCutOff("given as a height", 1, remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(good + 1)}), good+1)
}

func TestAThiefsProposalPinsNoCutOff(t *testing.T) {
	c := newCluster(t, 5)
	c.enrol(4, 1)
	theft, good := c.theft(), c.head().Height()
	c.enrol(4, 1)
	c.propose(3, stolen("signer-4", 0)).must()
	c.awaitApprovals(0, 1)
	_, err := c.cutOffAt(theft)
	c.want(err, ErrUntimed)
	c.enact(stolen("signer-3", 0), 0, 1)
	c.wantCutOff(theft, good)
}

// voidAfterDenial approves signer 0's removal in an outage, and then seals a rival
// change while the last approver, signer 2, is down. It leaves that signer down.
func (c *cluster) voidAfterDenial(removal *proposal.Proposal) {
	rival := c.propose(3, setBudget(20)).must()
	c.stopReplicas()
	c.approve(removal, 1, 2)
	c.await("the denial", func() bool { return c.signers[2].Denials().Suspends(0) })
	c.stored(c.signers[2])
	c.signers[2].node.Crash()
	c.startReplicas()
	c.submit(4, c.approve(rival, 4)).must()
}

func TestARemovalThatIsVoidedAfterItsDenialIsStillSealed(t *testing.T) {
	c := newCluster(t, 5)
	c.enrol(0, 1)
	cutOff := c.head().Height()
	later := c.enrol(0, 2)
	removal := trusttest.Must(c.signers[1].Draft(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: &cutOff, Keep: later[:1]})))
	c.voidAfterDenial(removal)
	c.signers[2].node.Restart()

	c.await("the removal", func() bool { return c.head().Authority().Active(0) == nil })
	c.settle()
	if a := c.head().Authority(); a.Policy.Budget != 20 || a.Signers[0].HandOver.CutOff.Height != cutOff {
		t.Fatalf("the budget is %d, and the hand-over %+v", a.Policy.Budget, a.Signers[0].HandOver)
	}
	c.check(c.gate(later[0]))
	c.want(c.gate(later[1]), trust.ErrVouchCutOff)
}

func TestARemovalIsRenewedThoughAKeptMachineHasGone(t *testing.T) {
	c := newCluster(t, 5)
	kept := c.enrol(0, 2)
	removal := trusttest.Must(c.signers[1].Draft(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(uint64(0)), Keep: kept})))
	c.voidAfterDenial(removal)
	c.revoke(3, kept[1]).must()
	c.signers[2].node.Restart()

	c.await("the removal", func() bool { return c.head().Authority().Active(0) == nil })
	c.check(c.gate(kept[0]))
}
