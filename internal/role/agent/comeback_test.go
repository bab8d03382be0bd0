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

func (f *fleet) awaitStanding(m *machine, standing agent.Standing) {
	f.Helper()
	f.await(5*time.Second, m.node.Name+" being "+string(standing), func() bool { return m.is(standing) })
}

// talkWithin wants traffic both ways by one deadline.
func (f *fleet) talkWithin(limit time.Duration, a, b *machine) {
	f.Helper()
	f.await(limit, "traffic both ways", func() bool { return f.send(a, b) && f.send(b, a) })
}

// The first machine is a root of its depot, and the last a leaf.
func TestVR1ASuspendedMachinePassesNothingUntilItIsResumed(t *testing.T) {
	for _, victim := range []int{0, 11} {
		f := newFleet(t, 1, 12)
		m, peer, others := f.machines[victim], f.machines[5], f.machines[6:8]
		f.talk(m, peer)
		before := *m.Status().Credential
		f.commit(f.net.Suspension(1, 0, m.keys).Update(nil))
		f.awaitStanding(m, agent.StandingSuspended)
		f.mute(m, peer)
		var refusal error
		if m.Rotate(func(_ agent.Rotation, err error) { refusal = err }); !errors.Is(refusal, agent.ErrSuspended) {
			t.Errorf("a rotation: %v", refusal)
		}
		m.powerCycle()
		peer.powerCycle()
		f.mute(m, peer)
		f.talk(others[0], others[1])
		f.commit(f.net.Resume(1, m.keys))
		if f.talkWithin(5*time.Second, m, peer); *m.Status().Credential != before {
			t.Error("the credential has changed")
		}
		f.rotate(m)
	}
}

func TestVR1ARevocationBlocksASuspendedMachineThroughItsResumption(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[0], f.machines[1]
	f.commit(f.net.Suspension(1, 0, m.keys).Update(nil))
	f.awaitHead(peer)
	peer.deny(f.denialOf(2, m))
	f.commit(f.net.Resume(1, m.keys))
	f.awaitHead(peer)
	f.mute(m, peer)
	peer.powerCycle()
	f.mute(m, peer)
}

func TestVR1AMachineThatWasOffThroughASuspensionAndItsEndKeepsNoOldStatement(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[0], f.machines[1]
	hold, order := f.net.Suspension(1, 0, m.keys), f.net.OrderSuspension(m.keys)
	peer.deny(hold)
	peer.deny(f.net.Denial(order))
	peer.node.PowerOff()
	f.commit(hold.Update(nil), order)
	f.commit(f.net.Approved(f.net.Resumption(m.keys)))
	f.churn(300)
	peer.powerCycle()
	f.awaitHead(peer)
	must(errors.Join(peer.Deny(hold), peer.Deny(f.net.Denial(order))))
	if f.talk(m, peer); peer.Status().Trouble.Any() {
		t.Errorf("it reports %+v", peer.Status().Trouble)
	}
}

func (f *fleet) revokeAndWait(m *machine) (revoked *trust.Credential) {
	f.Helper()
	revoked = f.net.Credential(m.keys)
	f.commit(f.net.Revoke(1, m.keys))
	f.awaitStanding(m, agent.StandingDeparted)
	f.world.Run(time.Second)
	return revoked
}

func TestVR1AReinstatedMachineTalksAgainWithinFiveSeconds(t *testing.T) {
	for name, meanwhile := range map[string]func(*fleet, *machine){
		"at once":         func(*fleet, *machine) {},
		"after an hour":   func(f *fleet, _ *machine) { f.churn(300); f.world.Run(time.Hour) },
		"after a restart": func(_ *fleet, m *machine) { m.powerCycle() },
		"after an outage": func(f *fleet, _ *machine) {
			f.replica.PowerOff()
			f.world.Run(time.Minute)
			f.replica.Restart()
			f.world.Run(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 4)
			m, peer := f.machines[3], f.machines[2]
			f.talk(m, peer)
			for range 2 {
				old := f.denialOf(2, m)
				revoked := f.revokeAndWait(m)
				meanwhile(f, m)
				f.commit(f.net.Reinstate(0, revoked))
				f.talkWithin(5*time.Second, m, peer)
				must(peer.Deny(old))
				f.talk(m, peer)
				s := m.Status()
				if k := s.Credential; k.Subject != revoked.Subject || s.Address != revoked.MeshAddress() || k.NodeKey == revoked.NodeKey || len(s.Alarms) > 0 {
					t.Fatalf("it came back as %+v, with the alarms %v", k, s.Alarms)
				}
				f.awaitHead(m)
				m.powerCycle()
				f.talk(m, peer)
			}
		})
	}
}

func TestVR1AMachineThatWasOffComesBackWhenItStarts(t *testing.T) {
	for _, blocks := range []int{1, 300} {
		f := newFleet(t, 1, 3)
		m, peer := f.machines[2], f.machines[1]
		m.node.PowerOff()
		revoked := f.net.Credential(m.keys)
		f.commit(f.net.Revoke(1, m.keys))
		f.churn(blocks)
		f.commit(f.net.Reinstate(0, revoked))
		f.awaitHead(peer)
		m.powerCycle()
		if f.talkWithin(5*time.Second, m, peer); m.Status().Credential.NodeKey == revoked.NodeKey {
			t.Error("it came back with its old key")
		}
	}
}

func TestVR1APowerCutAtAnyStepOfAComebackCostsNothing(t *testing.T) {
	for step := range 40 {
		f := newFleet(t, 1, 2)
		m, peer := f.machines[1], f.machines[0]
		revoked := f.revokeAndWait(m)
		m.disk.CutPowerAt(1+step, nil)
		f.commit(f.net.Reinstate(0, revoked))
		f.world.Run(5 * time.Second)
		m.powerCycle()
		if f.talkWithin(10*time.Second, m, peer); len(m.alarms) > 0 {
			t.Fatalf("step %d: alarms %v", step, m.alarms)
		}
	}
}

func TestVR1OnlyTheLogBringsAMachineBack(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[1], f.machines[0]
	revoked := f.revokeAndWait(m)
	lie := *revoked
	lie.Admitted = f.net.State.Height()
	f.world.Intercept = func(_, _ *sim.Node, message wire.Message) bool {
		if answer, is := message.(*wire.Reinstated); is {
			answer.Credential = &lie
		}
		return true
	}
	if f.mute(m, peer); !m.is(agent.StandingDeparted) {
		t.Fatalf("on a replica's word it is %s", m.Status().Standing)
	}
	f.world.Intercept = nil
	f.commit(f.net.Reinstate(0, revoked))
	f.talkWithin(5*time.Second, m, peer)
}

func TestVR1AMachineThatLeftOrHadACloneAlarmDoesNotComeBack(t *testing.T) {
	for name, end := range map[string]func(*fleet, *machine){
		"left": func(f *fleet, m *machine) {
			m.Leave(must)
			f.awaitStanding(m, agent.StandingDeparted)
		},
		"cloned": func(f *fleet, m *machine) {
			f.commit(f.net.Rotate(m.keys))
			f.await(10*time.Second, "the alarm", func() bool { return slices.Contains(m.alarms, agent.AlarmClone) && m.atHead() })
			f.revokeAndWait(m)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 2)
			m, peer := f.machines[1], f.machines[0]
			first := f.net.Credential(m.keys)
			end(f, m)
			f.commit(f.net.Reinstate(0, first))
			f.mute(m, peer)
			m.powerCycle()
			if f.mute(m, peer); m.node.LinkedTo(f.replica) {
				t.Error("it keeps a link to the replica")
			}
		})
	}
}

func TestVR1ACopyThatComesBackSecondRaisesTheCloneAlarm(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[1]
	revoked := f.revokeAndWait(m)
	m.node.PowerOff()
	f.commit(f.net.Reinstate(0, revoked))
	f.commit(f.net.Rotate(m.keys))
	m.powerCycle()
	f.await(5*time.Second, "the alarm", func() bool { return slices.Contains(m.alarms, agent.AlarmClone) })
}
