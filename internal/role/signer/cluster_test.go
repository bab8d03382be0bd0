package signer

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// patience is simulated time, so it costs nothing unless a test fails.
const patience = time.Minute

// A cluster is real signers and replicas in a simulated world.
type cluster struct {
	t        testing.TB
	net      *trusttest.Network
	world    *sim.World
	signers  []*testSigner
	replicas []*testReplica
	// machines asks the replicas, as a joining machine would.
	machines *client.Client
	// canvassing makes signers that start wait for machines. Otherwise no machine runs, and they do not.
	canvassing bool
}

type testSigner struct {
	*Signer
	node       *sim.Node
	db         *kvtest.Memory
	lostWrites bool
	dials      int
	oldPermits []migrate.Permit
	world      *sim.World
	// override is the next start's Config.Coordinators.
	override []trust.Coordinator
	// past is the next start's too. It follows the signer only if remember is set.
	past     Past
	remember func(Past)
	farewell Farewell
	release  wire.Release
}

type testReplica struct {
	*replica.Replica
	node    *sim.Node
	db      *kvtest.Memory
	release wire.Release
}

func newCluster(t testing.TB, signers int, edits ...func(*trust.Authority)) *cluster {
	return startCluster(t, trusttest.New(1, signers, edits...), 1)
}

// startCluster gives every node the log that the network has so far.
func startCluster(t testing.TB, net *trusttest.Network, seed uint64) *cluster {
	simtest.Parallel(t)
	c := &cluster{t: t, net: net, world: sim.NewWorld(seed)}
	if os.Getenv("MESHLOCK_TEST_LOG") != "" {
		c.world.LogTo = os.Stderr
	}
	history := kvtest.NewMemory()
	l := trusttest.Must(ledger.Open(history, net.Genesis, net.Verifier))
	next, applied, err := l.State().Replay(net.Verifier, net.Blocks)
	c.check(errors.Join(err, l.Append(next, applied)))
	for _, coordinator := range net.State.Authority().Coordinators {
		c.addReplica(coordinator, history.Clone())
	}
	for id := range net.Signers {
		c.addSigner(trust.SignerID(id), history.Clone())
	}
	// It speaks for every machine, under a key that may read the log and has no other right.
	c.world.Add("machines", netip.AddrPort{}, net.Signers[len(net.Signers)-1].Signing.Public(), func(env node.Env) error {
		c.machines = client.New(env, client.Config{Coordinators: net.State.Authority().Coordinators, State: c.head, Verifier: net.Verifier})
		return nil
	})
	c.settle()
	return c
}

func (c *cluster) addReplica(at trust.Coordinator, db *kvtest.Memory) {
	r := &testReplica{db: db}
	r.node = c.world.Add(fmt.Sprint("replica-", len(c.replicas)), netip.MustParseAddrPort(at.Address), at.Key, func(env node.Env) (err error) {
		r.db.Crash()
		r.Replica, err = replica.Start(env, replica.Config{Key: at.Key, DB: r.db, Genesis: c.net.Genesis, Release: r.release})
		return err
	})
	c.replicas = append(c.replicas, r)
}

func (c *cluster) addSigner(id trust.SignerID, db *kvtest.Memory) *testSigner {
	s, keys := &testSigner{db: db, world: c.world}, c.net.Signers[id]
	s.node = c.world.Add(fmt.Sprint("signer-", id), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) error {
		s.db.Crash()
		started, err := Start(env, Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: s.db, Genesis: c.net.Genesis, Coordinators: s.override, Past: s.past, Remember: s.notePast, Farewell: s.farewell, LostWrites: s.lostWrites, Dials: s.dials, OldPermits: s.oldPermits, Release: s.release})
		if err == nil {
			s.Signer = started
			if !c.canvassing {
				started.EndWait()
			}
		}
		return err
	})
	c.signers = append(c.signers, s)
	return s
}

func (s *testSigner) notePast(past Past) {
	if s.remember != nil {
		s.remember(past)
	}
}

// restartWith brings a signer back on another disk.
func (s *testSigner) restartWith(db *kvtest.Memory) {
	s.node.Crash()
	s.db = db
	s.node.Restart()
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) want(err, want error) {
	c.t.Helper()
	if !errors.Is(err, want) {
		c.t.Fatalf("got error %v, want %v", err, want)
	}
}

func (c *cluster) await(what string, condition func() bool) {
	c.t.Helper()
	if !c.world.RunUntil(patience, condition) {
		for _, s := range c.signers {
			c.t.Logf("up=%v err=%v %+v", s.node.Up(), s.node.Err, s.Status())
		}
		c.t.Fatalf("still waiting for %s", what)
	}
}

// newest returns the signer with the highest head.
func (c *cluster) newest() *testSigner {
	return slices.MaxFunc(c.signers, func(a, b *testSigner) int { return int(a.state().Height()) - int(b.state().Height()) })
}

func (c *cluster) head() *trust.State { return c.newest().state() }

// settle waits until the current signers that are up are ready, idle and at one head.
func (c *cluster) settle() {
	c.t.Helper()
	c.await("the signers to settle", func() bool {
		head := c.head()
		return !slices.ContainsFunc(c.signers, func(s *testSigner) bool {
			if id, _ := head.Authority().Find(s.cfg.Signing.Public()); !s.node.Up() || head.Authority().Active(id) == nil {
				return false
			}
			status := s.Status()
			return !status.Ready || status.Unsealed > 0 || status.Head != head.Head()
		})
	})
}

func (c *cluster) stopReplicas() {
	for _, r := range c.replicas {
		r.node.Crash()
	}
}

func (c *cluster) startReplicas() {
	for _, r := range c.replicas {
		r.node.Restart()
	}
}

// A result is what an operation gave to its callback.
type result[T any] struct {
	c     *cluster
	value T
	err   error
	calls int
}

func expect[T any](c *cluster) *result[T] { return &result[T]{c: c} }

func (r *result[T]) done(value T, err error) {
	if r.value, r.err, r.calls = value, err, r.calls+1; r.calls > 1 {
		r.c.t.Errorf("an operation ended twice, now with %v", err)
	}
}

func (r *result[T]) wait() error {
	r.c.t.Helper()
	r.c.await("an operation to end", func() bool { return r.calls > 0 })
	return r.err
}

func (r *result[T]) must() T {
	r.c.t.Helper()
	r.c.check(r.wait())
	return r.value
}

func (c *cluster) admit(signer int, m *trusttest.Machine) *result[Admitted] {
	r := expect[Admitted](c)
	c.signers[signer].Admit(m.Application, r.done)
	return r
}

// enrol admits new machines by hand.
func (c *cluster) enrol(signer, count int) (targets []trust.Target) {
	c.t.Helper()
	var results []*result[Admitted]
	for range count {
		results = append(results, c.admit(signer, c.net.NewMachine("depot")))
	}
	for _, r := range results {
		targets = append(targets, r.must().Credential.Target())
	}
	c.settle()
	return targets
}

func (c *cluster) token(signer int, spec TokenSpec) *trust.Token {
	c.t.Helper()
	return c.issue(signer, spec).must()[0]
}

func (c *cluster) join(request trust.JoinRequest) *result[*wire.JoinReply] {
	r := expect[*wire.JoinReply](c)
	c.machines.Ask(func(tag uint64) wire.Message { return &wire.Join{Tag: tag, Request: request} }, func(m wire.Message) bool {
		reply, ok := m.(*wire.JoinReply)
		if ok = ok && !reply.Retry(); ok {
			r.done(reply, reply.Refusal.Err())
		}
		return ok
	})
	return r
}

func (c *cluster) joinNew(token *trust.Token, depot string) *result[*wire.JoinReply] {
	return c.join(token.Request(c.net.NewMachine(depot).Application))
}

func (c *cluster) revoke(signer int, targets ...trust.Target) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].Revoke(targets, r.done)
	return r
}

func (c *cluster) propose(signer int, d Draft) *result[*proposal.Proposal] {
	r := expect[*proposal.Proposal](c)
	c.signers[signer].Propose(d, r.done)
	return r
}

// approve passes a proposal from hand to hand as text, as a file would go.
func (c *cluster) approve(p *proposal.Proposal, signers ...int) *proposal.Proposal {
	c.t.Helper()
	for _, signer := range signers {
		read := new(proposal.Proposal)
		c.check(read.UnmarshalText(trusttest.Must(p.MarshalText())))
		review, err := c.signers[signer].Approve(read)
		c.check(err)
		p = review.Proposal
	}
	return p
}

func (c *cluster) submit(signer int, p *proposal.Proposal) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].Submit(p, r.done)
	return r
}

// enact has the first signer propose, the others approve, and waits for the seal.
func (c *cluster) enact(d Draft, signers ...int) ledger.Receipt {
	c.t.Helper()
	p := c.approve(c.propose(signers[0], d).must(), signers[1:]...)
	receipt := c.submit(signers[len(signers)-1], p).must()
	c.settle()
	return receipt
}

// gate puts a machine's current credential through the newest head's gate and denials.
func (c *cluster) gate(target trust.Target) error {
	s := c.newest()
	k := s.ledger.Directory().Target(target)
	if k == nil {
		return trust.ErrNoSuchMachine
	}
	return errors.Join(s.state().Gate(c.net.Verifier, k), s.Denials().Refuses(k))
}

// entries returns the log's entries of one kind.
func (c *cluster) entries(kind trust.Kind) (entries []trust.Entry) {
	for _, block := range trusttest.Must(c.newest().ledger.Blocks(0, 1<<30)) {
		for _, e := range trusttest.Must(block.Entries()) {
			if e.Update.Kind == kind {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// steal signs an update with a signer's key, as its next at the newest head.
func (c *cluster) steal(signer trust.SignerID, u trust.Update) trust.Update {
	stream, _ := u.Kind.Sequence()
	u.Hashed = c.head().Authority().HasTickets()
	u.Sign(c.net.ID, signer, c.head().Summary.Tallies[signer].Sequences[stream], c.net.Signers[signer].Signing)
	return u
}

// send submits an update as a stranger.
func (c *cluster) send(u trust.Update) *result[client.Receipt] {
	r := expect[client.Receipt](c)
	c.machines.Submit(&u, r.done)
	return r
}
