package metrics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meshlock/internal/operator/control"
)

func TestAScrapeKeepsNoCompressor(t *testing.T) {
	server := NewServer(func(context.Context) (control.Status, error) { return control.Status{}, nil })
	request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil), httptest.NewRecorder()
	request.Header.Set("Accept-Encoding", "gzip, zstd")
	server.Handler.ServeHTTP(reply, request)
	if encoding := reply.Header().Get("Content-Encoding"); encoding != "" || !strings.Contains(reply.Body.String(), "go_goroutines") {
		t.Errorf("the reply is %q, encoded as %q", reply.Body.String()[:min(reply.Body.Len(), 40)], encoding)
	}
}

func TestAlarmsAreServedWithoutAHead(t *testing.T) {
	server := NewServer(func(context.Context) (control.Status, error) {
		return control.Status{Role: "agent", Alarms: []string{"disk: no space left on device"}}, nil
	})
	reply := httptest.NewRecorder()
	server.Handler.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	if !strings.Contains(reply.Body.String(), `meshlock_disk_alarm{role="agent"} 1`) {
		t.Error("the alarm is missing")
	}
}

func scrape(t *testing.T, status control.Status) string {
	server, reply := NewServer(func(context.Context) (control.Status, error) { return status, nil }), httptest.NewRecorder()
	server.Handler.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	return reply.Body.String()
}

func TestOnlyAMachineThatBelongsHoldsAlertsUp(t *testing.T) {
	for standing, want := range map[string]bool{"member": true, control.StandingDeparted: false} {
		text := scrape(t, control.Status{Role: "agent", Authority: &control.Authority{}, Stale: true, LockOff: true,
			Alarms: []string{"clone: x", "forward: y"}, Agent: &control.AgentStatus{Standing: standing, KeyMade: time.Unix(1, 0)}})
		for _, name := range []string{"stale", "lock_off", "node_key_created_timestamp_seconds", "clone_alarm", "forward_alarm"} {
			if strings.Contains(text, "meshlock_"+name+`{role="agent"} 1`) != want {
				t.Errorf("%s of a machine that stands as %s: raised is not %v", name, standing, want)
			}
		}
	}
}
