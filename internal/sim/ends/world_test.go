package ends

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// limit is the policy's in most tests. Roll calls then come every 8 s.
const limit = 80 * time.Second

type world struct {
	*sim.World
	t        *testing.T
	net      *trusttest.Network
	replicas []*sim.Node
	signers  []*server
	machines []*machine
	nats     map[string]*sim.NAT
	joined   int
}

type server struct {
	*sim.Node
	*signer.Signer
	db *kvtest.Memory
}

type machine struct {
	*sim.Node
	agent  *agent.Agent
	target trust.Target
	depot  string
	site   wire.Site
	direct bool
}

// A plan says what a world begins with. Each depot has as many machines, and the relays are the first of the first.
// With relays, the other depots are behind NAT.
type plan struct {
	signers, size, relays int
	depots                []string
	expireAfter           time.Duration
}

var small = plan{signers: 4, size: 6, depots: []string{"hq", "leeds", "york"}, expireAfter: limit}

func withAndWithoutRelays(t *testing.T, test func(*world)) {
	simtest.Parallel(t)
	for _, relays := range []int{0, 2} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			t.Parallel()
			p := small
			p.relays = relays
			test(p.start(t))
		})
	}
}

func (p plan) start(t *testing.T) *world {
	simtest.Parallel(t)
	w := &world{World: sim.NewWorld(1), t: t, nats: map[string]*sim.NAT{}, net: trusttest.New(1, p.signers)}
	if t.Cleanup(w.Close); os.Getenv("MESHLOCK_TEST_LOG") != "" {
		w.LogTo = os.Stderr
	}
	w.net.BeginRun("founding")
	var members []*trusttest.Machine
	for _, depot := range p.depots {
		members = append(members, w.net.Enrol(0, depot, p.size)...)
	}
	w.net.Commit(w.net.Set(func(s *trust.Settings) {
		s.ExpireAfter = uint64(p.expireAfter / time.Second)
		for _, m := range members[:p.relays] {
			k := w.net.Credential(m)
			s.Relays = append(s.Relays, trust.Relay{Machine: k.Target(), Addresses: []netip.AddrPort{k.Address}})
		}
	}))
	w.startServers()
	for _, member := range members {
		d, k := disktest.NewMemory(), w.net.Credential(member)
		w.check(agent.ProvisionHead(d, w.net.State))
		w.check(agent.Provision(d, agent.Machine{Identity: member.Identity, NodeSecret: member.NodeSecret, Credential: k, Genesis: w.net.Genesis}))
		w.add(k.Name, k.Depot, k.Address, d).target = k.Target()
	}
	for i := 1; p.relays > 0 && i < len(p.depots); i++ {
		nat := sim.NewNAT(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}))
		for _, m := range w.in(p.depots[i]) {
			m.Hide(nat)
			w.nats[m.depot] = nat
		}
	}
	w.Run(30 * time.Second)
	return w
}

func (w *world) startServers() {
	history := kvtest.NewMemory()
	log := trusttest.Must(ledger.Open(history, w.net.Genesis, w.net.Verifier))
	next, applied, err := log.State().Replay(w.net.Verifier, w.net.Blocks)
	w.check(err)
	w.check(log.Append(next, applied))
	for i, at := range w.net.State.Authority().Coordinators {
		db := history.Clone()
		w.replicas = append(w.replicas, w.Add(fmt.Sprint("replica-", i), netip.MustParseAddrPort(at.Address), at.Key, func(env node.Env) error {
			db.Crash()
			_, err := replica.Start(env, replica.Config{Key: at.Key, DB: db, Genesis: w.net.Genesis})
			return err
		}))
	}
	for id, keys := range w.net.Signers {
		s := &server{db: history.Clone()}
		s.Node = w.Add(fmt.Sprint("signer-", id), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) (err error) {
			s.db.Crash()
			s.Signer, err = signer.Start(env, signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: s.db, Genesis: w.net.Genesis})
			return err
		})
		w.signers = append(w.signers, s)
	}
}

func (w *world) add(name, depot string, address netip.AddrPort, d *disktest.Memory) *machine {
	m := &machine{depot: depot}
	copy(m.site.LAN[:], depot)
	m.Node = w.Add(name, address, trusttest.Must(agent.Identity(d, w.net.Entropy)).Public(), func(env node.Env) (err error) {
		m.agent, err = agent.Start(env, agent.Config{
			Disk: d, Volatile: disktest.NewMemory(), Tunnel: idleTunnel{}, Address: address, Direct: m.direct,
			Locate: func(found func(wire.Site)) { found(m.site) },
		})
		return err
	})
	if nat := w.nats[depot]; nat != nil {
		m.Hide(nat)
	}
	w.machines = append(w.machines, m)
	return m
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

func (w *world) head() *trust.State { return w.signers[0].Ledger().State() }

// finish runs an operation until it has given its result.
func (w *world) finish(start func(done func(error))) (outcome error) {
	ended := false
	start(func(err error) { outcome, ended = err, true })
	if !w.RunUntil(time.Minute, func() bool { return ended }) {
		w.t.Fatal("an operation does not end")
	}
	return outcome
}

func (w *world) token(spec admit.TokenSpec) (token *trust.Token) {
	spec.Uses, spec.Lifetime = max(spec.Uses, 1), admit.MaxLifetime
	w.check(w.finish(func(done func(error)) {
		w.signers[1].Book().IssueTokens([]admit.TokenSpec{spec}, func(tokens []*trust.Token, _ ledger.Receipt, err error) {
			if done(err); err == nil {
				token = tokens[0]
			}
		})
	}))
	return token
}

func (w *world) tryJoin(token *trust.Token, name, depot string) (*machine, error) {
	d := disktest.NewMemory()
	w.joined++
	w.check(agent.Enrol(d, agent.Enrolment{Token: token, Name: name, Depot: depot}))
	m := w.add(name, depot, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, byte(w.joined >> 8), byte(w.joined)}), 7411), d)
	w.Run(time.Millisecond)
	err := w.finish(func(done func(error)) { m.agent.Joined(func(_ agent.Admission, err error) { done(err) }) })
	if err == nil {
		m.target = m.agent.Status().Credential.Target()
	}
	return m, err
}

func (w *world) join(token *trust.Token, depot string) *machine {
	m, err := w.tryJoin(token, fmt.Sprint("joiner-", w.joined), depot)
	w.check(err)
	return m
}

func (w *world) in(depot string) (machines []*machine) {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.depot != depot })
}

func nodes(machines []*machine) (list []*sim.Node) {
	for _, m := range machines {
		list = append(list, m.Node)
	}
	return list
}

// cutOff leaves some machines with only each other.
func (w *world) cutOff(machines []*machine) {
	others := slices.Clone(w.replicas)
	for _, s := range w.signers {
		others = append(others, s.Node)
	}
	w.Partition(nodes(machines), append(others, nodes(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(machines, m) }))...))
}

const member, idle, gone = "a member", "suspended as idle", "gone"

func (w *world) stateOf(m *machine) string {
	switch standing := w.head().Roster.Entry(m.target.Slot).Standing; {
	case !w.head().Holds(m.target):
		return gone
	case standing.Holder == roster.Idleness:
		return idle
	case standing.Suspended():
		return "suspended"
	}
	return member
}

// becomes runs until a machine's state changes, which must be to a state and within some times.
func (w *world) becomes(m *machine, state string, earliest, latest time.Duration) {
	w.t.Helper()
	was, began := w.stateOf(m), w.Elapsed()
	for w.stateOf(m) == was && w.Elapsed()-began <= latest {
		w.Run(250 * time.Millisecond)
	}
	if took := w.Elapsed() - began; w.stateOf(m) != state || took < earliest {
		w.t.Fatalf("after %v, %s is %s; it should be %s after %v to %v: %+v", took, m.Name, w.stateOf(m), state, earliest, latest, w.signers[0].Watch().Sighting(m.target.Slot))
	}
}

// spared checks that no machine but some has ever been suspended or revoked, and that no ticket was spent.
func (w *world) spared(but ...*machine) {
	w.t.Helper()
	for _, m := range w.machines {
		if !slices.Contains(but, m) && (w.stateOf(m) != member || w.head().Roster.Entry(m.target.Slot).Standing.Times > 0) {
			w.t.Errorf("%s in %s is %s", m.Name, m.depot, w.stateOf(m))
		}
	}
	for id := range w.signers {
		if tickets := w.head().Summary.Tickets(trust.SignerID(id)); tickets.Spent(0) {
			w.t.Errorf("signer %d has spent a ticket", id)
		}
	}
}
