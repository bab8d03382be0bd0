package main

import (
	"crypto/tls"
	"crypto/x509"
	"net/netip"
	"runtime"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"

	"meshlock/internal/lab/history"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

// serverName is the name in the one certificate that members and proxies share. No handshake is timed, but after a fault.
const serverName = "localhost"

// A Plan says where everything in one run of etcd lives. Machines are shared among workers as the lab shares them.
type Plan struct {
	System system
	// Scenario has no events. The conductor keeps those.
	Scenario               scenario.Scenario
	Dir, CertFile, KeyFile string
	Members                [scenario.Replicas]MemberPlace
	// Proxies is indexed by depot. They are hosts of their own, beside the depot's machines.
	Proxies [][2]netip.AddrPort
	Workers []layout.Worker
}

// A MemberPlace is where a member's clients, and the other members, dial it.
type MemberPlace struct{ Clients, Peers netip.AddrPort }

func newPlan(sys system, s *scenario.Scenario, lane *layout.Lane, dir string) (*Plan, error) {
	certificate, err := transport.SelfCert(zap.NewNop(), dir, []string{serverName + ":0"}, 1)
	if err != nil {
		return nil, err
	}
	host := remote.Hello{Role: remote.RoleAll, Cores: runtime.NumCPU(), Files: netem.MostFiles()}
	placed, err := layout.New([]remote.Hello{host}, lane, layout.Fleet{Depots: history.Depots(s.Fleet), Signers: s.Fleet.Signers})
	if err != nil {
		return nil, err
	}
	fresh := func() (address netip.AddrPort) {
		if err == nil {
			address, err = placed.Allocate(0)
		}
		return address
	}
	p := &Plan{System: sys, Scenario: *s, Dir: dir, CertFile: certificate.CertFile, KeyFile: certificate.KeyFile, Workers: placed.Workers}
	p.Scenario.Events = nil
	for i := range p.Members {
		p.Members[i] = MemberPlace{fresh(), fresh()}
	}
	for sys != etcdDirect && len(p.Proxies) < s.Fleet.Depots {
		p.Proxies = append(p.Proxies, [2]netip.AddrPort{fresh(), fresh()})
	}
	return p, err
}

func (p *Plan) serversAreApart() bool {
	return p.Scenario.Network != nil && p.Scenario.Network.ServersRTT != nil
}

// listenerOf returns where a member really listens. On a WAN, the lab's front stands on its address.
func (p *Plan) listenerOf(address netip.AddrPort) netip.AddrPort {
	if p.serversAreApart() {
		return layout.Second(address)
	}
	return address
}

// tls serves both ends of a connection.
func (p *Plan) tls() (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(p.CertFile, p.KeyFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(pair.Leaf)
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots, ServerName: serverName, MinVersion: tls.VersionTLS13}, nil
}
