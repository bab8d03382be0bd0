package agent_test

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
)

// Each of these has m shut out a stopped machine, as it is on its disk.
var shutOuts = map[string]func(f *fleet, m, out *machine){
	"denied":  func(f *fleet, m, out *machine) { must(m.Deny(f.denialOf(0, out))) },
	"revoked": func(f *fleet, _, out *machine) { f.commit(f.net.Revoke(0, out.keys)) },
	"cut off": func(f *fleet, _, _ *machine) { f.commit(f.net.Remove(1, 0, 1, true)) },
	"rotated": func(f *fleet, _, out *machine) { f.commit(f.net.Rotate(out.keys)) },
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
		must(m.Deny(trust.NewDenial(f.net.ID, signer, f.net.Signers[signer].Signing, f.net.Credential(other).Target(), 1)))
	}
}

// A diskFault begins, and returns what is done to the disk while the agent is down.
type diskFault struct {
	begin func(m *machine) (between func())
	// traceless says that the disk is left just as if the machine had been off.
	traceless bool
}

func losing(files ...string) diskFault {
	return diskFault{begin: func(m *machine) func() { return func() { must(store.Remove(m.disk, files...)) } }}
}

var diskFaults = map[string]diskFault{
	"full":      {begin: func(m *machine) func() { m.fleet.fillDisks(m); return func() {} }},
	"read-only": {begin: func(m *machine) func() { m.disk.SetReadOnly(true); return func() {} }},
	"read-only until after a start": {begin: func(m *machine) func() {
		m.disk.SetReadOnly(true)
		return func() {
			m.node.Restart()
			m.disk.SetReadOnly(false)
			m.fleet.world.Run(5 * time.Second)
			m.node.Crash()
		}
	}},
	"full, and the journal lost": {begin: func(m *machine) func() {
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
// nothing at all is left to tell of it. And its depot needs no replica to talk to it.
func TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes(t *testing.T) {
	seed := uint64(0)
	for _, how := range slices.Sorted(maps.Keys(shutOuts)) {
		for _, name := range slices.Sorted(maps.Keys(diskFaults)) {
			for _, reboot := range []bool{false, true} {
				if seed++; reboot && diskFaults[name].traceless || how == "denied after a flood" && name != "full" {
					continue
				}
				t.Run(fmt.Sprintf("%s/%s/reboot=%t", how, name, reboot), func(t *testing.T) { staysOut(t, seed, shutOuts[how], diskFaults[name], reboot) })
			}
		}
	}
}

func staysOut(t *testing.T, seed uint64, shutOut func(f *fleet, m, out *machine), fault diskFault, reboot bool) {
	f := newFleetOf(t, seed, 12, 3)
	m, depot, out := f.machines[0], f.machines[1:3], f.enrol(1, "north", 1)[0]
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Policy.Budget = trust.MaxBudget }))
	m.config.Volatile = disk.NewMemory()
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
	m.node.Crash()
	if reboot {
		m.config.Volatile = disk.NewMemory()
	}
	between()
	out.node.Restart()
	for range 2 {
		m.node.Restart()
		f.mute(m, out)
	}
	out.node.PowerOff()
	f.world.Heal()
	f.await(30*time.Second, "its depot's word", func() bool { return f.send(m, depot[0]) })
	f.talk(m, depot[1])
}

func TestARestartOnAReadOnlyDiskNeedsAThirdOnlyIfTheHostRemembersNothing(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, peer, third := f.machines[0], f.machines[1], f.machines[2]
	m.config.Volatile = disk.NewMemory()
	m.node.Restart()
	f.world.Run(time.Second)
	f.replica.PowerOff()
	third.node.PowerOff()
	m.disk.SetReadOnly(true)
	m.node.Restart()
	f.talk(m, peer)

	m.config.Volatile = disk.NewMemory()
	m.node.Restart()
	f.mute(m, peer)
	third.node.Restart()
	f.talk(m, peer)
	f.talk(m, third)
	third.node.PowerOff()
	m.node.Restart()
	f.talk(m, peer)
}

func TestAMachineThatIsDeniedVouchesForNobody(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, known, forgotten := f.machines[0], f.machines[1], f.machines[2]
	f.replica.PowerOff()
	f.withholdDenials()
	m.deny(f.denialOf(0, known))
	m.disk.SetReadOnly(true)
	m.deny(f.denialOf(0, forgotten))
	m.node.Restart()
	if f.mute(m, forgotten); !m.is(agent.StandingMember) {
		t.Fatalf("status: %+v", m.Status())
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
