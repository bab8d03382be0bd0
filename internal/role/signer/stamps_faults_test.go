package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// setBack steps back the clocks of the replicas, the successor and the signer that is to be stolen, and restarts the successor.
func setBack(t *testing.T, by time.Duration) *cluster {
	c := newCluster(t, 4)
	for _, r := range c.replicas {
		r.node.Skew = -by
	}
	c.signers[0].node.Skew, c.signers[3].node.Skew = -by, -by
	c.signers[0].node.Restart()
	c.settle()
	return c
}

func TestASuccessorKeepsNoLaterVouchHoweverSoonAfterTheClocksStepBack(t *testing.T) {
	for _, by := range []time.Duration{3 * time.Minute, 5 * time.Hour, 100 * time.Hour} {
		for after := time.Duration(0); after <= 2*wire.HealthInterval; after += wire.HealthInterval / 2 {
			t.Run(by.String()+"/"+after.String(), func(t *testing.T) {
				t.Parallel()
				c := setBack(t, by)
				successor := c.signers[0]
				c.world.Run(after)
				c.enrol(3, 1)
				theft, good := c.theft(), c.head().Height()
				c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
					return to != successor.node || m.Kind() != new(wire.Mail).Kind() && m.Kind() != new(wire.Stamps).Kind()
				}
				c.enrol(3, 1)
				rightOrRefused := func() {
					t.Helper()
					if height, err := c.cutOffAt(theft); err != nil {
						c.want(err, ErrUntimed)
					} else if height != good {
						t.Errorf("the cut-off is %d, want %d", height, good)
					}
				}
				for _, wait := range []time.Duration{0, 0, 10 * time.Minute, 10 * time.Minute} {
					c.world.Run(wait)
					rightOrRefused()
					c.stored(successor)
					successor.node.Restart()
				}
				c.world.Intercept = nil
				c.world.Run(time.Minute)
				rightOrRefused()
			})
		}
	}
}

// The coordinator's clock is set back just after the theft. Only the successor's own clock or disk is at fault besides, so a refusal will not do.
func TestARemovalByTimeShutsOutTheThiefsMachineAndKeepsTheEarlierOne(t *testing.T) {
	for name, test := range map[string]struct {
		skew  time.Duration
		wiped bool
	}{
		"a sound successor":          {},
		"a slow clock":               {skew: -3 * time.Minute},
		"a clock slow by hours":      {skew: -5 * time.Hour},
		"a disk lost after the fact": {wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.signers[0].node.Skew = test.skew
			honest := c.enrol(3, 1)[0]
			c.settle()
			theft := c.trueTime().Add(time.Second)
			c.await("the theft", func() bool { return c.trueTime().After(theft) })
			for _, r := range c.replicas {
				r.node.Skew = -2 * time.Minute
			}
			intruder := c.enrol(3, 1)[0]
			c.settle()
			if test.wiped {
				c.signers[0].restartWith(kvtest.NewMemory())
				c.settle()
			}
			c.enact(remove(proposal.Removal{Signer: "signer-3", Stolen: true, Before: theft}), 0, 1, 2)
			if in, out := c.gate(honest), c.gate(intruder); in != nil || out == nil {
				t.Errorf("from before the theft: %v; the thief's: %v", in, out)
			}
		})
	}
}

func TestASuccessorThatCrashedOnAQuietLogStillTakesATime(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(3, 1)
	c.world.Run(20 * time.Minute)
	theft, good := c.theft(), c.head().Height()
	c.signers[0].node.Restart()
	c.enrol(3, 1)
	c.wantCutOff(theft, good)
}
