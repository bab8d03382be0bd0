package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

// With Config.Rules every machine has the tag staff, and every version of the rules lets staff call the echo port.
// So all the other checks apply as they do in an open network. The rules that come and go select by colour, and
// concern the guardedPorts. Every honest signer may give red, two may give blue, and gold takes approvals.
var (
	colours      = []string{"blue", "gold", "red"}
	guardedPorts = []int{8, 9}
	// aliases are the names that pass from one nomad to the other.
	aliases = []string{"alias1", "alias2", "alias3"}
)

const (
	// probedResidents is how many of the residents are retagged, and call the guardedPorts.
	probedResidents = 3
	// nomads are the machines that are also renamed and moved.
	nomads = 2
)

// guard sets the first rules, before any machine joins.
func (w *world) guard(ctx context.Context) error {
	file := w.baseRules(0)
	file.Tags[record.Staff] = append(file.Tags[record.Staff], w.stolen.Name)
	return w.setRules(ctx, file)
}

// setRules returns once a file's rules are in force.
func (w *world) setRules(ctx context.Context, file record.Rules) error {
	proposer := w.signers[0]
	path, err := w.writeRules(proposer, file)
	if err != nil {
		return err
	}
	return persist(ctx, "the rules "+file.Rules[0].Name, func() bool {
		w.signers[1].approveAll(ctx)
		return command(ctx, proposer, record.Propose, "", proposalJSON.event, "rules", "set", path) == nil // once there is nothing to propose
	})
}

func (w *world) baseRules(version int) record.Rules {
	var signers []string
	for _, c := range w.signers {
		signers = append(signers, c.Name)
	}
	staff := []string{record.Staff}
	return record.Rules{
		Mode:  "enforce",
		Tags:  map[string][]string{record.Staff: slices.Clone(signers), "red": signers, "blue": signers[:2], "gold": {}},
		Rules: []record.Rule{{Name: fmt.Sprint(record.VersionPrefix, version), From: staff, To: staff, Allow: []string{"tcp:" + echoPort}}},
	}
}

// writeRules records a version of the rules, and returns the path of its file.
func (w *world) writeRules(author *client, file record.Rules) (string, error) {
	text, err := json.Marshal(file)
	version := file.Rules[0].Name
	author.add(record.Event{Kind: record.Call, Op: record.SetRules, Subject: version, Rules: &file})
	path := filepath.Join(w.Dir, version+".jsonc")
	return path, errors.Join(err, os.WriteFile(path, text, 0o600))
}

func (w *world) drawRules(r *rand.Rand, version int) record.Rules {
	file, selectors := w.baseRules(version), append([]string{"*", "blue+red"}, colours...)
	port := func() []string { return []string{fmt.Sprint("tcp:", pick(r, guardedPorts))} }
	for i := range 1 + r.IntN(5) {
		rule := record.Rule{Name: fmt.Sprint("drawn", i), From: []string{pick(r, selectors)}, To: []string{pick(r, selectors)}, Allow: port()}
		switch depots := []string{fmt.Sprint("depot", r.IntN(2))}; r.IntN(6) {
		case 0:
			rule.SameDepot = true
		case 1:
			rule.FromDepots = depots
		case 2:
			rule.ToDepots = depots
		}
		file.Rules = append(file.Rules, rule)
	}
	switch r.IntN(8) {
	case 0:
		file.Mode = "report"
	case 1, 2:
		file.Tests = []record.Test{{From: pick(r, colours), To: pick(r, colours), Deny: port()}}
	}
	return file
}

// probed are the machines whose calls the changing rules decide.
func (w *world) probed() []*machine {
	return slices.Concat(w.residents[:min(len(w.residents), probedResidents)], w.nomads)
}

// admitNomads also starts the calls and the look-ups of all the probed machines.
func (w *world) admitNomads(ctx context.Context) error {
	for i := range nomads {
		m, err := w.admit(ctx, fmt.Sprint("nomad", i+1), record.Guest, w.signers[i], fmt.Sprint("depot", i%2))
		if err != nil {
			return err
		}
		if err := m.serve(ctx, &w.watchers); err != nil {
			return err
		}
		w.nomads = append(w.nomads, m)
		w.watchers.Go(func() { m.stream(ctx, w.names[i]) })
	}
	for i, m := range w.probed() {
		if err := m.serveGuarded(ctx, &w.watchers, w.probed()); err != nil {
			return err
		}
		w.watchers.Go(func() { w.lookUpNames(ctx, rand.New(rand.NewPCG(w.Seed, uint64(1+i))), m) })
	}
	return nil
}

func (w *world) startAccessClients(ctx context.Context, clients *errgroup.Group, r *rand.Rand) {
	authors, askers := fork(r), fork(r)
	clients.Go(func() error { return w.changeRules(ctx, authors) })
	clients.Go(func() error { w.askWhy(ctx, askers); return nil })
	for _, m := range w.nomads {
		own, amendments := fork(r), fork(r)
		clients.Go(func() error { m.reside(ctx, own); return nil })
		clients.Go(func() error { w.keepAmending(ctx, amendments); return nil })
	}
}

// changeRules keeps proposing new rules, on any signer. The operators approve.
func (w *world) changeRules(ctx context.Context, r *rand.Rand) error {
	for version := 1; ctx.Err() == nil; version++ {
		signer := pick(r, w.signers)
		path, err := w.writeRules(signer, w.drawRules(r, version))
		if err != nil {
			return err
		}
		signer.propose(ctx, "rules", "set", path)
		pause(ctx, upTo(r, 12*time.Second))
	}
	return nil
}

// keepAmending retags, renames and moves machines, on any signer.
func (w *world) keepAmending(ctx context.Context, r *rand.Rand) {
	for ; ctx.Err() == nil; pause(ctx, upTo(r, 4*time.Second)) {
		switch signer, nomad := pick(r, w.signers), pick(r, w.nomads); r.IntN(4) {
		case 0:
			name := pick(r, aliases)
			signer.amend(ctx, nomad, record.Labels{Name: name}, "rename", nomad.meshIP, name)
		case 1:
			depot := fmt.Sprint("depot", r.IntN(2))
			signer.amend(ctx, nomad, record.Labels{Depot: depot}, "move", nomad.meshIP, "--to", depot)
		default:
			m, tags := pick(r, w.probed()), append(slices.DeleteFunc(slices.Clone(colours), func(string) bool { return r.IntN(5) < 3 }), record.Staff)
			signer.amend(ctx, m, record.Labels{Tags: tags}, "tag", m.meshIP, "--set", strings.Join(tags, ","))
		}
	}
}

func (c *client) amend(ctx context.Context, m *machine, wanted record.Labels, args ...string) {
	type amendedJSON struct {
		Height    uint64
		Proposals []proposalJSON
	}
	_ = request(ctx, c, record.Event{Op: record.Amend, Subject: m.Name, Labels: wanted}, func(result amendedJSON) record.Event {
		e := record.Event{Height: result.Height, Labels: wanted}
		for _, p := range result.Proposals {
			e.Proposal = p.ID
		}
		return e
	}, func() (amendedJSON, error) {
		return localnet.Ask[amendedJSON](ctx, c.Node, append(args, "--yes", "--timeout", answerWithin)...)
	}) // recorded
}

// askWhy keeps asking the servers what the rules allow.
func (w *world) askWhy(ctx context.Context, r *rand.Rand) {
	for machines := w.probed(); ctx.Err() == nil; pause(ctx, upTo(r, time.Second)) {
		order, port := r.Perm(len(machines)), pick(r, guardedPorts)
		caller, callee := machines[order[0]], machines[order[1]]
		_ = command(ctx, pick(r, slices.Concat(w.replicas, w.signers)), record.MayCall, caller.Name, func(struct{}) record.Event {
			return record.Event{Callee: callee.Name, Port: port}
		}, "why", caller.meshIP, callee.meshIP, "--port", fmt.Sprint(port), "--poll=false") // recorded
	}
}
