package agent_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// The depot's line is free, and its tree is late, as when its upper machines are short of processor time.
func TestADepotWhoseTreeIsLateRefusesNoPeerThatHasRotated(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"callers", "callees"} {
		t.Run(late, func(t *testing.T) {
			w := newWAN(t, 1, 0)
			york, hull := w.depot("york", 60, nil)[20:], w.depot("hull", 40, nil)
			w.keepFresh(10 * time.Second)
			behind := nodesOf(york...)
			w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
				_, blocks := m.(*wire.Blocks)
				_, proves := m.(*wire.Front)
				outside := slices.Contains(nodesOf(hull...), from)
				return !slices.Contains(behind, to) || outside || !blocks && !proves
			}
			for _, s := range hull {
				s.m.Rotate(func(_ agent.Rotation, err error) { must(err) })
			}
			w.world.Run(2 * time.Second)
			if !slices.ContainsFunc(york, func(s *site) bool { return !s.m.atHead() }) {
				t.Fatal("the depot is not behind")
			}
			from, to := york, hull
			if late == "callees" {
				from, to = to, from
			}
			waiting := len(from)
			for i, s := range from {
				s.m.Reach(to[i].address, func(_ agent.Peer, err error) {
					if waiting--; err != nil {
						t.Errorf("call %d: %v", i, err)
					}
				})
			}
			w.await(6*time.Second, "an answer to each call", func() bool { return waiting == 0 })
		})
	}
}

// lateCall has a machine miss a peer's rotation. Its depot brings it nothing, and the peer's pages only while `proofs` is set.
type lateCall struct {
	*wan
	behind, ahead *site
	proofs        bool
	asked         int
}

func newLateCall(t *testing.T) *lateCall {
	c := &lateCall{wan: newWAN(t, 1, 0)}
	c.behind, c.ahead = c.depot("york", 12, nil)[11], c.depot("hull", 3, nil)[2]
	c.keepFresh(10 * time.Second)
	c.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.AskFront:
			if from == c.behind.m.node && to == c.ahead.m.node {
				c.asked++
			}
		case *wire.Front:
			return to != c.behind.m.node || from == c.ahead.m.node && c.proofs
		case *wire.Blocks, *wire.Checkpoints, *wire.Manifest:
			return to != c.behind.m.node
		}
		return true
	}
	c.ahead.m.Rotate(func(_ agent.Rotation, err error) { must(err) })
	c.world.Run(2 * time.Second)
	if c.behind.m.atHead() {
		t.Fatal("the machine is not behind")
	}
	return c
}

func eachWayLate(t *testing.T, test func(t *testing.T, c *lateCall, from, to *site)) {
	t.Parallel()
	t.Run("caller", func(t *testing.T) {
		c := newLateCall(t)
		test(t, c, c.behind, c.ahead)
	})
	t.Run("callee", func(t *testing.T) {
		c := newLateCall(t)
		test(t, c, c.ahead, c.behind)
	})
}

func TestAMachineThatIsBehindSaysThatItIsNotReadyAndRefusesNoRotatedPeer(t *testing.T) {
	eachWayLate(t, func(t *testing.T, c *lateCall, from, to *site) {
		// Traffic keeps waiting, so that one contact outlasts its patience.
		var last error
		for range 12 {
			from.m.Reach(to.address, func(_ agent.Peer, err error) {
				if last = err; err == nil || errors.As(err, new(trust.Refusal)) {
					t.Errorf("with no proof, the answer is %v", err)
				}
			})
			c.world.Run(time.Second)
		}
		c.world.Run(5 * time.Second)
		if from == c.behind && !errors.Is(last, agent.ErrNotReady) {
			t.Errorf("the caller says %v", last)
		}
		c.proofs = true
		c.await(30*time.Second, "the call", func() bool {
			from.m.Reach(to.address, func(agent.Peer, error) {})
			_, met := from.m.PeerAt(to.address)
			return met
		})
	})
}

func TestAPeerThatIsAheadBringsTheProofOfItsCredential(t *testing.T) {
	eachWayLate(t, func(t *testing.T, c *lateCall, from, to *site) {
		c.proofs = true
		met := false
		from.m.Reach(to.address, func(_ agent.Peer, err error) { met = err == nil })
		c.await(3*time.Second, "the call", func() bool { return met })
		if c.asked > 0 {
			t.Errorf("the machine that is behind had to ask %d times", c.asked)
		}
	})
}

func TestACallersProofServesThoughTheCalleeHasMissedAdmissionsToo(t *testing.T) {
	t.Parallel()
	c := newLateCall(t)
	c.depot("leeds", 3, nil) // which changes the bindings of the page
	c.proofs = true
	met := false
	c.ahead.m.Reach(c.behind.address, func(_ agent.Peer, err error) { met = err == nil })
	c.await(3*time.Second, "the call", func() bool { return met })
	if c.asked > 0 {
		t.Errorf("the callee had to ask %d times", c.asked)
	}
}

func TestACallerWhoseProofComesAfterItHasSaidThatItIsNotReadyIsLetInAtBothEnds(t *testing.T) {
	t.Parallel()
	c := newLateCall(t)
	pass := c.world.Intercept
	c.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if away, is := m.(*wire.TurnedAway); is && away.NotReady {
			c.proofs = true
		}
		return pass(from, to, m)
	}
	c.await(30*time.Second, "the call", func() bool {
		c.behind.m.Reach(c.ahead.address, func(agent.Peer, error) {})
		_, met := c.behind.m.PeerAt(c.ahead.address)
		return met
	})
	c.world.Run(time.Second)
	if _, met := c.ahead.m.PeerAt(c.behind.address); !met {
		t.Error("the callee has no such peer")
	}
}
