package agent_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// beforeTheJournal leaves the disk as an older program would have, if that never had a denial.
func (m *machine) beforeTheJournal() {
	const header = 25
	keys := trusttest.Must(m.disk.Read("keys"))
	must(store.Save(m.disk, "keys", codec.Func(func(c *codec.Coder) { c.Fixed(keys[header:]) }), 0))
	must(store.Remove(m.disk, store.JournalFile, store.NoteFile))
}

func TestOlderDisksNeedTheirDenialsOnlyIfTheyHaveSome(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, peer, thief := f.machines[0], f.machines[1], f.machines[2]
	f.awaitHead(f.machines...)
	f.replica.PowerOff()
	m.node.Crash()
	m.beforeTheJournal()
	for range 2 {
		if m.powerCycle(); m.Status().Damage != nil || !m.is(agent.StandingMember) {
			t.Fatalf("status: %+v", m.Status())
		}
	}
	f.talk(m, peer)

	m.deny(f.denialOf(0, thief))
	m.node.Crash()
	must(m.disk.Remove("journal"))
	if m.node.Restart(); !m.is(agent.StandingCatchingUp) {
		t.Fatalf("status: %+v", m.Status())
	}
}

// withholdDenials leaves each denial with the machine that is given it.
func (f *fleet) withholdDenials() {
	f.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		return m.Kind() != new(wire.Denial).Kind() && m.Kind() != new(wire.Decree).Kind()
	}
}

// The blocked machine has a new head to show, and says nothing of its denial.
func TestAMachineThatLostItsDenialsStillBlocksItsOnlySource(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*machine){
		"missing": func(m *machine) { must(m.disk.Remove("journal")) },
		"damaged": func(m *machine) { damageJournal(m.disk) },
		"after its note": func(m *machine) {
			_ = m.disk.Remove("journal-note")
			m.node.Restart()
			m.flush()
			m.node.Crash()
			must(m.disk.Remove("journal"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 3)
			thief, peer, m := f.machines[0], f.machines[1], f.machines[2]
			f.awaitHead(f.machines...)
			f.withholdDenials()
			m.deny(f.denialOf(0, thief))
			m.node.Crash()
			lose(m)
			must(m.disk.SyncDir())
			f.churn(1)
			f.awaitHead(thief, peer)
			f.replica.PowerOff()
			peer.node.Crash()

			for range 2 {
				m.powerCycle()
				f.await(30*time.Second, "the head", m.knowsHead)
				f.mute(m, thief)
			}
			peer.node.Restart()
			f.replica.Restart() // the signers have not heard of the denial, so only the note has it
			f.awaitHead(m)
			f.talk(m, peer)
			f.mute(m, thief)
		})
	}
}

func TestALostDenialThatTheLogHasSettledLocksNobodyOut(t *testing.T) {
	for _, files := range [][]string{{"journal"}, {"journal", "journal-note"}} {
		f := newFleet(t, 1, 3)
		peer, thief, m := f.machines[0], f.machines[1], f.machines[2]
		f.awaitHead(f.machines...)
		m.deny(f.denialOf(0, thief))
		m.node.Crash()
		for _, file := range files {
			must(m.disk.Remove(file))
		}
		f.commit(f.net.Revoke(0, thief.keys))
		f.awaitHead(peer)
		m.node.Restart()
		f.awaitHead(m)
		if f.talk(m, peer); m.Status().Denials != 0 {
			t.Fatalf("without %v: %+v", files, m.Status())
		}
	}
}

func (f *fleet) restartAloneWithoutHeads(m *machine) {
	m.node.Crash()
	must(m.disk.Remove("heads"))
	must(m.disk.SyncDir())
	m.reported = 0
	f.world.Isolate(m.node)
	m.node.Restart()
}

// At the genesis, the denial's signer is not known yet.
func TestAMachineThatLostItsHeadsKeepsItsDenials(t *testing.T) {
	f := newFleet(t, 1, 2)
	thief, m := f.machines[0], f.machines[1]
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
	f.awaitHead(f.machines...)
	f.withholdDenials()
	m.deny(f.denialOf(4, thief))
	f.restartAloneWithoutHeads(m)
	f.world.Run(5 * time.Second)
	m.powerCycle()
	f.world.Heal()
	f.awaitHead(m)
	f.mute(m, thief)
}

func TestADenialThatComesWhileTheHeadsAreFetchedIsStored(t *testing.T) {
	f := newFleet(t, 1, 3)
	m := f.machines[2]
	f.awaitHead(f.machines...)
	f.withholdDenials()
	m.deny(f.denialOf(0, f.machines[0]))
	f.restartAloneWithoutHeads(m)
	m.deny(f.denialOf(0, f.machines[1]))
	m.powerCycle()
	f.world.Heal()
	if f.awaitHead(m); m.Status().Denials != 2 {
		t.Fatalf("status: %+v", m.Status())
	}
}

func TestACopyOfAnotherNetworksDenialsIsIgnored(t *testing.T) {
	other, f := newFleet(t, 1, 2), newFleet(t, 2, 1)
	other.machines[1].deny(other.denialOf(0, other.machines[0]))
	m := f.machines[0]
	m.node.Crash()
	m.beforeTheJournal()
	for _, name := range []string{store.JournalFile, store.NoteFile} {
		must(m.disk.Write(name, trusttest.Must(other.machines[1].disk.Read(name))))
	}
	must(m.disk.Write("denials-copy", oldFiles("store-0.6.0")["denials-copy"]))
	if m.node.Restart(); !m.is(agent.StandingMember) || m.Status().Damage != nil || m.Blocklist().Len() > 0 {
		t.Fatalf("status: %+v", m.Status())
	}
}

// A mark without its file would pass for lost denials, which nobody has any more once the log has settled them.
func TestADenialThatWasNeverStoredLocksNobodyOut(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, peer, thief := f.machines[0], f.machines[1], f.machines[2]
	f.awaitHead(f.machines...)
	f.world.Run(5 * time.Second)
	m.disk.FailAt(1, false)
	m.deny(f.denialOf(0, thief))
	m.node.PowerOff()
	f.commit(f.net.Revoke(0, thief.keys))
	f.awaitHead(peer)
	f.replica.PowerOff()
	m.powerCycle()
	f.await(20*time.Second, "the head", func() bool { return m.Status().Head == f.net.State.Head() })
	m.powerCycle() // this start finds no newer head
	f.await(20*time.Second, "traffic", func() bool { return m.is(agent.StandingMember) })
	f.talk(m, peer)
}

func TestADenialIsMarkedOnceItsWriteHasWorked(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, thief := f.machines[0], f.machines[1]
	f.awaitHead(f.machines...)
	f.world.Run(5 * time.Second)
	f.replica.PowerOff()
	thief.node.PowerOff()
	m.disk.FailAt(1, false)
	_ = m.Deny(f.denialOf(0, thief))
	f.world.Run(5 * time.Second)
	m.node.Crash()
	must(m.disk.Remove("journal"))
	must(m.disk.Remove("journal-note"))
	if m.node.Restart(); !m.is(agent.StandingCatchingUp) {
		t.Fatalf("it does not miss its denials: %+v", m.Status())
	}
}

// At the genesis the first denial's signer is unknown, so only the disk holds that denial.
func TestADenialThatComesWhileTheHeadsAreFetchedDisplacesNoOther(t *testing.T) {
	f := newFleet(t, 1, 3)
	first, second, m := f.machines[0], f.machines[1], f.machines[2]
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
	f.awaitHead(f.machines...)
	f.withholdDenials()
	m.deny(f.denialOf(4, first))
	f.restartAloneWithoutHeads(m)
	m.deny(f.denialOf(0, second))
	m.powerCycle()
	f.world.Heal()
	f.awaitHead(m)
	f.mute(m, first)
	f.mute(m, second)
}

func TestD2OnlyTheSealedRevocationMakesAMachineEraseItsKeys(t *testing.T) {
	f := newFleet(t, 1, 2)
	victim, peer := f.machines[0], f.machines[1]
	victim.deny(f.denialOf(stolen, victim))
	f.world.Run(time.Minute)
	victim.powerCycle()
	f.mute(victim, peer)
	f.sealRelease()
	f.awaitHead(f.machines...)
	f.talk(victim, peer)

	f.commit(f.net.Revoke(0, victim.keys))
	f.await(5*time.Second, "its departure", func() bool { return victim.is(agent.StandingDeparted) })
}

// A meter counts the bytes written to each file, and the calls on the journal.
type meter struct {
	*disktest.Memory
	written map[string]int
}

func (d meter) Write(name string, pieces ...[]byte) error {
	d.written[name] += len(slices.Concat(pieces...))
	return d.Memory.Write(name, pieces...)
}

func (d meter) Open(name string) (disk.File, error) {
	file, err := d.Memory.Open(name)
	return meteredFile{file, name, d.written}, err
}

type meteredFile struct {
	disk.File
	name    string
	written map[string]int
}

func (f meteredFile) WriteAt(offset int, pieces ...[]byte) error {
	f.written[f.name] += len(slices.Concat(pieces...))
	return f.File.WriteAt(offset, pieces...)
}

func TestD8ADenialCostsAMachineOneAppendAndOneFrameHoweverManyAreOpen(t *testing.T) {
	f := newFleet(t, 1, 3)
	absent := f.net.Enrol(0, "absent", 500)
	f.publish()
	m, d := f.machines[2], meter{f.machines[2].disk, map[string]int{}}
	m.config.Disk = d
	m.node.Restart()
	deny := func(k *trusttest.Machine) trust.Update {
		u := f.net.Order(k)
		must(f.feed.Deny(f.net.Denial(u)))
		return u
	}
	for _, k := range absent[:400] {
		deny(k)
	}
	f.world.Run(30 * time.Second)

	clear(d.written)
	frames := map[*sim.Node]int{}
	f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		if _, denial := message.(*wire.Decree); denial && to == m.node {
			frames[from]++
		}
		return true
	}
	for _, k := range absent[400:] {
		u := deny(k)
		f.world.Run(300 * time.Millisecond)
		f.commit(u)
		f.world.Run(300 * time.Millisecond)
	}
	if f.world.Run(5 * time.Second); m.Status().Denials != 400 || d.written["journal"] > 100*250 || d.written["journal.new"] > 0 || d.written["keys.new"] > 0 {
		t.Errorf("for 100 denials beside %d it wrote %v", m.Status().Denials, d.written)
	}
	for from, count := range frames {
		if count > 2*100 { // two machines may have a link each way
			t.Errorf("%s sent it %d frames", from.Name, count)
		}
	}
}

func TestTheFileOfDenialsDoesNotGrowWithThoseThatAreSettled(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[0]
	m.deny(f.denialOf(1, f.machines[1]))
	for _, k := range f.net.Enrol(0, "absent", 300) {
		m.deny(f.net.Deny(2, f.net.Credential(k).Target()))
		f.commit(f.net.Revoke(2, k))
		f.commit(f.net.Return(2))
		f.awaitHead(m)
	}
	m.powerCycle()
	data := trusttest.Must(m.disk.Read("journal"))
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		if half = bytes.TrimRight(half, "\x00"); len(half) > 70*150 || m.Status().Denials != 1 {
			t.Fatalf("%d bytes hold %d denials", len(half), m.Status().Denials)
		}
	}
}
