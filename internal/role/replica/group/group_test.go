package group

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// member is a Group whose ledger is only a number, which a test moves.
type member struct {
	*Group
	node   *sim.Node
	cut    bool
	reigns int
}

type cluster struct {
	*sim.World
	t       *testing.T
	keys    []trust.PublicKey
	members []*member
	apart   []*member // two whose link is broken
}

func newCluster(t *testing.T, seed uint64, size int) *cluster {
	c := &cluster{World: sim.NewWorld(seed), t: t}
	for i := range size {
		c.keys = append(c.keys, trust.PublicKey{byte(i + 1)})
	}
	for i, key := range c.keys {
		m := &member{}
		c.members = append(c.members, m)
		m.node = c.Add(fmt.Sprint("replica-", i), netip.AddrPort{}, key, func(env node.Env) error {
			m.Group = New(env, Config{
				Key:           key,
				Send:          func(to trust.PublicKey, message wire.Message) { c.send(m, c.members[to[0]-1], message) },
				LeaderChanged: func() { m.reigns++ },
				Committed:     func(Entry) {},
			})
			m.SetMembers(c.keys)
			return nil
		})
	}
	return c
}

func (c *cluster) send(from, to *member, message wire.Message) {
	c.After(time.Millisecond, func() {
		if to.running() && !from.cut && c.linked(from, to) {
			to.Handle(from.node.Key, message)
		}
	})
}

func (m *member) running() bool { return m.node.Up() && !m.node.Paused() && !m.cut }

// leader waits until all running members follow one of them.
func (c *cluster) leader(limit time.Duration) (leader *member) {
	c.t.Helper()
	agreed := func() bool {
		leader = nil
		for _, m := range c.members {
			if m.running() && m.Leading() {
				leader = m
			}
		}
		for _, m := range c.members {
			if leader == nil || m.running() && m.reported != leader.reported {
				return false
			}
		}
		return true
	}
	if !c.RunUntil(limit, agreed) {
		c.t.Fatalf("no agreed leader after %v", limit)
	}
	return leader
}

func (c *cluster) followers(leader *member) (others []*member) {
	for _, m := range c.members {
		if m != leader {
			others = append(others, m)
		}
	}
	return others
}

func TestFrozenLeaderIsReplacedAndRejoins(t *testing.T) {
	for seed := range uint64(100) {
		c := newCluster(t, seed, 3+2*int(seed%2))
		old := c.leader(time.Second)
		old.node.Pause()
		c.leader(1500 * time.Millisecond)
		old.node.Resume()
		c.leader(time.Second)
	}
}

func TestSingleReplicaLeadsAlone(t *testing.T) {
	c := newCluster(t, 1, 1)
	leader := c.leader(time.Second)
	leader.SetHeight(7)
	leader.Propose(nil)
	if !c.RunUntil(time.Second, func() bool { return leader.Durable() == 7 }) {
		t.Fatal("nothing was committed")
	}
}

func TestRestartedFollowerGetsANewIncarnationUnderTheSameLeader(t *testing.T) {
	for seed := range uint64(50) {
		c := newCluster(t, seed, 3)
		leader := c.leader(time.Second)
		before := leader.current.id
		c.followers(leader)[0].node.Restart()
		if c.leader(300*time.Millisecond) != leader || leader.current.id.Compare(before) <= 0 {
			t.Fatalf("seed %d: the lead moved, or the old incarnation was rejoined", seed)
		}
	}
}

func TestHeightIsDurableOnlyOnceAMajorityHoldsIt(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader(time.Second)
	leader.SetHeight(5)
	leader.Propose(nil)
	follower := c.followers(leader)[0]
	follower.SetHeight(4)
	if c.Run(5 * time.Second); leader.Durable() != 0 {
		t.Fatalf("height %d counts as durable, with one copy", leader.Durable())
	}
	follower.SetHeight(5)
	if !c.RunUntil(time.Second, func() bool { return leader.Durable() == 5 && follower.Durable() == 5 }) {
		t.Fatal("two copies do not count as durable")
	}
}

func TestANewLeaderDoesNotCountItselfForAHeightThatItLacks(t *testing.T) {
	for seed := range uint64(50) {
		c := newCluster(t, seed, 3)
		old := c.leader(time.Second)
		old.SetHeight(5)
		old.Propose(nil)
		c.Run(100 * time.Millisecond)
		old.node.Pause()
		successor := c.leader(1500 * time.Millisecond)
		old.node.Resume()
		if c.Run(5 * time.Second); old.Durable() != 0 {
			t.Fatalf("seed %d: height %d counts as durable, with one copy", seed, old.Durable())
		}
		successor.SetHeight(5)
		c.leader(time.Second).Propose(nil)
		if !c.RunUntil(time.Second, func() bool { return old.Durable() == 5 }) {
			t.Fatalf("seed %d: two copies do not count as durable", seed)
		}
	}
}

func TestLogStaysShortAndALaggardCatchesUp(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader(time.Second)
	near, far := c.followers(leader)[0], c.followers(leader)[1]
	far.cut = true
	for height := range uint64(1000) {
		leader.SetHeight(height)
		near.SetHeight(height)
		leader.Propose([]byte("block"))
		if c.Run(5 * time.Millisecond); leader.LogLength() > 3*keptEntries {
			t.Fatalf("the log has %d entries", leader.LogLength())
		}
	}
	near.cut, far.cut = true, false
	leader.SetHeight(1000)
	far.SetHeight(1000)
	leader.Propose(nil)
	if !c.RunUntil(time.Second, func() bool { return leader.Durable() == 1000 }) {
		t.Fatal("the laggard never acknowledged")
	}
}

func TestCutOffFollowerDisturbsNobody(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader(time.Second)
	c.Run(time.Second)
	reigns, follower := leader.reigns, c.followers(leader)[0]
	follower.cut = true
	c.Run(10 * time.Second)
	follower.cut = false
	if c.Run(5 * time.Second); c.leader(0) != leader || leader.reigns != reigns {
		t.Fatal("there was an election")
	}
}

func TestLeadPassesToAFitterReplica(t *testing.T) {
	for name, improve := range map[string]func(*member){
		"longer ledger":   func(m *member) { m.SetHeight(9) },
		"reaches signers": func(m *member) { m.SetCanSeal(true) },
	} {
		c := newCluster(t, 1, 3)
		fitter := c.followers(c.leader(time.Second))[1]
		improve(fitter)
		if !c.RunUntil(2*time.Second, fitter.Leading) {
			t.Errorf("%s: the lead did not pass", name)
		}
	}
}

func TestImpossibleRaftMessageCostsOnlyTheIncarnation(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader(time.Second)
	victim := c.followers(leader)[0]
	encoded, _ := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(leader.current.self), To: new(victim.current.self),
		Term: new(leader.reported.term), Commit: new(uint64(1 << 40)),
	})
	before := victim.current.id
	victim.Handle(leader.node.Key, &wire.Raft{Incarnation: before, Message: encoded})
	c.Run(10 * time.Millisecond)
	if c.leader(2 * time.Second); victim.current.id == before {
		t.Fatal("the damaged incarnation is still in use")
	}
}

func TestAnyScheduleOfFaultsEndsWithALeaderAndReplays(t *testing.T) {
	run := func(seed uint64) string {
		c := newCluster(t, seed, 3+2*int(seed%2))
		for range 30 {
			m := c.members[c.Rand().IntN(len(c.members))]
			faults := []func(){m.node.Restart, m.node.Restart, m.node.Crash, m.node.Pause, m.node.Resume, func() { m.cut = !m.cut }}
			faults[c.Rand().IntN(len(faults))]()
			c.Run(time.Duration(c.Rand().IntN(700)) * time.Millisecond)
		}
		for _, m := range c.members {
			m.cut = false
			if m.node.Resume(); !m.node.Up() {
				m.node.Restart()
			}
		}
		return fmt.Sprint(c.leader(3*time.Second).reported, c.Elapsed())
	}
	for seed := range uint64(200) {
		if first, second := run(seed), run(seed); first != second {
			t.Fatalf("seed %d ended as %s, and then as %s", seed, first, second)
		}
	}
}

func TestRestartedReplicaNeverRejoinsItsOldIncarnation(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader(time.Second)
	old, restarted := leader.current.id, c.followers(leader)[0]
	leader.node.Pause() // so only the other follower speaks, and of the old incarnation
	restarted.node.Restart()
	if c.RunUntil(3*time.Second, func() bool { return restarted.highest == old }) {
		t.Fatal("a replica that has forgotten its votes joined the incarnation in which it cast them")
	}
	c.leader(0)
}
