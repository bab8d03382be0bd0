package host

import (
	"crypto/rand"
	"crypto/tls"
	"io"
	"testing"

	"meshlock/internal/core/trust"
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
