package fleet

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// A machine is an agent with its disk, and what the judge remembers of it.
type machine struct {
	*sim.Node
	disk    *disktest.Memory
	backups backups
	direct  bool
	hidden  bool    // behind the NAT
	issuer  *server // of its token, if it joined during the run
	expires time.Time
	site    wire.Site
	agent   *agent.Agent
	tunnel  *fakeTunnel // of the current run

	reported uint64 // the highest head that it has reported from this disk
	unsynced bool   // the power was cut, so the disk is to forget
	restored bool   // it has been given an old disk, which may lack its key
	alarmed  bool   // it has raised a clone alarm that was due
	moved    bool
	doomed   bool // its revocation or departure has been asked for

	// kept is what it must still know after a restart. That grows only while its disk is not faulty.
	kept   knowledge
	faulty bool
	// recalled is what it must know, however its disk fails, for as long as its host runs and so has volatile.
	recalled knowledge
	volatile *disktest.Memory
	booted   *disktest.Memory // the disk of its last start

	// answered is set while it owes the signers' word, since its host started on a read-only disk. It has those that it has heard.
	answered map[trust.PublicKey]bool
	// doubted says that it has had to wait so, which its disk may remember.
	doubted bool

	// Until slowUntil, each sync takes up to slowest.
	slowUntil, slowest time.Duration
}

func (f *fleet) addMember(member *trusttest.Machine, head *trust.State) *machine {
	d := disktest.NewMemory()
	trusttest.Must(d, agent.ProvisionHead(d, head))
	trusttest.Must(d, agent.Provision(d, agent.Machine{
		Identity: member.Identity, NodeSecret: member.NodeSecret, Credential: f.network.Credential(member), Genesis: f.network.Genesis,
	}))
	return f.addMachine(member.Application.Name, member.Application.Depot, member.Application.Address, member.Identity.Public(), d)
}

func (f *fleet) addJoiner(token *trust.Token, issuer *server) {
	d, name, depot := disktest.NewMemory(), fmt.Sprintf("joiner-%d", len(f.machines)), f.depot()
	trusttest.Must(d, agent.Enrol(d, agent.Enrolment{Token: token, Name: name, Depot: depot}))
	identity := trusttest.Must(agent.Identity(d, f.network.Entropy)).Public()
	f.legitimate = append(f.legitimate, identity)
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, 0, byte(len(f.machines))}), 7410)
	m := f.addMachine(name, depot, address, identity, d)
	m.backups.held[0].keyless = true
	m.issuer, m.expires = issuer, time.Unix(int64(token.Grant.Expires), 0)
}

func (f *fleet) addMachine(name, depot string, address netip.AddrPort, identity trust.PublicKey, d *disktest.Memory) *machine {
	m := &machine{disk: d, direct: f.oneIn(8) && !f.mostlyOff(), kept: newKnowledge()}
	m.backups.take(d)
	m.Node = f.AddStopped(name, address, identity, func(env node.Env) error { return f.bootMachine(m, env) })
	if m.hidden = f.nat != nil && depot == hiddenDepot; m.hidden {
		f.note("behind NAT", "%s", name)
		m.direct = false // which would leave it no link but to the replicas
		m.Hide(f.nat)
	}
	f.machines = append(f.machines, m)
	m.Restart()
	return m
}

func (f *fleet) bootMachine(m *machine, env node.Env) (err error) {
	if m.booted == nil || m.unsynced || m.disk != m.booted && f.oneIn(2) {
		m.recalled, m.volatile = newKnowledge(), disktest.NewMemory()
		m.noteBoot()
	}
	if m.booted = m.disk; m.unsynced {
		m.disk.CrashTorn(f.random)
		m.unsynced = false
	}
	t := &fakeTunnel{f: f, m: m, env: env, peers: map[uint32]livePeer{}, known: m.kept.clone(), libels: map[trust.Hash]bool{}}
	m.tunnel = t
	if f.libelsOf == nil {
		f.libelsOf = map[node.Env]map[trust.Hash]bool{}
	}
	f.libelsOf[m.Env()] = t.libels
	t.socket = m.OpenSocket(t.Port(), func(from netip.AddrPort, datagram []byte) {
		t.events.Datagram(lane.Origin{From: from}, datagram, func() {})
	})
	t.known.merge(m.recalled)
	observer := agent.Observer{
		Head: t.head, Credential: t.credential, PeerAdded: t.passed, Lock: t.lock, Rotation: t.rotation, Alarm: t.alarm,
		Enforced: func(e agent.Enforcement) { t.enforced(e.Head) }, Evidence: t.evidence, Denied: t.denied,
	}
	cfg := agent.Config{Disk: sim.SlowDisk{Disk: m.disk, Wait: t.waitForDisk}, Volatile: m.volatile, Tunnel: t, Address: m.Address(), Direct: m.direct, Observer: observer}
	if f.locates {
		cfg.Locate = func(found func(wire.Site)) { env.Post(func() { found(m.site) }) }
	}
	m.agent, err = agent.Start(env, cfg)
	t.agent = m.agent
	if err == nil && t.alive() && m.agent.Stored() != nil && m.height() < m.reported {
		f.fail("P3: %s had reported height %d, and restarted at %d", m.Name, m.reported, m.height())
	}
	return err
}

func (m *machine) height() uint64 {
	if m.agent == nil || m.agent.Stored() == nil {
		return 0
	}
	return m.agent.Stored().Height()
}

func (m *machine) cutPower() {
	m.unsynced = true
	m.PowerOff()
}

// A fakeTunnel stands in for WireGuard during one run of an agent, and judges
// all that the agent does.
type fakeTunnel struct {
	f      *fleet
	m      *machine
	env    node.Env
	events tunnel.Events
	socket *sim.Socket
	key    trust.NodeKey
	made   []trust.NodeKey // the keys that this run has stored
	own    *trust.Credential
	peers  map[uint32]livePeer
	gated  livePeer // the last that the agent said had passed its gate
	open   bool     // the lock is off

	agent  *agent.Agent // nil while it starts
	whole  uint64       // the head that this run enforces
	known  knowledge
	libels map[trust.Hash]bool // the thief's denials that it has passed on
}

type livePeer struct {
	key     trust.NodeKey
	address netip.Addr
	slot    uint32
	since   uint64 // the height at which it was let in
	listed  bool
}

// alive is false for the rest of a callback in which the power was cut.
func (t *fakeTunnel) alive() bool { return t.m.Env() == t.env && !t.f.failed() }

func (t *fakeTunnel) Port() uint16                   { return 7411 }
func (t *fakeTunnel) SetEvents(events tunnel.Events) { t.events = events }

func (t *fakeTunnel) SendDatagram(to lane.Origin, datagram []byte) {
	if lane.TypeOf(datagram) == lane.Confirm {
		t.f.result.Counts["contact in datagrams"]++
	}
	t.socket.Send(to.From, datagram)
}

// ChangeTerms has nothing to do: these fleets carry no packets.
func (*fakeTunnel) ChangeTerms([]tunnel.Peer) {}

// The socket is always open, and these fleets name no relay.
func (*fakeTunnel) Listen()                              {}
func (*fakeTunnel) SetPaths(netip.AddrPort, []lane.Path) {}
func (*fakeTunnel) Deliver(netip.AddrPort, [][]byte)     {}

func (t *fakeTunnel) SetIdentity(private [32]byte, _ netip.Addr) error {
	if key := agent.PublicNodeKey(private); key != t.key {
		t.key = key
		clear(t.peers)
	}
	return nil
}

func (t *fakeTunnel) AddPeer(peer tunnel.Peer) error {
	if slot := t.gated.slot; t.alive() {
		t.peers[slot] = livePeer{peer.Key, peer.Address, slot, t.gated.since, t.gated.listed}
		t.checkPeer(slot, t.gated.since)
		t.checkKnown(slot)
		t.checkAnswered()
	}
	return nil
}

func (t *fakeTunnel) RemovePeer(address netip.Addr) {
	maps.DeleteFunc(t.peers, func(_ uint32, p livePeer) bool { return p.address == address })
}

func (t *fakeTunnel) passed(peer agent.Peer, state *trust.Sight) {
	if t.alive() && t.f.checkHead(t.m.Name, state.Head()) {
		t.gated = livePeer{slot: peer.Credential.Slot, since: max(state.Height(), t.m.reported), listed: peer.Listed}
	}
}

func (t *fakeTunnel) checkPeer(slot uint32, height uint64) {
	if p := t.peers[slot]; !t.f.truthAt(height).trusts(slot, p.key) && (!p.listed || !t.open) {
		t.f.fail("P1: at height %d, %s passes traffic for a key that slot %d does not hold", height, t.m.Name, slot)
	}
}

func (t *fakeTunnel) head(state *trust.Sight, _ []trust.Applied) {
	f, m, height := t.f, t.m, state.Height()
	if !t.alive() || !f.checkHead(m.Name, state.Head()) {
		return
	}
	truth := f.truthAt(height)
	if !state.Known.Whole() {
		f.fail("V1: %s reports height %d, and lacks pages of it", m.Name, height)
	}
	if height < m.reported {
		f.fail("P3: the head of %s went back from %d to %d", m.Name, m.reported, height)
	}
	if state.Authority().Hash() != truth.authority.Hash() || int(state.Summary.Machines) != len(truth.slots)+truth.absent {
		f.fail("P3: at height %d, %s trusts other keys than the log names", height, m.Name)
	}
	m.reported = height
	for _, slot := range slices.Sorted(maps.Keys(t.peers)) {
		if t.peers[slot].since <= height {
			t.checkPeer(slot, height)
		}
	}
	// One that has been shown its end erases its keys, whatever older heads it then stores.
	_, stays := f.newest().find(m.Key)
	erased := !stays && m.agent != nil && m.agent.Status().Standing == agent.StandingDeparted
	if slot, in := truth.find(m.Key); in && t.own != nil && truth.slots[slot].key != (trust.NodeKey{}) && !m.restored && !erased {
		// The key may be ahead of a head that was slow to reach the disk.
		if want := truth.slots[slot]; t.key != want.key && t.own.Generation <= want.generation {
			f.fail("P4: at height %d, %s does not use the node key of its generation %d", height, m.Name, want.generation)
		}
	}
}

func (t *fakeTunnel) credential(own *trust.Credential) {
	if t.own = own; t.alive() && !slices.Contains(t.f.shown, *own) {
		t.f.shown = append(t.f.shown, *own)
	}
}

func (t *fakeTunnel) lock(on bool) {
	if t.open = !on; t.open {
		t.f.note("lock off", "%s", t.m.Name)
		if !t.f.secretShown {
			t.f.fail("P5: %s switched the lock off, and nobody has presented the secret", t.m.Name)
		}
	}
}

func (t *fakeTunnel) rotation(step agent.RotationStep, update *trust.Update) {
	if step == agent.RotationStored {
		t.made = append(t.made, update.Claim.NodeKey)
	}
	// A key that the disk refused at first is submitted without the earlier step.
	if (step == agent.RotationStored || step == agent.RotationSubmitted) && t.alive() {
		t.m.backups.noteKey(update.Claim.NodeKey)
	}
	if step == agent.RotationAcknowledged && t.alive() {
		t.f.acknowledged(t.m.Name, update.Hash())
	}
}

// alarm allows only what a restore explains. No restore takes away a key of the current run.
func (t *fakeTunnel) alarm(alarm agent.Alarm) {
	switch {
	case !t.alive():
	case alarm == agent.AlarmClone && t.f.setbacks(t.m) > 0 && !slices.Contains(t.made, t.key):
		t.m.alarmed = true
		t.f.note("due clone alarm", "%s", t.m.Name)
	default:
		t.f.fail("%s raised a false %s alarm", t.m.Name, alarm)
	}
}

// checkAlarmed follows every event, for the next rotation or restore would hide a lock-out.
func (f *fleet) checkAlarmed() {
	for _, m := range f.machines {
		if m.alarmed && m.Up() && m.agent.Status().Standing == agent.StandingDisplaced {
			f.fail("P6: %s gave up its slot, and has no clone", m.Name)
		}
	}
}

// send offers the tunnel a packet for another machine, and reports whether an
// answer would come back. If not, it tells the agent as the real tunnel does.
func (f *fleet) send(from, to *machine) bool {
	a, b := from.tunnel, to.tunnel
	if !running(from.Node) || a.own == nil || b.own == nil || from == to {
		return false
	}
	peer, known := a.peers[b.own.Slot]
	switch {
	case !known || peer.address != b.own.MeshAddress():
		a.events.Need(b.own.MeshAddress())
	case running(to.Node) && f.Reaches(from.Node, to.Node) && f.Reaches(to.Node, from.Node) && peer.key == b.key && b.peers[a.own.Slot].key == a.key:
		return true
	default:
		a.events.Silent(b.own.MeshAddress())
	}
	return false
}
