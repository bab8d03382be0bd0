package metrics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
