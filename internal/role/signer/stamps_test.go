package signer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

func (c *cluster) trueTime() time.Time { return sim.Epoch.Add(c.world.Elapsed()) }

// theft returns the true time, well apart from what comes before and after.
func (c *cluster) theft() time.Time {
	c.world.Run(3 * time.Second)
	defer c.world.Run(3 * time.Second)
	return c.trueTime()
}

// cutOffAt asks signer 0 for the cut-off of the last signer's removal.
func (c *cluster) cutOffAt(theft time.Time) (uint64, error) {
	stolen := trust.SignerID(len(c.signers) - 1)
	p := expect[*proposal.Proposal](c)
	c.signers[0].Preview(remove(proposal.Removal{Signer: fmt.Sprint("signer-", stolen), Stolen: true, Before: theft}), p.done)
	if err := p.wait(); err != nil {
		return 0, err
	}
	return p.value.Change().Authority.HandOver(stolen).CutOff.Height, nil
}

func (c *cluster) wantCutOff(theft time.Time, want uint64) {
	c.t.Helper()
	if got, err := c.cutOffAt(theft); err != nil || got != want {
		c.t.Fatalf("the cut-off is %d, want %d: %v", got, want, err)
	}
}

// G9, with the coordinator's clocks anywhere, as many signers' clocks wrong as may lie, and in odd seeds a coordinator that drops stamps.
// The stolen signer's clock may be wrong on top of that, which must still let none of its later machines in.
func TestG9ACutOffByTimeIsRightOrRefused(t *testing.T) {
	for seed := range simtest.Seeds(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 9))
			size, drops, thiefSetsClock := []int{4, 2, 7, 3}[seed/2%4], seed%2 == 1, random.IntN(2) == 0
			c := startCluster(t, trusttest.New(1, size), seed)
			wrong := func() time.Duration {
				return []time.Duration{-10 * time.Second, -3 * time.Minute, -5 * time.Hour, 40 * time.Second, 1000 * time.Hour}[random.IntN(5)]
			}
			for _, r := range c.replicas {
				r.node.Skew = wrong()
			}
			for _, i := range random.Perm(size - 1)[:c.head().Authority().Tolerance()] {
				c.signers[i].node.Skew = wrong()
			}
			if thiefSetsClock {
				c.signers[size-1].node.Skew = wrong()
			}
			c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
				return !drops || m.Kind() != new(wire.Stamps).Kind() || random.IntN(3) == 0
			}
			var began, sealed []time.Time // of the block at each height from 1
			for range 30 {
				c.world.Run(time.Duration(random.ExpFloat64() * random.ExpFloat64() * float64(4*time.Second)))
				began = append(began, c.trueTime())
				c.enrol(size-1, 1)
				sealed = append(sealed, c.trueTime())
			}
			c.world.Run(stampbook.Precision)
			for range 60 {
				theft := sim.Epoch.Add(time.Duration(random.Int64N(int64(c.world.Elapsed()))))
				height, err := c.cutOffAt(theft)
				switch {
				case err != nil:
					if c.want(err, ErrUntimed); size > 2 && !drops && !thiefSetsClock {
						t.Fatalf("refused with every stamp at hand: %v", err)
					}
				case size == 2:
					t.Fatalf("one signer's clock gave the cut-off %d", height)
				case height > 0 && began[height-1].After(theft):
					t.Fatalf("the cut-off covers block %d, which came %v after the theft", height, began[height-1].Sub(theft))
				case int(height) < len(sealed) && theft.Sub(sealed[height]) > stampbook.Precision && !thiefSetsClock:
					t.Fatalf("the cut-off leaves out block %d, which came %v before the theft", height+1, theft.Sub(sealed[height]))
				}
			}
		})
	}
}

func TestSlowClocksOfTheCoordinatorTheThiefAndTheSuccessorMoveNoCutOff(t *testing.T) {
	for _, by := range []time.Duration{10 * time.Second, 3 * time.Minute, 100 * time.Hour} {
		c := newCluster(t, 4)
		honest := c.enrol(3, 1)[0]
		theft := c.theft()
		for _, r := range c.replicas {
			r.node.Skew = -by
		}
		c.signers[0].node.Skew, c.signers[3].node.Skew = -by, -by
		intruder := c.enrol(3, 1)[0]
		c.world.Run(time.Minute)
		if height, err := c.cutOffAt(theft); err == nil && height != honest.Admitted {
			t.Errorf("%v slow: the cut-off is %d, and the thief's machine came at %d", by, height, intruder.Admitted)
		} else if err != nil {
			c.want(err, ErrUntimed)
		}
	}
}

func TestOneWrongClockAmongTheOthersMovesNoCutOff(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour, 1000 * time.Hour} {
		for wrong := range 4 {
			c := newCluster(t, 4)
			c.signers[wrong].node.Skew = skew
			c.enrol(3, 1)
			theft, good := c.theft(), c.head().Height()
			c.enrol(3, 1)
			c.wantCutOff(theft, good)
		}
	}
}

func TestASignerThatMissedStampsFetchesThem(t *testing.T) {
	for name, wiped := range map[string]bool{"it was down": false, "it lost its disk": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.signers[0].node.Crash()
			for range 40 { // more than one page
				c.enrol(3, 1)
				c.world.Run(time.Second)
			}
			c.world.Run(20 * time.Minute)
			theft, good := c.theft(), c.head().Height()
			c.enrol(3, 1)
			if wiped {
				c.signers[0].db = kvtest.NewMemory()
			}
			c.signers[0].node.Restart()
			c.settle()
			c.world.Run(time.Second)
			c.wantCutOff(theft, good)
		})
	}
}

func TestStampsOutlastARestartOfEveryServer(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(3, 1)
	theft, good := c.theft(), c.head().Height()
	c.enrol(3, 1)
	c.world.Run(time.Second)
	c.enrol(3, 1)
	c.stored(c.signers[0])
	c.stopReplicas()
	c.signers[0].node.Restart()
	c.wantCutOff(theft, good)
}

func TestASignerThatIsCutOffTakesNoTimeForItsOldHead(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(3, 1)
	c.world.Run(3 * time.Second)
	c.world.Isolate(c.signers[0].node)
	c.admit(3, c.net.NewMachine("depot")).must()
	c.world.Run(20 * time.Second)
	d := remove(proposal.Removal{Signer: "signer-3", Stolen: true, Before: c.trueTime()})
	c.want(c.propose(0, d).wait(), ErrUntimed)
	c.world.Heal()
	c.settle()
	d.Edit.Remove[0].Before = c.trueTime()
	c.world.Run(time.Second)
	if got := c.propose(0, d).must().Change().Authority.HandOver(3).CutOff; got != c.head().Head() {
		t.Errorf("the cut-off is at height %d", got.Height)
	}
}

func TestInAnOutageAQuorumConfirmsTheHeadOfACutOffThroughMachines(t *testing.T) {
	r := newRack(t, "oslo", "rome", "bern")
	latest := r.grow()
	r.world.Run(time.Minute)
	r.stopReplicas()
	_, err := r.cutOffAt(r.theft())
	r.want(err, ErrUntimed)
	r.run(0, latest)
	r.world.Run(10 * time.Minute)
	r.stop(3)
	r.wantCutOff(r.theft(), latest.Height())
	r.world.Isolate(r.signers[0].node)
	_, err = r.cutOffAt(r.theft())
	r.want(err, ErrUntimed)
}

func TestASignerThatIsCutOffWithEveryDepotTakesNoTimeForItsOldHead(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	oslo, rome := r.run(0, r.head()), r.run(1, r.head())
	r.world.Run(time.Minute)
	r.world.Isolate(r.signers[0].node, oslo.Node, rome.Node)
	r.admit(3, r.net.NewMachine("bern")).must()
	r.world.Run(time.Minute)
	_, err := r.cutOffAt(r.theft())
	r.want(err, ErrUntimed)
}

func TestACutOffTimeAmongLostBlocksIsRefused(t *testing.T) {
	c, _, _ := recoveredAfter(t, 10*time.Minute)
	s := c.signers[1]
	gap := s.ledger.Gaps()[0]
	_, err := s.Draft(remove(proposal.Removal{Signer: "signer-3", Stolen: true, Before: time.UnixMilli(int64(gap.Landing.Header.Time)).Add(6 * time.Minute)}))
	c.want(err, ErrUntimed)
	c.world.Run(2 * time.Minute)
	if height, err := c.cutOffAt(s.env.Now()); err != nil || height < gap.End() {
		t.Errorf("a time after the crossing gave %d, %v", height, err)
	}
}

func TestAnAddedSignerFetchesTheStampsFromBeforeItsTime(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(3, 1)
	theft, good := c.theft(), c.head().Height()
	c.enrol(3, 1)
	added := c.recruit("recruit")
	c.world.Run(time.Second)
	if span, _ := added.stamps.At(theft); !span.Exact() || span.Low != good {
		t.Errorf("it puts height %d at %+v", good, span)
	}
}

func TestASignerThatRestartsBetweenBlocksAndStampsStillFetchesThem(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	s.node.Crash()
	c.enrol(3, 1)
	theft, good := c.theft(), c.head().Height()
	c.enrol(3, 1)
	pages, asked := false, uint64(0)
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if request, is := m.(*wire.GetStamps); is && from == s.node {
			asked = request.From
		}
		stamps, is := m.(*wire.Stamps)
		return pages || !is || stamps.Page == nil
	}
	for range 3 {
		s.restartWith(s.db)
		c.rest()
		c.enrol(3, 1)
		c.rest()
		c.stored(s)
		pages = true
	}
	c.wantCutOff(theft, good)
	if asked <= good {
		t.Errorf("with no stamp missing, it asked again from height %d", asked)
	}
}
