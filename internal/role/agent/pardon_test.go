package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

func TestAMachineThatMissedAPardonGetsItFromThePardonedOne(t *testing.T) {
	f, m, _ := upgraded(t, "notices-copy")
	pardoned := f.machines[1]
	pardoned.node.Crash()
	var notices trust.Notices
	must(store.Load(m.disk, "notices", &notices))
	must(store.Save(m.disk, "notices", new(slices.DeleteFunc(slices.Clone(notices), func(n trust.Notice) bool { return n.Pardon() }))))
	m.node.Restart()
	f.world.Run(5 * time.Second)
	notice := &trust.Denial{Kind: trust.DenyCarried, Signer: 1, Targets: []trust.Target{f.net.Credential(pardoned.keys).Target()}}
	m.Denials().Restore([]*trust.Denial{notice})
	f.wantBlocked(m, 0, 1, 2, 3)

	f.replica.PowerOff()
	pardoned.node.Restart()
	pardoned.Denials().Restore(slices.DeleteFunc(notices.Denials(&f.net.State.Sight), func(d *trust.Denial) bool { return !d.Pardon() }))
	f.talk(pardoned, m)
	pardoned.node.PowerOff()
	m.flush()
	m.powerCycle()
	if f.wantBlocked(m, 0, 2, 3); m.Denials().PardonOf(notice) == nil {
		t.Fatal("the pardon is not stored")
	}
}
