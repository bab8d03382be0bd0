package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
)

var oldStores = []string{"store-0.5.0", "store-0.6.0"}

// migrating gives the last of six machines all that an older version wrote for it. That had denials of machines 0
// and 1, and stored head 3. Then its disk was full, and head 4 revoked machine 2. Only it knows of any of these.
func migrating(t *testing.T, sample string) (*fleet, *machine) {
	f := newFleetOf(t, 1, 4, 6, trusttest.FirstRules)
	f.withholdDenials()
	f.churn(2)
	f.awaitHead(f.machines...)
	f.replica.PowerOff()
	f.net.Commit(f.net.Revoke(0, f.machines[2].keys))
	m := f.machines[5]
	m.install(sample)
	return f, m
}

func (f *fleet) wantWhole(m *machine, when string, denied ...int) {
	f.Helper()
	if s := m.Status(); s.Damage != nil || s.Head.Height != 3 || s.Denials != 2+len(denied) || s.Standing != agent.StandingMember {
		f.Fatalf("%s: %+v", when, s)
	}
	for i, other := range f.machines[:5] {
		if err := f.reach(m, other.Status().Address); (err != nil) != (i < 3 || slices.Contains(denied, i)) {
			f.Fatalf("%s: reaching machine %d: %v", when, i, err)
		}
	}
}

func (f *fleet) wantMigrated(m *machine) {
	f.Helper()
	f.publishOn(m)
	for _, name := range store.Files()[5:] {
		if _, err := m.disk.Clone().Read(name); err == nil {
			f.Fatalf("%s is still there", name)
		}
	}
	if m.powerCycle(); !m.atHead() || m.Status().Damage != nil || m.Status().DiskError != nil {
		f.Fatalf("status: %+v", m.Status())
	}
}

// publishOn brings the coordinator back, and waits until a machine has stored its head.
func (f *fleet) publishOn(m *machine) {
	f.replica.Restart()
	f.publish()
	f.awaitHead(m)
	f.world.Run(5 * time.Second)
}

func TestAnOlderStoreOpensWholeAfterAFaultAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, sample := range oldStores {
		for name, fault := range map[string]func(*machine, int){
			"power cut": func(m *machine, call int) { m.disk.CutPowerAt(call, nil) },
			"failure":   func(m *machine, call int) { m.disk.FailAt(call, call%2 == 0) },
			"power cut on a full disk": func(m *machine, call int) {
				m.fleet.fillDisks(m)
				m.disk.CutPowerAt(call, nil)
			},
		} {
			t.Run(sample+"/"+name, func(t *testing.T) {
				t.Parallel()
				for call, calls := 1, 1; call <= calls; call++ {
					f, m := migrating(t, sample)
					before := m.disk.Calls()
					fault(m, call)
					m.node.Restart()
					f.world.Run(2 * time.Second)
					calls = min(max(calls, m.disk.Calls()-before, 30), 60)
					m.powerCycle()
					f.wantWhole(m, fmt.Sprint("call ", call))
				}
			})
		}
	}
}

func TestAPowerCutWhileTheOlderFilesGoLosesNothing(t *testing.T) {
	for _, sample := range oldStores {
		for call := range 25 {
			f, m := migrating(t, sample)
			m.node.Restart()
			f.world.Run(5 * time.Second)
			m.disk.CutPowerAt(1+call, nil)
			f.replica.Restart()
			f.publish()
			f.world.Run(10 * time.Second)
			m.powerCycle()
			f.wantMigrated(m)
			f.wantBlocked(m, 0, 1)
		}
	}
}

func TestJ2AMachineThatIsUpgradedOnAFullDiskTakesDenialsAndLosesNone(t *testing.T) {
	for _, sample := range oldStores {
		f, m := migrating(t, sample)
		f.fillDisks(m)
		if m.node.Restart(); m.Status().Denials != 2 {
			t.Fatalf("%s: %+v", sample, m.Status())
		}
		m.deny(f.denialOf(3, f.machines[3]))
		for range 2 {
			m.powerCycle()
			f.wantWhole(m, sample, 3)
		}
		m.disk.SetCapacity(-1)
		f.wantMigrated(m)
		if m.Status().Denials != 3 || m.sizeOf(store.JournalFile) != f.machines[0].sizeOf(store.JournalFile) {
			t.Fatalf("%s: a journal of %d bytes; %+v", sample, m.sizeOf(store.JournalFile), m.Status())
		}
	}
}

func TestDamageToAnOlderFileOfDenialsIsNoticedAndOutlastsTheUpgrade(t *testing.T) {
	for name, lose := range map[string]func(*machine){
		"missing":           func(m *machine) { must(store.Remove(m.disk, "denials")) },
		"damaged":           func(m *machine) { flip(m.disk, "denials", 0.2) },
		"with its copy too": func(m *machine) { must(store.Remove(m.disk, "denials", "denials-copy")) },
	} {
		f, m := migrating(t, "store-0.6.0")
		lose(m)
		if m.node.Restart(); m.Status().Damage == nil {
			t.Errorf("%s: the damage is not reported", name)
		}
		for range 2 {
			if f.world.Run(10 * time.Second); !m.is(agent.StandingCatchingUp) {
				t.Fatalf("%s: %+v", name, m.Status())
			}
			m.powerCycle()
		}
		if f.wantMigrated(m); name != "with its copy too" {
			f.wantBlocked(m, 0, 1)
		}
	}
}

// The sample has the keys, the front and the note of its height. The heads are as they were before it.
func TestAnOlderFrontBecomesEvidenceAndLocksNobodyOut(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5, trusttest.FirstRules)
	m, whole := f.machines[2], f.net.State.Head()
	f.cutOff()
	f.leap(f.net.Revoke(0, f.machines[3].keys))
	m.install("front-0.6.0")
	for call := range 50 {
		old := m.disk.Clone()
		m.disk.CutPowerAt(1+call, nil)
		m.node.Restart()
		f.world.Run(2 * time.Second)
		m.powerCycle()
		if s := m.Status(); s.Damage != nil || s.Head != whole || !m.knowsHead() || m.Head().At(m.slot()).Height() <= whole.Height {
			t.Fatalf("call %d: %+v", call, s)
		}
		if f.talk(m, f.machines[0]); call < 49 {
			m.node.PowerOff()
			m.disk = old
		}
	}
	f.wantMigrated(m)
}

func TestJ2AFullDiskKeepsTheFirstDenialOfAMachineThatJoined(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, thief := f.newcomer(f.token(1), "new"), f.machines[0]
	m.node.Restart()
	f.awaitHead(m)
	f.world.Run(5 * time.Second)
	f.replica.PowerOff()
	f.withholdDenials()
	f.fillDisks(m)
	calls := m.disk.Calls()
	must(m.Deny(f.denialOf(0, thief)))
	if f.world.Run(100 * time.Millisecond); m.disk.Calls() != calls+2 || m.Status().Denials != 1 {
		t.Fatalf("after %d calls: %+v", m.disk.Calls()-calls, m.Status())
	}
	if f.world.Run(time.Minute); m.disk.Calls() != calls+3 || m.Status().DiskError != nil {
		t.Fatalf("with its note it made %d calls: %+v", m.disk.Calls()-calls, m.Status())
	}
	m.powerCycle()
	f.mute(m, thief)
	f.talk(m, f.machines[1])
}
