package api

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"meshlock/internal/operator/control"
)

func TestAStalledBodyIsNotCalledInvalid(t *testing.T) {
	for _, arrived := range []string{"", `{"mach`, `{}`} {
		stalled := io.MultiReader(strings.NewReader(arrived), iotest.ErrReader(&net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}))
		c := call{w: httptest.NewRecorder(), r: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", stalled)}
		if err := control.AsError(c.readBody(&struct{}{})); err.Code != control.Unavailable || err.Effect != control.EffectNone {
			t.Errorf("a stall after %q gives %s: %v", arrived, err.Code, err)
		}
	}
}
