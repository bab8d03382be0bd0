package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
)

func TestC3ACutOffMachineGetsLostNoticesBackFromAPeerThatHasThem(t *testing.T) {
	f := newFleet(t, 1, 3)
	thief, m, witness := f.machines[0], f.machines[1], f.machines[2]
	f.awaitHead(f.machines...)
	thief.node.Crash()
	f.replica.PowerOff()
	notice := f.noticeOf(0, thief)
	must(m.Notify(notice))
	must(witness.Notify(notice))
	witness.node.Crash()
	m.node.Crash()
	must(m.disk.Remove("notices"))

	// Its only source is the machine that it had blocked.
	thief.node.Restart()
	for range 2 {
		m.node.Restart()
		if f.world.Run(20 * time.Second); !m.is(agent.StandingCatchingUp) {
			t.Fatalf("status: %+v", m.Status())
		}
	}
	thief.node.Crash()
	witness.node.Restart()
	f.await(20*time.Second, "the repair", func() bool { return m.is(agent.StandingMember) })
	f.talk(m, witness)
}

// unmarkKeys writes the file as older programs do.
func unmarkKeys(t *testing.T, m *machine) {
	const header = 25
	data, err := m.disk.Read("keys")
	must(err)
	body := codec.Func(func(c *codec.Coder) { c.Fixed(data[header:]) })
	if err := store.Save(m.disk, "keys", body); err != nil {
		t.Fatal(err)
	}
}

func TestOlderDisksNeedTheirNoticesOnlyIfTheyHaveSome(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, peer, thief := f.machines[0], f.machines[1], f.machines[2]
	f.awaitHead(f.machines...)
	f.replica.PowerOff()
	for range 2 {
		m.powerCycle()
		if _, err := m.disk.Read("notices"); err == nil || !m.is(agent.StandingMember) {
			t.Fatalf("reading the notices: %v; status: %+v", err, m.Status())
		}
	}
	f.talk(m, peer)

	must(m.Notify(f.noticeOf(0, thief)))
	m.node.Crash()
	unmarkKeys(t, m)
	m.node.Restart()
	f.talk(m, peer)
	m.node.Crash()
	must(m.disk.Remove("notices"))
	if m.node.Restart(); !m.is(agent.StandingCatchingUp) {
		t.Fatalf("status: %+v", m.Status())
	}
}
