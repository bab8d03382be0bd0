package api

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
)

// hidden is part of a machine outside the permit's depot, which no request names and so no error repeats.
const hidden = "signer-of-york-4711"

// twoDepots is a signer that has one machine in each of two depots, and one permit, which may only read Leeds.
func twoDepots(t *testing.T, key trust.PublicKey) *control.Client {
	signer := control.NewServer("signer", slog.New(slog.DiscardHandler))
	machines := control.Machines{{Name: "till", Depot: "leeds", Identity: trust.PublicKey{1}}, {Name: "van", Depot: "york", Identity: trust.PublicKey{2}, Voucher: hidden}}
	control.Handle(signer, control.PermitCheckRoute, func(_ context.Context, shown trust.PublicKey) (control.Permit, error) {
		if shown != key {
			return control.Permit{}, control.Errorf(control.NotFound, "no such permit")
		}
		return control.Permit{Key: key, Scopes: []string{control.ScopeRead}, Depots: []string{"leeds"}}, nil
	})
	control.Handle(signer, control.ConfirmRoute, answerWith(control.ConfirmRoute, control.None{}))
	control.Handle(signer, control.StatusRoute, answerWith(control.StatusRoute, control.Status{}))
	control.Handle(signer, control.MachinesRoute, answerWith(control.MachinesRoute, slices.Clone(machines)))
	control.Handle(signer, control.UnsureRoute, answerWith(control.UnsureRoute, slices.Clone(machines)))
	control.Handle(signer, control.ProposedRoute, answerWith(control.ProposedRoute, nil))
	control.Handle(signer, control.ResolveRoute, func(_ context.Context, texts []string) (found []control.Resolution, _ error) {
		for _, text := range texts {
			found = append(found, control.Resolution{Machine: &machines[len(text)%2]})
		}
		return found, nil
	})
	control.Handle(signer, control.EventsRoute, func(_ context.Context, q control.EventQuery) (control.Events, error) {
		if len(q.Depots) != 1 || trust.FoldName(q.Depots[0]) != "leeds" {
			t.Errorf("the events of %q were read", q.Depots)
		}
		return control.Events{}, control.Errorf(control.Unavailable, "there are none")
	})
	control.Handle(signer, control.FetchRoute, func(context.Context, control.TokenFetch) (control.Token, error) {
		t.Error("a token was fetched")
		return control.Token{}, nil
	})
	return signer.Local()
}

func answerWith[Q, R any](_ control.Route[Q, R], reply R) func(context.Context, Q) (R, error) {
	return func(context.Context, Q) (R, error) { return reply, nil }
}

func FuzzARequestGetsNoMoreThanItsPermitAllows(f *testing.F) {
	for _, target := range []string{
		"GET /v1/machines?depot=leeds&name=t*&state=any&limit=1&local=true", "GET /v1/machines/van", "GET /v1/machines/till?timeout=3", "GET /v1/revocations/van",
		"GET /v1/events?after=3.1&kind=note&depot=LEEDS&follow=true", "GET /v1/proposals", "GET /v1/permit", "POST /v1/tokens", "POST /v1/revocations",
	} {
		const body = `{"machines": ["van"]}`
		text := fmt.Sprintf("%s HTTP/1.1\r\nHost: signer\r\nIdempotency-Key: 1\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s",
			target, "Bearer "+permit.Bearer(trust.NewKey([32]byte{})), len(body), body)
		f.Add(text, false)
		f.Add(text, true)
	}
	key := trust.NewKey([32]byte([]byte("a secret that no mutation finds.")))
	f.Fuzz(func(t *testing.T, text string, permitted bool) {
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
		if err != nil {
			return
		}
		if permitted {
			request.Header.Set("Authorization", "Bearer "+permit.Bearer(key))
		}
		s, mux := &server{twoDepots(t, key.Public()), slog.New(slog.DiscardHandler)}, http.NewServeMux()
		for _, op := range operations {
			mux.Handle(op.pattern, s.handler(op))
		}
		welcomed, answer := false, httptest.NewRecorder()
		mux.ServeHTTP(answer, request.WithContext(context.WithValue(t.Context(), connKey{}, &visitor{welcome: func() { welcomed = true }})))
		served := answer.Code/100 == 2
		if !permitted && (served || welcomed) || served && request.Method == http.MethodPost || answer.Code == http.StatusInternalServerError || strings.Contains(answer.Body.String(), hidden) {
			t.Errorf("the answer is %d: %s", answer.Code, answer.Body)
		}
	})
}
