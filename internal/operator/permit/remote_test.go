package permit

import (
	"context"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func TestADeskPrefersASignerThatHasAQuorum(t *testing.T) {
	for _, test := range []struct {
		quorums []bool
		want    uint64
	}{{[]bool{true, true}, 0}, {[]bool{false, false, true}, 2}, {[]bool{false, false}, 0}} {
		file := "Authorization: Bearer " + Bearer(trust.NewKey([32]byte{1})) + "\n"
		for i, hasQuorum := range test.quorums {
			signer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !hasQuorum && strings.HasSuffix(r.URL.Path, control.ConfirmRoute.Path) {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
				fmt.Fprintf(w, `{"height": %d}`, i)
			}))
			t.Cleanup(signer.Close)
			file += APILines(signer.URL, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signer.Certificate().Raw})))
		}
		remote, err := ParseRemote([]byte(file))
		if err != nil {
			t.Fatal(err)
		}
		desk, err := control.DialRemote(remote, func() (context.Context, context.CancelFunc) { return context.WithTimeout(t.Context(), time.Minute) })
		if err != nil {
			t.Fatal(err)
		}
		if status, err := desk.Status(t.Context()); err != nil || status.Height != test.want {
			t.Errorf("with quorums %v it uses signer %d: %v", test.quorums, status.Height, err)
		}
	}
}

func TestOnlyAURLWithACertificateIsPinned(t *testing.T) {
	pinned := pinnedURLs([]byte(APILines("https://a", "-----BEGIN CERTIFICATE-----\n") + APILines("https://b", "")))
	if !pinned["https://a"] || pinned["https://b"] {
		t.Errorf("pinned are %v", pinned)
	}
}
