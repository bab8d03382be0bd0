package main

import (
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"meshlock/internal/lab/remote"
)

const (
	// memberGCPercent spends memory to save a member time.
	memberGCPercent = 400
	// Without a WAN the members' timeouts are half of etcd's defaults, so that they replace a frozen leader sooner.
	lanHeartbeatMS, lanElectionMS = 50, 500
)

const startMember = remote.Order[*Plan, remote.None]("Member.Start")

// A Member is a process with etcd's own server, TLS on every link, and its fsyncs on.
type Member struct{ number int }

// Start returns once the cluster has a leader.
func (m *Member) Start(plan *Plan, _ *remote.None) error {
	debug.SetGCPercent(memberGCPercent)
	urls := func(address netip.AddrPort) []url.URL { return []url.URL{{Scheme: "https", Host: address.String()}} }
	var cluster []string
	for i, member := range plan.Members {
		cluster = append(cluster, fmt.Sprintf("%d=https://%s", i, member.Peers))
	}
	own, config := plan.Members[m.number], embed.NewConfig()
	config.Name, config.InitialCluster, config.LogLevel = strconv.Itoa(m.number), strings.Join(cluster, ","), "error"
	config.Dir = filepath.Join(plan.Dir, "member-"+config.Name)
	config.ClientTLSInfo = transport.TLSInfo{CertFile: plan.CertFile, KeyFile: plan.KeyFile}
	config.PeerAutoTLS, config.SelfSignedCertValidity = true, 1
	config.ListenPeerUrls, config.AdvertisePeerUrls = urls(plan.listenerOf(own.Peers)), urls(own.Peers)
	config.ListenClientUrls, config.AdvertiseClientUrls = urls(plan.listenerOf(own.Clients)), urls(own.Clients)
	// With HTTP on a port of its own, gRPC runs on its own server, which etcd
	// advises for production because watches are much cheaper there.
	config.ListenClientHttpUrls = urls(netip.AddrPortFrom(own.Clients.Addr(), 0))
	if !plan.serversAreApart() {
		config.TickMs, config.ElectionMs = lanHeartbeatMS, lanElectionMS
	}
	server, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	select {
	case <-server.Server.ReadyNotify():
		return nil
	case err := <-server.Err():
		return err
	}
}
