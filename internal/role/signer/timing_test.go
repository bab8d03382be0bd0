package signer

import (
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func stolenAt(theft time.Time) Draft {
	return remove(proposal.Removal{Signer: "signer-3", Stolen: true, Before: theft})
}

// slowCluster has a successor, signer 0, that has only heard coordinators as slow as itself.
func slowCluster(t *testing.T, by time.Duration) *cluster {
	c := setBack(t, by)
	c.signers[3].node.Restart() // or the leader would go by the time that it last told
	c.settle()
	return c
}

// setBack steps back the clocks of the replicas, the successor and the signer that is to be stolen.
func setBack(t *testing.T, by time.Duration) *cluster {
	c := newCluster(t, 4)
	for _, r := range c.replicas {
		r.node.Skew = -by
	}
	c.signers[0].node.Skew, c.signers[3].node.Skew = -by, -by
	c.signers[0].node.Restart()
	return c
}

// theft returns the true time, well apart from what comes before and after.
func (c *cluster) theft() time.Time {
	c.world.Run(3 * time.Second)
	defer c.world.Run(3 * time.Second)
	return sim.Epoch.Add(c.world.Elapsed())
}

// dropMail loses all mail to signer 0.
func (c *cluster) dropMail() {
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		return to != c.signers[0].node || m.Kind() != new(wire.Mail).Kind()
	}
}

func TestAnHeirThatHasHeardNoTrueTimeStillFindsTheCutOff(t *testing.T) {
	c := slowCluster(t, 3*time.Minute)
	honest := c.enrol(3, 1)[0]
	theft := c.theft()
	intruder := c.enrol(3, 1)[0]
	c.world.Run(time.Minute)
	c.enact(stolenAt(theft), 0, 1, 2)
	if in, out := c.gate(honest), c.gate(intruder); in != nil || out == nil {
		t.Fatalf("from before the theft: %v; the thief's: %v", in, out)
	}
}

func TestAnHeirThatIsSlowByHoursRefusesATime(t *testing.T) {
	for _, by := range []time.Duration{5 * time.Hour, 100 * time.Hour} {
		c := slowCluster(t, by)
		theft := c.theft()
		c.enrol(3, 1)
		c.world.Run(time.Minute)
		_, err := c.signers[0].Draft(stolenAt(theft))
		c.want(err, ErrLateBlocks)
	}
}

func TestAnHeirThatIsKeptFromTheOthersClocksKeepsNoLaterVouch(t *testing.T) {
	c := slowCluster(t, 3*time.Minute)
	successor := c.signers[0]
	c.enrol(3, 1)
	theft, good := c.theft(), c.head().Height()
	c.dropMail()
	c.enrol(3, 1)
	p, err := successor.Draft(stolenAt(theft))
	if c.check(err); handOverIn(p, 3).CutOff.Height != good {
		t.Fatalf("the cut-off is %d, want %d", handOverIn(p, 3).CutOff.Height, good)
	}
	c.stored(successor) // so that its own record outlasts a restart
	for range 2 {
		c.world.Run(2 * lateAfter)
		_, err := successor.Draft(stolenAt(theft))
		c.want(err, ErrUntimed)
		successor.node.Restart()
	}
	c.world.Intercept = nil
	c.world.Run(time.Minute)
	_, err = successor.Draft(stolenAt(theft))
	c.want(err, ErrLateBlocks)
}

// The leader then dates some blocks by what signer 3 told it before the step, and the later ones by its own clock.
func TestAnHeirKeepsNoLaterVouchHoweverSoonAfterTheClocksStepBack(t *testing.T) {
	t.Parallel()
	var drafted atomic.Int64
	t.Cleanup(func() {
		if drafted.Load() == 0 {
			t.Error("every time was refused")
		}
	})
	for after := time.Duration(0); after <= 2*wire.HealthInterval; after += wire.HealthInterval / 2 {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			c := setBack(t, 3*time.Minute)
			c.settle()
			c.world.Run(after)
			c.enrol(3, 1)
			theft, good := c.theft(), c.head().Height()
			c.dropMail()
			c.enrol(3, 1)
			rightOrRefused := func(refusal error) {
				t.Helper()
				p, err := c.signers[0].Draft(stolenAt(theft))
				if err != nil {
					c.want(err, refusal)
				} else if drafted.Add(1); handOverIn(p, 3).CutOff.Height != good {
					t.Errorf("%v after the step, the cut-off is %d, want %d", after, handOverIn(p, 3).CutOff.Height, good)
				}
			}
			for range 2 {
				rightOrRefused(ErrUntimed)
				c.stored(c.signers[0])
				c.signers[0].node.Restart()
			}
			for range 2 {
				c.world.Run(2 * lateAfter)
				rightOrRefused(ErrUntimed)
				c.signers[0].node.Restart()
			}
			c.world.Intercept = nil
			c.world.Run(time.Minute)
			rightOrRefused(ErrLateBlocks)
		})
	}
}

func TestOneWrongClockAmongTheOthersMovesNoCutOff(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour, 1000 * time.Hour} {
		for wrong := 1; wrong < 4; wrong++ {
			c := newCluster(t, 4)
			c.signers[wrong].node.Skew = skew
			c.enrol(3, 1)
			theft, good := c.theft(), c.head().Height()
			c.enrol(3, 1)
			p, err := c.signers[0].Draft(stolenAt(theft))
			if c.check(err); handOverIn(p, 3).CutOff.Height != good {
				t.Errorf("signer %d is %v out: the cut-off is %d", wrong, skew, handOverIn(p, 3).CutOff.Height)
			}
		}
	}
}

func TestAnHeirThatCrashedOnAQuietLogStillTakesATime(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(3, 1)
	c.world.Run(4 * lateAfter)
	theft, good := c.theft(), c.head().Height()
	c.signers[0].node.Restart()
	c.enrol(3, 1)
	p, err := c.signers[0].Draft(stolenAt(theft))
	if c.check(err); handOverIn(p, 3).CutOff.Height != good {
		t.Fatalf("the cut-off is %d, want %d", handOverIn(p, 3).CutOff.Height, good)
	}
}
