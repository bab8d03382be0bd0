package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

func TestC3ACutOffMachineGetsLostDenialsBackFromAPeerThatHasThem(t *testing.T) {
	f := newFleet(t, 1, 3)
	thief, m, witness := f.machines[0], f.machines[1], f.machines[2]
	f.awaitHead(f.machines...)
	thief.node.Crash()
	f.replica.PowerOff()
	denial := f.denialOf(0, thief)
	m.deny(denial)
	witness.deny(denial)
	witness.node.Crash()
	m.node.Crash()
	must(m.disk.Remove("denials"))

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

func TestOlderDisksNeedTheirDenialsOnlyIfTheyHaveSome(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, peer, thief := f.machines[0], f.machines[1], f.machines[2]
	f.awaitHead(f.machines...)
	f.replica.PowerOff()
	for range 2 {
		m.powerCycle()
		if _, err := m.disk.Read("denials"); err == nil || !m.is(agent.StandingMember) {
			t.Fatalf("reading the denials: %v; status: %+v", err, m.Status())
		}
	}
	f.talk(m, peer)

	m.deny(f.denialOf(0, thief))
	m.node.Crash()
	unmarkKeys(t, m)
	m.node.Restart()
	f.talk(m, peer)
	m.node.Crash()
	must(m.disk.Remove("denials"))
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
	for name, lose := range map[string]func(*machine){
		"missing": func(m *machine) { must(m.disk.Remove("denials")) },
		"damaged": func(m *machine) { flip(m.disk, "denials", 0.5) },
		"after an upgrade": func(m *machine) {
			_ = m.disk.Remove("denials-copy")
			m.node.Restart()
			m.flush()
			m.node.Crash()
			must(m.disk.Remove("denials"))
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
				f.awaitHead(m)
				f.mute(m, thief)
			}
			peer.node.Restart()
			f.talk(m, peer)
		})
	}
}

func TestALostDenialThatTheLogHasSettledLocksNobodyOut(t *testing.T) {
	for _, files := range [][]string{{"denials"}, {"denials", "denials-copy"}} {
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
		f.replica.PowerOff()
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

func TestARootThatLostItsDenialsNeedsNoReplica(t *testing.T) {
	for _, depot := range []string{"north", "alone"} {
		f := newFleet(t, 1, 3)
		m, thief, peer := f.machines[0], f.machines[1], f.machines[2]
		if depot == "alone" {
			m = f.enrol(0, depot, 1)[0]
		}
		f.awaitHead(f.machines...)
		m.deny(f.denialOf(0, thief))
		m.node.Crash()
		must(m.disk.Remove("denials"))
		f.commit(f.net.Revoke(0, thief.keys))
		f.awaitHead(peer)
		f.replica.PowerOff()
		m.node.Restart()
		f.await(5*time.Second, depot, func() bool { return f.send(m, peer) })
		f.mute(m, thief)
	}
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
	other, f := newFleet(t, 2, 2), newFleet(t, 1, 1)
	other.machines[1].deny(other.denialOf(0, other.machines[0]))
	left, err := other.machines[1].disk.Read("denials-copy")
	must(err)
	m := f.machines[0]
	m.node.Crash()
	must(m.disk.Write("denials-copy", left))
	if m.node.Restart(); !m.is(agent.StandingMember) || m.Status().Damage != nil {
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
	must(m.disk.Remove("denials"))
	must(m.disk.Remove("denials-copy"))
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
	f.commit(f.net.Remove(stolen, 1, f.net.State.Height(), true))
	f.awaitHead(f.machines...)
	f.talk(victim, peer)

	f.commit(f.net.Revoke(0, victim.keys))
	f.await(5*time.Second, "its departure", func() bool { return victim.is(agent.StandingDeparted) })
}

// A meter counts the bytes written to each file.
type meter struct {
	*disk.Memory
	written map[string]int
}

func (d meter) Write(name string, pieces ...[]byte) error {
	d.written[name] += len(slices.Concat(pieces...))
	return d.Memory.Write(name, pieces...)
}

func (d meter) Append(name string, pieces ...[]byte) error {
	d.written[name] += len(slices.Concat(pieces...))
	return d.Memory.Append(name, pieces...)
}

func TestD8ADenialCostsAMachineOneAppendAndOneFrameHoweverManyAreOpen(t *testing.T) {
	f := newFleet(t, 1, 3)
	absent := f.net.Enrol(0, "absent", 500)
	f.publish()
	m, d := f.machines[2], meter{f.machines[2].disk, map[string]int{}}
	m.config.Disk = d
	m.node.Restart()
	deny := func(k *trusttest.Machine) trust.Update {
		u := f.net.Revoke(0, k)
		denial := &trust.Denial{Kind: trust.DenyApproved, Targets: u.Targets}
		denial.Approvals = f.net.Approve(denial.Statement(f.net.ID))
		must(f.feed.Deny(denial))
		u.Approvals = denial.Approvals
		return f.net.Sign(0, u)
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
	if f.world.Run(5 * time.Second); m.Status().Denials != 400 || d.written["denials"] > 100*250 || d.written["denials.new"] > 0 || d.written["denials-copy.new"] > 0 {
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
		m.deny(trust.NewDenial(f.net.ID, 2, f.net.Signers[2].Signing, f.net.Credential(k).Target(), 1))
		f.commit(f.net.Leave(k))
		f.awaitHead(m)
	}
	m.powerCycle()
	if data := trusttest.Must(m.disk.Read("denials")); len(data) > 70*150 || m.Status().Denials != 1 {
		t.Fatalf("%d bytes hold %d denials", len(data), m.Status().Denials)
	}
}
