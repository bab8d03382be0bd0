package host

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
)

// TLS would gather a quarter of a megabyte for each link before it looks at a certificate.
func TestAHandshakeCannotMakeANodeHoldMuch(t *testing.T) {
	server := newServer(t, Limits{})
	config, err := (&identity{key: trust.GenerateKey(rand.Reader)}).tlsConfig(server.key())
	if err != nil {
		t.Fatal(err)
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &tls.Certificate{Certificate: [][]byte{make([]byte, 250<<10)}, PrivateKey: config.Certificates[0].PrivateKey}, nil
	}
	_, _ = io.Copy(io.Discard, tls.Client(plainClient(t, server, "127.0.0.1"), config)) // it ends in a refusal of some kind
	if read := server.Stats().ReceivedBytes; read < 1<<10 || read > 16<<10 {
		t.Errorf("the node read %d bytes", read)
	}
}

// A farNetwork reports how long each dial may take, and each deadline that a stream is then given.
type farNetwork struct {
	sockets.OS
	allowed chan time.Duration
}

type farConn struct {
	net.Conn
	allowed chan time.Duration
}

func (n farNetwork) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	deadline, _ := ctx.Deadline()
	n.allowed <- time.Until(deadline)
	conn, err := n.OS.Dial(ctx, source, address)
	return farConn{conn, n.allowed}, err
}

func (c farConn) SetDeadline(deadline time.Time) error {
	if !deadline.IsZero() {
		c.allowed <- time.Until(deadline)
	}
	return c.Conn.SetDeadline(deadline)
}

func TestOnlyAPatientDialMayBeSilentForTwiceAsLong(t *testing.T) {
	server := newServer(t, Limits{})
	for patient, want := range map[bool]time.Duration{false: time.Hour, true: 2 * time.Hour} {
		allowed := make(chan time.Duration, 100)
		client := newNode(t, Config{Network: farNetwork{allowed: allowed}, Limits: Limits{Handshake: time.Hour}})
		inside, after := func() {}, func() { client.Dial(server.Address().String(), server.key(), client) }
		if patient {
			inside, after = after, inside
		}
		client.do(func() { client.Patiently(inside); after() })
		for _, step := range []string{"TCP", "TLS"} {
			if got := edgetest.Next(t, allowed).Round(time.Hour); got != want {
				t.Errorf("patient: %v: %s has %v", patient, step, got)
			}
		}
	}
}

func TestACallerMayBeSilentForTwiceAsLongOnlyAfterItsGreeting(t *testing.T) {
	server, allowed := newServer(t, Limits{Handshake: time.Hour}), make(chan time.Duration, 100)
	config, err := (&identity{key: trust.GenerateKey(rand.Reader)}).tlsConfig(server.key())
	if err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	defer far.Close()
	server.admit(farConn{near, allowed})
	before, after := edgetest.Next(t, allowed), time.Duration(0)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		for len(allowed) > 0 {
			after = <-allowed
		}
		return &config.Certificates[0], nil
	}
	if err := tls.Client(far, config).Handshake(); err != nil {
		t.Fatal(err)
	}
	if before.Round(time.Hour) != time.Hour || after.Round(time.Hour) != 2*time.Hour {
		t.Errorf("it has %v for its greeting, and %v after that", before, after)
	}
}
