package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

// A download in chunks ends with its epoch, and a machine that is joining takes no head from before its token's epoch.
func TestAMachineJoinsThoughTheBlocksThatItLacksSpanSeveralEpochs(t *testing.T) {
	goOn := func(f *fleet) {
		f.net.Enrol(0, "elsewhere", 30) // too many bytes to be sent whole
		for budget := range 2 {
			f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 20 + uint32(budget) }))
		}
	}
	t.Run("the first machine of a network", func(t *testing.T) {
		f := newFleet(t, 1, 0)
		goOn(f)
		m := f.newcomer(f.token(1), "till")
		m.node.Restart()
		f.await(5*time.Second, "it joins", func() bool { return m.is(agent.StandingMember) })
	})
	t.Run("a machine that was revoked", func(t *testing.T) {
		f := newFleet(t, 2, 1)
		m := f.machines[0]
		f.commit(f.net.Revoke(0, m.keys))
		f.await(10*time.Second, "it departs", func() bool { return m.is(agent.StandingDeparted) })
		f.churn(20)
		goOn(f)
		f.enrolAgain(m)
		f.await(5*time.Second, "it joins again", func() bool { return m.is(agent.StandingMember) })
	})
}
