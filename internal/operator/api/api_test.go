package api

import (
	"bytes"
	"crypto/x509"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

type specifiedParameter struct {
	Name, In string
	Ref      string `yaml:"$ref"`
}

// The end-to-end tests hold the answers to the specification's schemas.
func TestTheSpecificationHasExactlyTheOperationsWithTheirScopesAndParameters(t *testing.T) {
	var document struct {
		Paths map[string]map[string]struct {
			Security   []map[string][]string
			Parameters []specifiedParameter
		}
		Components struct{ Parameters map[string]specifiedParameter }
	}
	if err := yaml.Unmarshal(Specification, &document); err != nil {
		t.Fatal(err)
	}
	specified := map[string]operation{}
	for path, methods := range document.Paths {
		for method, described := range methods {
			var op operation
			for _, alternative := range described.Security {
				op.scopes = append(op.scopes, alternative["permit"]...)
			}
			for _, p := range described.Parameters {
				if p.Ref != "" {
					p = document.Components.Parameters[strings.TrimPrefix(p.Ref, "#/components/parameters/")]
				}
				if p.In == "query" {
					op.parameters = append(op.parameters, p.Name)
				}
			}
			specified[strings.ToUpper(method)+" "+path] = op
		}
	}
	for _, op := range operations {
		if want, found := specified[op.pattern]; !found || !slices.Equal(want.scopes, op.scopes) || !slices.Equal(want.parameters, op.parameters) {
			t.Errorf("%s is specified as %+v", op.pattern, want)
		}
	}
	if len(specified) != len(operations) {
		t.Errorf("%d operations are specified, and %d are served", len(specified), len(operations))
	}
}

func TestASignersCertificateIsTheSameAtEveryStartAndOnlyForItsHost(t *testing.T) {
	of := func(seed byte) []byte {
		return trusttest.Must(SelfSigned(trust.NewKey([32]byte{seed}), "signer1.example.com")).Certificate[0]
	}
	if first, again := of(1), of(1); !bytes.Equal(first, again) {
		t.Error("a restart changes the certificate")
	}
	own, other := trusttest.Must(x509.ParseCertificate(of(1))), trusttest.Must(x509.ParseCertificate(of(2)))
	if own.IsCA || own.VerifyHostname("signer1.example.com") != nil || own.VerifyHostname("bank.example.com") == nil || bytes.Equal(own.RawSubjectPublicKeyInfo, other.RawSubjectPublicKeyInfo) {
		t.Errorf("the certificate is %+v", own)
	}
}

// knock counts the connections that a door lets in, of so many from one address at one moment. Each is closed again.
func knock(d *door, from string, now time.Time, times int, withPermit bool) (admitted int) {
	for range times {
		if v, _ := d.admit(netip.MustParseAddr(from), now); v != nil {
			admitted++
			if withPermit {
				v.welcome()
			}
			v.leave()
		}
	}
	return admitted
}

func TestStrangersAreBoundedAndLockNoKnownCallerOut(t *testing.T) {
	d, now := newDoor(nil), time.Now()
	if got := knock(d, "192.0.2.1", now, 5000, true); got != 5000 {
		t.Errorf("a permit's holder got %d connections", got)
	}
	if got := knock(d, "2001:db8::1", now, 5000, false) + knock(d, "2001:db8::2", now, 5000, false); got != int(perSource.burst) {
		t.Errorf("one network of strangers got %d connections", got)
	}
	const seconds = 200
	admitted, next := 0, netip.MustParseAddr("10.0.0.0")
	for range seconds {
		now = now.Add(time.Second)
		for range 500 {
			next = next.Next()
			admitted += knock(d, next.String(), now, 1, false)
		}
	}
	if most := int(allStrangers.burst + seconds*allStrangers.perSecond); admitted > most || admitted < most/2 || len(d.sources) > maxSources {
		t.Errorf("a flood got %d connections, and left %d sources", admitted, len(d.sources))
	}
	if got := knock(d, "192.0.2.1", now, 100, true); got != 100 {
		t.Errorf("during the flood a known holder got %d connections", got)
	}
}

func TestAFloodFromAKnownAddressKeepsNoCallerThereOut(t *testing.T) {
	const shared = "192.0.2.1"
	d, now := newDoor(nil), time.Now()
	knock(d, shared, now, 1, true)
	knock(d, shared, now, 5000, false)
	for range 5000 { // these stay open
		if _, displaced := d.admit(netip.MustParseAddr(shared), now); displaced != nil {
			displaced.leave()
		}
	}
	if d.open != maxUnproved {
		t.Errorf("the flood holds %d connections", d.open)
	}
	if got := knock(d, shared, now, 100, true); got != 100 {
		t.Errorf("a permit's holder at that address got %d connections", got)
	}
}
