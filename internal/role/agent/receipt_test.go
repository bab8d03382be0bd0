package agent_test

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/role/agent"
)

func TestRotatingAndLeavingTakeEffectAtOnceButSucceedOnlyOnAReceipt(t *testing.T) {
	f := newFleet(t, 1, 2)
	rotator, leaver := f.machines[0], f.machines[1]
	f.minority = true
	var answers []error
	answer := func(err error) { answers = append(answers, err) }
	rotator.Rotate(func(_ agent.Rotation, err error) { answer(err) })
	leaver.Leave(answer)
	f.await(5*time.Second, "both to take effect", func() bool {
		return rotator.Status().Credential.Generation == 1 && leaver.is(agent.StandingDeparted)
	})
	if f.world.Run(10 * time.Second); len(answers) != 0 {
		t.Fatalf("answered %v without a receipt", answers)
	}
	leaver.powerCycle()
	leaver.Leave(answer)
	if f.world.Run(10 * time.Second); len(answers) != 0 {
		t.Fatalf("a repeat was answered %v without a receipt", answers)
	}
	f.minority = false
	f.await(5*time.Second, "both receipts", func() bool { return len(answers) == 2 })
	must(errors.Join(answers...))
}

func TestARevokedMachineCanLeave(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.machines[0]
	f.commit(f.net.Revoke(0, m.keys))
	f.await(time.Second, "the revocation", func() bool { return m.is(agent.StandingDeparted) })
	left := errors.New("not yet")
	m.Leave(func(err error) { left = err })
	f.await(2*time.Second, "leaving", func() bool { return left == nil })
}
