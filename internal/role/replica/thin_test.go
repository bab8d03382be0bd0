package replica_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

const megabit = 125_000 // bytes a second

// large admits 600 machines at once.
func (c *cluster) large() (update trust.Update, size int) {
	var machines []*trusttest.Machine
	for range 600 {
		machines = append(machines, c.network.NewMachine("depot"))
	}
	update = c.numbered(c.network.Admit(0, machines...))
	return update, len(codec.Encode(&update))
}

func (c *cluster) thinSigners(bytesPerSecond int) {
	for _, s := range c.signers {
		s.Uplink = &sim.Uplink{BytesPerSecond: bytesPerSecond}
	}
}

// atMostCopies fails if a signer's line has carried more than so many copies of something, either way.
func (c *cluster) atMostCopies(copies, size int) {
	c.t.Helper()
	for _, s := range c.signers {
		if max(s.Uplink.In, s.Uplink.Out) > copies*size {
			c.t.Errorf("%s has read %d copies and sent %d", s.Name, s.Uplink.In/size, s.Uplink.Out/size)
		}
	}
}

func TestALargeBlockCrossesThinLinesOnceToBeSealed(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	c.thinSigners(megabit / 5)
	update, size := c.large()
	height := c.head().Height()
	c.submit(update)
	c.await(time.Minute, "a seal", func() bool { return c.head().Height() > height })
	c.atMostCopies(2, size)
	if took, one := c.Elapsed()-c.requests[0].sent, time.Duration(size)*time.Second/(megabit/5); took > 3*one/2 {
		t.Fatalf("it took %v, and one copy takes %v", took, one)
	}
}

func TestSealingGoesOnOverThinLinesWhileSignersAreLockedOnALargeBlock(t *testing.T) {
	t.Parallel()
	restartAll := func(c *cluster) {
		for _, s := range c.signers {
			s.Restart()
		}
		c.restartReplicas()
	}
	for name, fault := range map[string]struct {
		locked int
		strike func(*cluster)
	}{
		"the leader dies":                  {12, func(c *cluster) { c.leader().Crash(); c.Intercept = nil }},
		"all restart":                      {12, restartAll},
		"all restart, and few have it yet": {5, restartAll},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, shape{replicas: 3, machines: 1, signers: 12})
			update, size := c.large()
			c.lock(update, c.signers[:fault.locked]...)
			c.thinSigners(megabit)
			fault.strike(c)
			for _, r := range c.replicas {
				if r.running() {
					r.ConfirmHead(time.Minute, func(error) {})
				}
			}
			c.save(30*time.Second, c.revocation(1))
			c.atMostCopies(16, size)
		})
	}
}

func TestEmptyReplicasGetTheLogOverThinLines(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	for range 3 {
		update, _ := c.large()
		c.save(5*time.Second, update)
	}
	c.Run(time.Second)
	c.thinSigners(megabit / 2)
	for _, r := range c.replicas {
		r.restartOn(kvtest.NewMemory())
	}
	c.save(time.Minute, c.revocation(1))
}

func TestReplicasOnThinLinesKeepTheirLeaderThroughALargeBlock(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 1})
	for _, r := range c.followers() {
		r.Uplink = &sim.Uplink{BytesPerSecond: megabit}
	}
	leader, copies := c.leader(), 0
	elections := leader.Status().Elections
	update, size := c.large()
	c.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if raft, is := m.(*wire.Raft); is && len(raft.Message) > size {
			copies++
		}
		return true
	}
	c.save(time.Minute, update)
	if c.Run(20 * time.Second); leader.Status().Elections != elections || copies > 2 {
		t.Fatalf("%d elections, and Raft sent %d copies", leader.Status().Elections-elections, copies)
	}
}

func TestASignersLinkLivesWhileOneFrameTakesLong(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 1})
	c.signers[0].Crash()
	slow := &probe{}
	c.Add("slow", netip.AddrPort{}, c.signers[0].Key, func(env node.Env) error {
		slow.Link = env.Dial(c.replicas[0].Address().String(), c.replicas[0].Key, slow)
		return nil
	}).Uplink = &sim.Uplink{BytesPerSecond: megabit / 5}
	c.Run(time.Second)
	node.Send(slow, &wire.Mail{Body: make([]byte, 3*megabit)})
	node.Send(slow, &wire.Ping{})
	c.await(20*time.Second, "the echo", func() bool {
		if slow.Silence() > 2*time.Second || c.replicas[0].Status().Votes < 4 {
			t.Fatalf("after %v the replica is silent, or does not count the signer", c.Elapsed())
		}
		return len(received[*wire.Ping](slow)) > 0
	})
}
