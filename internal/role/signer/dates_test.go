package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/edge/kv/kvtest"
)

func TestBackdatedBlocksCannotMoveACutOff(t *testing.T) {
	c := newCluster(t, 4)
	successor := c.signers[0]
	remove := func(before time.Time) error {
		_, err := successor.Draft(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[3].Name, Stolen: true, Before: before}}}})
		return err
	}
	c.enrol(3, 1)
	c.settle()
	theft := successor.env.Now().Add(10 * time.Minute)
	c.check(remove(theft))

	// An hour passes for the successor, and none for the coordinator that dates the thief's block.
	successor.node.Skew = time.Hour
	c.enrol(3, 1)
	c.settle()
	c.want(remove(theft), ErrLateBlocks)
	c.check(remove(theft.Add(2 * time.Hour)))
}

// The coordinator's clock has been set back, but by too little for its block to be late.
func TestACutOffCoversOnlyWhatTheHeirHeldByThen(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		successorsClock time.Duration
		wiped           bool
	}{
		"a sound heir":               {},
		"a slow clock":               {successorsClock: -3 * time.Minute},
		"a clock slow by hours":      {successorsClock: -5 * time.Hour},
		"a disk lost after the fact": {wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			successor := c.signers[0]
			successor.node.Skew = test.successorsClock
			honest := c.enrol(3, 1)[0]
			c.settle()
			theft := c.signers[1].env.Now().Add(time.Second)
			c.await("the theft", func() bool { return c.signers[1].env.Now().After(theft) })
			for _, r := range c.replicas {
				r.node.Skew = -2 * time.Minute
			}
			intruder := c.enrol(3, 1)[0]
			c.settle()
			if test.wiped {
				successor.restartWith(kvtest.NewMemory())
				c.settle()
			}
			c.enact(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[3].Name, Stolen: true, Before: theft}}}}, 0, 1, 2)
			if c.gate(intruder) == nil {
				t.Error("the thief's machine is still in")
			}
			if err := c.gate(honest); err != nil && !test.wiped {
				t.Errorf("a machine from before the theft is out: %v", err)
			}
		})
	}
}

func TestALeadLastsADayWheneverItWasSeenAndThenLapses(t *testing.T) {
	for seen := time.Duration(0); seen < 2*mostLead; seen += 5 * time.Hour {
		var l lead
		l.note(2*time.Hour, 0)
		l.note(time.Hour, seen)
		if kept, lapsed := l.note(-time.Hour, seen+mostLead), l.note(0, seen+2*mostLead); kept < time.Hour || lapsed != 0 {
			t.Errorf("seen at %v: it is %v a day later, and %v after two", seen, kept, lapsed)
		}
	}
}
