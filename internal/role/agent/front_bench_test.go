package agent_test

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/role/agent"
)

// A realMachine is an agent with sockets, WireGuard and files.
type realMachine struct {
	*agent.Agent
	host   *host.Host
	tunnel *tunnel.Tunnel
}

// startReal starts a machine from its keys, and from a head unless that is nil.
func startReal(b *testing.B, net *trusttest.Network, keys *trusttest.Machine, head *trust.State, network sockets.Network) (m realMachine, began time.Time) {
	d, address := trusttest.Must(disk.MakeDir(b.TempDir())), keys.Application.Address
	if head != nil {
		must(agent.ProvisionHead(d, head))
	}
	must(agent.Provision(d, agent.Machine{Identity: keys.Identity, NodeSecret: keys.NodeSecret, Credential: net.Credential(keys), Genesis: net.Genesis}))
	began = time.Now()
	m.tunnel = trusttest.Must(tunnel.New(tunnel.Config{
		Device: tunnel.NewPort(func(netip.Addr, []byte) {}), Listen: netip.AddrPortFrom(address.Addr(), 0), Network: network,
	}))
	m.host = trusttest.Must(host.New(host.Config{Key: keys.Identity, Listen: address.String(), Network: network}))
	must(m.host.Do(func() {
		m.Agent = trusttest.Must(agent.Start(m.host, agent.Config{Disk: d, Tunnel: m.tunnel, Address: address}))
	}))
	return m, began
}

func (m realMachine) stop() {
	must(m.tunnel.Close())
	m.host.Stop()
}

// BenchmarkFirstExchange times one machine that has only its keys, alone behind 10 Mbit/s and 100 ms, from its
// start until a ping through WireGuard is answered, and until it has the whole roster. Making 400,000 machines takes a minute or two.
func BenchmarkFirstExchange(b *testing.B) {
	net := trusttest.New(1, 12, func(a *trust.Authority) { a.Coordinators = a.Coordinators[:1] })
	net.Verifier = nil
	own, other := net.Enrol(0, "remote", 1)[0], net.Enrol(0, "elsewhere", 1)[0]
	site := netem.NewSite(netem.Config{
		Depots: 1, Network: &scenario.Network{RTT: []float64{100, 100}, DepotMbit: 10},
		DepotOf: func(netip.AddrPort) int { return -1 },
	})
	for _, machines := range []int{4000, 40_000, 400_000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			net.Enrol(1, "elsewhere", machines-int(net.State.Summary.Machines)-1)
			peerKeys := net.Enrol(1, "near the replicas", 1)[0]
			net.Commit(net.Rotate(other))
			replica := trusttest.Must(host.New(host.Config{Key: net.Replicas[0], Listen: net.State.Authority().Coordinators[0].Address}))
			defer replica.Stop()
			must(replica.Do(func() { must((&coordinator{net: net, served: net.State}).boot(replica)) }))
			peer, _ := startReal(b, net, peerKeys, net.State, sockets.OS{})
			defer peer.stop()
			var exchange, whole time.Duration
			for b.Loop() {
				m, began := startReal(b, net, own, nil, site.Network(0))
				ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
				trusttest.Must(m.tunnel.Ping(ctx, net.Credential(peerKeys).MeshAddress()))
				exchange += time.Since(began)
				for height := uint64(0); height == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					must(m.host.Do(func() { height = m.State().Height() }))
				}
				whole += time.Since(began)
				must(ctx.Err())
				cancel()
				m.stop()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(exchange.Seconds()/float64(b.N), "s/exchange")
			b.ReportMetric(whole.Seconds()/float64(b.N), "s/roster")
		})
	}
}
