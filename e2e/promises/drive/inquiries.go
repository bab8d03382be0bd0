package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"meshlock/e2e/promises/record"
)

// inquire keeps asking a server about the residents, the machines that signers have just revoked, and the network.
func (c *client) inquire(ctx context.Context, r *rand.Rand, residents []string, signers []*client) {
	for ; ctx.Err() == nil; pause(ctx, upTo(r, time.Second)) {
		name := pick(r, residents)
		if revoked := pick(r, signers).revoked.Load(); revoked != nil && r.IntN(2) == 0 {
			name = *revoked
		}
		_ = command(ctx, c, record.Show, name, machineJSON.shown, "show", name) // recorded
		if r.IntN(4) == 0 {
			why := func(ctx context.Context) {
				_ = command(ctx, c, record.Why, name, noResult, "why", name, residents[0], "--poll=false") // recorded
			}
			pick(r, []func(context.Context){c.list, c.latest, c.tokens, why, c.fleet, c.doctor, c.backUp})(ctx)
		}
	}
}

func namesOf(machines []machineJSON) (names []string) {
	for _, k := range machines {
		names = append(names, k.Name)
	}
	return names
}

func (c *client) list(ctx context.Context) {
	_ = command(ctx, c, record.List, "", func(all []machineJSON) record.Event { return record.Event{Names: namesOf(all)} }, "list") // recorded
}

func (c *client) latest(ctx context.Context) {
	_ = command(ctx, c, record.Latest, "", func(entries []receiptJSON) (e record.Event) {
		for _, entry := range entries {
			e = entry.event()
		}
		return e
	}, "log", "--limit", "1") // recorded
}

func (c *client) fleet(ctx context.Context) {
	_ = command(ctx, c, record.Fleet, "", func(fleet struct {
		Height    uint64 `json:"verified_height"`
		Confirmed uint64 `json:"confirmed_height"`
		Listed    []struct{ Name, Answer string }
	}) record.Event {
		e := record.Event{Height: fleet.Height, Confirmed: fleet.Confirmed}
		for _, m := range fleet.Listed {
			if m.Answer == "confirmed" {
				e.Names = append(e.Names, m.Name)
			}
		}
		return e
	}, "fleet", "--all") // recorded
}

// awaitEnforcement reports whether the answer said which machines have not confirmed a revocation.
func (c *client) awaitEnforcement(ctx context.Context, name string) (reported bool) {
	_ = command(ctx, c, record.Wait, name, func(result struct {
		Enforcement *struct{ Off, Unconfirmed []machineJSON }
	}) (e record.Event) {
		if reported = result.Enforcement != nil; reported {
			e.State, e.Names = record.Reported, namesOf(slices.Concat(result.Enforcement.Off, result.Enforcement.Unconfirmed))
		}
		return e
	}, "revoke", name, "--wait") // recorded
	return reported
}

func (c *client) doctor(ctx context.Context) {
	_ = command(ctx, c, record.Doctor, "", func(findings []struct{ Check, Level string }) (e record.Event) {
		for _, f := range findings {
			if f.Check == "quorum" {
				e.State = f.Level
			}
		}
		return e
	}, "doctor", "--timeout", "2s") // recorded
}

func (c *client) backUp(ctx context.Context) {
	path := string(c.Dir) + ".backup"
	defer os.Remove(path)
	_ = c.backUpTo(ctx, path) // recorded
}

func (c *client) backUpTo(ctx context.Context, path string) error {
	return command(ctx, c, record.Backup, "", noResult, "backup", path)
}

func (c *client) tokens(ctx context.Context) {
	if c.role != record.Signer {
		return
	}
	_ = command(ctx, c, record.Tokens, "", func(tokens []struct{ Depot, State string }) (e record.Event) {
		for _, t := range tokens {
			e.Names = append(e.Names, t.Depot+" "+t.State)
		}
		return e
	}, "token", "list", "--all") // recorded
}

func (m *machine) ping(ctx context.Context, peer string) {
	_ = command(ctx, m.client, record.Ping, peer, func(answers []struct{ Peer machineJSON }) (e record.Event) {
		for _, answer := range answers {
			e.Names = []string{answer.Peer.Name}
		}
		return e
	}, "ping", peer) // recorded
}

// readEvents reads the changes to machines from one server after another, and resumes each time after the last that it has.
func readEvents(ctx context.Context, r *rand.Rand, servers []*client) {
	for after := "0"; ctx.Err() == nil; pause(ctx, upTo(r, time.Second)) {
		c := pick(r, servers)
		_ = request(ctx, c, record.Event{Op: record.Events, Subject: after}, func(names []string) record.Event { return record.Event{Names: names} }, func() (names []string, err error) {
			out, err := c.Run(ctx, "", "log", "--after", after, "--kind", "admit,revoke,leave,suspend,resume", "--json", "--timeout", answerWithin)
			for lines := json.NewDecoder(bytes.NewReader(out)); err == nil && lines.More(); {
				var event struct {
					ID, Kind, Name string
					Height         uint64
				}
				if err = lines.Decode(&event); err == nil {
					names, after = append(names, fmt.Sprint(event.Height, " ", event.Kind, " ", event.Name)), event.ID
				}
			}
			return names, err
		}) // recorded
	}
}
