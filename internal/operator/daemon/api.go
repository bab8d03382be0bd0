package daemon

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"syscall"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/operator/api"
	"meshlock/internal/operator/control"
)

// openAPI listens if the signer's settings say where, and has the supervisor serve the API once it has its routes.
// It returns what callers must be told, which is nil without an API.
func openAPI(s *supervisor[signerRole], sealing trust.PrivateKey) (_ *control.API, release func(), _ error) {
	if s.Config.API == "" {
		return nil, func() {}, nil
	}
	certificate, pinned, err := apiCertificate(s.Config, sealing)
	if err != nil {
		return nil, nil, control.Errorf(control.Invalid, "the API's certificate: %v", err)
	}
	listener, err := listenForAPI(s.Config)
	if err != nil {
		return nil, nil, fmt.Errorf("the API: %w", err)
	}
	served, reportRole := new(servedCertificate), s.report
	served.Store(&certificate)
	following, stopFollowing := context.WithCancel(context.Background())
	if file := s.Config.APICertificate; file != "" {
		go served.follow(following, file, s.Log)
		s.report = func(role signerRole, status *control.Status) {
			reportRole(role, status)
			served.report(status)
		}
	}
	s.beside = func(local *control.Client) (stop func()) {
		s.Log.Info("serving the API", "address", listener.Addr().String())
		return api.Serve(listener, served.Load, local, s.Log)
	}
	return &control.API{URL: "https://" + s.Config.API + "/v1", Certificate: pinned}, func() { stopFollowing(); listener.Close() }, nil
}

// listenForAPI takes an address that the host lacks for one that is published to it, and listens on that port of every interface.
func listenForAPI(config home.Config) (net.Listener, error) {
	if config.APIListen != "" {
		return sockets.OS{}.Listen(config.APIListen)
	}
	listener, err := sockets.OS{}.Listen(permitListener(config.API, net.LookupIP))
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		_, port, _ := net.SplitHostPort(config.API) // Listen has read it
		return sockets.OS{}.Listen(":" + port)
	}
	return listener, err
}

// apiCertificate also returns the text that callers pin, unless the operator has supplied the certificate.
func apiCertificate(config home.Config, sealing trust.PrivateKey) (_ tls.Certificate, pinned string, _ error) {
	if file := config.APICertificate; file != "" {
		certificate, err := tls.LoadX509KeyPair(file, file)
		return certificate, "", err
	}
	host, _, err := net.SplitHostPort(config.API)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return tls.Certificate{}, "", fmt.Errorf("%q does not say at which host and port callers reach this signer; give those, or --api-certificate", config.API)
	}
	certificate, err := api.SelfSigned(sealing, host)
	if err != nil {
		return certificate, "", err
	}
	return certificate, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})), nil
}
