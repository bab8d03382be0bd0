package agent_test

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// onSync restarts a machine on a disk that calls a function before each sync.
func (m *machine) onSync() (before *func()) {
	before = new(func() {})
	m.config.Disk = sim.SlowDisk{Disk: m.disk, Wait: func() { (*before)() }}
	m.node.Restart()
	m.fleet.world.Run(5 * time.Second)
	return before
}

// hangs returns the fault in which no sync returns for 70 s from the next.
func (m *machine) hangs() func() {
	before, world := m.onSync(), m.fleet.world
	return func() {
		var until time.Duration
		*before = func() {
			until = cmp.Or(until, world.Elapsed()+70*time.Second)
			m.node.Block(max(0, until-world.Elapsed()))
		}
	}
}

func (m *machine) hasPeer(other *machine) bool {
	_, live := m.tunnel.peers[other.Status().Address]
	return live
}

func (f *fleet) slotOf(m *machine) uint32 { return m.Status().Credential.Slot }

// poll returns a machine's last report on a poll for the newest head.
func (f *fleet) poll(m *machine) (last *wire.Report) {
	f.feed.Poll(wire.Poll{Nonce: [16]byte{byte(f.world.Rand().Uint32())}, Height: f.net.State.Height()}, func(reports []wire.Report) {
		if i := slices.IndexFunc(reports, func(r wire.Report) bool { return r.Slot == f.slotOf(m) }); i >= 0 {
			last = &reports[i]
		}
	})
	f.world.Run(time.Second)
	return last
}

func TestAHungSyncHoldsUpOnlyWhatIsSaidToBeHeldAndRaisesTheAlarm(t *testing.T) {
	f := newFleet(t, 1, 4)
	m, revoked, denied, good := f.machines[0], f.machines[1], f.machines[2], f.machines[3]
	hang := m.hangs()
	f.talk(m, revoked)
	f.talk(m, denied)
	revoked.node.Pause()
	denied.node.Pause()
	held := f.feed.SyncSummary()
	hang()
	f.churn(1)
	f.world.Run(2 * time.Second)

	f.commit(f.net.Revoke(0, revoked.keys))
	must(f.feed.Deny(f.denialOf(0, denied)))
	f.await(100*time.Millisecond, "both tunnels closing", func() bool { return len(m.tunnel.peers) == 0 })
	f.rotate(good)
	f.talk(m, good)
	f.await(10*time.Second, "the alarm", func() bool { return errors.Is(m.Status().DiskError, store.ErrHung) })
	var refused error
	m.Rotate(func(_ agent.Rotation, err error) { refused = err })
	report, s := f.poll(m), m.Status()
	if report.SyncSummary != held || report.Conditions&wire.DiskFailing == 0 || s.Head.Height != held.Height || s.Denials != 0 || refused == nil {
		t.Fatalf("it reports %+v, with status %+v, and answers a rotation with %v", report, s, refused)
	}

	f.await(70*time.Second, "the disk's return", func() bool { return m.atHead() && m.Status().DiskError == nil })
	if report := f.poll(m); report.SyncSummary != f.feed.SyncSummary() || report.Conditions&wire.DiskFailing != 0 || m.Status().Denials != 1 {
		t.Fatalf("it reports %+v, with status %+v", report, m.Status())
	}
}

func TestAFullDiskFollowsThousandsOfJoinsToTheNextRevocation(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, thief := f.machines[0], f.machines[1]
	f.talk(m, thief)
	thief.node.PowerOff()
	stored, address := m.Status().Head, thief.Status().Address
	f.fillDisks(m)
	sent := map[uint64]int{}
	f.world.Intercept = func(_, to *sim.Node, message wire.Message) bool {
		if blocks, ok := message.(*wire.Blocks); ok && to == m.node {
			for _, b := range blocks.Blocks {
				sent[b.Header.Height]++
			}
		}
		return true
	}
	for range 30 {
		f.net.Enrol(2, "elsewhere", 100)
		f.publish()
		f.world.Run(100 * time.Millisecond)
	}
	f.commit(f.net.Revoke(0, thief.keys))
	f.await(100*time.Millisecond, "the tunnel closing", func() bool { _, live := m.PeerAt(address); return !live })
	f.world.Run(5 * time.Second)
	for height, times := range sent {
		if times > 1 {
			t.Errorf("block %d was sent %d times", height, times)
		}
	}
	if s := m.Status(); s.Head == stored || !errors.Is(s.DiskError, syscall.ENOSPC) {
		t.Fatalf("status: %+v", s)
	}

	f.replica.PowerOff()
	m.powerCycle()
	thief.node.Restart()
	f.mute(m, thief)
}

func TestARelayWithABadDiskForwardsAtOnce(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*machine) func(){
		"full":      func(m *machine) func() { return func() { m.fillWithoutAReserve() } },
		"read-only": func(m *machine) func() { return func() { m.disk.SetReadOnly(true) } },
		"hung":      (*machine).hangs,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 5)
			relay, leaf, revoked, denied := f.machines[0], f.machines[2], f.machines[3], f.machines[4]
			spoil := fault(relay)
			f.await(time.Minute, "the tree", func() bool { return leaf.Status().Relay.Source == relay.node.Address().String() })
			f.talk(leaf, revoked)
			f.talk(leaf, denied)
			f.world.Partition([]*sim.Node{leaf.node}, []*sim.Node{f.replica, f.machines[1].node, revoked.node, denied.node})
			stored := relay.Status().Head
			spoil()
			f.commit(f.net.Revoke(0, revoked.keys))
			f.await(100*time.Millisecond, "the head", func() bool { return !leaf.hasPeer(revoked) })
			must(f.feed.Deny(f.denialOf(0, denied)))
			f.await(100*time.Millisecond, "the denial", func() bool { return !leaf.hasPeer(denied) })
			if relay.Status().Head != stored {
				t.Fatal("the relay's disk took the head")
			}
		})
	}
}

func TestARevocationClosesTheTunnelBeforeAnySync(t *testing.T) {
	for name, revoke := range map[string]func(*fleet, *machine){
		"a denial": func(f *fleet, thief *machine) { must(f.feed.Deny(f.denialOf(0, thief))) },
		"a head":   func(f *fleet, thief *machine) { f.commit(f.net.Revoke(0, thief.keys)) },
	} {
		f := newFleet(t, 1, 2)
		m, thief := f.machines[0], f.machines[1]
		beforeSync := m.onSync()
		f.talk(m, thief)
		thief.node.Pause()
		var open []bool
		*beforeSync = func() { open = append(open, m.hasPeer(thief)) }
		revoke(f, thief)
		if f.world.Run(time.Second); len(open) == 0 || slices.Contains(open, true) {
			t.Errorf("after %s, the tunnel was open at each sync: %v", name, open)
		}
	}
}

func TestADenialStaysOnDiskUntilTheHeadThatSettlesItDoes(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, thief, other := f.machines[0], f.machines[1], f.machines[2]
	m.config.Disk = headless{m.disk}
	m.node.Restart()
	thief.node.PowerOff()
	other.node.PowerOff()
	m.deny(f.denialOf(0, thief))
	f.commit(f.net.Revoke(0, thief.keys))
	f.world.Run(5 * time.Second)
	m.disk.FailAt(1, false) // so that the journal is begun again, without what it may leave out
	m.deny(f.denialOf(0, other))
	f.world.Run(5 * time.Second)

	f.replica.PowerOff()
	f.withholdDenials()
	m.config.Disk = nil
	m.powerCycle()
	if m.flush(); m.Status().Denials != 2 {
		t.Fatalf("status: %+v", m.Status())
	}
	thief.node.Restart()
	f.mute(m, thief)
	f.replica.Restart()
	f.await(10*time.Second, "one denial", func() bool { return m.atHead() && m.Status().Denials == 1 })
}

func TestAnAgentThatIsClosedStoresWhatItEnforcedOrElseGivesUpWithNoPeerLeft(t *testing.T) {
	for _, syncTime := range []time.Duration{time.Second, time.Hour} {
		f := newFleet(t, 1, 3)
		m, peer, thief := f.machines[0], f.machines[1], f.machines[2]
		beforeSync := m.onSync()
		f.talk(m, peer)
		*beforeSync = func() { m.node.Block(syncTime) }
		f.churn(1)
		f.commit(f.net.Revoke(0, thief.keys))
		f.world.Run(100 * time.Millisecond)
		tunnel := m.tunnel
		m.Close(errors.New("stopped"))
		f.await(10*time.Second, "its end", func() bool { return !m.node.Up() })
		if stored := m.reported == f.net.State.Height(); len(tunnel.peers) > 0 || stored != (syncTime == time.Second) {
			t.Errorf("with syncs of %v it left %d peers, and stored height %d", syncTime, len(tunnel.peers), m.reported)
		}
	}
}

func TestAMachineThatLostItsHeadsTalksAtOnceButIsCalledAMemberOnlyWithAStoredHead(t *testing.T) {
	for _, files := range [][]string{{"heads"}, {"heads", "height"}} {
		f := newFleet(t, 1, 2)
		m := f.machines[0]
		beforeSync := m.onSync()
		f.churn(3)
		f.awaitHead(m)
		m.node.Crash()
		for _, file := range files {
			must(m.disk.Remove(file))
		}
		m.reported = 0
		m.node.Restart()
		*beforeSync = func() { m.node.Block(4 * time.Second) }
		f.await(3*time.Second, "traffic", func() bool { return f.send(m, f.machines[1]) })
		f.await(30*time.Second, "a member", func() bool { return m.is(agent.StandingMember) })
		if !m.atHead() {
			t.Errorf("without %v, it is a member at height %d", files, m.Status().Head.Height)
		}
	}
}
