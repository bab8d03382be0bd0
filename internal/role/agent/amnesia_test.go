package agent_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
)

// Each of these has m shut out a stopped machine, as it is on its disk.
var shutOuts = map[string]func(f *fleet, m, out *machine){
	"denied":    func(f *fleet, m, out *machine) { must(m.Deny(f.denialOf(0, out))) },
	"revoked":   func(f *fleet, _, out *machine) { f.commit(f.net.Revoke(0, out.keys)) },
	"suspended": func(f *fleet, _, out *machine) { f.commit(f.net.Suspension(0, 0, out.keys).Update(nil)) },
	"cut off":   func(f *fleet, _, _ *machine) { f.commit(f.net.Remove(1, 0, 1, true)) },
	"rotated":   func(f *fleet, _, out *machine) { f.commit(f.net.Rotate(out.keys)) },
	"denied by a new signer": func(f *fleet, m, out *machine) {
		added := trust.SignerID(len(f.net.Signers))
		f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
		f.world.Run(time.Second)
		must(m.Deny(f.denialOf(added, out)))
	},
	"cut off with a new signer's approval": func(f *fleet, m, _ *machine) {
		added := trust.SignerID(len(f.net.Signers))
		f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
		f.world.Run(time.Second)
		removal := f.net.Denial(f.net.Remove(1, 0, 1, true)).(*trust.Removal)
		removal.Approvals[len(removal.Approvals)-1] = trust.Vote{Signer: added, Signature: f.net.Signers[added].Signing.Sign(removal.Statement(f.net.ID))}
		must(m.Deny(removal))
	},
	"denied after a refill": func(f *fleet, m, out *machine) {
		others := f.net.Enrol(2, "elsewhere", trust.MaxBudget)
		f.publish()
		f.world.Run(time.Second)
		for _, other := range others {
			must(m.Deny(f.net.Deny(0, f.net.Credential(other).Target())))
		}
		var holds []trust.Update
		for _, other := range others {
			holds = append(holds, f.net.Revoke(0, other))
		}
		f.commit(holds...)
		f.commit(f.net.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{0} }))
		f.world.Run(time.Second)
		must(m.Deny(f.net.Deny(0, out.Status().Credential.Target())))
	},
	"denied after a head and another": func(f *fleet, m, out *machine) {
		f.flood(m, 1)
		f.world.Run(time.Second)
		must(m.Deny(f.denialOf(0, out)))
	},
	"denied before a flood": func(f *fleet, m, out *machine) {
		must(m.Deny(f.denialOf(0, out)))
		f.flood(m, 60)
	},
	"denied after a flood": func(f *fleet, m, out *machine) {
		f.flood(m, 1200)
		must(m.Deny(f.denialOf(0, out)))
	},
}

// flood has a machine take denials of others that never run.
func (f *fleet) flood(m *machine, count int) {
	others := f.net.Enrol(2, "elsewhere", count)
	f.publish()
	f.world.Run(time.Second)
	for i, other := range others {
		signer := trust.SignerID(2 + i%10)
		must(m.Deny(f.net.Deny(signer, f.net.Credential(other).Target())))
	}
}

// A diskFault begins, and returns what is done to the disk while the agent is down.
type diskFault struct {
	begin func(m *machine) (between func())
	// traceless says that the disk is left just as if the machine had been off.
	traceless bool
	// evident says that a start without the tmpfs copy can tell that it has lost state.
	evident bool
	// last, if set, is done just before the agent ends.
	last func(m *machine)
}

type unsyncable struct {
	disk.Disk
	sound bool
}

func (d *unsyncable) Sync(name string) error {
	if d.sound {
		return d.Disk.Sync(name)
	}
	return syscall.EIO
}

func (d *unsyncable) Open(name string) (disk.File, error) {
	file, err := d.Disk.Open(name)
	return unsyncableFile{file, d, name}, err
}

type unsyncableFile struct {
	disk.File
	disk *unsyncable
	name string
}

func (f unsyncableFile) Sync() error { return f.disk.Sync(f.name) }

func losing(files ...string) diskFault {
	return diskFault{evident: true, begin: func(m *machine) func() { return func() { must(store.Remove(m.disk, files...)) } }}
}

var diskFaults = map[string]diskFault{
	"full":      {begin: func(m *machine) func() { m.fleet.fillDisks(m); return func() {} }},
	"read-only": {evident: true, begin: func(m *machine) func() { m.disk.SetReadOnly(true); return func() {} }},
	"read-only until after a start": {evident: true, begin: func(m *machine) func() {
		m.disk.SetReadOnly(true)
		return func() {
			m.node.Restart()
			m.disk.SetReadOnly(false)
			m.fleet.world.Run(5 * time.Second)
			m.node.Crash()
		}
	}},
	"read-only until just before a stop": {begin: func(m *machine) func() {
		m.disk.SetReadOnly(true)
		return func() {}
	}, last: func(m *machine) {
		m.disk.SetReadOnly(false)
		m.flush()
	}},
	"syncs fail, and the cache is lost after a start": {traceless: true, begin: func(m *machine) func() {
		d := &unsyncable{Disk: m.disk, sound: true}
		m.config.Disk = d
		m.node.Restart()
		m.fleet.world.Run(time.Second)
		d.sound = false
		return func() {
			m.node.Restart()
			m.fleet.world.Run(time.Second)
			m.node.Crash()
			m.disk.Crash()
			m.config.Disk = nil
		}
	}},
	"full, and the journal lost": {evident: true, begin: func(m *machine) func() {
		m.fleet.fillDisks(m)
		return func() {
			must(store.Remove(m.disk, store.JournalFile))
			m.disk.SetCapacity(-1)
		}
	}},
	"journal lost":          losing(store.JournalFile),
	"journal and note lost": losing(store.JournalFile, store.NoteFile),
	"dead for a while": {traceless: true, begin: func(m *machine) func() {
		m.disk.SetBroken(syscall.EIO)
		return func() { m.disk.SetBroken(nil) }
	}},
	"hung for a while": {traceless: true, begin: func(m *machine) func() {
		m.hangs()()
		return func() { m.config.Disk = nil }
	}},
	"rolled back": {traceless: true, begin: func(m *machine) func() {
		backup := m.disk.Clone()
		return func() { m.disk, m.reported = backup, 0 }
	}},
}

// Whatever a machine has enforced, no fault of its disk and no restart lets that peer in again, unless
// nothing at all is left to tell of it. Its depot needs no server to talk to it, unless it can tell that it has lost state.
func TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes(t *testing.T) {
	t.Parallel()
	seed := uint64(0)
	for _, how := range slices.Sorted(maps.Keys(shutOuts)) {
		for _, name := range slices.Sorted(maps.Keys(diskFaults)) {
			for _, reboot := range []bool{false, true} {
				if seed++; how == "denied after a flood" && name != "full" {
					continue
				}
				// These are limits that docs/security.md states. A legitimate peer would look just the same.
				forgets := reboot && diskFaults[name].traceless
				t.Run(fmt.Sprintf("%s/%s/reboot=%t", how, name, reboot), func(t *testing.T) { staysOut(t, seed, shutOuts[how], diskFaults[name], reboot, forgets) })
			}
		}
	}
}

func staysOut(t *testing.T, seed uint64, shutOut func(f *fleet, m, out *machine), fault diskFault, reboot, forgets bool) {
	f := newFleetOf(t, seed, 12, 3)
	m, depot, out := f.machines[0], f.machines[1:3], f.enrol(1, "north", 1)[0]
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Policy.Budget = trust.MaxBudget }))
	m.config.Volatile = disktest.NewMemory()
	m.node.Restart()
	f.awaitHead(f.machines...)
	f.talk(m, out)
	out.node.PowerOff()
	f.world.Run(2 * time.Second)
	between := fault.begin(m)
	shutOut(f, m, out)
	f.world.Run(3 * time.Second)

	f.replica.PowerOff()
	f.world.Isolate(m.node, out.node)
	if fault.last != nil {
		fault.last(m)
	}
	m.node.Crash()
	if reboot {
		m.config.Volatile = disktest.NewMemory()
	}
	if reboot && fault.traceless {
		m.disk.Crash()
	}
	between()
	out.node.Restart()
	for range 2 {
		if m.node.Restart(); forgets {
			f.talk(m, out)
		} else {
			f.mute(m, out)
			if trouble := m.Status().Trouble; slices.Contains(trouble.Lapsed, out.Status().Credential.Target().Ref()) || len(trouble.Unremoved) > 0 {
				t.Fatalf("the peer is refused, and it reports %+v", trouble)
			}
		}
	}
	out.node.PowerOff()
	f.world.Heal()
	if reboot && fault.evident {
		f.mute(m, depot[0])
		f.replica.Restart()
	}
	f.await(30*time.Second, "its depot's word", func() bool { return f.send(m, depot[0]) })
	f.talk(m, depot[1])
}

func TestDamagedHeadsAreNotTakenForADiskThatHasGoneBack(t *testing.T) {
	lost := losing(store.HeadsFile, store.HeightFile)
	lost.last = func(m *machine) { m.reported = 0 }
	damaged := diskFault{last: lost.last, begin: func(m *machine) func() {
		m.disk.SetReadOnly(true)
		return func() {
			m.disk.SetReadOnly(false)
			flip(m.disk, store.HeadsFile, 0.1)
		}
	}}
	for _, fault := range []diskFault{lost, damaged} {
		for _, how := range []string{"revoked", "rotated"} {
			staysOut(t, 1, shutOuts[how], fault, false, false)
		}
	}
}

func TestALockThatIsOnAgainStaysOnWhateverTheDiskDoes(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(diskFaults)) {
		f := newFleet(t, 1, 2)
		m, fault := f.machines[0], diskFaults[name]
		m.config.Volatile = disktest.NewMemory()
		must(m.Disable(f.net.Secret))
		m.flush()
		m.node.Restart()
		between := fault.begin(m)
		f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{trust.Secret{2}.Hash()} }))
		f.world.Run(3 * time.Second)
		f.world.Isolate(m.node)
		m.node.Crash()
		between()
		for range 2 {
			m.node.Restart()
			if f.world.Run(3 * time.Second); m.Status().LockOff {
				t.Errorf("%s: the lock is off: %t", name, m.Status().LockOff)
			}
		}
	}
}

func TestAMachineThatCouldNotStoreItsRevouchStillTalksAfterARestart(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[0], f.machines[1]
	m.config.Volatile = disktest.NewMemory()
	m.node.Restart()
	m.disk.SetReadOnly(true)
	peer.node.PowerOff()
	f.commit(f.net.Remove(0, 1, 0, true, f.net.Revouch(1, m.keys), f.net.Revouch(1, peer.keys)))
	f.world.Run(3 * time.Second)
	f.replica.PowerOff()
	m.node.Restart()
	peer.node.Restart()
	f.talk(m, peer)
}

// A disk that is slow, full or failing at a start is no evidence of a loss.
func TestAPairThatHasLostNothingNeedsNoThird(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*machine){
		"full":       func(m *machine) { m.fleet.fillDisks(m) },
		"hung":       func(m *machine) { m.config.Disk = &disk.Impatient{Disk: m.disk, Barred: true} },
		"syncs fail": func(m *machine) { m.config.Disk = &unsyncable{Disk: m.disk} },
		"full, and from before the journal": func(m *machine) {
			m.beforeTheJournal()
			m.fleet.fillDisks(m)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 3)
			f.replica.PowerOff()
			for _, m := range f.machines {
				m.node.PowerOff()
				fault(m)
			}
			f.machines[0].node.Restart()
			f.machines[1].node.Restart()
			f.talk(f.machines[0], f.machines[1])
		})
	}
}

func TestALostJournalIsRegainedThoughTheShadowHasMoreThanTheNote(t *testing.T) {
	f := newFleet(t, 1, 4)
	m, peer := f.machines[0], f.machines[1]
	m.config.Volatile = disktest.NewMemory()
	m.node.Restart()
	f.awaitHead(f.machines...)
	f.replica.PowerOff()
	m.deny(f.denialOf(0, f.machines[2]))
	f.world.Run(3 * time.Second)
	m.disk.SetReadOnly(true)
	must(m.Deny(f.denialOf(0, f.machines[3])))
	f.world.Run(3 * time.Second)
	m.node.Crash()
	m.disk.SetReadOnly(false)
	must(store.Remove(m.disk, store.JournalFile))
	m.node.Restart()
	f.await(10*time.Second, "traffic", func() bool { return m.is(agent.StandingMember) })
	f.talk(m, peer)
	f.wantBlocked(m, 2, 3)
}

func TestAMachineBelowItsFormerHeightAnswersForNoSecret(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.machines[0]
	f.awaitHead(m)
	f.world.Run(2 * time.Second)
	f.replica.PowerOff()
	m.node.Crash()
	must(store.Remove(m.disk, store.HeadsFile))
	m.config.Volatile = disktest.NewMemory()
	m.node.Restart()
	f.world.Run(time.Second)
	if err := m.Disable(trust.Secret{}); !errors.Is(err, agent.ErrNotReady) || !m.Status().Behind {
		t.Fatalf("%v, with status %+v", err, m.Status())
	}
}

func TestARestoredMachineWithDamagedHeadsGoesOnFromItsLastHead(t *testing.T) {
	for _, files := range [][]string{{store.HeadsFile}, {store.HeadsFile, store.HeightFile}} {
		f := newFleet(t, 1, 3)
		m, peer, revoked := f.machines[0], f.machines[1], f.machines[2]
		m.config.Volatile = disktest.NewMemory()
		m.node.Restart()
		f.awaitHead(f.machines...)
		f.talk(m, peer)
		f.world.Run(2 * time.Second)
		must(errors.Join(m.disk.Sync(store.HeightFile), m.disk.SyncDir()))
		backup := m.disk.Clone()
		must(store.Remove(backup, files...))
		peer.node.PowerOff()
		revoked.node.PowerOff()
		f.commit(f.net.Revoke(0, revoked.keys))
		f.awaitHead(m)
		f.world.Run(time.Second)
		f.replica.PowerOff()
		m.restore(backup)
		peer.node.Restart()
		revoked.node.Restart()
		for range 2 {
			if f.world.Run(10 * time.Second); !m.atHead() {
				t.Fatalf("without %v, it has gone back: %+v", files, m.Status())
			}
			f.mute(m, revoked)
			f.talk(m, peer)
			m.powerCycle()
		}
	}
}

func TestRestoredMachinesTalkAtTheirLastHeadAndRefuseAReplacedKey(t *testing.T) {
	f := newFleet(t, 1, 4)
	a, b, revoked, rotated := f.machines[0], f.machines[1], f.machines[2], f.machines[3]
	var backups []*disktest.Memory
	for _, m := range f.machines {
		m.config.Volatile = disktest.NewMemory()
		m.node.Restart()
		backups = append(backups, m.disk.Clone())
	}
	revoked.node.PowerOff()
	f.commit(f.net.Revoke(0, revoked.keys))
	f.rotate(rotated)
	f.awaitHead(a, b, rotated)
	f.world.Run(time.Second)
	f.replica.PowerOff()
	for i, m := range f.machines {
		m.restore(backups[i])
	}
	for range 2 {
		f.talk(a, b)
		f.mute(a, revoked)
		f.mute(a, rotated) // its disk has only the key that was replaced
		a.powerCycle()
	}
	a.config.Volatile = disktest.NewMemory()
	a.powerCycle()
	f.talk(a, b)
	f.mute(a, revoked)
	f.replica.Restart()
	f.await(30*time.Second, "a new key", func() bool { return f.send(a, rotated) })
}

func TestALostRemovalShutsOutWhomItDidAndNobodyThatItKept(t *testing.T) {
	f := newFleet(t, 1, 1)
	m, vouched := f.machines[0], f.enrol(1, "north", 2)
	kept, out := vouched[0], vouched[1]
	m.config.Volatile = disktest.NewMemory()
	m.node.Restart()
	f.awaitHead(f.machines...)
	kept.node.PowerOff()
	out.node.PowerOff()
	f.world.Run(2 * time.Second)
	backup := m.disk.Clone()
	f.commit(f.net.Remove(1, 0, 1, true, f.net.Revouch(0, kept.keys)))
	f.churn(5)
	f.awaitHead(m)
	f.world.Run(time.Second)
	f.replica.PowerOff()
	m.restore(backup)
	kept.node.Restart()
	out.node.Restart()
	for range 2 {
		f.talk(m, kept)
		f.mute(m, out)
		m.powerCycle()
	}
}

func TestAMachineThatCannotGetItsOwnCredentialSaysSo(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.machines[0]
	backup := m.disk.Clone()
	f.rotate(m)
	m.node.PowerOff()
	f.churn(300)
	f.noDirectory, f.tamper = true, func(*trust.Credential) *trust.Credential { return nil }
	m.restore(backup)
	if f.world.Run(10 * time.Second); m.Status().NoTraffic == nil || !strings.Contains(fmt.Sprint(m.Status().Problem), "join again") {
		t.Fatalf("status: %+v", m.Status())
	}
	f.tamper = nil
	m.node.Restart()
	f.await(30*time.Second, "a new key", func() bool { return m.is(agent.StandingMember) && m.Status().Problem == nil })
}

func TestAShadowThatCannotBeKeptIsReported(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, memory := f.machines[0], disktest.NewMemory()
	m.config.Volatile = memory
	m.node.Restart()
	for _, capacity := range []int{0, -1} {
		memory.SetCapacity(capacity)
		f.churn(1)
		if f.world.Run(3 * time.Second); (m.Status().TmpfsCopyError != nil) != (capacity == 0) {
			t.Fatalf("with room for %d: %v", capacity, m.Status().TmpfsCopyError)
		}
		f.talk(m, f.machines[1])
	}
}

func TestAPeerThatMissedItsRotationIsShownItAfterARestartOnAFullDisk(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, unaware := f.machines[0], f.machines[1]
	f.world.Run(2 * time.Second)
	f.fillDisks(m)
	must(f.seal(f.loseInMidRotation(unaware)))
	f.world.Run(3 * time.Second)
	f.replica.PowerOff()
	m.powerCycle()
	unaware.powerCycle()
	if f.talk(m, unaware); unaware.tunnel.key != f.net.Credential(unaware.keys).NodeKey {
		t.Fatal("they talk on the key that was replaced")
	}
}

func TestAPeerThatMissedItsOwnRotationTalksToOneThatRotatedTooOnAFullDisk(t *testing.T) {
	for _, c := range []struct{ full, rotates, reboot, changes bool }{
		{false, true, true, false}, {true, false, true, false}, {true, true, false, false}, {true, true, true, false},
		{false, true, true, true}, {true, true, false, true}, {true, true, true, true},
	} {
		f := newFleet(t, 1, 2)
		m, peer := f.machines[0], f.machines[1]
		m.config.Volatile = disktest.NewMemory()
		m.node.Restart()
		f.talk(m, peer)
		before := f.net.State.Height()
		missed := f.loseInMidRotation(peer)
		if f.holding, f.held = true, nil; c.rotates {
			m.Rotate(func(agent.Rotation, error) {})
		}
		if f.world.Run(2 * time.Second); c.full {
			f.fillDisks(m)
		}
		if c.changes {
			f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Policy.Budget++ }))
		}
		f.commit(append(f.held, missed)...)
		f.await(5*time.Second, "the rotations' block", m.knowsHead)
		f.world.Run(3 * time.Second)

		f.replica.PowerOff()
		if m.node.Crash(); c.reboot {
			m.config.Volatile = disktest.NewMemory()
		}
		m.node.Restart()
		if peer.node.Restart(); peer.Head().Height() != before {
			t.Fatalf("%+v: the peer has its rotation's block", c)
		}
		f.talk(m, peer)
		m.powerCycle()
		f.talk(m, peer)
	}
}

// lostBranch has a machine with a tmpfs copy enforce a revocation that no other node keeps, and stops it. The backup is from before.
func lostBranch(t *testing.T, readOnly bool) (f *fleet, m, peer, revoked *machine, backup *disktest.Memory) {
	f = newFleet(t, 1, 3)
	m, peer, revoked = f.machines[0], f.machines[1], f.machines[2]
	m.config.Volatile = disktest.NewMemory()
	m.node.Restart()
	f.awaitHead(f.machines...)
	f.talk(m, peer)
	f.world.Run(2 * time.Second)
	must(errors.Join(m.disk.Sync(store.HeightFile), m.disk.SyncDir()))
	backup = m.disk.Clone()
	m.disk.SetReadOnly(readOnly)
	peer.node.PowerOff()
	revoked.node.PowerOff()
	f.commit(f.net.Revoke(0, revoked.keys))
	f.await(5*time.Second, "the revocation", m.knowsHead)
	f.world.Run(time.Second)
	f.replica.PowerOff()
	m.node.Crash()
	return f, m, peer, revoked, backup
}

func TestACopyOfADiskThatTookNoWritesGoesOnFromTheShadow(t *testing.T) {
	f, m, peer, revoked, backup := lostBranch(t, true)
	m.restore(backup)
	peer.node.Restart()
	revoked.node.Restart()
	for range 2 {
		if f.talk(m, peer); !m.knowsHead() {
			t.Fatalf("it is at height %d", m.Head().Height())
		}
		f.mute(m, revoked)
		m.node.Restart()
	}
}

func TestNoCrashAfterARestoreLosesTheLastHead(t *testing.T) {
	for _, how := range []string{"whole", "damaged"} {
		for calls := 1; ; calls++ {
			f, m, peer, revoked, backup := lostBranch(t, false)
			if how == "damaged" {
				must(store.Remove(backup, store.HeadsFile))
			}
			m.restore(backup)
			memory := m.config.Volatile.(*disktest.Memory)
			crashed := false
			memory.CutPowerAt(calls, func() { crashed = true; m.node.Crash() })
			if f.world.Run(time.Second); !crashed {
				if calls < 5 {
					t.Fatalf("%s: the shadow was not written", how)
				}
				break
			}
			memory.Resume()
			peer.node.Restart()
			revoked.node.Restart()
			for range 2 {
				if m.node.Restart(); !m.knowsHead() {
					t.Fatalf("%s: after a crash at call %d the head is lost", how, calls)
				}
				f.mute(m, revoked)
				f.talk(m, peer)
			}
		}
	}
}

func TestARestoreWithADamagedTailShutsOutWhoHasGoneAndNotItsSlotsHeir(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, leaver, revoked := f.machines[0], f.machines[1], f.machines[2]
	m.config.Volatile = disktest.NewMemory()
	m.node.Restart()
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Policy.Rest = 1 }))
	f.awaitHead(m)
	whole := len(trusttest.Must(m.disk.Read(store.HeadsFile)))
	leaver.node.PowerOff()
	slot := f.net.Credential(leaver.keys).Slot
	f.commit(f.net.Leave(leaver.keys))
	successor := f.enrol(0, "north", 1)[0]
	f.enrol(0, "north", 1)
	if f.awaitHead(m, successor, revoked); f.net.Credential(successor.keys).Slot != slot {
		t.Fatal("the slot was not given again")
	}
	f.world.Run(2 * time.Second)
	must(errors.Join(m.disk.Sync(store.HeightFile), m.disk.SyncDir()))
	backup := m.disk.Clone()
	flip(backup, store.HeadsFile, float64(whole+40)/float64(len(trusttest.Must(backup.Read(store.HeadsFile)))))
	for _, other := range f.machines[1:] {
		other.node.PowerOff()
	}
	f.commit(f.net.Revoke(0, revoked.keys))
	f.awaitHead(m)
	f.world.Run(time.Second)
	f.replica.PowerOff()
	m.restore(backup)
	successor.node.Restart()
	revoked.node.Restart()
	for range 2 {
		f.world.Run(10 * time.Second)
		f.talk(m, successor)
		f.mute(m, revoked)
		m.node.Restart()
	}
}

func TestAMachineThatHasLostItsJournalAnswersForNoSecret(t *testing.T) {
	answersForNoSecret(t, store.JournalFile)
	answersForNoSecret(t, store.JournalFile, store.NoteFile)
}

func answersForNoSecret(t *testing.T, lost ...string) {
	f := newFleet(t, 1, 1)
	m := f.machines[0]
	f.world.Run(2 * time.Second)
	f.fillDisks(m)
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{trust.Secret{2}.Hash()} }))
	f.world.Run(3 * time.Second)
	f.replica.PowerOff()
	m.node.Crash()
	must(store.Remove(m.disk, lost...))
	m.node.Restart()
	if err := m.Disable(f.net.Secret); !errors.Is(err, agent.ErrNotReady) || !m.Status().Behind {
		t.Fatalf("%v, with status %+v", err, m.Status())
	}
	f.replica.Restart()
	f.await(30*time.Second, "its catching up", func() bool { return !m.Status().Behind })
}

func TestALostJournalCostsAWaitOnlyIfTheShadowMayLackADenial(t *testing.T) {
	for _, tmpfsCopy := range []string{"whole", "older than the note", "of a run that waited"} {
		f := newFleetOf(t, 1, 12, 4)
		m, peer, memory := f.machines[0], f.machines[1], disktest.NewMemory()
		m.config.Volatile = memory
		m.node.Restart()
		f.flood(m, 50)
		f.world.Run(3 * time.Second)
		f.replica.PowerOff()
		older := memory.Clone()
		m.deny(f.denialOf(0, f.machines[2]))
		f.world.Run(3 * time.Second)
		m.disk.SetReadOnly(true)
		must(m.Deny(f.denialOf(0, f.machines[3])))
		f.world.Run(3 * time.Second)
		m.node.Crash()
		m.disk.SetReadOnly(false)
		must(store.Remove(m.disk, store.JournalFile))
		switch tmpfsCopy {
		case "older than the note":
			m.config.Volatile = older
		case "of a run that waited":
			m.config.Volatile = disktest.NewMemory()
		}
		f.world.Isolate(m.node)
		for range 3 {
			m.node.Restart()
			if f.world.Run(4 * time.Second); m.is(agent.StandingMember) != (tmpfsCopy == "whole") {
				t.Fatalf("with a shadow that is %s: %+v", tmpfsCopy, m.Status())
			}
		}
		if f.world.Heal(); tmpfsCopy == "whole" {
			f.talk(m, peer)
			f.mute(m, f.machines[2])
			f.mute(m, f.machines[3])
		}
	}
}

func TestAMachineThatHasLeftReportsNoLossOfTheFilesThatAJoinRemoves(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[0]
	f.commit(f.net.Leave(m.keys))
	f.await(10*time.Second, "its departure", func() bool { return m.is(agent.StandingDeparted) })
	m.flush()
	m.node.Crash()
	must(store.Remove(m.disk, store.Files()...))
	m.reported = 0
	if m.node.Restart(); !m.is(agent.StandingDeparted) || m.Status().Damage != nil {
		t.Fatalf("status: %+v", m.Status())
	}
}
