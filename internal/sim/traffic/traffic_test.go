// Package traffic measures the control plane's bytes, in a day and in a burst. It runs
// the production roles in the simulated world, and holds only a benchmark and tests.
package traffic

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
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
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

var span = flag.Duration("span", 2*time.Hour, "the simulated time to measure")

const (
	day                          = 24 * time.Hour
	fleetSize, depotSize, others = 40000, 200, 50
	joins, departures, rotations = 2000, 2000, 6000 // a day

	// The simulation has no packets, so these stand in for them. Each frame is
	// taken to travel alone over IPv4, and each segment to draw an acknowledgement.
	tlsRecord, tlsOverhead = 16 << 10, 22
	segment, tcpOverhead   = 1448, 2 * 52
	udpOverhead            = 28
	handshake              = 5000 // TCP and TLS, opened and closed
)

// BenchmarkADay reports the megabytes that the machines of one idle depot send and
// receive in a day, while machines of another join, leave and rotate at the rates
// of a whole fleet. A leaf is the depot's median machine, and a root its busiest.
func BenchmarkADay(b *testing.B) {
	for b.Loop() {
		s := newSite()
		s.Run(time.Minute)
		m := &meter{site: s, bytes: map[*sim.Node]map[string]float64{}, outside: map[*sim.Node]float64{}}
		s.Meter, s.Intercept = m.count, m.name
		before := s.issuer.Ledger().State().Height()
		asked := s.schedule(joins, s.join) + s.schedule(departures, s.leave) + s.schedule(rotations, s.rotate)
		s.Run(*span)
		blocks := s.issuer.Ledger().State().Height() - before
		if int(blocks) < asked*9/10 {
			b.Fatalf("%d updates were asked for, and only %d blocks sealed", asked, blocks)
		}
		b.ReportMetric(float64(blocks)*float64(day)/float64(*span), "blocks/day")
		depot := slices.SortedFunc(maps.Keys(s.idle), func(x, y *sim.Node) int { return cmp.Compare(m.total(x), m.total(y)) })
		m.report(b, "leaf", depot[depotSize/2])
		m.report(b, "root", depot[depotSize-1])
	}
	b.ReportMetric(0, "ns/op")
}

// A meter sums each node's bytes, both ways, by what they were for.
type meter struct {
	*site
	bytes map[*sim.Node]map[string]float64
	// outside is the part that enters or leaves the idle depot.
	outside map[*sim.Node]float64
	// unnamed is the cost of the frame that is being delivered.
	unnamed int
}

func (m *meter) count(from, to *sim.Node, what sim.Traffic, size int) {
	switch what {
	case sim.Handshake:
		m.add(from, to, "handshakes", handshake)
	case sim.Probe:
		m.add(from, to, "probes", size+udpOverhead)
	case sim.Frame:
		size += (size + tlsRecord - 1) / tlsRecord * tlsOverhead
		m.unnamed = size + (size+segment-1)/segment*tcpOverhead
	}
}

func (m *meter) name(from, to *sim.Node, message wire.Message) bool {
	m.add(from, to, strings.TrimPrefix(fmt.Sprintf("%T", message), "*wire."), m.unnamed)
	m.unnamed = 0
	return true
}

func (m *meter) add(from, to *sim.Node, purpose string, size int) {
	share := float64(day) / float64(*span)
	if m.signers[from] || m.signers[to] { // they visit at a fixed rate, spread over the whole fleet
		purpose, share = "signers' visits", share*(depotSize+others)/fleetSize
	}
	for _, end := range []*sim.Node{from, to} {
		if m.idle[from] != m.idle[to] {
			m.outside[end] += float64(size) * share / 1e6
		}
		if m.bytes[end] == nil {
			m.bytes[end] = map[string]float64{}
		}
		m.bytes[end][purpose] += float64(size) * share / 1e6
	}
}

func (m *meter) total(n *sim.Node) (sum float64) {
	for _, part := range m.bytes[n] {
		sum += part
	}
	return sum
}

func (m *meter) report(b *testing.B, role string, n *sim.Node) {
	b.ReportMetric(m.total(n), role+"-MB/day")
	b.ReportMetric(m.outside[n], role+"-outside-MB/day")
	var parts []string
	for _, purpose := range slices.Sorted(maps.Keys(m.bytes[n])) {
		parts = append(parts, fmt.Sprintf("%s %.2f", purpose, m.bytes[n][purpose]))
	}
	b.Logf("%s: %s", role, strings.Join(parts, ", "))
}

type site struct {
	*sim.World
	network  *trusttest.Network
	replicas []*sim.Node
	signers  map[*sim.Node]bool
	issuers  []*signer.Signer
	issuer   *signer.Signer // the last
	tokens   []*trust.Token // one of each issuer, for any number of machines
	idle     map[*sim.Node]bool
	active   []*machine // of the other depot
	joined   int
}

type machine struct {
	*sim.Node
	agent  *agent.Agent
	tunnel *emptyTunnel
}

func emptySite(seed uint64) *site {
	return &site{World: sim.NewWorld(seed), network: trusttest.New(1, 12), signers: map[*sim.Node]bool{}, idle: map[*sim.Node]bool{}}
}

func newSite() *site {
	s := emptySite(1)
	s.Network.Delay = 10 * time.Millisecond
	idle, active := s.network.Enrol(0, "idle", depotSize), s.network.Enrol(0, "active", others)
	s.startServers()
	for _, member := range idle {
		s.idle[s.startMember(member).Node] = true
	}
	for _, member := range active {
		s.active = append(s.active, s.startMember(member))
	}
	return s
}

// recordTokens puts the tokens in the log before the servers start, so that joins alone are measured.
func (s *site) recordTokens() {
	for id := range s.network.Signers {
		s.tokens = append(s.tokens, s.network.Token(trust.Grant{Issuer: trust.SignerID(id), Uses: 1 << 20, Expires: 1 << 40}))
	}
}

func (s *site) startServers() {
	n, db := s.network, kvtest.NewMemory()
	log := trusttest.Must(ledger.Open(db, n.Genesis, n.Verifier))
	next, applied, err := log.State().Replay(n.Verifier, n.Blocks)
	trusttest.Must(log, errors.Join(err, log.Append(next, applied)))
	for _, c := range n.State.Authority().Coordinators {
		s.replicas = append(s.replicas, s.Add(c.Address, netip.MustParseAddrPort(c.Address), c.Key, func(env node.Env) error {
			_, err := replica.Start(env, replica.Config{Key: c.Key, DB: db.Clone(), Genesis: n.Genesis})
			return err
		}))
	}
	for i, keys := range n.Signers {
		s.signers[s.Add(fmt.Sprint("signer-", i), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) (err error) {
			s.issuer, err = signer.Start(env, signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: db.Clone(), Genesis: n.Genesis})
			s.issuers = append(s.issuers, s.issuer)
			return err
		})] = true
	}
}

func (s *site) startMember(member *trusttest.Machine) *machine {
	d := disktest.NewMemory()
	trusttest.Must(d, errors.Join(agent.ProvisionHead(d, s.network.State), agent.Provision(d, agent.Machine{
		Identity: member.Identity, NodeSecret: member.NodeSecret, Credential: s.network.Credential(member), Genesis: s.network.Genesis,
	})))
	return s.start(member.Application.Name, member.Application.Address, d)
}

func (s *site) start(name string, address netip.AddrPort, d *disktest.Memory) *machine {
	m := new(machine)
	m.Node = s.Add(name, address, trusttest.Must(agent.Identity(d, s.network.Entropy)).Public(), func(env node.Env) (err error) {
		m.tunnel = new(emptyTunnel)
		m.agent, err = agent.Start(env, agent.Config{Disk: d, Tunnel: m.tunnel, Address: address})
		return err
	})
	return m
}

// schedule does something at random times of the span, and returns how often.
func (s *site) schedule(perDay int, do func()) int {
	count := int(float64(perDay) * float64(*span) / float64(day))
	for range count {
		s.After(time.Duration(s.Rand().Int64N(int64(*span))), do)
	}
	return count
}

// join issues a token for each machine, since every machine receives its record too.
func (s *site) join() {
	s.issuer.Book().IssueTokens([]admit.TokenSpec{{Uses: 1, Lifetime: day}}, func(tokens []*trust.Token, _ ledger.Receipt, err error) {
		s.After(0, func() { s.joinWith(trusttest.Must(tokens, err)[0]) })
	})
}

func (s *site) joinWith(token *trust.Token) {
	s.joined++
	d, name := disktest.NewMemory(), fmt.Sprint("joiner-", s.joined)
	trusttest.Must(d, agent.Enrol(d, agent.Enrolment{Token: token, Name: name, Depot: "active"}))
	m := s.start(name, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, byte(s.joined >> 8), byte(s.joined)}), 7411), d)
	m.agent.Joined(func(agent.Admission, error) { s.active = append(s.active, m) })
}

func (s *site) leave() {
	m := s.active[0]
	s.active = s.active[1:]
	m.agent.Leave(func(error) { s.After(time.Second, m.Crash) })
}

func (s *site) rotate() {
	s.active[s.Rand().IntN(len(s.active))].agent.Rotate(func(agent.Rotation, error) {})
}

// An emptyTunnel carries no packet. A test may raise its events.
type emptyTunnel struct{ tunnel.Events }

func (*emptyTunnel) Port() uint16                           { return 7412 }
func (t *emptyTunnel) SetEvents(events tunnel.Events)       { t.Events = events }
func (*emptyTunnel) SetIdentity([32]byte, netip.Addr) error { return nil }
func (*emptyTunnel) ChangeTerms([]tunnel.Peer)              {}
func (*emptyTunnel) AddPeer(tunnel.Peer) error              { return nil }
func (*emptyTunnel) RemovePeer(netip.Addr)                  {}
