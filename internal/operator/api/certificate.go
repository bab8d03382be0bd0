package api

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"time"

	"meshlock/internal/core/trust"
)

// SelfSigned returns a signer's own certificate for a host name or IP address. It follows from the sealing key and the
// host alone, byte for byte. So callers can pin it, no file holds it, and it is the same after a restore.
// Its key is on P-256, because many TLS clients take no Ed25519 certificate. It cannot sign other certificates.
func SelfSigned(sealing trust.PrivateKey, host string) (tls.Certificate, error) {
	seed := sealing.Seed()
	secret, err := hkdf.Key(sha256.New, seed[:], nil, "meshlock/1 api certificate", 32)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)
	if err != nil {
		return tls.Certificate{}, err
	}
	serial := sha256.Sum256([]byte(host))
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(serial[:16]),
		Subject:      pkix.Name{CommonName: fmt.Sprintf("meshlock signer %.16s", sealing.Public())},
		NotBefore:    time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},

		BasicConstraintsValid: true,
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	// With no source of randomness, ECDSA signs deterministically.
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
