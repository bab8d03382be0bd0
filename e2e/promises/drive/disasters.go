package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// playDisasters goes beyond what the servers tolerate. They may then stop, but not answer wrongly.
func (w *world) playDisasters(ctx context.Context, r *rand.Rand) error {
	victim, err := w.admit(ctx, "victim", record.Guest, pick(r, w.signers), "depot1")
	if err != nil {
		return err
	}
	// It talks to the end, so no restore may let it back in.
	if err := victim.serve(ctx, &w.watchers); err != nil {
		return err
	}
	if err := w.denyAlone(ctx, r, victim); err != nil {
		return err
	}
	if err := w.restoreAll(ctx, r, oldOrEmpty(r)); err != nil {
		return err
	}
	if err := errors.Join(w.outrunMachines(ctx, r), w.restoreAll(ctx, r, os.RemoveAll)); err != nil {
		return err
	}
	// The recovered log must serve as any other.
	if err := play(ctx, r, []fault{w.killRotating, w.loseHeads, kill(func(*rand.Rand) []*client { return w.servers() }), w.killRotating}); err != nil {
		return err
	}
	return w.cutPowerAtNight(ctx, r)
}

// denyAlone has a signer revoke with the other servers gone and every disk hung. That signer then
// loses its own, and a machine restarts, so the denial can only come back from the machines.
func (w *world) denyAlone(ctx context.Context, r *rand.Rand, victim *machine) error {
	issuer, since := w.forgetful, record.Now()
	await(ctx, check.Reach, func() bool { return victim.heard(w.names[0], since) })
	admitted := victim.last.Load().Agent.Machine.Admitted
	issuer.await(ctx, check.Reach, func(s *status) bool { return s.Height >= admitted })
	others := slices.DeleteFunc(w.servers(), func(c *client) bool { return c == issuer })
	revive := killAll(record.Kill, others...)
	hung := []*client{issuer}
	for _, m := range w.residents {
		hung = append(hung, m.client)
	}
	release := hangAll(hung...)
	_ = issuer.revoke(ctx, victim.Name, "--timeout", "1s") // recorded
	denied := time.Now()
	_ = command(ctx, issuer, record.Issue, "", noResult, "token", "create") // recorded
	pause(ctx, time.Until(denied.Add(check.Alarm+time.Second)))
	release()
	issuer.doctor(ctx)
	reviveIssuer := killAll(record.Forget, issuer)
	err := errors.Join(os.RemoveAll(issuer.Dir.Data()), w.killRotating(ctx, r))
	w.awaitTalk(ctx)
	pause(ctx, 2*redialAfter) // for the victim to try that machine
	return errors.Join(err, revive(), reviveIssuer(), w.awaitBlock(ctx, w.top()))
}

const snapshot = ".snapshot"

func takeSnapshot(data string) error {
	return errors.Join(os.RemoveAll(data+snapshot), os.CopyFS(data+snapshot, os.DirFS(data)))
}

// oldOrEmpty gives three disks in four the snapshot of the last black-out.
func oldOrEmpty(r *rand.Rand) func(data string) error {
	return func(data string) error {
		if err := os.RemoveAll(data); err != nil || r.IntN(4) == 0 {
			return err
		}
		return os.CopyFS(data, os.DirFS(data+snapshot))
	}
}

// stopToRestore kills every server, and returns the highest sealed head. Restoring gives all but the spared ones another disk, and starts them.
// Sealing stops a moment before, since a head that only the lost disks held cannot be detected.
func (w *world) stopToRestore(ctx context.Context, damage func(data string) error, spared ...*client) (top uint64, restore, reviveSpared func() error, err error) {
	stop := func(nodes []*client) func() error {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(c *client) bool { return slices.Contains(spared, c) })
		revive := killAll(record.Forget, nodes...)
		return func() (err error) {
			for _, c := range nodes {
				err = errors.Join(err, damage(c.Dir.Data()))
			}
			return errors.Join(err, revive())
		}
	}
	reviveSigners := stop(append([]*client{w.stolen}, w.signers...))
	await(ctx, check.Reach, func() bool {
		since := record.Now()
		await(ctx, check.Silence, func() bool {
			return !slices.ContainsFunc(w.replicas, func(c *client) bool { return c.last.Load().asked < since })
		})
		top = w.top()
		return !slices.ContainsFunc(slices.Concat(w.replicas, spared, []*client{w.residents[0].client}), func(c *client) bool { return c.last.Load().Height < top })
	})
	for _, c := range w.replicas {
		err = errors.Join(err, c.export(ctx, record.Archived, string(c.Dir)+".export"))
	}
	reviveReplicas, reviveSpared := stop(w.replicas), killAll(record.Kill, spared...)
	return top, func() error { return errors.Join(reviveReplicas(), reviveSigners()) }, reviveSpared, err
}

// restoreAllButOne leaves a quorum of restored signers to themselves, and then with the machines, before the one server that has every block returns.
func (w *world) restoreAllButOne(ctx context.Context, r *rand.Rand) error {
	if err := w.awaitBlock(ctx, w.top()); err != nil {
		return err
	}
	w.visiting.Lock()
	top, restore, reviveSpared, err := w.stopToRestore(ctx, oldOrEmpty(r), pick(r, slices.Concat(w.replicas, w.signers)))
	var frozen errgroup.Group
	alone := 3*time.Second + upTo(r, 3*time.Second)
	for _, m := range slices.Concat(w.bystanders, w.residents, w.nomads) {
		frozen.Go(func() error { return m.freeze(ctx, alone) })
	}
	err = errors.Join(err, restore(), frozen.Wait())
	w.visiting.Unlock()
	pause(ctx, upTo(r, 3*time.Second))
	return errors.Join(err, reviveSpared(), w.awaitBlock(ctx, top), w.gatecrash(ctx))
}

// machinesHold is the most blocks that a machine keeps, and margin is for those that no status has shown yet.
const machinesHold, margin = 256, 16

// outrunMachines has so many blocks sealed that no machine holds the first of them. Until then the fleet could give empty servers the whole log.
func (w *world) outrunMachines(ctx context.Context, r *rand.Rand) error {
	signer := pick(r, w.signers)
	for goal, n := w.top()+machinesHold+margin, 0; w.top() <= goal && ctx.Err() == nil; n++ {
		_ = signer.withdraw(ctx, fmt.Sprint("unused", n)) // recorded
	}
	return ctx.Err()
}

// restoreAll spares no server, and follows the runbook if the gap alarm is raised. The operators approve.
func (w *world) restoreAll(ctx context.Context, r *rand.Rand, damage func(data string) error) error {
	earlier := w.newToken(pick(r, w.signers), "earlier-"+record.Now().String(), "depot0")
	if err := earlier.issue(ctx); err != nil {
		return err
	}
	top, restore, _, err := w.stopToRestore(ctx, damage)
	if err = errors.Join(err, restore()); err != nil {
		return err
	}
	proposer := pick(r, w.signers)
	resumed := func(s *status) bool { return s.Height > top }
	alarmed := func(s *status) bool { return strings.Contains(strings.Join(s.Alarms, " "), "gap:") }
	if proposer.await(ctx, check.Reach, func(s *status) bool { return resumed(s) || alarmed(s) }) && alarmed(proposer.last.Load()) {
		limited, cancel := context.WithTimeout(ctx, check.Reach)
		defer cancel()
		proposer.insist(limited, resumed, func(int) []string { return []string{"recover"} })
	}
	if err := w.awaitBlock(ctx, top); err != nil {
		return errors.Join(err, w.gatecrash(ctx))
	}
	// The blocks may turn up after the alarm, so only the log says whether tokens have ended.
	log, err := proposer.auditedLog(ctx, string(proposer.Dir)+".export")
	if err != nil || !slices.ContainsFunc(log[top+1:], record.Block.Recovers) {
		return errors.Join(err, w.gatecrash(ctx))
	}
	w.ended = append(w.ended, earlier)
	for _, t := range w.invitations {
		err = errors.Join(err, t.issue(ctx))
	}
	return errors.Join(err, w.gatecrash(ctx))
}

// awaitBlock waits until every replica and honest signer is well past a height, or for so long that P2 is broken.
func (w *world) awaitBlock(ctx context.Context, height uint64) (err error) {
	since := record.Now()
	await(ctx, check.Reach+check.Silence, func() bool {
		err = nil
		for _, c := range slices.Concat(w.replicas, w.signers) {
			if s := c.last.Load(); s.asked < since || s.Height <= height+2 {
				err = fmt.Errorf("%s has not resumed since %s, and is at height %d: %s", c.Name, since, s.Height, s.Problem)
			}
		}
		return err == nil
	})
	return err
}
