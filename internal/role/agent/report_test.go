package agent_test

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

func TestAReportSaysWhetherTheLockWouldStayOff(t *testing.T) {
	const lock = wire.LockOff | wire.LockUnstored
	f := newFleet(t, 1, 1)
	m := f.machines[0]
	m.disk.SetReadOnly(true)
	must(m.Disable(f.net.Secret))
	if got := f.poll(m).Conditions; got&lock != lock {
		t.Errorf("on a read-only disk it reports %b", got)
	}
	m.disk.SetReadOnly(false)
	f.world.Run(5 * time.Second)
	if got := f.poll(m).Conditions; got&lock != wire.LockOff {
		t.Errorf("once it is stored it reports %b", got)
	}
	f.replica.PowerOff()
	if m.powerCycle(); !m.Status().LockOff {
		t.Error("the lock is on after a restart")
	}
}

func TestAReplicaThatWaitsForASealIsNotSaidToBeAway(t *testing.T) {
	f := newFleet(t, 1, 1)
	f.holding = true
	f.machines[0].Rotate(func(agent.Rotation, error) {})
	f.world.Run(5 * time.Second)
	if problem := f.machines[0].Status().Problem; problem == nil || !strings.Contains(problem.Error(), "has not had the request sealed") {
		t.Errorf("the problem is: %v", problem)
	}
}
