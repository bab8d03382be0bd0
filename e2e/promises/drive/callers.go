package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"meshlock/e2e/promises/record"
)

// manage is a device-management system that calls one signer. It goes through one permit after another, and tries each after its withdrawal too.
func (w *world) manage(ctx context.Context, r *rand.Rand, signer *client) {
	every := []string{"tokens", "read", "revoke"}
	for ; ctx.Err() == nil; pause(ctx, statusEvery) {
		grant := record.Grant{Scopes: pick(r, [][]string{every, every, every, every[:1], every[1:2], every[2:]}), Tokens: 1 + r.IntN(4), Revocations: 1 + r.IntN(3)}
		if r.IntN(3) == 0 {
			grant.Depots = []string{pick(r, w.depots)}
		}
		c := w.newCaller(ctx, signer, grant)
		if c == nil {
			continue
		}
		w.use(ctx, r, c, 30)
		_ = command(ctx, signer, record.EndPermit, c.label, noResult, "permit", "withdraw", c.label) // recorded
		w.use(ctx, r, c, 3)
	}
}

// use makes requests with no regard for what the permit allows. But it asks to revoke a resident only if it may not.
func (w *world) use(ctx context.Context, r *rand.Rand, c *caller, requests int) {
	var background sync.WaitGroup
	defer background.Wait()
	for ; requests > 0 && ctx.Err() == nil; requests-- {
		resident := pick(r, w.residents)
		switch r.IntN(8) {
		case 0, 1: // two copies race, and few keys come again and again
			number := r.IntN(6)
			key, depot := fmt.Sprint("order", number), w.depots[number%len(w.depots)]
			for range 2 {
				background.Go(func() { persist(ctx, func() record.Event { return c.fetch(ctx, key, depot) }) })
			}
		case 2:
			c.show(ctx, resident.Name)
			c.progress(ctx, resident.Name)
		case 3:
			c.list(ctx)
		case 4:
			astray := *c
			astray.signer = pick(r, w.signers)
			if astray.signer != c.signer || !slices.Contains(c.Scopes, "revoke") || c.Depots != nil && c.Depots[0] != resident.token.depot {
				astray.revoke(ctx, resident.Name)
			}
		default:
			if name := c.signer.pickGuest(ctx, r); name != "" {
				c.signer.revoked.Store(&name)
				persist(ctx, func() record.Event { return c.revoke(ctx, name) })
				if !w.sparePolls.Load() {
					background.Go(func() { c.progress(ctx, name) })
				}
				c.revoke(ctx, name)
				c.show(ctx, name)
			}
		}
		pause(ctx, upTo(r, 2*statusEvery))
	}
}

// persist repeats a request a few times, while its outcome is unknown.
func persist(ctx context.Context, request func() record.Event) {
	for try := 0; try < 5 && ctx.Err() == nil && unsettled(request()); try++ {
		pause(ctx, statusEvery)
	}
}

// A follower reads the event stream as a SIEM would. It often hangs up, and resumes on any signer.
type follower struct {
	record.Filter
	name string
	// after is the ID of the last event that it took.
	after   string
	permits map[*client]*caller
}

func (w *world) follow(ctx context.Context, r *rand.Rand, name string, filter record.Filter) {
	f := &follower{Filter: filter, name: name, after: "0", permits: map[*client]*caller{}}
	grant := record.Grant{Scopes: []string{"read"}}
	if filter.Depot != "" {
		grant.Depots = []string{filter.Depot}
	}
	for ; ctx.Err() == nil; pause(ctx, upTo(r, statusEvery)) {
		signer := pick(r, w.signers)
		if f.permits[signer] == nil {
			f.permits[signer] = w.newCaller(ctx, signer, grant)
			continue
		}
		e := record.Event{Kind: record.Answer, Began: record.Now(), Op: record.Follow, Subject: name, Filter: &filter, HTTP: &record.Response{Permit: f.permits[signer].label}}
		if err := f.read(ctx, r, f.permits[signer], e.HTTP); err != nil {
			e.Exit, e.Problem = -1, err.Error()
		}
		signer.add(e)
		if e.HTTP.Status == http.StatusUnauthorized { // a recovery ends every permit
			delete(f.permits, signer)
		}
	}
}

// read returns nil only if the signer ended the stream as a whole one.
func (f *follower) read(ctx context.Context, r *rand.Rand, c *caller, outcome *record.Response) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second+upTo(r, 5*time.Second))
	defer cancel()
	path := fmt.Sprintf("events?after=%s&follow=%t&%s", f.after, r.IntN(2) == 0, apiTimeout)
	if f.Kinds != nil {
		path += "&kind=" + strings.Join(f.Kinds, ",")
	}
	response, err := c.send(ctx, path, "", "")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	outcome.Status = response.StatusCode
	lines := json.NewDecoder(response.Body)
	for range 1 << r.IntN(9) {
		var event struct {
			ID, Kind, Name string
			Error          *struct{ Message string }
		}
		switch err := lines.Decode(&event); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case event.Error != nil:
			return errors.New(event.Error.Message)
		}
		e := record.Event{Kind: record.Streamed, Node: f.name, Op: event.Kind, Subject: event.Name}
		if _, err := fmt.Sscanf(event.ID, "%d.%d", &e.Height, &e.Index); err != nil {
			return err
		}
		c.signer.out.Add(e)
		f.after = event.ID
	}
	return errors.New("the follower hung up")
}
