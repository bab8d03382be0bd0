package drive

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

// apiPort is one that no cut touches.
const apiPort = residentPorts + 3

// openAPI restarts the first signer with the HTTP API.
func (w *world) openAPI(ctx context.Context) error {
	c := w.signers[0]
	c.flags = []string{"--api", c.At(apiPort)}
	return restart(ctx, []*client{c}, record.Kill, 0, untouched)
}

// A caller holds a permit of one signer.
type caller struct {
	signer *client
	label  string
	Bearer string
	API    struct{ Certificate string }
}

// exits gives an answer of the API the exit code of the command that would do the same.
var exits = map[int]int{
	http.StatusUnauthorized: record.Forbidden, http.StatusForbidden: record.Refused, http.StatusConflict: record.Refused,
	http.StatusNotFound: record.NotFound, http.StatusServiceUnavailable: record.Unavailable, http.StatusAccepted: record.NeedsApprovals,
}

// call records one request. It is a POST if it has a body.
func call[R any](ctx context.Context, k *caller, asked record.Event, describe func(R) record.Event, path, body string) error {
	return request(ctx, k.signer, asked, describe, func() (result R, err error) {
		method, roots := http.MethodGet, x509.NewCertPool()
		if body != "" {
			method = http.MethodPost
		}
		roots.AppendCertsFromPEM([]byte(k.API.Certificate))
		r, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("https://%s/v1/%s?timeout=3", k.signer.At(apiPort), path), strings.NewReader(body))
		if err != nil {
			return result, err
		}
		if r.Header.Set("Authorization", "Bearer "+k.Bearer); asked.Key != "" {
			r.Header.Set("Idempotency-Key", asked.Key)
		}
		response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(r)
		var answer []byte
		if err == nil {
			defer response.Body.Close()
			answer, err = io.ReadAll(response.Body)
		}
		switch {
		case err != nil:
			return result, &localnet.Failure{Code: record.Unavailable, Stderr: err.Error()}
		case response.StatusCode != http.StatusOK:
			return result, &localnet.Failure{Code: cmp.Or(exits[response.StatusCode], 1), Stderr: string(answer)}
		}
		return result, json.Unmarshal(answer, &result)
	})
}

// answered repeats a request after a 503 or a broken connection, as the manual says to.
func answered(ctx context.Context, what string, try func() error) error {
	return persist(ctx, what, func() bool {
		failure, failed := errors.AsType[*localnet.Failure](try())
		return !failed || failure.Code != record.Unavailable
	})
}

func (k *caller) fetch(ctx context.Context, key int) error {
	asked := record.Event{Op: record.Fetch, Subject: k.label, Key: fmt.Sprint(k.label, "-", key)}
	return answered(ctx, "a request for a token", func() error {
		return call(ctx, k, asked, func(t struct{ ID string }) record.Event { return record.Event{Token: t.ID} }, "tokens", `{"depot": "depot0", "uses": 1}`)
	})
}

func (w *world) newCaller(ctx context.Context, terms ...string) (*caller, error) {
	k := &caller{signer: w.signers[0], label: fmt.Sprint("permit", w.serial.Add(1))}
	return k, persist(ctx, "a permit", func() bool {
		args := append([]string{"permit", "create", k.label, "--request-key", k.label, "--timeout", answerWithin}, terms...)
		made, err := localnet.Ask[caller](ctx, k.signer.Node, args...)
		k.Bearer, k.API = made.Bearer, made.API
		return err == nil
	})
}

// usePermit has a caller repeat its requests, and go beyond its limit, its depot, its scopes and its withdrawal.
func (w *world) usePermit(ctx context.Context, r *rand.Rand) error {
	k, err := w.newCaller(ctx, "--may", "tokens,read", "--depot", "depot0", "--per-day", fmt.Sprint(record.PermitUses))
	if err != nil {
		return err
	}
	inside, outside := w.names[0], w.names[1]
	trespass := record.Event{Op: record.Trespass, Subject: k.label}
	for i := range 2 * (record.PermitUses + 1) {
		if err := k.fetch(ctx, i%(record.PermitUses+1)); err != nil {
			return err
		}
		_ = call(ctx, k, record.Event{Op: record.Show, Subject: inside}, machineJSON.shown, "machines/"+inside, "") // recorded, as are the next two
		_ = call(ctx, k, trespass, noResult, "machines/"+outside, "")
		_ = call(ctx, k, trespass, noResult, "revocations", fmt.Sprintf(`{"machines": [%q]}`, inside))
		pause(ctx, hold(r))
	}
	if err := answered(ctx, "a permit's withdrawal", func() error {
		return command(ctx, k.signer, record.EndPermit, k.label, noResult, "permit", "withdraw", k.label)
	}); err != nil {
		return err
	}
	return k.fetch(ctx, 0)
}
