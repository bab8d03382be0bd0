package agent_test

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// A fleet is real agents in a simulated world, around a stand-in coordinator.
// Whatever a test does, it fails if a machine's head moves back, if a tunnel
// holds a peer that its machine's head excludes, or if a key is submitted before
// it is durable.
type fleet struct {
	testing.TB
	*coordinator
	world    *sim.World
	replica  *sim.Node
	machines []*machine
	spares   int // the addresses given out
}

type machine struct {
	// noDatagrams drops those that it sends, and datagramLag delays them, which its node's Distance does not.
	noDatagrams bool
	datagramLag time.Duration

	*agent.Agent
	fleet  *fleet
	node   *sim.Node
	keys   *trusttest.Machine // nil if it joined by itself
	disk   *disktest.Memory
	tunnel *fakeTunnel
	config agent.Config
	// lag, if it is set at the start, delays all that the agent posts.
	lag time.Duration
	// wrap, if it is set at the start, comes between the agent and its host.
	wrap func(node.Env) node.Env

	reported uint64 // the highest head, over all its starts
	restored bool
	alarms   []agent.Alarm
	refusals []agent.Refusal
}

func newFleet(t testing.TB, seed uint64, machines int) *fleet {
	return newFleetOf(t, seed, 4, machines)
}

func newFleetOf(t testing.TB, seed uint64, signers, machines int, edits ...func(*trust.Authority)) *fleet {
	simtest.Parallel(t)
	net := trusttest.New(seed, signers, append(edits, func(a *trust.Authority) { a.Coordinators = a.Coordinators[:1] })...)
	f := &fleet{TB: t, world: sim.NewWorld(seed), coordinator: &coordinator{net: net, served: net.Begin(), sealed: map[trust.Hash]uint64{}}}
	if os.Getenv("MESHLOCK_TEST_LOG") != "" {
		f.world.LogTo = os.Stderr
	}
	t.Cleanup(f.world.Close)
	replica := net.State.Authority().Coordinators[0]
	f.replica = f.world.Add("replica", netip.MustParseAddrPort(replica.Address), replica.Key, f.boot)
	f.replica.Stopped = func() { f.feed = nil }
	if machines > 0 {
		f.enrol(0, "north", machines)
	}
	return f
}

// enrol admits machines, and starts them at the head.
func (f *fleet) enrol(signer trust.SignerID, depot string, count int) (added []*machine) {
	keys := f.net.Enrol(signer, depot, count)
	f.publish()
	for _, k := range keys {
		d := disktest.NewMemory()
		must(agent.ProvisionHead(d, f.net.State))
		must(agent.Provision(d, agent.Machine{Identity: k.Identity, NodeSecret: k.NodeSecret, Credential: f.net.Credential(k), Genesis: f.net.Genesis}))
		m := f.add(d, k.Application.Address)
		m.keys, added = k, append(added, m)
		m.node.Restart()
	}
	f.world.Run(time.Second)
	return added
}

// add adds a machine that is not yet running.
func (f *fleet) add(d *disktest.Memory, address netip.AddrPort) *machine {
	m := &machine{fleet: f, disk: d}
	if !address.IsValid() {
		address = f.spareAddress()
	}
	m.node = f.world.AddStopped(fmt.Sprint("machine-", len(f.machines)), address, trust.PublicKey{}, m.boot)
	m.node.Stopped = func() { m.tunnel = nil }
	f.machines = append(f.machines, m)
	return m
}

func (f *fleet) spareAddress() netip.AddrPort {
	f.spares++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, byte(f.spares >> 8), byte(f.spares)}), 7400)
}

func (f *fleet) token(uses uint32) *trust.Token {
	var seed [32]byte
	_, _ = f.net.Entropy.Read(seed[:])
	return f.net.State.NewToken(f.net.Signers[1].Signing, seed, trust.Grant{Issuer: 1, Uses: uses, Depot: "north"})
}

// newcomer returns a stopped machine that holds only a token.
func (f *fleet) newcomer(token *trust.Token, name string) *machine {
	d := disktest.NewMemory()
	must(agent.Enrol(d, agent.Enrolment{Token: token, Name: name}))
	return f.add(d, netip.AddrPort{})
}

func (m *machine) boot(env node.Env) error {
	identity, err := agent.Identity(m.disk, env.Entropy())
	if err != nil {
		return err
	}
	m.node.Key = identity.Public()
	m.tunnel = &fakeTunnel{peers: map[netip.Addr]fakePeer{}}
	config := m.config
	if config.Tunnel == nil {
		config.Tunnel = m.tunnel
	}
	if config.Disk == nil {
		config.Disk = m.disk
	}
	if !config.Address.IsValid() {
		config.Address = m.node.Address()
	}
	config.Observer = agent.Observer{
		Head:        m.checkHead,
		Enforced:    m.checkEnforced,
		Evidence:    m.checkEvidence,
		Denied:      m.config.Observer.Denied,
		Parted:      m.config.Observer.Parted,
		Met:         m.config.Observer.Met,
		Rotation:    m.checkRotation,
		Alarm:       func(alarm agent.Alarm) { m.alarms = append(m.alarms, alarm) },
		PeerRefused: func(refusal agent.Refusal) { m.refusals = append(m.refusals, refusal) },
		PeerAdded: func(peer agent.Peer, state *trust.Sight) {
			if m.config.Tunnel != nil {
				return // a benchmark, which must not time this check
			}
			if err := state.Gate(m.fleet.net.Verifier, peer.Credential); err != nil && !peer.Listed {
				m.fleet.Errorf("%s added %s: %v", m.node.Name, peer.Credential.Name, err)
			}
			m.tunnel.adding = fakePeer{admitted: peer, provedAt: state.Height()}
		},
	}
	if m.lag > 0 {
		env = laggingEnv{env, m}
	}
	if m.wrap != nil {
		env = m.wrap(env)
	}
	m.Agent, err = agent.Start(datagramEnv{env, m}, config)
	return err
}

func (m *machine) checkHead(state *trust.Sight, _ []trust.Applied) {
	if !m.node.Up() || m.tunnel == nil {
		return // the rest of a callback in which the power went
	}
	if state.Height() < m.reported {
		m.fleet.Errorf("%s went back from height %d to %d", m.node.Name, m.reported, state.Height())
	}
	m.reported = state.Height()
}

func (m *machine) checkEnforced(e agent.Enforcement) {
	if tell := m.config.Observer.Enforced; tell != nil {
		tell(e)
	}
	m.checkPeers(e.Head)
}

func (m *machine) checkEvidence(sight *trust.Sight, stored bool) {
	if tell := m.config.Observer.Evidence; tell != nil {
		tell(sight, stored)
	}
	if !stored {
		m.checkPeers(sight)
	}
}

func (m *machine) checkPeers(state *trust.Sight) {
	if m.tunnel == nil {
		return
	}
	for _, peer := range m.tunnel.peers {
		if err := state.Current(peer.admitted.Credential); err != nil && !peer.admitted.Listed && peer.provedAt <= state.Height() {
			m.fleet.Errorf("%s keeps %s at height %d: %v", m.node.Name, peer.Address, state.Height(), err)
		}
	}
}

func (m *machine) checkRotation(step agent.RotationStep, update *trust.Update) {
	if tell := m.config.Observer.Rotation; tell != nil {
		tell(step, update)
	}
	if step != agent.RotationSubmitted || m.tunnel == nil {
		return
	}
	if keys, _ := m.disk.Clone().Read("keys"); !bytes.Contains(keys, update.Claim.NodeKey[:]) {
		m.fleet.Errorf("%s submitted a key that is not durable", m.node.Name)
	}
}

// deny gives the machine a denial, and lets it store that.
func (m *machine) deny(denial trust.Denial) {
	must(m.Deny(denial))
	m.flush()
}

func (m *machine) flush() {
	flushed := false
	m.Flush(func() { flushed = true })
	m.fleet.world.RunUntil(time.Minute, func() bool { return flushed })
}

func (m *machine) powerCycle() {
	m.node.PowerOff()
	m.disk.CrashTorn(m.fleet.world.Rand())
	m.node.Restart()
}

// restore boots the machine from a backup, whose head may well be older.
func (m *machine) restore(backup *disktest.Memory) {
	m.node.PowerOff()
	m.disk, m.reported, m.restored = backup.Clone(), 0, true
	m.node.Restart()
}

func (m *machine) is(standing agent.Standing) bool {
	return m.node.Up() && m.Status().Standing == standing
}

func (m *machine) atHead() bool {
	return m.is(agent.StandingMember) && m.Status().Head == m.fleet.net.State.Head() && m.State().Head() == m.Status().Head
}

func (f *fleet) commit(updates ...trust.Update) {
	f.net.Commit(updates...)
	f.publish()
}

// churn adds blocks that concern none of the running machines.
func (f *fleet) churn(blocks int) {
	other := f.net.Enrol(2, "elsewhere", 1)[0]
	for range blocks - 1 {
		f.net.Commit(f.net.Rotate(other))
	}
	f.publish()
}

func (f *fleet) await(limit time.Duration, what string, done func() bool) {
	f.Helper()
	for deadline := f.world.Elapsed() + limit; !done(); f.world.Run(10 * time.Millisecond) {
		if f.world.Elapsed() >= deadline {
			for _, m := range f.machines {
				if m.node.Up() {
					s := m.Status()
					f.Logf("%s: %s at %d of %d; %v; %v; %v", m.node.Name, s.Standing, s.Head.Height, f.net.State.Height(), s.NoTraffic, s.Problem, s.DiskError)
				}
			}
			f.Fatalf("not within %v: %s", limit, what)
		}
	}
}

func (f *fleet) awaitHead(machines ...*machine) {
	f.Helper()
	f.await(30*time.Second, "members at the head", func() bool { return !slices.ContainsFunc(machines, func(m *machine) bool { return !m.atHead() }) })
}

func (f *fleet) rotate(m *machine) (rotation agent.Rotation) {
	f.Helper()
	m.Rotate(func(r agent.Rotation, err error) {
		if rotation = r; err != nil {
			f.Errorf("rotating: %v", err)
		}
	})
	f.await(10*time.Second, "a rotation", func() bool { return rotation.Credential != nil })
	return rotation
}

// reach returns the outcome of one Reach.
func (f *fleet) reach(from *machine, to netip.Addr) (err error) {
	f.Helper()
	done := false
	from.Reach(to, func(_ agent.Peer, cause error) { done, err = true, cause })
	f.await(6*time.Second, "an answer to Reach", func() bool { return done })
	return err
}

// A fakeTunnel passes a packet only where WireGuard would: each side has the
// other's present key, and the sender has the right endpoint.
type fakeTunnel struct {
	closed  bool
	events  tunnel.Events
	key     trust.NodeKey
	address netip.Addr
	peers   map[netip.Addr]fakePeer
	adding  fakePeer
	hailing bool
	// tell, if set, carries its words.
	tell func(to netip.Addr, word uint64)
	// heard says that every peer has just been heard.
	heard bool
}

type fakePeer struct {
	tunnel.Peer
	admitted agent.Peer
	provedAt uint64
}

func (*fakeTunnel) Port() uint16                     { return 51820 }
func (t *fakeTunnel) SetEvents(events tunnel.Events) { t.events = events }
func (t *fakeTunnel) SetHailing(on bool)             { t.hailing = on }
func (t *fakeTunnel) ChangeTerms(peers []tunnel.Peer) {
	for _, peer := range peers {
		known := t.peers[peer.Address]
		known.Terms = peer.Terms
		t.peers[peer.Address] = known
	}
}

func (t *fakeTunnel) RemovePeer(address netip.Addr) { delete(t.peers, address) }

func (t *fakeTunnel) Tell(to netip.Addr, word uint64) {
	if t.tell != nil {
		t.tell(to, word)
	}
}

func (t *fakeTunnel) HeardWithin(netip.Addr, time.Duration) bool { return t.heard }

func (t *fakeTunnel) SetIdentity(private [32]byte, address netip.Addr) error {
	if t.closed {
		return net.ErrClosed
	}
	if key := agent.PublicNodeKey(private); key != t.key {
		t.key, t.address = key, address
		clear(t.peers)
	}
	return nil
}

func (t *fakeTunnel) AddPeer(peer tunnel.Peer) error {
	t.peers[peer.Address] = fakePeer{peer, t.adding.admitted, t.adding.provedAt}
	return nil
}

// send tries one packet, and raises the events that a real tunnel would.
func (f *fleet) send(from, to *machine) bool {
	if from.tunnel == nil || to.tunnel == nil || !to.tunnel.address.IsValid() {
		return false
	}
	out, ok := from.tunnel.peers[to.tunnel.address]
	if !ok {
		from.tunnel.events.Need(to.tunnel.address)
		return false
	}
	if out.Key == to.tunnel.key && to.tunnel.peers[from.tunnel.address].Key == from.tunnel.key &&
		out.Endpoint.Addr() == to.node.Address().Addr() && f.world.Reaches(from.node, to.node) {
		return true
	}
	from.tunnel.events.Silent(to.tunnel.address)
	return false
}

// talk wants traffic both ways within the time after which it is a lock-out.
func (f *fleet) talk(a, b *machine) {
	f.Helper()
	f.await(5*time.Second, a.node.Name+" reaching "+b.node.Name, func() bool { return f.send(a, b) })
	f.await(5*time.Second, b.node.Name+" reaching "+a.node.Name, func() bool { return f.send(b, a) })
}

// mute wants no traffic either way, however long both try.
func (f *fleet) mute(a, b *machine) {
	f.Helper()
	for range 200 {
		if f.send(a, b) || f.send(b, a) {
			f.Fatalf("traffic passes between %s and %s", a.node.Name, b.node.Name)
		}
		f.world.Run(50 * time.Millisecond)
	}
}
