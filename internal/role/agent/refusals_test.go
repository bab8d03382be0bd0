package agent_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

func TestBothEndsOfARefusedContactNameTheReason(t *testing.T) {
	for size := 2; size < 10; size++ {
		for dialler := range 2 {
			f := apartFleet(t, size)
			pair := f.machines[:2]
			must(pair[0].Deny(f.denialOf(2, pair[1])))
			if err := f.reach(pair[dialler], pair[1-dialler].Status().Address); !errors.Is(err, trust.ErrDenied) {
				t.Fatalf("got %v", err)
			}
			f.world.Run(2 * time.Second)
			for _, m := range pair {
				if told := m.Status().Refusals; !slices.ContainsFunc(told, func(r agent.Refusal) bool { return errors.Is(r.Cause, trust.ErrDenied) }) {
					t.Errorf("of %d machines, %d dialled, and %s lists %v", size, dialler, m.node.Name, told)
				}
			}
		}
	}
}
