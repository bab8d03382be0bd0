package agent_test

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// losses are the kinds of evidence of lost state. Each is done to a stopped machine whose host remembers nothing.
var losses = map[string]func(*machine){
	"read-only":             func(m *machine) { m.disk.SetReadOnly(true) },
	"journal lost":          func(m *machine) { must(store.Remove(m.disk, store.JournalFile)) },
	"journal damaged":       func(m *machine) { damageJournal(m.disk) },
	"journal and note lost": func(m *machine) { must(store.Remove(m.disk, store.JournalFile, store.NoteFile)) },
	"heads and height lost": func(m *machine) { must(store.Remove(m.disk, store.HeadsFile, store.HeightFile)) },
	"only the keys left":    func(m *machine) { must(store.Remove(m.disk, store.Files()...)) },
}

// afterEachLoss restarts the first of four machines with a loss, while the servers are down.
func afterEachLoss(t *testing.T, test func(f *fleet, m *machine)) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 4)
			m := f.machines[0]
			f.awaitHead(f.machines...)
			f.replica.PowerOff()
			m.flush()
			m.node.Crash()
			lose(m)
			m.reported, m.config.Volatile = 0, disktest.NewMemory()
			m.node.Restart()
			test(f, m)
		})
	}
}

func (m *machine) waitsForSigners() bool { return errors.Is(m.Status().NoTraffic, agent.ErrLostState) }

func TestG6NoWordOfOtherMachinesAndNoRestartEndsTheWait(t *testing.T) {
	afterEachLoss(t, func(f *fleet, m *machine) {
		for range 2 {
			f.mute(m, f.machines[1])
			if s := m.Status(); !m.waitsForSigners() || s.Standing != agent.StandingCatchingUp || !m.knowsHead() {
				f.Fatalf("status: %+v", s)
			}
			if err := m.Disable(f.net.Secret); !errors.Is(err, agent.ErrNotReady) {
				f.Fatalf("it judged a secret: %v", err)
			}
			m.node.Restart()
		}
	})
}

func TestG6TheSignersBringTheirHeadAndDenialsAndEndTheWaitForGood(t *testing.T) {
	afterEachLoss(t, func(f *fleet, m *machine) {
		peer, denied, revoked := f.machines[1], f.machines[2], f.machines[3]
		revoked.node.PowerOff()
		f.net.Commit(f.net.Revoke(0, revoked.keys))
		f.withholdDenials() // so that only the answers have it
		f.replica.Restart()
		must(f.feed.Deny(f.denialOf(0, denied)))
		f.await(15*time.Second, "the end of the wait", func() bool { return !m.waitsForSigners() })
		f.world.Run(time.Second)
		f.replica.PowerOff()
		revoked.node.Restart()
		for range 2 {
			f.talk(m, peer)
			f.mute(m, denied)
			f.mute(m, revoked)
			m.node.Restart()
		}
	})
}

func TestG6AWaitingMachineStillForwardsDenials(t *testing.T) {
	afterEachLoss(t, func(f *fleet, m *machine) {
		from, to, denied := f.machines[1], f.machines[2], f.machines[3]
		f.world.Run(10 * time.Second)
		f.world.Intercept = func(sender, receiver *sim.Node, message wire.Message) bool {
			_, isDenial := message.(*wire.Denial)
			return !isDenial || sender == m.node || receiver == m.node
		}
		must(from.Deny(f.denialOf(0, denied)))
		f.await(100*time.Millisecond, "the denial", func() bool { return to.Blocklist().Len() == 1 })
		if !m.waitsForSigners() {
			f.Fatalf("status: %+v", m.Status())
		}
	})
}

func TestG6RootCanEndTheWait(t *testing.T) {
	afterEachLoss(t, func(f *fleet, m *machine) {
		f.await(20*time.Second, "the head", m.knowsHead)
		must(m.StopWaiting())
		for range 2 {
			f.talk(m, f.machines[1])
			m.flush()
			m.node.Restart()
		}
		if err := m.StopWaiting(); !errors.Is(err, agent.ErrNotWaiting) {
			f.Fatalf("a second time: %v", err)
		}
	})
}

func TestG6AHeadThatHadNoRoomIsMadeGoodByAnyNodeThatHasIt(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, witness, revoked := f.machines[0], f.machines[1], f.machines[2]
	revoked.node.PowerOff()
	m.fillWithoutAReserve()
	f.commit(f.net.Revoke(0, revoked.keys))
	f.world.Run(3 * time.Second)
	f.replica.PowerOff()
	witness.node.PowerOff()
	m.powerCycle()
	revoked.node.Restart()
	f.mute(m, revoked)
	witness.node.Restart()
	f.await(30*time.Second, "traffic", func() bool { return f.send(m, witness) })
	f.mute(m, revoked)
}
