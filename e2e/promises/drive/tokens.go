package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// A token is a file that admits machines to one depot.
type token struct {
	issuer      *client
	path, depot string
	issued      record.Time
	// ends is record.UsedUp or record.Expired for a token that ends by itself.
	ends   string
	tagged bool
	// terms replace the usual ones if they have uses. The record then says who was given the token.
	terms record.Terms
}

func (w *world) newToken(issuer *client, label, depot string) token {
	return token{issuer: issuer, path: filepath.Join(w.Dir, label+".token"), depot: depot, tagged: w.Rules}
}

// issue replaces the file, repeating the command for as long as the servers may take to resume.
func (t *token) issue(ctx context.Context) (err error) {
	var text []byte
	terms := map[string][]string{
		"": {"--uses", "10000"}, record.UsedUp: {"--uses", "1"}, record.Expired: {"--expires", record.ShortLife.String()},
	}[t.ends]
	if t.terms.Uses > 0 {
		terms = []string{"--uses", fmt.Sprint(t.terms.Uses)}
	}
	if t.terms.MemberFor > 0 {
		terms = append(terms, "--member-for", t.terms.MemberFor.String())
	}
	if t.terms.Idle > 0 {
		terms = append(terms, "--ephemeral", t.terms.Idle.String())
	}
	if t.tagged {
		terms = append(terms, "--tag", record.Staff)
	}
	await(ctx, check.Reach, func() bool {
		text, err = t.issuer.Run(ctx, "", append([]string{"token", "create", "--depot", t.depot}, terms...)...)
		return err == nil
	})
	t.issued = record.Now()
	return errors.Join(err, os.WriteFile(t.path+".new", text, 0o600), os.Rename(t.path+".new", t.path))
}

// issueOn makes a token whose terms the record will have.
func (w *world) issueOn(ctx context.Context, issuer *client, depot string, terms record.Terms) (token, error) {
	t := w.newToken(issuer, fmt.Sprint("terms", w.serial.Add(1)), depot)
	t.terms = terms
	t.terms.Issuer = issuer.Name
	err := t.issue(ctx)
	return t, err
}

// closeDepot opens a depot of one machine, and has any signer close it in one of the manual's two ways.
func (w *world) closeDepot(ctx context.Context, r *rand.Rand) error {
	name := fmt.Sprint("closing", len(w.ended))
	m, err := w.admit(ctx, name, record.Guest, pick(r, w.signers), name)
	if err != nil {
		return err
	}
	defer m.kill()
	closer := pick(r, w.signers)
	if r.IntN(2) == 0 || closer.revokeBy(ctx, name, "depot", "close", name) != nil {
		await(ctx, check.Reach, func() bool { return closer.withdraw(ctx, name) == nil })
	}
	w.ended = append(w.ended, m.token)
	return w.gatecrash(ctx)
}

func (c *client) withdraw(ctx context.Context, depot string) error {
	return command(ctx, c, record.Withdraw, depot, func(receipt receiptJSON) record.Event {
		e := receipt.event()
		e.Depot = depot
		return e
	}, "token", "withdraw", "--depot", depot)
}

// gatecrash tries each token that has ended.
func (w *world) gatecrash(ctx context.Context) error {
	m := w.gatecrasher
	if err := errors.Join(m.start(), m.AwaitUp(ctx)); err != nil {
		return err
	}
	for _, t := range w.ended {
		m.add(record.Event{Kind: record.Call, Op: record.Gatecrash, Subject: m.Name, Depot: t.depot, Issued: t.issued, Reason: t.ends})
		_, _ = m.Run(ctx, "", "join", "--name", m.Name, "--token-file", t.path, "--timeout", answerWithin) // the log tells
	}
	m.kill()
	return os.RemoveAll(m.Dir.Data())
}
