package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func TestAPermitThatEndsDuringACallIsToldOnlyWhatItChanged(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	signer := control.NewServer("signer", log)
	control.Handle(signer, control.PermitCheckRoute, func(context.Context, trust.PublicKey) (control.Permit, error) {
		return control.Permit{}, control.Errorf(control.NotFound, "withdrawn")
	})
	missing := control.Errorf(control.NotFound, "no such machine")
	for _, c := range []struct {
		method  string
		failure error
		told    bool
	}{{http.MethodGet, nil, false}, {http.MethodGet, missing, false}, {http.MethodPost, missing, false}, {http.MethodPost, nil, true}} {
		w := httptest.NewRecorder()
		ending := &call{server: &server{signer: signer.Local(), log: log}, w: w, r: httptest.NewRequestWithContext(t.Context(), c.method, "/", nil)}
		err := ending.answer(http.StatusOK, "the result", c.failure)
		if told := w.Body.Len() > 0; told != c.told || control.Is(err, unauthenticated) == c.told {
			t.Errorf("a %s that ended with %v gives %q and %v", c.method, c.failure, w.Body, err)
		}
	}
}
