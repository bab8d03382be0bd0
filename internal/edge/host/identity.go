package host

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"sync"
	"time"

	"meshlock/internal/core/trust"
)

// The protocol is negotiated by ALPN, so a link is never mistaken for other TLS.
const protocol = "meshlock/2"

var (
	protocols = []string{protocol}
	curves    = []tls.CurveID{tls.X25519}
)

// An identity presents a node's key to TLS. The certificate is only a wrapper
// for the key: nobody reads its names, dates or signature.
type identity struct {
	key trust.PrivateKey

	once        sync.Once
	certificate []tls.Certificate
	err         error
}

// Public implements crypto.Signer.
func (id *identity) Public() crypto.PublicKey {
	public := id.key.Public()
	return ed25519.PublicKey(public[:])
}

// Sign implements crypto.Signer. What TLS and X.509 sign starts with a space
// or a DER tag, so it cannot be taken for a trust.Statement.
func (id *identity) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature := id.key.Sign(message)
	return signature[:], nil
}

func (id *identity) makeCertificate() {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	var der []byte
	der, id.err = x509.CreateCertificate(rand.Reader, template, template, id.Public(), id)
	id.certificate = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: id}}
}

// tlsConfig serves either end of a link. Unless want is zero, the other end
// must prove that key.
func (id *identity) tlsConfig(want trust.PublicKey) (*tls.Config, error) {
	id.once.Do(id.makeCertificate)
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            curves,
		NextProtos:                  protocols,
		Certificates:                id.certificate,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// This skips only chains, names and dates. TLS still checks that the
		// other end holds the key that VerifyConnection sees.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			got, err := peerKey(state)
			if err == nil && want != (trust.PublicKey{}) && got != want {
				return fmt.Errorf("%w: want %s, got %s", ErrWrongKey, want, got)
			}
			return err
		},
	}, id.err
}

func peerKey(state tls.ConnectionState) (trust.PublicKey, error) {
	const maxCertificate = 1024 // a link keeps it for life
	if state.NegotiatedProtocol != protocol {
		return trust.PublicKey{}, errors.New("the other end does not speak " + protocol)
	}
	if len(state.PeerCertificates) != 1 || len(state.PeerCertificates[0].Raw) > maxCertificate {
		return trust.PublicKey{}, errors.New("the other end must show one small certificate")
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	// Anyone can sign for the zero key, which callers use to mean "nobody".
	if !ok || trust.PublicKey(key) == (trust.PublicKey{}) {
		return trust.PublicKey{}, errors.New("the other end has no Ed25519 key")
	}
	return trust.PublicKey(key), nil
}
