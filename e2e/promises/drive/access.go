package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

// Every machine of a guarded network has the tag staff, and every version of the rules lets staff call
// the echo port. So all the other checks apply as they do in an open network. The rules that come and go
// select by colour, and concern the guardedPorts.
const (
	staff = "staff"
	// onlyByApprovers is the colour that no signer may give alone.
	onlyByApprovers = "gold"
	// probed is how many of the residents call each other's guardedPorts.
	probed     = 4
	probeEvery = 400 * time.Millisecond
	refused    = 3
)

var (
	colours      = []string{"blue", onlyByApprovers, "red"}
	guardedPorts = []int{8, 9}
)

// guard sets the first rules and switches expiry on, before any machine joins.
func (w *world) guard(ctx context.Context) error {
	proposer := w.signers[0]
	path, err := w.writeRules(proposer, "first", nil)
	if err != nil {
		return err
	}
	for _, args := range [][]string{{"rules", "set", path}, {"policy", "set", "--expire-after", check.ExpireAfter.String()}} {
		done := await(ctx, check.Reach, func() bool {
			w.signers[1].approveAll(ctx)
			return command(ctx, proposer, record.Propose, "", noResult, args...) == nil // once there is nothing to propose
		})
		if !done {
			return fmt.Errorf("%q was never sealed", args)
		}
	}
	return nil
}

// writeRules records a version of the rules, and returns the path of its file.
func (w *world) writeRules(author *client, version string, drawn []record.Rule) (string, error) {
	var signers []string
	for _, node := range w.network.Signers {
		signers = append(signers, node.Name)
	}
	if version != "first" {
		signers = signers[:len(w.signers)] // a file cannot name a signer that has been removed
	}
	rules := append([]record.Rule{{Name: version, From: []string{staff}, To: []string{staff}, Allow: []string{"tcp:" + echoPort}}}, drawn...)
	text, err := json.Marshal(struct {
		Tags  map[string][]string `json:"tags"`
		Rules []record.Rule       `json:"rules"`
	}{map[string][]string{staff: signers, "red": signers, "blue": signers[:2], onlyByApprovers: {}}, rules})
	if err != nil {
		return "", err
	}
	author.add(record.Event{Kind: record.Call, Op: record.SetRules, Subject: version, Rules: rules})
	path := filepath.Join(w.Dir, version+".jsonc")
	return path, os.WriteFile(path, text, 0o600)
}

func (w *world) drawRules(r *rand.Rand) (rules []record.Rule) {
	selectors := append([]string{"*"}, colours...)
	for range r.IntN(6) {
		rule := record.Rule{From: []string{pick(r, selectors)}, To: []string{pick(r, selectors)}, Allow: []string{fmt.Sprint("tcp:", pick(r, guardedPorts))}}
		switch depots := []string{pick(r, w.depots[:2])}; r.IntN(8) {
		case 0:
			rule.SameDepot = true
		case 1:
			rule.FromDepots = depots
		case 2:
			rule.ToDepots = depots
		}
		rules = append(rules, rule)
	}
	return rules
}

// changeAccess keeps changing the rules and the residents' tags, on any signer. The operators approve.
func (w *world) changeAccess(ctx context.Context, r *rand.Rand) error {
	for n := 0; ctx.Err() == nil; n++ {
		signer := pick(r, w.signers)
		if r.IntN(3) == 0 {
			path, err := w.writeRules(signer, fmt.Sprint("version", n), w.drawRules(r))
			if err != nil {
				return err
			}
			signer.propose(ctx, "rules", "set", path)
		} else {
			tags := slices.DeleteFunc(slices.Clone(colours), func(string) bool { return r.IntN(2) == 0 })
			signer.tag(ctx, pick(r, w.probedNames()), append(tags, staff))
		}
		pause(ctx, upTo(r, 4*time.Second))
	}
	return nil
}

func (w *world) probedNames() []string { return w.names[:min(len(w.names), probed)] }

func (c *client) tag(ctx context.Context, name string, tags []string) {
	c.add(record.Event{Kind: record.Call, Op: record.Tag, Subject: name, Tags: tags})
	_ = command(ctx, c, record.Tag, name, func(result struct{ Receipt receiptJSON }) record.Event { // recorded
		e := result.Receipt.event()
		e.Tags = tags
		return e
	}, "tag", name, "--set", strings.Join(tags, ","))
}

// askWhy keeps asking the servers what the rules allow.
func (w *world) askWhy(ctx context.Context, r *rand.Rand) {
	for names := w.probedNames(); ctx.Err() == nil; pause(ctx, upTo(r, time.Second)) {
		server, order := pick(r, slices.Concat(w.replicas, w.signers)), r.Perm(len(names))
		e := record.Event{Kind: record.Answer, Began: record.Now(), Op: record.Why, Subject: names[order[0]], Reason: names[order[1]], Port: pick(r, guardedPorts), State: record.Allowed}
		_, err := server.Run(ctx, "", "why", e.Subject, e.Reason, "--port", fmt.Sprint(e.Port), "--poll=false", "--timeout", answerWithin)
		if failure, exited := errors.AsType[*localnet.Failure](err); exited && failure.Code == refused {
			e.State, e.Problem = record.Forbidden, failure.Stderr
		} else if err != nil {
			continue
		}
		server.add(e)
	}
}

// serveGuarded has a machine listen on the guardedPorts, and call those of its peers, until the context ends.
func (m *machine) serveGuarded(ctx context.Context, group *sync.WaitGroup, peers []string) error {
	for _, port := range guardedPorts {
		listener, err := m.host.listen(m.behind[port])
		if err != nil {
			return err
		}
		group.Go(func() { accept(ctx, listener, func(conn net.Conn) { m.exchangeLines(ctx, conn, record.Passed, port) }) })
		for _, peer := range peers {
			if peer != m.Name {
				group.Go(func() { m.probe(ctx, peer, port) })
			}
		}
	}
	return nil
}

// probe dials a port every second, whatever the rules say. Some connections are kept for long enough to meet several changes.
func (m *machine) probe(ctx context.Context, peer string, port int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for n := 0; ctx.Err() == nil; n++ {
		life := 2 * redialAfter
		if n%6 == 0 {
			life = 3 * check.Spread
		}
		calls.Go(func() { m.call(ctx, peer, port, life) })
		pause(ctx, redialAfter)
	}
}

func (m *machine) call(ctx context.Context, peer string, port int, life time.Duration) {
	e := record.Event{Kind: record.Ended, Began: record.Now(), Subject: peer, Port: port, State: record.Unopened}
	defer func() { m.add(e) }()
	wanted, cancel := context.WithTimeout(ctx, life)
	defer cancel()
	conn, err := m.dial(wanted, peer, fmt.Sprint(port))
	if err != nil {
		return
	}
	m.exchangeLines(wanted, conn, record.Pushed, port)
	e.State = record.Closed
	if wanted.Err() == nil && ctx.Err() == nil {
		e.State = record.Reset
	}
}

// exchangeLines writes lines unasked and records the peer's, until the connection breaks or the context ends.
func (m *machine) exchangeLines(ctx context.Context, conn net.Conn, kind record.Kind, port int) {
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	writing.Go(func() {
		for ; ctx.Err() == nil; pause(ctx, probeEvery) {
			writeLine(conn, m.Name, record.Now())
		}
	})
	readLines(conn, func(from string, sent record.Time) {
		m.add(record.Event{Kind: kind, Subject: from, Began: sent, Port: port})
	})
}
