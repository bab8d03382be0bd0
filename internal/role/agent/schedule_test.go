package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const day = 24 * time.Hour

// beacon has a quorum say what time it is.
func (f *fleet) beacon(now time.Time) {
	b := trust.Beacon{Head: f.net.State.Head(), Time: uint64(now.UnixMilli())}
	b.Votes = f.net.Quorum(b.Statement(f.net.ID))
	must(f.feed.OfferBeacon(b))
	f.world.Run(time.Second)
}

// sealDated seals an admission in a block with some date, and waits for the machines to have that.
func (f *fleet) sealDated(date time.Time) {
	f.publishDated(date)
	f.awaitHead(f.machines...)
}

func (f *fleet) publishDated(date time.Time) {
	builder, admission := trust.NewBuilder(f.net.State, f.net.Directory, f.net.Verifier), f.net.Admit(0, f.net.NewMachine("south"))
	trusttest.Must(builder.Add(&admission))
	proposal := builder.Finish(uint64(date.UnixMilli()))
	next, applied := proposal.Adopt(f.net.Seal(&proposal.Block))
	f.net.State, f.net.Blocks = next, append(f.net.Blocks, applied[0].SealedBlock)
	f.net.Directory.Record(applied[0].Effects)
	f.publish()
}

// withNewKey returns a fleet's only machine, which has just rotated.
func withNewKey(t *testing.T) (*fleet, *machine) {
	f := newFleet(t, 1, 1)
	f.beacon(f.replica.Env().Now())
	f.rotate(f.machines[0])
	return f, f.machines[0]
}

func (m *machine) rotations() int { return int(m.Status().Credential.Generation) - 1 }

func TestOneBlocksDateAgesNoKey(t *testing.T) {
	f, m := withNewKey(t)
	if made := m.Status().KeyMade; f.replica.Env().Now().Sub(made).Abs() > time.Minute {
		t.Errorf("a block dated %d dates the key %v", f.net.State.Header.Time, made)
	}
	f.sealDated(f.replica.Env().Now().Add(10 * day))
	if s := m.Status(); s.RotationLate || s.ClockSkew.Abs() > time.Minute {
		t.Errorf("late is %v, and the clock is off by %v", s.RotationLate, s.ClockSkew)
	}
	m.powerCycle() // which forgets the beacon
	if f.world.Run(20 * time.Minute); m.Status().RotationLate || m.rotations() > 0 {
		t.Errorf("after a restart, late is %v, with %d rotations", m.Status().RotationLate, m.rotations())
	}
}

func TestBeaconsAgeTheKeyOfAMachineWhoseClockStandsStill(t *testing.T) {
	f, m := withNewKey(t)
	if f.beacon(f.replica.Env().Now().Add(10 * day)); !m.Status().RotationLate {
		t.Error("a key of ten days is not late")
	}
	if f.world.Run(time.Hour); m.Status().RotationLate || m.rotations() != 1 {
		t.Errorf("late is %v, with %d rotations", m.Status().RotationLate, m.rotations())
	}
}

// The simulation's clock is the machine's uptime, and the wall clocks skip its sleep.
func TestAMachineThatMostlySleepsRotatesWeekly(t *testing.T) {
	f, m := withNewKey(t)
	for range 21 {
		m.node.Skew += day - 20*time.Minute
		f.beacon(m.node.Env().Now())
		if f.world.Run(20 * time.Minute); m.Status().RotationLate {
			t.Fatal("its rotation is late")
		}
	}
	if m.rotations() != 3 {
		t.Errorf("%d rotations in three weeks", m.rotations())
	}
}

func TestAMachineThatRunsForAMinuteADayRotatesWeekly(t *testing.T) {
	f, m := withNewKey(t)
	for range 21 {
		m.node.Skew += day - time.Minute
		m.powerCycle()
		f.world.Run(time.Minute)
	}
	if m.rotations() != 3 {
		t.Errorf("%d rotations in three weeks", m.rotations())
	}
}
