package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

func TestAMachineThatWasReinstatedBeforeItsFirstStartJoins(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.add(disktest.NewMemory(), netip.AddrPort{})
	applicant := &trusttest.Machine{Application: trusttest.Must(agent.Apply(m.disk, f.net.Genesis, "till", "north", m.node.Address(), f.net.Entropy))}
	applicant.Identity = trusttest.Must(agent.Identity(m.disk, f.net.Entropy))
	f.commit(f.net.Admit(0, applicant))
	revoked := f.net.Directory.ByIdentity(applicant.Application.Identity)
	f.commit(f.net.Revoke(1, applicant))
	f.commit(f.net.Reinstate(0, revoked))
	m.node.Restart()
	must(f.joined(m))
	if f.talkWithin(5*time.Second, m, f.machines[0]); len(m.Status().Alarms) > 0 {
		t.Errorf("it has the alarms %v", m.Status().Alarms)
	}
}

func TestLeaveEndsAReinstatementThatTheMachineHasNotHeardOf(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[1]
	revoked := f.revokeAndWait(m)
	f.commit(f.net.Reinstate(0, revoked))
	left := false
	m.Leave(func(err error) { must(err); left = true })
	f.await(time.Minute, "leaving", func() bool { return left })
	if k := f.net.Directory.ByIdentity(revoked.Identity); k != nil {
		t.Errorf("the log still has %+v", k)
	}
}

func TestOnlyAPersonsSuspensionShutsAMachineOut(t *testing.T) {
	f := newFleet(t, 1, 3)
	idle, held := f.machines[1], f.machines[2]
	f.commit(f.net.Set(func(s *trust.Settings) { s.OldAgentsEnded, s.ExpireAfter = true, 1<<20 }))
	f.commit(f.net.End(trust.CauseIdle, idle.keys))
	f.commit(f.net.Suspension(1, 0, held.keys).Update(nil))
	f.awaitStanding(idle, agent.StandingSuspended)
	f.awaitStanding(held, agent.StandingSuspended)
	if idle.ShutOut() || !held.ShutOut() || held.Lapse(trust.Grant{}) != agent.LapseUnknown || idle.Lapse(trust.Grant{}) == agent.LapseIdle {
		t.Errorf("the lasting, idle machine: %v, %v; the held one: %v, %v", idle.ShutOut(), idle.Lapse(trust.Grant{}), held.ShutOut(), held.Lapse(trust.Grant{}))
	}
}
