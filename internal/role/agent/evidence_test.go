package agent_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// A wideFleet has a few running machines, each on a page of its own among many that are off.
type wideFleet struct {
	*fleet
	// beside has, for each running machine, one that is off on the same page.
	beside []*trusttest.Machine
	// drop, if set, loses messages on their way to a machine.
	drop func(from, to *sim.Node, m wire.Message) bool
}

func newWideFleet(t *testing.T, seed uint64, running, pagesEach int, edits ...func(*trust.Authority)) *wideFleet {
	f := &wideFleet{fleet: newFleetOf(t, seed, 4, 0, edits...)}
	verifier := f.net.Verifier
	f.net.Verifier = nil
	for range running {
		off := f.net.Enrol(0, "elsewhere", pagesEach*roster.PageSlots-1)
		f.beside = append(f.beside, off[len(off)-1])
		f.enrol(1, "north", 1)
	}
	f.net.Verifier = verifier
	f.awaitHead(f.machines...)
	f.world.Run(3 * time.Second)
	f.world.Intercept = func(from, to *sim.Node, m wire.Message) bool { return f.drop == nil || !f.drop(from, to, m) }
	return f
}

func isFill(m wire.Message) bool {
	switch m.(type) {
	case *wire.Run, *wire.Pages, *wire.Changed:
		return true
	}
	return false
}

// starve keeps from a machine the whole roster, and whatever else a function picks.
func (f *wideFleet) starve(m *machine, also func(from *sim.Node, message wire.Message) bool) {
	f.drop = func(from, to *sim.Node, message wire.Message) bool {
		_, blocks := message.(*wire.Blocks)
		return to == m.node && (isFill(message) || blocks || also != nil && also(from, message))
	}
}

// withoutPages strips them from each front.
func withoutPages(_ *sim.Node, message wire.Message) bool {
	if front, is := message.(*wire.Front); is {
		front.Pages = nil
	}
	return false
}

// leap changes every running machine's page, in more blocks than are replayed.
func (f *wideFleet) leap(updates ...trust.Update) {
	for _, u := range updates {
		f.net.Commit(u)
	}
	for i := range 300 {
		f.net.Commit(f.net.Rotate(f.beside[i%len(f.beside)]))
	}
	f.publish()
}

func (m *machine) empty() {
	m.node.PowerOff()
	for _, name := range []string{store.HeadsFile, store.ReserveFile} {
		_ = m.disk.Remove(name) // it may have none
	}
	must(m.disk.SyncDir())
	m.reported = 0
	m.node.Restart()
}

// knowsHead reports whether a machine has the newest checkpoint, and whole whether it has all of its roster.
func (m *machine) knowsHead() bool { return m.Head().Head() == m.fleet.net.State.Head() }
func (m *machine) whole() bool     { return m.atHead() }

func TestAnEmptyMachineTalksAndEnforcesBeforeItHasARoster(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, revoked := f.machines[2], f.machines[3]
	var told []agent.Enforcement
	m.config.Observer.Enforced = func(e agent.Enforcement) { told = append(told, e) }
	f.starve(m, nil)
	m.empty()
	f.talk(m, f.machines[0])
	f.talk(f.machines[1], m)
	f.talk(m, revoked)
	f.commit(f.net.Revoke(0, revoked.keys))
	f.await(2*time.Second, "the revocation", func() bool { return m.knowsHead() && len(m.Status().Peers) == 2 })
	if last := told[len(told)-1]; m.State().Height() != 0 || last.Head.Height() != 0 || m.Status().Head.Height < revoked.Status().Credential.Admitted {
		t.Fatalf("it has a roster at height %d, and tells %+v", m.State().Height(), last)
	}
	f.drop = nil
	f.await(30*time.Second, "the whole roster", m.whole)
	if last := told[len(told)-1]; last.Head.Head() != f.net.State.Head() || !f.send(m, f.machines[0]) {
		t.Errorf("with the whole roster it tells %+v, or has lost a peer", last)
	}
}

func TestLivePeersOutlastALeapUntouched(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, revoked := f.machines[2], f.machines[3]
	f.talk(m, f.machines[0])
	f.talk(m, revoked)
	f.starve(m, nil)
	f.leap(f.net.Revoke(0, revoked.keys))
	f.await(2*time.Second, "the head", func() bool {
		if _, live := m.tunnel.peers[f.machines[0].tunnel.address]; !live {
			t.Fatal("a live peer was dropped")
		}
		return m.knowsHead() && len(m.Status().Peers) < 2
	})
	if len(m.Status().Peers) != 1 || m.whole() {
		t.Errorf("it has %d peers, or a roster that nobody sent", len(m.Status().Peers))
	}
}

func TestAHeadWithoutPagesSaysNothingOfAnySlot(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, peer, revoked := f.machines[2], f.machines[0], f.machines[3]
	f.talk(m, peer)
	f.talk(m, revoked)
	before := m.Status().Head
	f.starve(m, withoutPages)
	f.leap(f.net.Revoke(0, revoked.keys))
	f.await(2*time.Second, "the checkpoint", m.knowsHead)
	if f.world.Run(3 * time.Second); len(m.Status().Peers) != 2 {
		t.Fatalf("it has the peers %v", m.Status().Peers)
	}
	m.powerCycle()
	if f.talk(m, peer); !m.is(agent.StandingMember) || m.Status().Head != before || !m.knowsHead() {
		t.Fatalf("without its own page it is %s at height %d, and knows of %d", m.Status().Standing, m.Status().Head.Height, m.Head().Height())
	}
	// Only the peer has pages to give.
	f.starve(m, func(from *sim.Node, message wire.Message) bool {
		return from != peer.node && withoutPages(from, message)
	})
	if err := f.reach(m, revoked.Status().Address); err == nil || m.Head().At(revoked.slot()) != m.Head() {
		t.Errorf("reaching the revoked machine: %v", err)
	}
	f.mute(m, revoked)
}

// cutOff leaves the machines to each other. The coordinator goes on without them.
func (f *wideFleet) cutOff() {
	f.replica.PowerOff()
	f.drop = nil
}

// show gives a machine the newest checkpoint and the pages of some slots, as anyone can.
func (f *wideFleet) show(m *machine, slots ...uint32) {
	state := f.net.State
	f.world.Add("outsider", f.spareAddress(), trust.PublicKey{1}, func(env node.Env) error {
		link := env.Dial(m.node.Address().String(), trust.PublicKey{}, &shower{front: wire.Front{Checkpoints: state.Proof(), Proof: state.Known.Prove(roster.Wants(slots))}})
		node.Send(link, &wire.Ahead{Height: state.Height()})
		node.Send(link, &wire.Have{SyncSummary: wire.SyncSummary{Height: state.Height()}})
		env.After(500*time.Millisecond, link.Close)
		return nil
	})
	f.await(time.Second, "the checkpoint", m.knowsHead)
	f.world.Run(time.Second)
}

type shower struct {
	quiet
	front wire.Front
}

func (s *shower) Received(link node.Link, message wire.Message) {
	if _, asks := message.(*wire.AskFront); asks {
		node.Send(link, &s.front)
	}
}

func (f *fleet) allTalk(machines ...*machine) {
	f.Helper()
	for i, a := range machines {
		for _, b := range machines[:i] {
			f.talk(a, b)
		}
	}
}

func (m *machine) slot() uint32 { return m.Status().Credential.Slot }

func TestAnOutsiderWithAHeadAndNoPagesPartsNobody(t *testing.T) {
	f := newWideFleet(t, 1, 6, 3)
	f.cutOff()
	f.leap()
	for _, m := range f.machines {
		f.show(m)
	}
	f.allTalk(f.machines...)
	for _, m := range f.machines {
		m.powerCycle()
	}
	f.allTalk(f.machines...)
}

func TestWhomAPageShutsOutStaysOutAndIsShownThat(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, revoked := f.machines[2], f.machines[3]
	f.talk(m, revoked)
	f.cutOff()
	f.leap(f.net.Revoke(0, revoked.keys))
	if f.show(m, revoked.slot()); len(m.Status().Peers) > 0 {
		t.Fatal("the revoked machine is still a peer")
	}
	f.leap()
	f.show(m) // a later checkpoint takes no page away
	m.powerCycle()
	if f.mute(m, revoked); !revoked.is(agent.StandingDeparted) {
		t.Errorf("the revoked machine is %s", revoked.Status().Standing)
	}
}

// rotateUnseen has a machine's rotation sealed, and keeps all word of that from every machine.
func (f *wideFleet) rotateUnseen(m *machine) {
	f.drop = func(from, _ *sim.Node, message wire.Message) bool {
		_, beat := message.(*wire.Have)
		_, blocks := message.(*wire.Blocks)
		_, receipt := message.(*wire.Receipt)
		return from == f.replica && (beat || blocks || receipt)
	}
	m.Rotate(func(agent.Rotation, error) {})
	f.await(5*time.Second, "the rotation", func() bool { return f.net.Credential(m.keys).Generation > 0 })
}

func TestTwoMachinesWithCredentialsNewerThanTheirHeadsNeedNoThird(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	a, b, old := f.machines[1], f.machines[2], f.machines[3]
	f.rotateUnseen(a)
	f.rotateUnseen(b)
	f.cutOff()
	for _, m := range f.machines {
		m.node.PowerOff()
	}
	for _, m := range []*machine{a, b} { // each at a checkpoint of its own
		f.leap()
		m.node.Restart()
		f.show(m, m.slot())
		if m.powerCycle(); m.Status().Credential.Generation != 1 {
			t.Fatal("it has not kept its new credential")
		}
		m.node.PowerOff()
	}
	for _, pair := range [][2]*machine{{old, a}, {a, b}} {
		pair[0].node.Restart()
		pair[1].node.Restart()
		f.talk(pair[0], pair[1])
		pair[0].node.PowerOff()
		pair[1].node.PowerOff()
	}
}

func TestAMachineThatMissedItsRotationIsHandedTheProof(t *testing.T) {
	for _, dials := range []bool{false, true} {
		f := newWideFleet(t, 1, 4, 5)
		m, other := f.machines[2], f.machines[3]
		f.rotateUnseen(m)
		f.cutOff()
		for _, off := range f.machines[:3] {
			off.node.PowerOff()
		}
		f.leap()
		f.show(other, f.net.Credential(m.keys).Slot)
		other.powerCycle()
		if m.node.Restart(); !dials {
			m, other = other, m
		}
		f.talk(m, other)
	}
}

func TestAPageThatHidesARevouchPartsNobody(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	cutOff := f.net.State.Height()
	m, kept := f.machines[2], f.enrol(stolen, "north", 1)[0]
	f.awaitHead(f.machines...)
	f.cutOff()
	f.leap(f.net.Remove(stolen, 1, cutOff, true, f.net.Revouch(1, kept.keys)))
	f.show(m, kept.slot())
	f.show(kept, kept.slot())
	f.talk(m, kept)
	f.replica.Restart()
	f.awaitHead(f.machines...)
	if f.talk(m, kept); *m.Status().Peers[0].Credential != *f.net.Credential(kept.keys) {
		t.Error("the old vouch outlasts the whole head")
	}
}

func TestAnOldProofBringsNoRevokedMachineBack(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, revoked := f.machines[2], f.machines[3]
	revoked.node.PowerOff()
	f.leap(f.net.Revoke(0, revoked.keys))
	f.await(10*time.Second, "the whole roster", m.whole)
	f.rotate(m) // which notes that head beside its keys
	f.cutOff()
	f.machines[0].node.PowerOff()
	f.machines[1].node.PowerOff()
	m.empty()
	f.leap()
	f.show(m, m.slot())
	revoked.node.Restart()
	f.mute(m, revoked)
}

func TestAnOldHeadBringsNoCutOffMachineBack(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, cutOff := f.machines[2], f.net.State.Height()
	intruder := f.net.Enrol(stolen, "elsewhere", 1)[0]
	old, before := *f.net.Credential(intruder), f.net.State
	f.net.Commit(f.net.Rotate(intruder))
	f.leap(f.net.Remove(stolen, 1, cutOff, true))
	f.awaitHead(m)
	f.rotate(m) // which notes that head beside its keys
	f.cutOff()
	for _, off := range f.machines {
		off.node.PowerOff()
	}
	must(m.disk.Remove(store.HeightFile))
	must(store.WriteHead(m.disk, before))
	m.reported = 0
	m.node.Restart()
	f.leap()
	f.show(m, m.slot(), old.Slot)
	if !m.Head().Known.Knows(old.Slot) || m.Head().Showing(&old) == nil {
		t.Fatal("it lacks one of the two pages")
	}
	if f.call(m, old.Identity, &old, before.Height()).welcomed {
		t.Error("an entry from below a head that it once held lets the intruder in")
	}
}

func TestAMachineThatAFrontShowsGoneErasesItsKeys(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m := f.machines[2]
	m.node.PowerOff()
	f.leap(f.net.Revoke(0, m.keys))
	f.starve(m, nil)
	m.node.Restart()
	f.await(5*time.Second, "its departure", func() bool { return m.is(agent.StandingDeparted) })
}

func TestADamagedFrontLetsNoOlderHeadPassTraffic(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, revoked := f.machines[2], f.machines[3]
	f.starve(m, nil)
	f.leap(f.net.Revoke(0, revoked.keys))
	f.await(2*time.Second, "the head", m.knowsHead)
	m.flush()
	m.node.Crash()
	damageJournal(m.disk)
	f.drop = func(_, to *sim.Node, _ wire.Message) bool { return to == m.node }
	m.node.Restart()
	if f.world.Run(3 * time.Second); !m.is(agent.StandingCatchingUp) {
		t.Fatalf("it is %s at height %d", m.Status().Standing, m.Head().Height())
	}
	f.drop = nil
	f.await(time.Minute, "the whole roster", m.whole)
}

func TestAFillGoesOnFromAnotherSourceAndARestartKeepsItsPeersProved(t *testing.T) {
	f := newWideFleet(t, 1, 3, roster.RunPages/3+2) // two runs
	m, sent := f.machines[2], 0
	midFill := func(from, _ *sim.Node, message wire.Message) bool {
		ask, is := message.(*wire.PullRun)
		return is && from == m.node && ask.First > 0
	}
	f.drop = midFill
	m.empty()
	f.talk(m, f.machines[0])
	if m.powerCycle(); !m.knowsHead() || !m.Head().Shows(f.machines[0].Status().Credential) {
		t.Errorf("it starts as %s, and knows of height %d", m.Status().Standing, m.Head().Height())
	}
	if f.world.Run(10 * time.Second); m.whole() {
		t.Fatal("it is not in mid-fill")
	}
	f.drop = func(_, to *sim.Node, message wire.Message) bool {
		if to == m.node && isFill(message) {
			sent += len(wire.Encode(message))
		}
		return false
	}
	for _, source := range f.machines[:2] {
		source.node.Crash()
		source.node.Restart()
	}
	if f.await(10*time.Second, "the whole roster", m.whole); sent > 30_000 {
		t.Errorf("%d bytes of pages were sent again", sent)
	}
}

func TestAFrontWithoutItsPagesDoesNotSpreadThroughADepotThatIsCutOffAgain(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	root, a, b := f.machines[0], f.machines[2], f.machines[3]
	f.talk(a, b)
	f.drop = func(from, to *sim.Node, message wire.Message) bool {
		_, blocks := message.(*wire.Blocks)
		return from == f.replica && (to != root.node || blocks || isFill(message) || withoutPages(from, message))
	}
	f.leap()
	f.await(2*time.Second, "the front", root.knowsHead)
	f.replica.PowerOff()
	for range 100 {
		f.send(a, root)
		f.send(root, b)
		if f.world.Run(100 * time.Millisecond); !f.send(a, b) {
			t.Fatalf("two machines with whole rosters are parted at heights %d and %d", a.Head().Height(), b.Head().Height())
		}
	}
}

// A laggingEnv is a processor that has other work.
type laggingEnv struct {
	node.Env
	m *machine
}

func (e laggingEnv) Post(work func()) { e.After(e.m.lag, work) }

func TestG10AMachineVerifiesEveryUpdateHoweverBusyItIs(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	m, revoked := f.machines[2], f.machines[3]
	var steps []bool // whether each came with its whole roster
	m.config.Observer.Enforced = func(e agent.Enforcement) {
		if !e.Replayed {
			steps = append(steps, true)
		}
	}
	m.config.Observer.Evidence = func(_ *trust.Sight, stored bool) {
		if !stored {
			steps = append(steps, false)
		}
	}
	m.lag = time.Microsecond
	m.powerCycle()
	f.talk(m, revoked)
	for _, c := range []struct {
		lag   time.Duration
		joins int
	}{{time.Microsecond, 700}, {1200 * time.Millisecond, 200}, {1200 * time.Millisecond, 700}} {
		f.world.Run(5 * time.Second)
		m.lag, steps = c.lag, nil
		if c.lag > time.Second && c.joins == 700 {
			f.net.Commit(f.net.Revoke(0, revoked.keys))
		}
		f.net.Enrol(0, "elsewhere", c.joins)
		f.publish()
		if f.await(10*time.Second, "the whole head", m.whole); len(steps) > 0 {
			t.Errorf("%d joins that wait for %v: steps %v", c.joins, c.lag, steps)
		}
	}
	f.mute(m, revoked)
}

func TestARootThatFillsOverTheUplinkTurnsToItsDepot(t *testing.T) {
	f := newWideFleet(t, 1, 3, 6)
	root, others := f.machines[0], f.machines[1:]
	f.leap()
	f.await(5*time.Second, "whole rosters", func() bool { return others[0].whole() && others[1].whole() })
	for _, m := range others {
		m.node.Crash()
	}
	asked := false
	f.drop = func(from, to *sim.Node, message wire.Message) bool {
		asked = asked || from == f.replica && isFill(message)
		return from == f.replica && isFill(message)
	}
	root.empty()
	f.await(5*time.Second, "a fill from the replica", func() bool { return asked })
	for _, m := range others {
		m.node.Restart()
	}
	f.await(time.Second, "the whole roster", root.whole)
}

func TestAMachineInMidFillPassesDenialsToThoseThatLinkToIt(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	root, child := f.machines[0], f.machines[3]
	f.leap()
	f.await(5*time.Second, "a whole roster", child.whole)
	for _, m := range f.machines[1:] {
		m.node.Crash()
	}
	f.drop = func(from, to *sim.Node, message wire.Message) bool {
		return to == root.node && isFill(message) || from == f.replica && to == child.node
	}
	root.empty()
	f.await(5*time.Second, "the front", root.knowsHead)
	child.node.Restart()
	f.world.Run(3 * time.Second)
	must(root.Disable(f.net.Secret))
	f.await(100*time.Millisecond, "the secret", func() bool { return child.Status().LockOff })
}

func TestSourcesThatServeNoFrontCostNoTime(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	f.leap()
	f.world.Run(5 * time.Second)
	f.drop = func(_, _ *sim.Node, message wire.Message) bool {
		return message.Kind() == new(wire.Ahead).Kind() || message.Kind() == new(wire.AskFront).Kind()
	}
	f.machines[2].empty()
	f.await(500*time.Millisecond, "the whole roster", f.machines[2].whole)
	f.talk(f.machines[2], f.machines[3])
}

func TestARootInMidFillDoesNotHoldItsDepotBack(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	root, others := f.machines[0], f.machines[1:]
	f.leap()
	f.world.Run(5 * time.Second)
	f.starve(root, nil)
	root.empty()
	f.world.Run(5 * time.Second)
	f.net.Enrol(0, "elsewhere", 50) // a large block
	f.publish()
	f.world.Run(3 * time.Second)
	if root.whole() || root.Status().Relay.Followers == 0 {
		t.Fatalf("the root is whole: %t, with %d followers", root.whole(), root.Status().Relay.Followers)
	}
	for i, m := range others {
		if !m.whole() {
			t.Errorf("machine %d lacks the block", i+1)
		}
	}
}

func TestAMachineNewerThanItsRosterAsksThoseThatItListsWhenTrafficWaits(t *testing.T) {
	f := newFleet(t, 1, 6)
	old := f.net.State
	late := f.enrol(0, "south", 2)
	m, peer := late[0], late[1]
	f.replica.PowerOff()
	m.node.PowerOff()
	_ = m.disk.Remove(store.HeightFile) // it may have none
	must(agent.ProvisionHead(m.disk, old))
	f.world.Intercept = func(from, to *sim.Node, _ wire.Message) bool {
		return to != m.node || from != peer.node || m.State() != nil && m.atHead()
	}
	m.reported = 0
	m.node.Restart()
	m.node.Env().AcceptProbes(func(netip.AddrPort, []byte) {}) // so nobody's call finds it
	f.world.Run(3 * time.Second)
	f.await(time.Second, "traffic", func() bool { return f.send(m, peer) })
}

// spoil changes a byte of the roster in a message, or loses it.
func spoil(random *rand.Rand, message wire.Message) (lost bool) {
	flip := func(data *[]byte) {
		if *data = slices.Clone(*data); len(*data) > 0 {
			(*data)[random.IntN(len(*data))] ^= 1
		}
	}
	switch m := message.(type) {
	case *wire.Front:
		parts := []*[]byte{&m.Outline}
		for _, list := range [][][]byte{m.Branches, m.Pages} {
			for i := range list {
				parts = append(parts, &list[i])
			}
		}
		flip(parts[random.IntN(len(parts))])
	case *wire.Ahead:
		m.Height += random.Uint64N(1000)
	case *wire.Run:
		flip(&m.Bytes)
	default:
		return isFill(message)
	}
	return false
}

// The fleet's own checks fail this if an unproved or excluded peer ever passes, or a head moves back.
func TestLeapsCrashesAndALyingSourceCostOnlyTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newWideFleet(t, seed, 6, 3)
			random, members := f.world.Rand(), slices.Clone(f.machines)
			pick := func() *machine { return members[random.IntN(len(members))] }
			liar := f.machines[seed%3].node
			f.drop = func(from, _ *sim.Node, message wire.Message) bool {
				return from == liar && spoil(random, message) || isFill(message) && random.IntN(2) == 0
			}
			for range 25 {
				switch m := pick(); random.IntN(6) {
				case 0:
					f.leap()
				case 1:
					m.powerCycle()
				case 2:
					m.empty()
				case 3:
					m.Rotate(func(agent.Rotation, error) {})
				case 4:
					if len(members) > 4 {
						members = slices.DeleteFunc(members, func(other *machine) bool { return other == m })
						f.leap(f.net.Revoke(0, m.keys))
					}
				default:
					if other := pick(); other != m {
						f.talk(m, other)
					}
				}
				for range 10 {
					f.send(pick(), f.machines[random.IntN(len(f.machines))])
					f.world.Run(time.Duration(random.IntN(200)) * time.Millisecond)
				}
			}
			f.drop = func(from, _ *sim.Node, message wire.Message) bool { return from == liar && spoil(random, message) }
			f.await(time.Minute, "every roster", func() bool { return !slices.ContainsFunc(members, func(m *machine) bool { return !m.whole() }) })
			f.talk(members[0], members[1])
		})
	}
}

func TestADenialThatWasLostIsToldAgainAmongMachinesThatKnowOfANewerHead(t *testing.T) {
	f := newWideFleet(t, 1, 4, 5)
	f.cutOff()
	f.leap()
	for _, m := range f.machines {
		f.show(m)
	}
	f.world.Run(30 * time.Second)
	holder := f.machines[0]
	f.world.Network = sim.Network{Loss: 1} // of datagrams
	f.drop = func(from, _ *sim.Node, m wire.Message) bool {
		return from == holder.node && m.Kind() == new(wire.Denial).Kind()
	}
	f.tell(holder, wire.Deny(f.denialOf(1, f.machines[3])))
	f.wantBlocked(holder, 3)
	f.wantBlocked(f.machines[1])
	f.drop = nil
	f.world.Run(30 * time.Second)
	f.wantBlocked(f.machines[1], 3)
	f.wantBlocked(f.machines[2], 3)
}
