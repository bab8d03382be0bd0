package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"go.etcd.io/etcd/server/v3/embed"

	"meshlock/internal/lab/scenario"
)

func (o options) memberDir(i int) string { return filepath.Join(o.dir, "member-"+strconv.Itoa(i)) }

func (o options) certificatePath(i int) string {
	return filepath.Join(o.memberDir(i), "fixtures", "client", "cert.pem")
}

func (o options) address(i, port int) string {
	return fmt.Sprintf("%s:%d", strings.Split(o.members, ",")[i], port)
}

func (o options) clientAddress(i int) string { return o.address(i, o.port) }

func (o options) peerURL(i int) url.URL {
	return url.URL{Scheme: "https", Host: o.address(i, o.port+1)}
}

// runMember is etcd's own server, with TLS on every link and its fsyncs on.
func runMember(o options) error {
	index, err := strconv.Atoi(o.member)
	if err != nil {
		return err
	}
	var cluster []string
	for i := range scenario.Replicas {
		cluster = append(cluster, fmt.Sprintf("%d=%s", i, new(o.peerURL(i))))
	}
	config := embed.NewConfig()
	config.Name, config.Dir, config.InitialCluster, config.LogLevel = o.member, o.memberDir(index), strings.Join(cluster, ","), "error"
	config.ClientAutoTLS, config.PeerAutoTLS, config.SelfSignedCertValidity = true, true, 1
	config.ListenPeerUrls, config.AdvertisePeerUrls = []url.URL{o.peerURL(index)}, []url.URL{o.peerURL(index)}
	clients := []url.URL{{Scheme: "https", Host: o.clientAddress(index)}}
	config.ListenClientUrls, config.AdvertiseClientUrls = clients, clients
	// With HTTP on a port of its own, gRPC runs on its own server, which etcd
	// advises for production because watches are much cheaper there.
	config.ListenClientHttpUrls = []url.URL{{Scheme: "https", Host: o.address(index, 0)}}
	server, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	<-server.Server.ReadyNotify()
	fmt.Println("ready")
	return <-server.Err()
}

// clientTLS trusts the certificates that the members made for themselves.
func (o options) clientTLS() (*tls.Config, error) {
	roots := x509.NewCertPool()
	for i := range scenario.Replicas {
		certificate, err := os.ReadFile(o.certificatePath(i))
		if err != nil || !roots.AppendCertsFromPEM(certificate) {
			return nil, errors.Join(fmt.Errorf("member %d has no certificate", i), err)
		}
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}
