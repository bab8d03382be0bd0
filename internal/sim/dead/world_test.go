package dead

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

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
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// limit stands for 30 days. Signers call the roll 32 times in it.
const limit = 8 * time.Minute

// A world has three replicas, four signers, a public depot, and two depots of eight behind NAT.
type world struct {
	*sim.World
	t                *testing.T
	net              *trusttest.Network
	replicas         []*sim.Node
	signers          []*server
	public           []*machine
	leeds, york, all []*machine
}

type server struct {
	*sim.Node
	*signer.Signer
}

type machine struct {
	*sim.Node
	target trust.Target
	disk   *disktest.Memory
}

func eachSeed(t *testing.T, public int, test func(*world)) {
	simtest.Parallel(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(newWorld(t, seed+1, public)) })
	}
}

// newWorld names the first of the public machines as a relay.
func newWorld(t *testing.T, seed uint64, public int) *world {
	w := &world{World: sim.NewWorld(seed), t: t, net: trusttest.New(seed, 4)}
	t.Cleanup(w.Close)
	if os.Getenv("MESHLOCK_TEST_LOG") != "" {
		w.LogTo = os.Stderr
	}
	w.net.BeginRun("founding")
	leeds, york := w.net.Enrol(0, "leeds", 8), w.net.Enrol(1, "york", 8)
	var hubs []*trusttest.Machine
	if public > 0 {
		hubs = w.net.Enrol(2, "centre", public)
	}
	w.net.Commit(w.net.Set(func(s *trust.Settings) {
		s.ExpireAfter = uint64(limit / time.Second)
		if public > 0 {
			hub := w.net.Credential(hubs[0])
			s.Relays = []trust.Relay{{Machine: hub.Target(), Addresses: []netip.AddrPort{hub.Address}}}
		}
	}))
	w.addServers()
	w.public = w.addMachines(hubs, nil)
	w.leeds = w.addMachines(leeds, sim.NewNAT(netip.MustParseAddr("203.0.113.1")))
	w.york = w.addMachines(york, sim.NewNAT(netip.MustParseAddr("203.0.113.2")))
	w.Run(time.Minute)
	return w
}

func (w *world) addServers() {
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
	for i, keys := range w.net.Signers {
		s, db := new(server), history.Clone()
		s.Node = w.Add(fmt.Sprint("signer-", i), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) (err error) {
			db.Crash()
			s.Signer, err = signer.Start(env, signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: db, Genesis: w.net.Genesis})
			return err
		})
		w.signers = append(w.signers, s)
	}
}

func (w *world) addMachines(members []*trusttest.Machine, nat *sim.NAT) (added []*machine) {
	for _, member := range members {
		d, k := disktest.NewMemory(), w.net.Credential(member)
		w.check(agent.ProvisionHead(d, w.net.State))
		w.check(agent.Provision(d, agent.Machine{Identity: member.Identity, NodeSecret: member.NodeSecret, Credential: k, Genesis: w.net.Genesis}))
		m := &machine{target: k.Target(), disk: d}
		m.Node = w.Add(k.Name, k.Address, k.Identity, func(env node.Env) error {
			_, err := agent.Start(env, agent.Config{Disk: d, Volatile: disktest.NewMemory(), Tunnel: idleTunnel{}, Address: k.Address})
			return err
		})
		if nat != nil {
			m.Hide(nat)
		}
		added = append(added, m)
	}
	w.all = append(w.all, added...)
	return added
}

type idleTunnel struct{}

func (idleTunnel) Port() uint16                           { return 7411 }
func (idleTunnel) SetEvents(tunnel.Events)                {}
func (idleTunnel) SetIdentity([32]byte, netip.Addr) error { return nil }
func (idleTunnel) AddPeer(tunnel.Peer) error              { return nil }
func (idleTunnel) RemovePeer(netip.Addr)                  {}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// wantExpired requires that exactly some machines have gone, that no other is denied, and that no budget is spent.
func (w *world) wantExpired(dead ...*machine) {
	w.t.Helper()
	for id, s := range w.signers {
		if !s.Up() {
			continue
		}
		for _, m := range w.all {
			k := s.Ledger().Directory().Target(m.target)
			if gone := k == nil; gone != slices.Contains(dead, m) || !gone && s.Denials().Refuses(k) != nil {
				w.t.Fatalf("at %v, %s has %s as gone=%v, or denies it", w.Elapsed(), s.Name, m.Name, gone)
			}
		}
		if spent := s.Ledger().State().Summary.Tallies[id].Spent; spent > 0 {
			w.t.Fatalf("%s has spent %d of its budget", s.Name, spent)
		}
	}
}

func (w *world) wantSpared(depots string) {
	w.t.Helper()
	if got := fmt.Sprintf("%+v", w.signers[0].Watch().Spared()); got != depots {
		w.t.Fatalf("the spared depots are %s, not %s", got, depots)
	}
}

// hideFromPolls returns the censor of a coordinator that spoils some machines' reports.
func (w *world) hideFromPolls(hidden ...*machine) func(from, to *sim.Node, m wire.Message) bool {
	return func(from, _ *sim.Node, m wire.Message) bool {
		if reports, is := m.(*wire.Reports); is && slices.Contains(w.replicas, from) {
			reports.Reports = slices.DeleteFunc(reports.Reports, func(r wire.Report) bool {
				return slices.ContainsFunc(hidden, func(m *machine) bool { return m.target.Slot == r.Slot })
			})
		}
		return true
	}
}

// cutOff parts some machines from every other node.
func (w *world) cutOff(machines []*machine) {
	var inside []*sim.Node
	outside := slices.Clone(w.replicas)
	for _, s := range w.signers {
		outside = append(outside, s.Node)
	}
	for _, m := range w.all {
		if slices.Contains(machines, m) {
			inside = append(inside, m.Node)
		} else {
			outside = append(outside, m.Node)
		}
	}
	w.Partition(inside, outside)
}
