package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestAJoinIsAbandonedOnlyIfNothingCanComeOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		before    func(*fleet)
		abandoned bool
	}{
		"it never reached the network": {func(f *fleet) { f.replica.Crash() }, true},
		"it was refused":               {func(f *fleet) { f.falseRefusals = 2 }, true},
		"it has had no answer": {func(f *fleet) {
			f.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { _, asks := m.(*wire.Join); return !asks }
		}, false},
	} {
		f := newFleet(t, 1, 1)
		m := f.newcomer(f.token(1), "till")
		c.before(f)
		m.node.Restart()
		f.world.Run(5 * time.Second)
		if m.StopJoining() != c.abandoned {
			t.Fatalf("%s: abandoned %t", name, !c.abandoned)
		}
		f.world.Intercept = nil
		f.replica.Restart()
		if f.world.Run(2 * time.Minute); (f.net.Directory.ByName("till") == nil) != c.abandoned {
			t.Errorf("%s: admitted %t", name, c.abandoned)
		}
	}
}
