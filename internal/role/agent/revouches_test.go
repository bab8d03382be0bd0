package agent_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

// loseInMidRotation leaves a machine off, with its rotation submitted and not sealed.
func (f *fleet) loseInMidRotation(m *machine) trust.Update {
	f.holding = true
	m.Rotate(func(agent.Rotation, error) {})
	f.await(time.Second, "the submission", func() bool { return len(f.held) == 1 })
	m.node.PowerOff()
	return f.held[0]
}

func TestJumpOverARevouchLandsOnTheKeyThatTheLogNames(t *testing.T) {
	t.Parallel()
	for _, sealed := range []string{"before", "after", "never"} {
		for _, source := range []string{"replayed", "jumped"} {
			t.Run(fmt.Sprintf("rotation sealed %s, source %s", sealed, source), func(t *testing.T) {
				f := newFleet(t, 1, 1)
				other, cutOff := f.machines[0], f.net.State.Height()
				m := f.enrol(3, "south", 1)[0]
				rotation := f.loseInMidRotation(m)
				if source == "jumped" {
					other.node.PowerOff()
				}
				if sealed == "before" {
					must(f.seal(rotation))
				}
				f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, m.keys)))
				if f.world.Run(100 * time.Millisecond); sealed == "after" {
					must(f.seal(rotation))
					f.world.Run(3 * time.Second)
				}
				f.churn(300)
				other.powerCycle()
				f.awaitHead(other)
				f.replica.PowerOff()
				other.powerCycle()

				m.powerCycle()
				f.world.RunUntil(30*time.Second, func() bool { return m.Status().Head == f.net.State.Head() })
				if want := f.net.Credential(m.keys); !m.atHead() || m.tunnel.key != want.NodeKey {
					t.Fatalf("at height %d it is %s, or not on the key of generation %d", m.Status().Head.Height, m.Status().Standing, want.Generation)
				}
				f.talk(m, other)
			})
		}
	}
}

func TestRevouchThatAJumpLeftOutComesFromAnyMachine(t *testing.T) {
	f := newFleet(t, 2, 5)
	holder, cutOff := f.machines[4], f.net.State.Height() // too far from it to be a keeper
	m := f.enrol(3, "south", 1)[0]
	must(f.seal(f.loseInMidRotation(m)))
	f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, m.keys)))
	f.awaitHead(holder)
	for _, other := range f.machines[:5] {
		other.node.PowerOff()
	}
	f.churn(300)
	f.noDirectory, f.tamper = true, func(*trust.Credential) *trust.Credential { return nil }
	m.powerCycle()
	f.await(10*time.Second, "the jump", func() bool { return m.Status().Head == f.net.State.Head() })
	if !m.is(agent.StandingCatchingUp) {
		t.Fatalf("without its credential it is %s", m.Status().Standing)
	}
	holder.powerCycle()
	f.talk(holder, m)
}

// appendOnly is a disk with room for more heads, and none for a second copy of a file.
type appendOnly struct{ *disktest.Memory }

func (appendOnly) Write(string, ...[]byte) error { return errors.New("no space left on device") }

func TestNoHeadIsStoredWithoutItsRevouches(t *testing.T) {
	f := newFleet(t, 3, 1)
	cutOff := f.net.State.Height()
	m := f.enrol(3, "south", 1)[0]
	must(f.seal(f.loseInMidRotation(m)))
	f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, m.keys)))
	m.config.Disk = appendOnly{m.disk}
	m.powerCycle()
	f.talk(m, f.machines[0])
	f.world.Isolate(m.node)
	m.config.Disk = nil
	if m.powerCycle(); !m.is(agent.StandingMember) {
		t.Fatalf("it restarted as %s, at height %d", m.Status().Standing, m.Status().Head.Height)
	}
}

// Another network's would stand in the way of those for the same slots.
func TestEnrollingAgainForgetsTheRevouchesAndNames(t *testing.T) {
	f := newFleet(t, 1, 1)
	m, files := f.machines[0], []string{"revouches", "vouches", "earlier", "names", "name-index"}
	left := errors.New("not yet")
	m.Leave(func(err error) { left = err })
	f.await(time.Second, "leaving", func() bool { return left == nil })
	m.node.Crash()
	for _, name := range files {
		must(disk.Replace(m.disk, name, []byte("old")))
	}
	must(agent.Enrol(m.disk, agent.Enrolment{Token: f.token(1), Name: "again"}))
	for _, name := range files {
		if _, err := m.disk.Read(name); err == nil {
			t.Errorf("%s is still there", name)
		}
	}
}

// The source serves a head that only its reserve could store, also after a restart.
func TestAJumpFromAFullDiskCarriesTheRevouchesOfTheHeadThatItServes(t *testing.T) {
	t.Parallel()
	again := func(f *fleet, m *machine, cutOff uint64) {
		f.commit(f.net.Remove(2, 1, cutOff, true, f.net.Revouch(1, m.keys)))
	}
	for name, c := range map[string]struct {
		unstored func(f *fleet, m *machine, cutOff uint64)
		restarts bool
	}{
		"re-vouched again":          {again, false},
		"re-vouched, and a restart": {again, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleetOf(t, 4, 7, 1)
			source, cutOff := f.machines[0], f.net.State.Height()
			m := f.enrol(3, "south", 1)[0]
			must(f.seal(f.loseInMidRotation(m)))
			f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, m.keys)))
			f.churn(300)
			f.awaitHead(source)
			want := f.net.Credential(m.keys).NodeKey
			f.fillDisks(source)
			c.unstored(f, m, cutOff)
			f.world.Run(10 * time.Second)
			if f.replica.PowerOff(); c.restarts {
				source.powerCycle()
			}

			m.powerCycle()
			f.await(30*time.Second, "the jump", func() bool { return m.Status().Head == f.net.State.Head() })
			if !m.is(agent.StandingMember) || m.tunnel.key != want {
				t.Fatalf("it is %s, or not on the key that its head names", m.Status().Standing)
			}
		})
	}
}

func TestARevouchedMachinesRotationsDoNotPileUpOnOthers(t *testing.T) {
	f := newFleet(t, 5, 1)
	holder, cutOff := f.machines[0], f.net.State.Height()
	m := f.enrol(3, "south", 1)[0]
	m.node.PowerOff()
	f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, m.keys)))
	sizeAfter := func(rotations int) int {
		for range rotations {
			f.commit(f.net.Rotate(m.keys))
			f.awaitHead(holder)
		}
		file, err := holder.disk.Read("revouches")
		must(err)
		return len(file)
	}
	if early, late := sizeAfter(2), sizeAfter(20); late != early {
		t.Fatalf("the file grew from %d bytes to %d", early, late)
	}
}
