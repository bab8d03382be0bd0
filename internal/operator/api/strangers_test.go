package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
)

func TestAFloodFromManyAddressesLeavesRoomForANewCaller(t *testing.T) {
	for sources, pause := range map[int]time.Duration{20: 200 * time.Millisecond, 500: time.Second} {
		d, now, caller := newDoor(nil), time.Now(), netip.MustParseAddr("192.0.0.0")
		for round := range 300 {
			now, caller = now.Add(pause), caller.Next()
			for i, from := 0, netip.MustParseAddr("10.0.0.0"); i < sources; i, from = i+1, from.Next() {
				knock(d, from.String(), now, 1, false)
			}
			if round > 20 && knock(d, caller.String(), now, 1, true) == 0 {
				t.Fatalf("%d addresses keep a new caller out in round %d", sources, round)
			}
		}
	}
}

func TestEveryPathNeedsAPermit(t *testing.T) {
	log, key := slog.New(slog.DiscardHandler), trust.NewKey([32]byte{1})
	signer := control.NewServer("signer", log)
	control.Handle(signer, control.AuthenticateRoute, func(context.Context, trust.PublicKey) (control.Permit, error) { return control.Permit{}, nil })
	certificate, listener := trusttest.Must(SelfSigned(key, "127.0.0.1")), trusttest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer Serve(listener, func() *tls.Certificate { return &certificate }, signer.Local(), log)()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	transport.TLSClientConfig.RootCAs.AddCert(trusttest.Must(x509.ParseCertificate(certificate.Certificate[0])))
	// The permit has no scope, so 403 shows that a request has found its operation.
	for path, withPermit := range map[string]int{"//v1/machines": 404, "/v1/x/../machines": 404, "/v1/machines/": 404, "/v1/machines/a%2F%2Fb": 403, "/v1/machines/%2E%2E": 403} {
		for bearer, want := range map[string]int{"": 401, permit.Bearer(key): withPermit} {
			request := trusttest.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+listener.Addr().String()+path, nil))
			request.Header.Set("Authorization", "Bearer "+bearer)
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != want {
				t.Errorf("%s gives %d, want %d", path, response.StatusCode, want)
			}
		}
	}
}
