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
	const well, unaware, aware, hearsTooFew = 0, 1, 2, 3 // all but the first have no quorum
	statuses := []string{`"ready": true`, `"ready": true`, `"ready": true, "unsealable": "no replica"`,
		`"ready": true, "unsealable": "too few votes", "authority": {"quorum": 2}, "signer": {"trusted": true, "replicas_connected": 1, "votes": 1}`}
	for _, test := range []struct {
		signers []int
		want    uint64
	}{{[]int{well, well}, 0}, {[]int{unaware, aware, well}, 2}, {[]int{unaware, unaware}, 0}, {[]int{aware, aware}, 0}, {[]int{hearsTooFew, well}, 0}} {
		file := "Authorization: Bearer " + Bearer(trust.NewKey([32]byte{1})) + "\n"
		for i, kind := range test.signers {
			signer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if kind != well && strings.HasSuffix(r.URL.Path, control.ConfirmRoute.Path) {
					if kind != unaware {
						t.Errorf("with %v it waits for a signer that has said that it has no quorum", test.signers)
					}
					w.WriteHeader(http.StatusServiceUnavailable)
				}
				fmt.Fprintf(w, `{"height": %d, %s}`, i, statuses[kind])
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
			t.Errorf("with %v it uses signer %d: %v", test.signers, status.Height, err)
		}
	}
}

func TestOnlyAURLWithACertificateIsPinned(t *testing.T) {
	pinned := pinnedURLs([]byte(APILines("https://a", "-----BEGIN CERTIFICATE-----\n") + APILines("https://b", "")))
	if !pinned["https://a"] || pinned["https://b"] {
		t.Errorf("pinned are %v", pinned)
	}
}
