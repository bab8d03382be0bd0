package signer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim"
)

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
		if got := trusttest.Must(c.signers[signer].Draft(d)).Change().Authority.HandOver(0).CutOff.Height; got != want {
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
