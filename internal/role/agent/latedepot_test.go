package agent_test

import (
	"slices"
	"testing"
	"time"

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
