package agent_test

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent"
)

func TestAMachineCutOffInMidJoinCanLeaveAndFreeItsName(t *testing.T) {
	f := newFleet(t, 1, 1)
	m, first := f.admittedUnawares()
	f.commit(f.net.Remove(1, 2, first.Admitted-1, true))
	trusttest.Must(agent.Apply(m.disk, f.net.Genesis, "till", "north", m.node.Address(), f.net.Entropy))
	m.node.Restart()
	if err := f.joined(m); !errors.Is(err, trust.ErrVouchCutOff) {
		t.Fatalf("its join ended with %v", err)
	}
	f.mute(m, f.machines[0])
	left := errors.New("not yet")
	m.Leave(func(err error) { left = err })
	f.await(5*time.Second, "leaving", func() bool { return left == nil })
	if f.net.Directory.ByName(first.Name) != nil {
		t.Error("its name is still taken")
	}
}
