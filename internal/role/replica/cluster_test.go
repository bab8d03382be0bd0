package replica_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// A cluster is real replicas and signers in a simulated world, and one client.
type cluster struct {
	*sim.World
	t        *testing.T
	network  *trusttest.Network // stays at the head where the cluster started
	machines []*trusttest.Machine
	limits   replica.Limits
	peers    []trust.Coordinator // given to replicas and signers that start from now on
	early    bool                // likewise, to replicas
	replicas []*testReplica
	signers  []*sim.Node
	voters   []*testSigner // their programs
	client   *client.Client
	requests []*request
	// positions are where the test's own updates leave each signer's sequences.
	positions map[trust.SignerID]*[trust.Sequences]trust.Position
	// tickets counts those that they have used.
	tickets map[trust.SignerID]int
}

type testReplica struct {
	*replica.Replica
	*sim.Node
	disk kv.Store
}

type testSigner struct {
	*signer.Signer
	disk *kvtest.Memory
}

type request struct {
	update     trust.Update
	sent, done time.Duration
	receipt    client.Receipt
	err        error
}

func (r *request) answered() bool { return r.done != 0 }

type shape struct {
	// unbound starts from a network that has just switched from the first version of the rules.
	unbound            bool
	seed               uint64
	replicas, machines int
	signers            int // 4 if zero
	limits             replica.Limits
}

func coordinator(i int) trust.Coordinator {
	return trust.Coordinator{Address: fmt.Sprintf("127.0.1.%d:7400", i+1), Key: trust.NewKey([32]byte{1, byte(i)}).Public()}
}

func newNetwork(s shape) (*trusttest.Network, []*trusttest.Machine) {
	network := trusttest.New(s.seed, cmp.Or(s.signers, 4), func(a *trust.Authority) {
		a.Coordinators = nil
		for i := range s.replicas {
			a.Coordinators = append(a.Coordinators, coordinator(i))
		}
		if s.unbound {
			trusttest.FirstRules(a)
		}
	})
	machines := network.Enrol(0, "depot", s.machines)
	if s.unbound {
		network.Commit(network.Switch())
	}
	return network, machines
}

// seed writes a network's log into a store.
func seed(network *trusttest.Network, db kv.Store) kv.Store {
	l := trusttest.Must(ledger.Open(db, network.Genesis, network.Verifier))
	next, applied, err := l.State().Replay(network.Verifier, network.Blocks)
	if err == nil {
		err = l.Append(next, applied)
	}
	return trusttest.Must(db, err)
}

func newCluster(t *testing.T, s shape) *cluster {
	simtest.Parallel(t)
	c := &cluster{World: sim.NewWorld(s.seed), t: t, limits: s.limits, tickets: map[trust.SignerID]int{}, positions: map[trust.SignerID]*[trust.Sequences]trust.Position{}}
	if os.Getenv("MESHLOCK_TEST_LOG") != "" {
		c.LogTo = os.Stderr
	}
	c.network, c.machines = newNetwork(s)
	seeded := kvtest.NewMemory()
	seed(c.network, seeded)
	for range s.replicas {
		c.addReplica(seeded.Clone())
	}
	for i, keys := range c.network.Signers {
		disk := seeded.Clone()
		c.voters = append(c.voters, &testSigner{disk: disk})
		c.signers = append(c.signers, c.Add(fmt.Sprint("signer-", i), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) error {
			s, err := signer.Start(env, signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: disk, Genesis: c.network.Genesis, Coordinators: c.peers})
			if err == nil {
				c.voters[i].Signer = s
				s.EndWait() // no machine runs here
			}
			return err
		}))
	}
	c.Add("client", netip.AddrPort{}, c.readersKey(), func(env node.Env) error {
		c.client = client.New(env, client.Config{Coordinators: c.network.State.Authority().Coordinators, State: c.head, Verifier: &trust.Verifier{}})
		return nil
	})
	c.await(3*time.Second, "the cluster is ready", func() bool { return c.leader() != nil && c.leader().Status().Ready })
	return c
}

// readersKey may read the log, and has no other right: a signer's link proves its sealing key.
func (c *cluster) readersKey() trust.PublicKey { return c.network.Signers[3].Signing.Public() }

func (c *cluster) addReplica(disk kv.Store) *testReplica {
	at, r := coordinator(len(c.replicas)), &testReplica{disk: disk}
	r.Node = c.Add(fmt.Sprint("replica-", len(c.replicas)), netip.MustParseAddrPort(at.Address), at.Key, func(env node.Env) error {
		if memory, ok := r.disk.(*kvtest.Memory); ok {
			memory.Crash()
		}
		started, err := replica.Start(env, replica.Config{Key: at.Key, DB: r.disk, Genesis: c.network.Genesis, Limits: c.limits, Peers: c.peers, Early: c.early})
		if err == nil {
			r.Replica = started
		}
		return err
	})
	c.replicas = append(c.replicas, r)
	return r
}

func (r *testReplica) running() bool          { return r.Up() && !r.Paused() }
func (r *testReplica) height() uint64         { return r.Ledger().State().Height() }
func (r *testReplica) memory() *kvtest.Memory { return r.disk.(*kvtest.Memory) }
func (r *testReplica) restartOn(d kv.Store)   { r.disk = d; r.Restart() }

// head is the highest that any replica has or had.
func (c *cluster) head() *trust.State {
	head := c.network.State
	for _, r := range c.replicas {
		if r.height() > head.Height() {
			head = r.Ledger().State()
		}
	}
	return head
}

func (c *cluster) leader() *testReplica {
	for _, r := range c.replicas {
		if r.running() && r.Status().Leader {
			return r
		}
	}
	return nil
}

func (c *cluster) followers() (others []*testReplica) {
	for _, r := range c.replicas {
		if r != c.leader() {
			others = append(others, r)
		}
	}
	return others
}

func (c *cluster) await(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	if !c.RunUntil(limit, done) {
		for _, r := range c.replicas {
			c.t.Logf("%s: up %v, error %v, %+v", r.Name, r.running(), r.Err, r.Status())
		}
		c.t.Fatalf("not within %v: %s", limit, what)
	}
}

func (c *cluster) submit(update trust.Update) *request {
	r := &request{update: update, sent: c.Elapsed()}
	c.client.Submit(&update, func(receipt client.Receipt, err error) { r.receipt, r.err, r.done = receipt, err, c.Elapsed() })
	c.requests = append(c.requests, r)
	return r
}

// save submits an update and waits for its receipt.
func (c *cluster) save(limit time.Duration, update trust.Update) *request {
	c.t.Helper()
	r := c.submit(update)
	if c.await(limit, "a receipt", r.answered); r.err != nil {
		c.t.Fatal(r.err)
	}
	return r
}

// nextMachine returns a machine that no update has touched.
func (c *cluster) nextMachine() *trusttest.Machine {
	m := c.machines[0]
	c.machines = c.machines[1:]
	return m
}

func (c *cluster) rotation() trust.Update { return c.network.Rotate(c.nextMachine()) }

func (c *cluster) revocation(by trust.SignerID) trust.Update {
	c.tickets[by]++
	return c.network.Hold(by, c.tickets[by]-1, c.nextMachine()).Update(nil)
}

// withdrawal is an urgent update of a signer's own sequence.
func (c *cluster) withdrawal(by trust.SignerID, token byte) trust.Update {
	return c.numbered(trust.Update{Kind: trust.KindWithdraw, Signer: by, Tokens: []trust.PublicKey{{token}}})
}

// approved returns a change for the epoch that the replicas have reached.
func (c *cluster) approved(change *trust.Change) trust.Update {
	w := trusttest.Must(trust.NewWarrants(c.head().Opened(), 0, change))[0]
	return trust.NewApproved(w, change, c.network.Approve(w.Statement(c.network.ID)))
}

func (c *cluster) admission(by trust.SignerID) trust.Update {
	return c.numbered(c.network.Admit(by, c.network.NewMachine("depot")))
}

// numbered signs an update again, to follow the test's last of that sequence.
func (c *cluster) numbered(u trust.Update) trust.Update {
	if c.positions[u.Signer] == nil {
		c.positions[u.Signer] = new(c.network.State.Summary.Tallies[u.Signer].Sequences)
	}
	sequence, _ := u.Kind.Sequence()
	position := &c.positions[u.Signer][sequence]
	u.Sign(c.network.ID, u.Signer, *position, c.network.Signers[u.Signer].Signing)
	*position = u.Position()
	return u
}

// load submits a rotation every 100 ms.
func (c *cluster) load(d time.Duration) {
	for range d / (100 * time.Millisecond) {
		c.submit(c.rotation())
		c.Run(100 * time.Millisecond)
	}
}

// settle waits until every request has a receipt, and checks that each running
// replica holds each update in the block that its receipt names.
func (c *cluster) settle(limit time.Duration) {
	c.t.Helper()
	for _, request := range c.requests {
		if c.await(limit, "every receipt", request.answered); request.err != nil {
			c.t.Fatal(request.err)
		}
	}
	for _, r := range c.replicas {
		if !r.running() {
			continue
		}
		for _, request := range c.requests {
			want := request.receipt.Head
			c.await(limit, r.Name+" catches up", func() bool { return r.height() >= want.Height })
			height := trusttest.Must(r.Ledger().HeightOf(request.update.Hash()))
			if got := trusttest.Must(r.Ledger().HeadAt(height)); got != want {
				c.t.Fatalf("%s has an update in block %v, and its receipt names %v", r.Name, got, want)
			}
		}
	}
}

// A probe is a bare link to one replica, which keeps what comes back.
type probe struct {
	node.Link
	received []wire.Message
}

func (*probe) Opened(node.Link)                       {}
func (*probe) Closed(node.Link, error)                {}
func (p *probe) Received(_ node.Link, m wire.Message) { p.received = append(p.received, m) }

func (c *cluster) probe(name string, r *testReplica) *probe {
	p := &probe{}
	c.Add(name, netip.AddrPort{}, c.readersKey(), func(env node.Env) error {
		p.Link = env.Dial(r.Address().String(), r.Key, p)
		return nil
	})
	return p
}

func received[M wire.Message](p *probe) (all []M) {
	for _, message := range p.received {
		if m, ok := message.(M); ok {
			all = append(all, m)
		}
	}
	return all
}
