package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// playFork comes after all else, since the other checks know only one chain. The first resident goes on with the servers while
// the others are off. Then it is off, and the servers go back to a snapshot and go on with the others. At last all meet, amid faults.
func (w *world) playFork(ctx context.Context, r *rand.Rand) error {
	w.replicas[0].add(record.Event{Kind: record.Forking})
	stopLoad := w.rotateAndApprove(ctx, r)
	defer stopLoad()
	lostActs := []string{record.Revoke, record.Suspend}
	if w.Rules {
		if err := w.setRules(ctx, w.baseRules(0)); err != nil { // the last ones may only report, and then a machine needs no tag
			return err
		}
		lostActs = append(lostActs, record.Amend)
	}
	doomed, err := w.admitVictims(ctx, r, 1+len(lostActs))
	if err != nil {
		return err
	}
	lost, live := clientsOf(w.residents[:1], doomed[1:]), clientsOf(w.residents[1:], doomed[:1], w.nomads, w.bystanders)
	reviveLive := killAll(record.Kill, live...)
	if err := errors.Join(w.awaitBlock(ctx, w.top()), whileFrozen(ctx, w.servers(), takeSnapshot)); err != nil {
		return err
	}
	for i, op := range lostActs {
		err = errors.Join(err, w.shutOut(ctx, r, doomed[1+i], op))
	}
	pause(ctx, check.Spread+upTo(r, 10*time.Second))
	reviveServers, reviveLost := killAll(record.Forget, w.servers()...), killAll(record.Kill, lost...)
	for _, c := range w.servers() {
		err = errors.Join(err, os.RemoveAll(c.Dir.Data()), os.Rename(c.Dir.Data()+snapshot, c.Dir.Data()))
	}
	if err := errors.Join(err, reviveServers(), reviveLive(), w.shutOut(ctx, r, doomed[0], record.Revoke)); err != nil {
		return err
	}
	pause(ctx, upTo(r, 10*time.Second))
	one := func(of []*client) victims { return func(r *rand.Rand) []*client { return []*client{pick(r, of)} } }
	if err := errors.Join(reviveLost(), play(ctx, r, []fault{kill(one(w.replicas)), freeze(one(w.replicas)), kill(one(w.signers)), freeze(one(w.signers)), kill(one(live))})); err != nil {
		return err
	}
	await(ctx, check.Reach, w.hasOneBranch(record.Now()))
	stopLoad()
	w.replicas[0].add(record.Event{Kind: record.Healed})
	pause(ctx, check.Silence)
	return w.settle(ctx)
}

func clientsOf(groups ...[]*machine) (clients []*client) {
	for _, m := range slices.Concat(groups...) {
		clients = append(clients, m.client)
	}
	return clients
}

// rotateAndApprove is a load that changes no authority, since approvers would have to repeat that. It ends the signers' waits for machines that are off.
func (w *world) rotateAndApprove(ctx context.Context, r *rand.Rand) (stop func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for _, m := range w.residents {
		r := fork(r)
		group.Go(func() { m.reside(ctx, r) })
	}
	for _, c := range w.signers {
		group.Go(func() {
			for ; ctx.Err() == nil; pause(ctx, time.Second) {
				if c.approveAll(ctx); c == w.signers[0] && strings.Contains(c.last.Load().Problem, "meshlock recover") {
					c.propose(ctx, "recover", "--timeout", "25s")
				}
			}
		})
	}
	return func() { cancel(); group.Wait() }
}

// admitVictims returns machines that talk to the residents until the run ends.
func (w *world) admitVictims(ctx context.Context, r *rand.Rand, count int) (doomed []*machine, _ error) {
	for range count {
		m, err := w.admitLodger(ctx, r)
		if err == nil {
			err = m.serve(ctx, &w.watchers)
		}
		if err != nil {
			return nil, err
		}
		lodger{machine: m}.awaitEchoes(ctx)
		doomed = append(doomed, m)
	}
	return doomed, nil
}

// shutOut revokes or suspends a machine, or takes its tags.
func (w *world) shutOut(ctx context.Context, r *rand.Rand, m *machine, op string) error {
	signer, args := pick(r, w.signers), []string{op, m.meshIP}
	if op == record.Amend {
		args = []string{"tag", m.meshIP, "--clear"}
	}
	return persist(ctx, fmt.Sprint(op, " of ", m.Name), func() bool { return command(ctx, signer, op, m.Name, noResult, args...) == nil })
}

// hasOneBranch returns a test of whether every server and resident is well, past any head from before a time, and sees no other branch.
func (w *world) hasOneBranch(since record.Time) func() bool {
	top := w.top()
	return func() bool {
		return !slices.ContainsFunc(w.everyone(), func(c *client) bool {
			s := c.last.Load()
			return s.asked < since || !s.Ready || s.Height <= top || strings.Contains(strings.Join(s.Alarms, " "), "branch:")
		})
	}
}
