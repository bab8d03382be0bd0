package main

import (
	"context"
	"encoding/binary"
	"net/netip"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

// bodySize makes a datagram as large as a real denial. The body begins with the denial's number.
const bodySize = 86

var (
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
)

// The orders that a process takes.
const (
	start   = remote.Order[Part, remote.None]("Machines.Start")
	collect = remote.Order[remote.None, []Sample]("Machines.Collect")
)

// A Part tells a process which of the plan's shares it runs.
type Part struct {
	Plan  *Plan
	Share int
}

// A Sample is the moment at which one machine had verified a denial, and passed it on.
type Sample struct {
	Denial, Site int
	At           record.Time
}

// Machines is one process's part of the fleet.
type Machines struct {
	session *remote.Session
	mu      sync.Mutex
	samples []Sample
}

func serve(ctx context.Context, conductor string, address netip.Addr) error {
	session := remote.NewSession(ctx, remote.Hello{Role: remote.RoleWorker, Address: address}, "")
	return session.Serve(conductor, "Machines", &Machines{session: session})
}

func network(s *scenario.Scenario) netem.Config {
	return netem.Config{Seed: s.Seed, Depots: s.Fleet.Depots, Uncapped: s.Fleet.Sites() - s.Fleet.Depots, Network: s.Network}
}

// Start returns once the process's machines listen.
func (m *Machines) Start(part Part, _ *remote.None) error {
	plan, share := part.Plan, part.Plan.Shares[part.Share]
	siteAfter := map[netip.AddrPort]int{} // counted from one, so that a signer's address gives no site
	for machine := range plan.machines() {
		siteAfter[plan.address(machine)] = plan.siteOf(machine) + 1
	}
	config := network(&plan.Scenario)
	config.DepotOf = func(address netip.AddrPort) int { return siteAfter[address] - 1 }
	sites, routes := netem.NewSite(config), plan.routes()
	m.samples = make([]Sample, 0, (share.End-share.First)*len(revocations(&plan.Scenario)))
	for machine := share.First; machine < share.End; machine++ {
		site := plan.siteOf(machine)
		socket, err := sites.Network(site).ListenPacket(plan.address(machine))
		if err != nil {
			return err
		}
		context.AfterFunc(m.session.Context(), func() { _ = socket.Close() })
		table, err := ed25519.NewExpandedPublicKey(ed25519.PublicKey(key[ed25519.SeedSize:]))
		if err != nil {
			return err
		}
		go m.runMachine(site, socket, table, routes[machine])
	}
	return nil
}

func (m *Machines) runMachine(site int, socket sockets.PacketConn, table *ed25519.ExpandedPublicKey, next []netip.AddrPort) {
	seen, datagram := map[int]bool{}, make([]byte, bodySize+ed25519.SignatureSize)
	for {
		if _, _, err := socket.ReadFromUDPAddrPort(datagram); err != nil {
			return
		}
		denial := int(binary.LittleEndian.Uint32(datagram))
		if seen[denial] || !ed25519.VerifyExpandedWithOptions(table, datagram[:bodySize], datagram[bodySize:], zip215) {
			continue
		}
		seen[denial] = true
		sendAll(socket, datagram, next)
		sample := Sample{denial, site, m.session.Clock.Now()}
		m.mu.Lock()
		m.samples = append(m.samples, sample)
		m.mu.Unlock()
	}
}

func sendAll(socket sockets.PacketConn, datagram []byte, to []netip.AddrPort) {
	for _, address := range to {
		_, _ = socket.WriteToUDPAddrPort(datagram, address) // a failure shows as a missing sample
	}
}

// Collect returns the samples.
func (m *Machines) Collect(_ remote.None, samples *[]Sample) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	*samples = m.samples
	return nil
}
