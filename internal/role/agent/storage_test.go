package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim/simtest"
)

// Each activity starts something on a machine, which is the last of its fleet.
var activities = map[string]struct {
	prepare func(*fleet)
	start   func(*fleet, *machine)
}{
	"joining": {
		func(f *fleet) { f.newcomer(f.token(1), "new") },
		func(_ *fleet, m *machine) { m.node.Restart() },
	},
	"syncing": {start: func(f *fleet, _ *machine) {
		for range 3 {
			f.churn(2)
			f.world.Run(50 * time.Millisecond)
		}
	}},
	"jumping": {
		func(f *fleet) {
			f.machines[1].node.Crash()
			f.churn(260)
		},
		func(_ *fleet, m *machine) { m.node.Restart() },
	},
	"compacting": {start: func(f *fleet, m *machine) {
		machines := f.net.Enrol(2, "elsewhere", 450)
		f.commit(f.net.Leave(machines[0]))
		f.world.Run(100 * time.Millisecond)
		f.await(10*time.Second, "a compaction", func() bool { return m.sizeOf("heads") < 40<<10 && m.atHead() })
	}},
	"being re-vouched": {start: func(f *fleet, m *machine) {
		f.commit(f.net.Remove(0, 1, 0, true, f.net.Revouch(1, f.machines[0].keys), f.net.Revouch(1, m.keys)))
	}},
	"rotating": {start: func(_ *fleet, m *machine) { m.Rotate(func(agent.Rotation, error) {}) }},
}

// atEveryCall runs each activity once for each call that it makes on the disk,
// with a fault at that call, and wants the machine whole afterwards.
func atEveryCall(t *testing.T, fault func(m *machine, call int)) {
	for name, activity := range activities {
		t.Run(name, func(t *testing.T) {
			for call, calls := 1, 1; call <= calls; call++ {
				f := newFleet(t, uint64(call), 2)
				if activity.prepare != nil {
					activity.prepare(f)
				}
				m := f.machines[len(f.machines)-1]
				before := m.disk.Calls()
				fault(m, call)
				activity.start(f, m)
				f.world.Run(5 * time.Second)
				if calls = m.disk.Calls() - before; call == 1 && calls < 4 {
					t.Fatalf("only %d calls", calls)
				}
				f.checkWhole(m, fmt.Sprint("call ", call))
			}
		})
	}
}

func (f *fleet) checkWhole(m *machine, when string) {
	m.disk.FailAt(-1, false)
	f.awaitHead(m)
	f.await(5*time.Second, when+": a sound disk", func() bool { return m.Status().DiskError == nil && !m.Status().Rotating })
	f.world.Isolate(m.node)
	m.powerCycle()
	s, logged := m.Status(), f.net.Directory.ByIdentity(m.node.Key)
	if !m.atHead() || s.Damage != nil || len(s.Alarms) > 0 || *s.Credential != *logged || m.tunnel.key != logged.NodeKey || logged.Generation > 1 {
		f.Fatalf("%s: %+v", when, s)
	}
	if m.keys == nil && f.net.State.Summary.Admissions != 3 {
		f.Fatalf("%s: %d admissions", when, f.net.State.Summary.Admissions)
	}
	f.world.Heal()
	f.talk(m, f.machines[0])
}

func TestC17C23PowerCutAtEveryCall(t *testing.T) {
	atEveryCall(t, func(m *machine, call int) {
		m.disk.CutPowerAt(call, func() {
			wasMember := m.keys != nil
			m.node.PowerOff()
			m.fleet.world.After(100*time.Millisecond, func() {
				m.powerCycle()
				// Before it has heard from anyone, it holds a key that its own head accepts.
				if wasMember && (!m.is(agent.StandingMember) || m.tunnel.key != m.Status().Credential.NodeKey) {
					m.fleet.Errorf("call %d: restarted as %+v", call, m.Status())
				}
			})
		})
	})
}

// A process that is killed leaves its unsynced writes in the cache, where the
// next one reads them. The power may still go after that.
func TestKillAtEveryCallAndThenAPowerCut(t *testing.T) {
	atEveryCall(t, func(m *machine, call int) {
		m.disk.CutPowerAt(call, func() {
			m.node.Crash()
			m.fleet.world.After(time.Millisecond, func() {
				m.disk.Resume()
				m.node.Restart()
			})
			m.fleet.world.After(time.Duration(2+m.fleet.world.Rand().IntN(20))*time.Millisecond, func() {
				m.node.PowerOff()
				m.disk.Crash()
				m.node.Restart()
			})
		})
	})
}

func TestFailureAtEveryCall(t *testing.T) {
	t.Parallel()
	for _, lands := range []bool{false, true} {
		t.Run(fmt.Sprint("lands=", lands), func(t *testing.T) {
			atEveryCall(t, func(m *machine, call int) { m.disk.FailAt(call, lands) })
		})
	}
}

func TestFailingDiskEnforcesButReportsNothing(t *testing.T) {
	faults := map[error]func(d *disktest.Memory, on bool){
		syscall.ENOSPC: func(d *disktest.Memory, on bool) { d.SetCapacity(map[bool]int{true: d.Size() + 10, false: -1}[on]) },
		syscall.EROFS:  (*disktest.Memory).SetReadOnly,
	}
	for cause, set := range faults {
		f := newFleet(t, 1, 3)
		good, m, thief := f.machines[0], f.machines[1], f.machines[2]
		f.talk(m, thief)
		thief.node.Pause()
		stored := m.Status().Head
		must(store.Remove(m.disk, store.ReserveFile))
		set(m.disk, true)
		f.commit(f.net.Revoke(0, thief.keys))
		f.await(time.Second, "enforcement", func() bool { return len(m.tunnel.peers) == 0 })
		f.rotate(good)
		f.talk(m, good)
		var refused error
		m.Rotate(func(_ agent.Rotation, err error) { refused = err })
		if s := m.Status(); s.Head != stored || m.reported != stored.Height || !errors.Is(s.DiskError, cause) || !errors.Is(refused, cause) {
			t.Fatalf("status %+v; rotating: %v", s, refused)
		}
		set(m.disk, false)
		f.checkWhole(m, cause.Error())
	}
}

// headless is a disk on which only heads cannot be written, to their own file or to the reserve.
type headless struct{ *disktest.Memory }

// stunted is a file that cannot grow.
type stunted struct {
	disk.File
	size int
}

func (f stunted) WriteAt(offset int, pieces ...[]byte) error {
	if offset >= f.size {
		return syscall.EIO
	}
	return f.File.WriteAt(offset, pieces...)
}

func (d headless) Rename(from, to string) error {
	if to == "heads" || to == store.ReserveFile {
		return syscall.EIO
	}
	return d.Memory.Rename(from, to)
}

func (d headless) Open(name string) (disk.File, error) {
	if name == store.ReserveFile {
		return nil, syscall.EIO
	}
	file, err := d.Memory.Open(name)
	if name == "heads" && err == nil {
		file = stunted{file, len(trusttest.Must(d.Read(name)))}
	}
	return file, err
}

func TestOldKeyIsKeptWhileTheHeadThatReplacesItIsNotDurable(t *testing.T) {
	f := newFleet(t, 5, 2)
	m := f.machines[1]
	m.config.Disk = headless{m.disk}
	m.node.Restart()
	old := m.tunnel.key
	m.Rotate(func(_ agent.Rotation, err error) { t.Errorf("the rotation was answered: %v", err) })
	f.world.Run(10 * time.Second)
	if f.talk(m, f.machines[0]); m.tunnel.key == old {
		t.Fatal("the sealed key is not in use")
	}
	f.world.Isolate(m.node)
	m.config.Disk = nil
	m.powerCycle()
	if !m.is(agent.StandingMember) || m.tunnel.key != old {
		t.Fatalf("restarted as %+v", m.Status())
	}
	f.world.Heal()
	f.checkWhole(m, "afterwards")
}

func TestC3WithoutKeysNothingStarts(t *testing.T) {
	f := newFleet(t, 2, 1)
	damaged := f.machines[0].disk.Clone()
	flip(damaged, "keys", 0.5)
	for name, d := range map[string]*disktest.Memory{"empty": disktest.NewMemory(), "damaged": damaged} {
		m := f.add(d, netip.AddrPort{})
		if m.node.Restart(); m.node.Up() || m.node.Err == nil || errors.Is(m.node.Err, agent.ErrNotEnrolled) != (name == "empty") {
			t.Errorf("%s: %v", name, m.node.Err)
		}
	}
}

func flip(d disk.Disk, name string, at float64) {
	data, err := d.Read(name)
	must(err)
	data[int(at*float64(len(data)))] ^= 0x10
	must(disk.Replace(d, name, data))
}

// damageJournal flips a bit in the last record of its first half.
func damageJournal(d *disktest.Memory) {
	data := trusttest.Must(d.Read("journal"))
	data[len(bytes.TrimRight(data[:len(data)/2], "\x00"))-5] ^= 0x10
	must(disk.Replace(d, "journal", data))
}

func (m *machine) sizeOf(file string) int { return len(trusttest.Must(m.disk.Clone().Read(file))) }

var headDamages = map[string]func(*disktest.Memory){
	"no heads":        func(d *disktest.Memory) { must(d.Remove("heads")) },
	"empty heads":     func(d *disktest.Memory) { must(d.Write("heads")) },
	"snapshot header": func(d *disktest.Memory) { flip(d, "heads", 0) },
	"snapshot":        func(d *disktest.Memory) { flip(d, "heads", 0.2) },
	"journal":         func(d *disktest.Memory) { flip(d, "heads", 0.8) },

	"no heads, no height": func(d *disktest.Memory) { must(errors.Join(d.Remove("heads"), d.Remove("height"))) },
}

func TestAMachineWithDamagedHeadsAndAShadowGoesOnAndMendsItsDisk(t *testing.T) {
	t.Parallel()
	for name, damage := range headDamages {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, 3)
			m, peer, thief := f.machines[0], f.machines[1], f.machines[2]
			m.config.Volatile = disktest.NewMemory()
			m.node.Restart()
			for range 10 {
				f.churn(1)
				f.awaitHead(m, peer)
			}
			m.deny(f.denialOf(0, thief))
			f.world.Run(time.Second)
			m.node.Crash()
			damage(m.disk)
			m.reported = 0
			f.world.Isolate(m.node)
			m.node.Restart()
			f.awaitHead(m)
			f.world.Isolate(m.node)
			m.flush()
			m.config.Volatile = disktest.NewMemory()
			if m.powerCycle(); m.Status().Damage != nil || !m.atHead() || m.Status().Denials != 1 {
				t.Fatalf("after a reboot: %+v", m.Status())
			}
			f.world.Heal()
			f.talk(m, peer)
			f.mute(m, thief)
		})
	}
}

func TestC3DamagedStateMeansNoTrafficUntilItIsVerifiedAgain(t *testing.T) {
	t.Parallel()
	damages := maps.Clone(headDamages)
	damages["no denials"], damages["denials"] = func(d *disktest.Memory) { must(d.Remove("journal")) }, damageJournal
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, 3)
			m, thief := f.machines[0], f.machines[2]
			for range 10 {
				f.churn(1)
				f.awaitHead(m)
			}
			must(m.Deny(f.net.Deny(0, thief.Status().Credential.Target())))
			f.world.Run(time.Second)
			m.node.Crash()
			damage(m.disk)
			if name == "no heads, no height" {
				m.reported = 0 // nothing on the disk says otherwise
			}
			f.world.Isolate(m.node)
			m.node.Restart()
			if m.Status().Damage == nil {
				t.Fatal("the damage is not reported")
			}
			for range 2 {
				if f.world.Run(5 * time.Second); !m.is(agent.StandingCatchingUp) || m.Status().LockOff {
					t.Fatalf("status: %+v", m.Status())
				}
				m.powerCycle()
			}
			f.world.Heal()
			f.awaitHead(m)
			f.talk(m, f.machines[1])
			f.mute(m, thief)
		})
	}
}

func TestC3DamageToTheLastRecordLetsNoRevokedMachineBackIn(t *testing.T) {
	t.Parallel()
	damages := map[string]func(data []byte, last int) []byte{
		"body":       func(data []byte, _ int) []byte { data[len(data)-5] ^= 1; return data },
		"header":     func(data []byte, last int) []byte { data[last] ^= 1; return data },
		"cut short":  func(data []byte, _ int) []byte { return data[:len(data)-5] },
		"cut off":    func(data []byte, last int) []byte { return data[:last] },
		"zeroed out": func(data []byte, last int) []byte { clear(data[last:]); return data },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 7, 3)
			good, m, thief := f.machines[0], f.machines[1], f.machines[2]
			f.talk(m, thief)
			thief.node.PowerOff()
			last := len(trusttest.Must(m.disk.Read("heads")))
			f.commit(f.net.Revoke(0, thief.keys))
			f.awaitHead(m, good)
			m.node.Crash()
			must(disk.Replace(m.disk, "heads", damage(trusttest.Must(m.disk.Read("heads")), last)))
			f.world.Isolate(m.node, thief.node)
			thief.node.Restart()
			if m.node.Restart(); m.Status().Damage == nil {
				t.Error("the damage is not reported")
			}
			for range 2 {
				if f.mute(m, thief); !m.is(agent.StandingCatchingUp) {
					t.Fatalf("status: %+v", m.Status())
				}
				m.powerCycle()
			}
			f.replica.PowerOff() // a neighbour is enough
			f.world.Heal()
			f.awaitHead(m)
			f.talk(m, good)
			f.mute(m, thief)
		})
	}
}

func TestTornHeadStallsNoCutOffMachine(t *testing.T) {
	for seed := range simtest.Seeds(30) {
		f := newFleet(t, seed, 2)
		m, neighbour := f.machines[0], f.machines[1]
		neighbour.node.PowerOff()
		must(m.disk.SyncDir())
		m.disk.CutPowerAt(1+int(seed%3), m.node.PowerOff) // the append, its sync, the note
		f.churn(1)
		f.await(30*time.Second, "the power cut", func() bool { return !m.node.Up() })
		f.world.Isolate(m.node, neighbour.node)
		neighbour.node.Restart()
		if m.powerCycle(); m.Status().Damage != nil {
			t.Fatalf("seed %d: %v", seed, m.Status().Damage)
		}
		f.talk(m, neighbour)
	}
}

func TestHeadThatMayBeOnlyInTheCacheIsNotReported(t *testing.T) {
	f := newFleet(t, 6, 2)
	m := f.machines[1]
	m.disk.CutPowerAt(2, m.node.Crash) // killed between the append and its sync
	f.churn(1)
	f.await(5*time.Second, "the kill", func() bool { return !m.node.Up() })
	m.disk.Resume()
	m.disk.SetReadOnly(true)
	m.node.Restart()
	f.talk(m, f.machines[0])
	if m.reported != 1 || m.Status().Head.Height != 0 {
		t.Fatalf("reported %d, with status %+v", m.reported, m.Status())
	}
	m.disk.SetReadOnly(false)
	f.await(5*time.Second, "the report", func() bool { return m.reported == 2 })
	f.checkWhole(m, "afterwards")
}

func TestC3ReadOnlyStateIsVerifiedAndUsed(t *testing.T) {
	f := newFleet(t, 4, 2)
	m := f.machines[0]
	m.disk.SetReadOnly(true)
	m.node.Restart()
	f.talk(m, f.machines[1])
	f.await(2*time.Second, "the report", func() bool { return errors.Is(m.Status().DiskError, syscall.EROFS) })
}
