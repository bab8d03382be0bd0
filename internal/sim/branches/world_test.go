package branches

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
)

// patience is P2's limit, in simulated time.
const patience = time.Minute

// A world is production servers and agents.
type world struct {
	*sim.World
	t        *testing.T
	random   *rand.Rand
	net      *trusttest.Network
	servers  []*server
	signers  []*server
	machines []*machine
	// blindJumps says that the runs in a head do not show a machine that its own is on another branch.
	blindJumps bool
}

type server struct {
	*sim.Node
	db, backup *kvtest.Memory
	signer     *signer.Signer
	replica    *replica.Replica
}

type machine struct {
	*sim.Node
	target trust.Target
	// admitted is its first credential.
	admitted *trust.Credential
	agent    *agent.Agent
	disk     *disktest.Memory
	// height is that of the last head that it enforced, and ended has the machines that any of its heads lacked.
	height uint64
	ended  map[*machine]bool
}

func newWorld(t *testing.T, seed uint64, machines int) *world {
	net := trusttest.New(seed, 4)
	net.BeginRun("founding")
	return worldOf(t, seed, net, machines)
}

func worldOf(t *testing.T, seed uint64, net *trusttest.Network, machines int) *world {
	w := &world{World: sim.NewWorld(seed), t: t, net: net}
	t.Cleanup(w.Close)
	if w.random = w.Rand(); os.Getenv("MESHLOCK_TEST_LOG") != "" {
		w.LogTo = os.Stderr
	}
	members := slices.Concat(w.net.Enrol(0, "north", machines/2), w.net.Enrol(1, "south", machines/2))
	history := kvtest.NewMemory()
	log := trusttest.Must(ledger.Open(history, w.net.Genesis, w.net.Verifier))
	next, applied, err := log.State().Replay(w.net.Verifier, w.net.Blocks)
	w.check(err)
	w.check(log.Append(next, applied))
	for i, at := range w.net.State.Authority().Coordinators {
		s := &server{db: history.Clone()}
		s.Node = w.Add(fmt.Sprint("replica-", i), netip.MustParseAddrPort(at.Address), at.Key, func(env node.Env) (err error) {
			s.db.Crash()
			s.replica, err = replica.Start(env, replica.Config{Key: at.Key, DB: s.db, Genesis: w.net.Genesis})
			return err
		})
		w.servers = append(w.servers, s)
	}
	for id := range w.net.Signers {
		w.addSigner(id, history.Clone())
	}
	for _, member := range members {
		w.addMachine(member, w.net.Credential(member), w.net.State)
	}
	w.awaitSealing()
	return w
}

func (w *world) addSigner(id int, db *kvtest.Memory) {
	s, keys := &server{db: db}, w.net.Signers[id]
	s.Node = w.Add(fmt.Sprint("signer-", id), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) (err error) {
		s.db.Crash()
		s.signer, err = signer.Start(env, signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: s.db, Genesis: w.net.Genesis})
		return err
	})
	w.servers, w.signers = append(w.servers, s), append(w.signers, s)
}

func (w *world) addMachine(member *trusttest.Machine, credential *trust.Credential, head *trust.State) *machine {
	d := disktest.NewMemory()
	w.check(agent.ProvisionHead(d, head))
	w.check(agent.Provision(d, agent.Machine{Identity: member.Identity, NodeSecret: member.NodeSecret, Credential: credential, Genesis: w.net.Genesis}))
	m := &machine{target: credential.Target(), admitted: credential, disk: d, ended: map[*machine]bool{}}
	w.machines = append(w.machines, m)
	m.Node = w.Add(credential.Name, credential.Address, credential.Identity, func(env node.Env) (err error) {
		observer := agent.Observer{Enforced: func(e agent.Enforcement) { w.judge(m, e.Head) }}
		m.agent, err = agent.Start(env, agent.Config{Disk: d, Volatile: disktest.NewMemory(), Tunnel: idleTunnel{}, Address: credential.Address, Observer: observer})
		return err
	})
	return m
}

// judge holds each head that a machine enforces to G5: it is no lower than the last, and the machine lets nobody back in.
// After a blind jump its head may have such a machine, whom its gate must then refuse all the same.
func (w *world) judge(m *machine, head *trust.Sight) {
	if head.Height() < m.height {
		w.t.Errorf("%s went back from height %d to %d", m.Name, m.height, head.Height())
	}
	m.height = head.Height()
	for _, other := range w.machines {
		if head.Gone(other.target) {
			m.ended[other] = true
		} else if m.ended[other] && (!w.blindJumps || !head.Shows(other.admitted) || !errors.Is(m.agent.Judge(other.admitted), trust.ErrNoSuchMachine)) {
			w.t.Errorf("at %v and height %d, %s lets %s back in", w.Elapsed(), head.Height(), m.Name, other.Name)
		}
	}
}

type idleTunnel struct{}

func (idleTunnel) Port() uint16                           { return 7411 }
func (idleTunnel) SetEvents(tunnel.Events)                {}
func (idleTunnel) SetIdentity([32]byte, netip.Addr) error { return nil }
func (idleTunnel) ChangeTerms([]tunnel.Peer)              {}
func (idleTunnel) AddPeer(tunnel.Peer) error              { return nil }
func (idleTunnel) RemovePeer(netip.Addr)                  {}

func (w *world) check(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

// await runs until a condition returns nil.
func (w *world) await(condition func() error) {
	w.t.Helper()
	for deadline := w.Elapsed() + patience; condition() != nil && w.Elapsed() < deadline; {
		w.Run(100 * time.Millisecond)
	}
	w.check(condition())
}

func (w *world) head() *trust.State { return w.signers[0].signer.Ledger().State() }

func (w *world) awaitSealing() {
	w.t.Helper()
	w.Run(time.Millisecond)
	w.await(func() error {
		for _, s := range w.signers {
			if why := s.signer.Status().Unsealable; why != "" {
				return fmt.Errorf("%s: %s", s.Name, why)
			}
		}
		return nil
	})
}

// awaitTogether waits until the running machines that the log still holds are members at its head, with their keys.
func (w *world) awaitTogether() {
	w.t.Helper()
	w.await(func() error {
		for _, m := range w.machines {
			if !m.Up() || !w.head().Holds(m.target) {
				continue
			}
			if status, stored := m.agent.Status(), m.agent.Stored(); status.Standing != agent.StandingMember || status.Rotating || stored == nil || stored.Head() != w.head().Head() {
				return fmt.Errorf("the log is at height %d, and %s at %d: %+v", w.head().Height(), m.Name, m.height, status)
			}
		}
		return nil
	})
}

// finish runs an operation until it has given its result.
func (w *world) finish(what string, start func(done func(error))) {
	w.t.Helper()
	outcome := fmt.Errorf("%s does not end", what)
	start(func(err error) { outcome = err })
	w.await(func() error { return outcome })
}

func (w *world) revoke(m *machine) {
	w.finish("a revocation", func(done func(error)) {
		w.signers[w.random.IntN(len(w.signers))].signer.Revoke([]trust.Target{m.target}, func(_ ledger.Receipt, err error) { done(err) })
	})
}

func (w *world) rotate(m *machine) {
	w.finish("a rotation", func(done func(error)) { m.agent.Rotate(func(_ agent.Rotation, err error) { done(err) }) })
}

// leave has a machine that is off start, leave the network and stop again.
func (w *world) leave(m *machine) {
	m.Restart()
	w.Run(time.Millisecond)
	w.finish("a departure", m.agent.Leave)
	m.PowerOff()
}

// join admits a machine by hand, and starts it.
func (w *world) join() *machine {
	member, admitted := w.net.NewMachine("north"), signer.Admitted{}
	w.finish("an admission", func(done func(error)) {
		w.signers[0].signer.Admit(member.Application, func(result signer.Admitted, err error) {
			admitted = result
			done(err)
		})
	})
	return w.addMachine(member, admitted.Credential, w.head())
}

func (w *world) admitStranger() {
	w.finish("an admission", func(done func(error)) {
		w.signers[0].signer.Admit(w.net.NewMachine("north").Application, func(_ signer.Admitted, err error) { done(err) })
	})
}

func (w *world) change(edit proposal.Edit) { w.approve(signer.Draft{Edit: edit}) }

// propose has two signers approve something.
func (w *world) propose(draft signer.Draft) {
	w.finish("a proposal", func(done func(error)) {
		w.signers[0].signer.Propose(draft, func(p *proposal.Proposal, err error) {
			if err == nil {
				_, err = w.signers[1].signer.Approve(p)
			}
			done(err)
		})
	})
}

// approve has two signers approve a change of authority, and waits for its seal.
func (w *world) approve(draft signer.Draft) {
	epoch := w.head().Authority().Epoch
	w.propose(draft)
	w.await(func() error {
		if w.head().Authority().Epoch == epoch {
			return fmt.Errorf("epoch %d does not end", epoch)
		}
		return nil
	})
}

// backUp images the disks of the running servers.
func (w *world) backUp() {
	w.Run(time.Second)
	for _, s := range w.servers {
		s.backup = s.db.Clone()
	}
}

// restore starts every server on its image, with a clock that may be a day off.
func (w *world) restore() {
	skew := time.Duration(w.random.IntN(3)-1) * 24 * time.Hour
	for _, s := range w.servers {
		s.PowerOff()
	}
	lost := func(s *server) bool { return s.backup == nil }
	w.servers, w.signers = slices.DeleteFunc(w.servers, lost), slices.DeleteFunc(w.signers, lost)
	for _, s := range w.servers {
		s.db, s.Skew = s.backup.Clone(), skew
		s.Restart()
	}
}

func switchOff(machines []*machine) {
	for _, m := range machines {
		m.PowerOff()
	}
}

func switchOn(machines []*machine) {
	for _, m := range machines {
		m.Restart()
	}
}
