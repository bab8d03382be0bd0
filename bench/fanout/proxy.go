package main

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"meshlock/internal/edge/sockets"
)

const (
	// pingAfter is the shortest silence after which gRPC lets a client ping.
	pingAfter, pingTimeout = 10 * time.Second, time.Second
	// A machine with two watches is in no hurry to replace one. On a shared host, a whole fleet's handshakes would delay its other watch.
	twinPingAfter = time.Minute
	// A fixed window spares each message the ping with which gRPC would measure the line. Small buffers spare the host's caches.
	window, buffer = 1 << 20, 4 << 10
)

// dialOptions send a client's connections through an emulated network, and have it ping after some silence.
func dialOptions(network sockets.Network, source netip.Addr, silence time.Duration) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return network.Dial(ctx, source, address) }),
		grpc.WithReadBufferSize(buffer), grpc.WithWriteBufferSize(buffer), grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: silence, Timeout: pingTimeout}),
		grpc.WithAuthority(serverName),
	}
}

// dial returns a bare gRPC connection, which costs the shared host less than a whole etcd client would.
func dial(network sockets.Network, source netip.Addr, to netip.AddrPort, config *tls.Config, silence time.Duration) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+to.String(), append(dialOptions(network, source, silence), grpc.WithTransportCredentials(credentials.NewTLS(config)))...)
}

// startProxy runs the watch service of "etcd grpc-proxy", which merges a depot's watches into one across its uplink.
// It runs inside a worker, as meshlock's parents do, so that its sockets are those of the emulated depot.
func startProxy(ctx context.Context, network sockets.Network, address netip.AddrPort, members []MemberPlace, config *tls.Config) error {
	var endpoints []string
	for _, member := range members {
		endpoints = append(endpoints, member.Clients.String())
	}
	client, err := clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: endpoints, TLS: config, DialOptions: dialOptions(network, address.Addr(), pingAfter), Logger: zap.NewNop(),
	})
	if err != nil {
		return err
	}
	listener, err := network.Listen(address.String())
	if err != nil {
		return err
	}
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(config)), grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingAfter / 2}),
		grpc.ReadBufferSize(buffer), grpc.WriteBufferSize(buffer), grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window))
	watches, _ := grpcproxy.NewWatchProxy(ctx, zap.NewNop(), client)
	etcdserverpb.RegisterWatchServer(server, watches)
	go func() { _ = server.Serve(listener) }() // a failure shows as missing samples
	return nil
}
