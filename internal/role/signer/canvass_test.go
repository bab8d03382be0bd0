package signer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/sim"
)

// A rack is a cluster of four signers with a snapshot of its disks, and one machine in each depot.
type rack struct {
	*cluster
	members  []*trusttest.Machine
	snapshot *kvtest.Memory
	old      *trust.State
}

func newRack(t *testing.T, depots ...string) *rack {
	return rackOn(t, trusttest.New(1, 4), depots...)
}

func rackOn(t *testing.T, net *trusttest.Network, depots ...string) *rack {
	r := new(rack)
	for _, depot := range depots {
		r.members = append(r.members, net.Enrol(0, depot, 1)...)
	}
	r.cluster = startCluster(t, net, 1)
	r.snapshot, r.old, r.canvassing = r.signers[0].db.Clone(), r.head(), true
	return r
}

// grow seals two more blocks.
func (r *rack) grow() *trust.State {
	r.enrol(0, 1)
	r.enrol(0, 1)
	r.settle()
	return r.head()
}

// settle also waits for the replicas' disks, since a test may keep any one of them.
func (r *rack) settle() {
	r.cluster.settle()
	r.await("the replicas' disks", func() bool {
		return !slices.ContainsFunc(r.replicas, func(p *testReplica) bool { return p.node.Up() && p.Storage().Stored() < r.head().Height() })
	})
}

// run starts a machine that holds a head and no blocks.
func (r *rack) run(member int, head *trust.State) *feedtest.Node {
	m := r.members[member]
	return feedtest.Add(r.world, m.Application.Address, m.Identity.Public(), head, func(n *feedtest.Node, _ node.Env) {
		n.Feed.AnswerPolls(m.Identity, func() (wire.Report, bool) {
			return wire.Report{Slot: uint32(member), SyncSummary: n.Feed.SyncSummary()}, true
		})
	})
}

func (r *rack) dialIn(n *feedtest.Node) {
	to := r.net.State.Authority().Coordinators[0]
	n.Feed.Attach(n.Env().Dial(to.Address, to.Key, n), feed.Upstream)
}

// restore restarts every server on a copy of one disk.
func (r *rack) restore(db *kvtest.Memory) {
	r.stopReplicas()
	for _, replica := range r.replicas {
		replica.db = db.Clone()
	}
	for _, s := range r.signers {
		s.restartWith(db.Clone())
	}
	r.startReplicas()
}

// restoreBackup is restore for disks that are known to be from a backup. The signers then wait for every machine, without a limit.
func (r *rack) restoreBackup(db *kvtest.Memory) {
	for _, s := range r.signers {
		s.past.Restored = true
	}
	r.restore(db)
}

// dateHeadNow sets the signers' clocks by the old head, which the fixture dates in 1970.
func (r *rack) dateHeadNow() {
	for _, s := range r.signers {
		s.node.Skew += time.UnixMilli(int64(r.old.Header.Time)).Sub(s.env.Now())
	}
}

// forHeadsOfAnyAge runs a test with a new head and an old one. Age returns how much longer the signers listen for that.
func forHeadsOfAnyAge(t *testing.T, test func(t *testing.T, age func(*rack) time.Duration)) {
	t.Run("a new head", func(t *testing.T) { test(t, func(r *rack) time.Duration { r.dateHeadNow(); return 0 }) })
	t.Run("an old head", func(t *testing.T) { test(t, func(*rack) time.Duration { return 7 * time.Second }) })
}

func (r *rack) ready() int {
	return len(slices.DeleteFunc(slices.Clone(r.signers), func(s *testSigner) bool { return !s.node.Up() || !s.Status().Ready }))
}

func (r *rack) resumesWithin(limit time.Duration, signers int) {
	r.t.Helper()
	if !r.world.RunUntil(limit, func() bool { return r.ready() == signers && r.replicas[0].Status().Ready }) {
		r.t.Fatalf("not resumed within %v: %s", limit, r.signers[0].Status().Waiting)
	}
}

// staysStopped offers an update and asks for a confirmed head, and wants neither granted.
func (r *rack) staysStopped(waiting string) {
	r.t.Helper()
	height := r.head().Height()
	r.admit(0, r.net.NewMachine("york"))
	refused := func(err error) {
		if err == nil {
			r.t.Error("an old head was confirmed")
		}
	}
	r.signers[0].ConfirmHead(20*time.Second, refused)
	r.replicas[0].ConfirmHead(20*time.Second, refused)
	r.world.Run(30 * time.Second)
	if got := r.signers[0].Status().Waiting; r.ready() > 0 || r.head().Height() != height || !strings.Contains(got, waiting) {
		r.t.Fatalf("%d signers vote, at height %d after %d; the first says %q, want %q", r.ready(), r.head().Height(), height, got, waiting)
	}
}

func TestAPowerCutOfEveryServerEndsUnaidedWithOneSignerAndOneDepotGone(t *testing.T) {
	forHeadsOfAnyAge(t, func(t *testing.T, age func(*rack) time.Duration) {
		r := newRack(t, "oslo", "rome", "bern")
		r.run(0, r.old)
		r.run(1, r.old)
		extra := age(r)
		r.restore(r.snapshot)
		r.signers[3].node.Crash()
		r.resumesWithin(extra+1500*time.Millisecond, 3)
	})
}

func TestOneSignerThatRestartsNeedsNoMachine(t *testing.T) {
	r := newRack(t, "oslo")
	r.grow()
	r.signers[0].restartWith(r.snapshot)
	r.resumesWithin(500*time.Millisecond, 4)
}

func TestSignersThatStartTogetherWaitForSeveralDepotsUpToALimit(t *testing.T) {
	r := newRack(t, "oslo", "rome", "bern")
	r.run(0, r.old)
	r.run(1, r.net.Begin()).Store.Err = kv.ErrNotFound // it holds no head, and can store none
	r.restore(r.snapshot)
	r.world.Run(startup.LongestWait)
	if got := r.signers[0].Status().Waiting; r.ready() > 0 || !strings.Contains(got, "a machine in 1 of these depots: bern, rome") {
		t.Fatalf("%d signers vote; the first says %q", r.ready(), got)
	}
	r.resumesWithin(time.Second, 4)
}

func TestSignersWaitWithoutALimitIfTheyWereRestoredOrNoForkCouldHeal(t *testing.T) {
	t.Parallel()
	for waiting, edits := range map[string][]func(*trust.Authority){"waits for every machine": nil, "a machine in 1 of these depots": {trusttest.FirstRules}} {
		net := trusttest.New(1, 4, edits...)
		r := &rack{members: net.Enrol(0, "oslo", 1)}
		r.cluster = startCluster(t, net, 1)
		if r.canvassing = true; edits == nil {
			r.restoreBackup(r.signers[0].db.Clone())
		} else {
			r.restore(r.signers[0].db.Clone())
		}
		r.staysStopped(waiting)
		for _, s := range r.signers[:3] {
			s.EndWait()
		}
		r.resumesWithin(time.Second, 4)
	}
}

func TestMachinesThatCanOnlyDialOutEndTheWaitWithFewPolls(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	polls := 0
	r.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Poll); is {
			polls++
		}
		return true
	}
	r.restoreBackup(r.snapshot)
	for i := range r.members {
		n := r.run(i, r.old)
		for _, s := range r.signers {
			r.world.Cut(s.node, n.Node)
		}
		if r.dialIn(n); i == 0 {
			if r.staysStopped("rome"); polls == 0 || polls > 5 {
				t.Errorf("one machine got %d polls in 30 s", polls)
			}
		}
	}
	r.resumesWithin(2*time.Second, 4)
}

func TestACoordinatorCannotReplayOrForgeMachinesAnswers(t *testing.T) {
	r := newRack(t, "oslo")
	r.restore(r.snapshot)
	r.world.Run(time.Second)
	s := r.signers[0]
	own, stale := wire.Askers{trust.Hash(s.sealer.RollNonce())}, wire.Askers{{1}}
	answer := func(named, signed wire.Askers, key trust.PrivateKey) bool {
		report := wire.Report{SyncSummary: wire.SyncSummary{Height: r.old.Height()}}
		report.Signature = key.Sign(report.Statement(r.net.ID, signed.Nonce()))
		s.startup.FromReplica(nil, &wire.MachineAnswers{Askers: named, Reports: []wire.Report{report}})
		r.world.Run(5 * time.Second)
		return s.Status().Ready
	}
	machine := r.members[0].Identity
	if answer(stale, stale, machine) || answer(own, stale, machine) || answer(own, own, r.net.Replicas[0]) || !answer(own, own, machine) {
		t.Error("an answer must count exactly if the machine signed it for this start")
	}
}

// A boaster claims a head that it cannot show.
type boaster struct{ witness }

func (boaster) Opened(link node.Link) {
	node.Send(link, &wire.Have{SyncSummary: wire.SyncSummary{Height: 1 << 40}})
}

func TestAStolenMachineStallsNothingWithAClaim(t *testing.T) {
	forHeadsOfAnyAge(t, func(t *testing.T, age func(*rack) time.Duration) {
		r := newRack(t, "oslo", "rome", "rome")
		r.run(0, r.old)
		r.run(1, r.old)
		extra := age(r)
		r.restore(r.snapshot)
		stolen := r.members[2]
		r.world.Add("stolen", stolen.Application.Address, stolen.Identity.Public(), func(env node.Env) error {
			env.Accept(boaster{})
			for _, to := range r.old.Authority().Coordinators {
				env.Dial(to.Address, to.Key, boaster{})
			}
			return nil
		})
		r.resumesWithin(extra+5*time.Second, 4)
		r.enrol(0, 1)
	})
}

func TestOneMachineWithALaterHeadStopsTheServersUntilTheBlocksAreBack(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]func(*rack) *kvtest.Memory{
		"old":   func(r *rack) *kvtest.Memory { return r.snapshot },
		"empty": func(*rack) *kvtest.Memory { return kvtest.NewMemory() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "oslo", "rome", "bern")
			r.grow()
			r.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}, 0, 1, 2) // a new epoch
			latest, whole := r.grow(), r.replicas[1].db
			r.run(0, r.old)
			r.run(1, r.old)
			r.restore(restored(r))
			r.world.Run(300 * time.Millisecond)
			r.dialIn(r.run(2, latest))
			r.world.Run(100 * time.Millisecond)
			r.staysStopped("is sealed")
			for _, f := range []*feed.Feed{r.signers[3].Feed(), r.replicas[2].Feed()} {
				if lost := f.Lost(); lost == nil || lost.Head() != latest.Head() {
					t.Fatalf("a server holds %+v as lost, want height %d", lost, latest.Height())
				}
			}
			if r.signers[0].EndWait(); r.ready() > 0 {
				t.Fatal("the override set a sealed head aside")
			}
			r.replicas[1].node.Crash()
			r.replicas[1].db = whole
			r.replicas[1].node.Restart()
			r.resumesWithin(patience, 4)
			if r.signers[3].Feed().Shown() != nil || r.signers[3].Feed().Fork() != nil {
				t.Error("an alarm outlives the gap")
			}
		})
	}
}

func TestServersThatAlreadyVoteStopAtALaterHead(t *testing.T) {
	r := newRack(t, "oslo")
	latest := r.grow()
	r.canvassing = false
	r.restore(r.snapshot)
	r.resumesWithin(time.Second, 4)
	r.dialIn(r.run(0, latest))
	r.world.Run(100 * time.Millisecond)
	r.staysStopped("is sealed")
}

func TestASealShownWithoutItsBlockIsJoinedWithTheSignersLock(t *testing.T) {
	r := newRack(t, "oslo")
	r.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		return !blocks
	}
	r.send(r.net.Rotate(r.members[0]))
	var sealed *trust.State
	r.await("a seal that only the leader holds", func() bool {
		for _, replica := range r.replicas {
			if head := replica.Ledger().State(); head.Height() > r.old.Height() {
				sealed = head
			}
		}
		return sealed != nil
	})
	r.stopReplicas()
	r.world.Run(time.Second)
	r.world.Intercept = nil
	r.run(0, sealed)
	for _, replica := range r.replicas {
		replica.db = r.snapshot.Clone()
	}
	for _, s := range r.signers {
		s.restartWith(s.db)
	}
	r.startReplicas()
	if r.resumesWithin(3*time.Second, 4); r.head().Head() != sealed.Head() {
		t.Errorf("resumed at %v, not at %v", r.head().Head(), sealed.Head())
	}
}
