package drive

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"meshlock/e2e/promises/record"
)

const (
	apiPort = 7414
	// apiPatience ends a request to a signer that is frozen. Each wait inside the signer takes `timeout` at most.
	apiPatience = 20 * time.Second
	apiTimeout  = "timeout=5"
)

// A caller has a permit's file, and uses it as docs/api.md says.
type caller struct {
	record.Grant
	label, secret string
	// signer is the one that it calls.
	signer *client
	http   *http.Client
}

var (
	authorization = regexp.MustCompile(`(?m)^Authorization: (.*)`)
	namedDepot    = regexp.MustCompile(`"depot":"([^"]+)"`)
)

// newCaller makes a permit. It returns nil if that fails.
func (w *world) newCaller(ctx context.Context, signer *client, grant record.Grant) *caller {
	c := &caller{Grant: grant, label: fmt.Sprint("permit", w.permits.Add(1)), signer: signer}
	args := []string{"permit", "create", c.label, "--may", strings.Join(grant.Scopes, ",")}
	if slices.Contains(grant.Scopes, "tokens") {
		args = append(args, "--per-day", fmt.Sprint(grant.Tokens))
	}
	if slices.Contains(grant.Scopes, "revoke") {
		args = append(args, "--revocations-per-day", fmt.Sprint(grant.Revocations))
	}
	for _, depot := range grant.Depots {
		args = append(args, "--depot", depot)
	}
	roots := x509.NewCertPool()
	err := command(ctx, signer, record.Permit, c.label, func(made struct{ Key, Permit string }) record.Event {
		roots.AppendCertsFromPEM([]byte(made.Permit))
		c.Key, c.secret = made.Key, authorization.FindStringSubmatch(made.Permit)[1]
		return record.Event{Grant: &c.Grant}
	}, args...)
	if err != nil {
		return nil
	}
	c.http = &http.Client{Transport: &http.Transport{
		DialContext: w.internet.outside().DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}, TLSHandshakeTimeout: apiPatience, IdleConnTimeout: time.Second,
	}}
	return c
}

// send makes a POST if there is a body. The subject is the idempotency key, which only tokens need.
func (c *caller) send(ctx context.Context, path, subject, body string) (*http.Response, error) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.signer.At(apiPort)+"/v1/"+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.GetBody = nil // or the transport would repeat a POST that the record has only once
	request.Header.Set("Authorization", c.secret)
	request.Header.Set("Idempotency-Key", subject)
	return c.http.Do(request)
}

// reply is the JSON of every answer, as far as it is used.
type reply struct {
	machineJSON
	revocationJSON
	ID, Next    string
	Machines    []machineJSON
	Enforcement *struct{ Off, Unconfirmed []machineJSON }
	Error       struct{ Message, Effect string }
}

// ask makes one request. The event is its Answer, with the HTTP status of a failure as its Exit.
func (c *caller) ask(ctx context.Context, op, subject, path, body string) (reply, record.Event) {
	ctx, cancel := context.WithTimeout(ctx, apiPatience)
	defer cancel()
	e := record.Event{Kind: record.Answer, Began: record.Now(), Op: op, Subject: subject, Exit: -1, HTTP: &record.Response{Permit: c.label}}
	c.signer.add(record.Event{Kind: record.Call, Op: op, Subject: subject})
	var got reply
	var text bytes.Buffer
	response, err := c.send(ctx, path, subject, body)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(io.TeeReader(response.Body, &text)).Decode(&got)
	}
	if err != nil {
		e.Problem = err.Error()
		return reply{}, e
	}
	e.Exit, e.Problem, e.HTTP.Status, e.HTTP.Effect = response.StatusCode, got.Error.Message, response.StatusCode, got.Error.Effect
	if e.Exit == http.StatusOK {
		e.Exit = 0
	}
	for _, match := range namedDepot.FindAllStringSubmatch(text.String(), -1) {
		e.HTTP.Depots = append(e.HTTP.Depots, match[1])
	}
	return got, e
}

// unsettled reports whether the manual says to repeat the request.
func unsettled(e record.Event) bool {
	return e.HTTP.Status == 0 || e.HTTP.Status == http.StatusServiceUnavailable
}

func (c *caller) fetch(ctx context.Context, key, depot string) record.Event {
	got, e := c.ask(ctx, record.Fetch, key, "tokens?"+apiTimeout, fmt.Sprintf(`{"depot": %q}`, depot))
	e.HTTP.Token, e.Reason = got.ID, depot
	c.signer.add(e)
	return e
}

// revoke gives the permit's label as the reason.
func (c *caller) revoke(ctx context.Context, name string) record.Event {
	got, e := c.ask(ctx, record.Revoke, name, "revocations?timeout=2", fmt.Sprintf(`{"machines": [%q], "reason": %q}`, name, c.label))
	e.Update, e.Head, e.Height = got.Receipt.Update, got.Receipt.Head, got.Receipt.Height
	if len(got.AlreadyGone) > 0 {
		e.State, e.Reason = got.AlreadyGone[0].State, got.AlreadyGone[0].Reason
	}
	c.signer.add(e)
	return e
}

func (c *caller) progress(ctx context.Context, name string) {
	got, e := c.ask(ctx, record.Progress, name, "revocations/"+name+"?"+apiTimeout, "")
	e.State = got.State
	if polled := got.Enforcement; polled != nil {
		e.HTTP.Polled, e.HTTP.Off, e.HTTP.Unconfirmed = true, namesOf(polled.Off), namesOf(polled.Unconfirmed)
	}
	c.signer.add(e)
}

func (c *caller) show(ctx context.Context, name string) {
	got, e := c.ask(ctx, record.Show, name, "machines/"+name+"?"+apiTimeout, "")
	e.State, e.Reason, e.Generation, e.NodeKey = got.State, got.Reason, got.Generation, got.NodeKey
	c.signer.add(e)
}

// list reads small pages, so that machines come and go between them.
func (c *caller) list(ctx context.Context) {
	const path = "machines?limit=4&" + apiTimeout
	page, whole := c.ask(ctx, record.List, "", path, "")
	whole.HTTP.Machines = namesOf(page.Machines)
	for page.Next != "" {
		var e record.Event
		page, e = c.ask(ctx, record.List, "", path+"&after="+page.Next, "")
		if e.Exit != 0 {
			whole = e
			break
		}
		whole.HTTP.Machines, whole.HTTP.Depots = append(whole.HTTP.Machines, namesOf(page.Machines)...), append(whole.HTTP.Depots, e.HTTP.Depots...)
	}
	c.signer.add(whole)
}

func namesOf(machines []machineJSON) (names []string) {
	for _, m := range machines {
		names = append(names, m.Name)
	}
	return names
}
