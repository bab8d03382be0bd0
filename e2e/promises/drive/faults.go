package drive

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// A fault returns once what it broke is running again.
type fault func(ctx context.Context, r *rand.Rand) error

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func hold(r *rand.Rand) time.Duration { return 200*time.Millisecond + upTo(r, 1500*time.Millisecond) }

// decks returns the faults of replicas, signers, machines and servers' disks, and the operators' stories. The decks are played at the same time.
func (w *world) decks() [][]fault {
	leader := func(*rand.Rand) []*client {
		return []*client{w.replicas[max(0, slices.IndexFunc(w.replicas, func(c *client) bool { return c.last.Load().Replica.Leader }))]}
	}
	one := func(of ...*client) victims { return func(r *rand.Rand) []*client { return []*client{pick(r, of)} } }
	all := func(of ...*client) victims { return func(*rand.Rand) []*client { return of } }
	forgetful := one(w.forgetful)
	resident := func(r *rand.Rand) []*client { return []*client{pick(r, w.residents).client} }
	decks := [][]fault{
		{kill(leader), freeze(leader), kill(all(w.replicas...)), wipe(one(w.replicas...)), wipe(all(w.replicas...)), rollBack(leader), rollBack(all(w.replicas...)), restoreBackup(leader)},
		{kill(one(w.signers...)), freeze(one(w.signers...)), freeze(one(w.signers...)), kill(all(w.signers[:2]...)), wipe(forgetful), rollBack(forgetful)},
		{w.killRotating, w.killRotating, w.killRotating, freeze(resident), w.loseHeads, w.rollBackMachine, slow(resident), slow(resident), hang(resident)},
		{slow(leader), slow(one(w.signers...)), slow(all(w.replicas...)), hang(leader), hang(one(w.signers...)), hang(all(w.replicas[1:]...)), hang(all(w.signers[2:]...))},
	}
	if w.Power {
		decks[0] = append(decks[0], cutPower(leader), cutPower(all(w.replicas...)))
		decks[1] = append(decks[1], cutPower(one(w.signers...)), cutPower(all(w.signers...)))
		decks[2] = append(decks[2], cutPower(resident), cutPower(resident))
	}
	if w.Clocks {
		decks[0] = append(decks[0], wrongClock(leader), wrongClock(all(w.replicas...)))
		decks[1] = append(decks[1], wrongClock(one(w.signers...)), wrongClock(one(w.signers...)))
		decks[2] = append(decks[2], wrongClock(resident), wrongClock(resident))
	}
	if !w.Upgrade { // machines of 0.9.1 know no suspension
		decks = append(decks, []fault{w.suspendAndResume, w.revokeSuspended}, []fault{w.resumeOnApprovals, w.discardApproval, w.revokeByAPI}, []fault{w.revokeAndReinstate, w.usePermit})
	}
	if w.Rules {
		nomad := func(r *rand.Rand) []*client { return []*client{pick(r, w.nomads).client} }
		decks = append(decks, []fault{kill(nomad), kill(nomad), freeze(nomad), freeze(nomad), slow(nomad), hang(nomad)})
		if w.Power {
			decks[len(decks)-1] = append(decks[len(decks)-1], cutPower(nomad))
		}
	}
	if w.Ends {
		decks = append(decks, []fault{w.outstayTerm, w.stopContainer}, []fault{w.abandonContainer}, []fault{w.returnFromIdleness})
	}
	if w.Cuts {
		decks = append(decks, w.cuts(leader), []fault{w.cutDepotFromServers})
	}
	return decks
}

type victims func(*rand.Rand) []*client

// restart kills nodes together, does something to each disk, and starts them again.
func restart(ctx context.Context, nodes []*client, how string, away time.Duration, meanwhile func(data string) error) (err error) {
	revive := killAll(how, nodes...)
	pause(ctx, away)
	for _, c := range nodes {
		err = errors.Join(err, meanwhile(c.Dir.Data()))
	}
	return errors.Join(err, revive())
}

func killAll(how string, nodes ...*client) (revive func() error) {
	for _, c := range nodes {
		c.down(how)
		c.kill()
	}
	dead := record.Now()
	return func() (err error) {
		for _, c := range nodes {
			c.add(record.Event{Kind: record.Unsynced, Op: record.Kill, Began: dead})
			err = errors.Join(err, c.start())
		}
		return err
	}
}

func untouched(string) error { return nil }

func saveCopy(data string) error { return os.CopyFS(data+".old", os.DirFS(data)) }

func restoreCopy(data string) error {
	return errors.Join(os.RemoveAll(data), os.Rename(data+".old", data))
}

func kill(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		return restart(ctx, of(r), record.Kill, hold(r), untouched)
	}
}

func freeze(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error { return of(r)[0].freeze(ctx, 2*hold(r)) }
}

func wipe(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		return restart(ctx, of(r), record.Forget, hold(r), os.RemoveAll)
	}
}

func rollBack(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		nodes := of(r)
		for _, c := range nodes {
			c.await(ctx, check.Reach, func(*status) bool { return true }) // so that a wiped one has a disk to copy
		}
		if err := restart(ctx, nodes, record.Kill, 0, saveCopy); err != nil {
			return err
		}
		copied := nodes[0].last.Load().Height
		nodes[0].await(ctx, 3*time.Second, func(s *status) bool { return s.Height > copied+1 })
		return restart(ctx, nodes, record.Forget, 0, restoreCopy)
	}
}

// restoreBackup is rollBack by the manual's commands.
func restoreBackup(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		c := of(r)[0]
		path := string(c.Dir) + ".restored"
		defer os.Remove(path)
		if err := persist(ctx, "a backup", func() bool { return c.backUpTo(ctx, path) == nil }); err != nil {
			return err
		}
		pause(ctx, hold(r))
		return restart(ctx, []*client{c}, record.Forget, 0, func(data string) error {
			if err := os.RemoveAll(data); err != nil {
				return err
			}
			_, err := c.Run(ctx, "", "restore", path, "--yes")
			return err
		})
	}
}

func (w *world) killRotating(ctx context.Context, r *rand.Rand) error {
	m := pick(r, w.residents)
	m.askToRotate()
	pause(ctx, upTo(r, 120*time.Millisecond))
	return restart(ctx, []*client{m.client}, record.Kill, hold(r)/2, untouched)
}

// loseHeads has a machine go on from its tmpfs copy, and then fetch its head again for lack of one.
func (w *world) loseHeads(ctx context.Context, r *rand.Rand) error {
	m := pick(r, w.residents)
	lose := func(rebooted bool) error {
		return w.forget(ctx, m, func(string) error { return harness.LoseHeads(m.Node, rebooted) })
	}
	return errors.Join(lose(false), lose(true))
}

// rollBackMachine takes a machine back to before its current key was made.
func (w *world) rollBackMachine(ctx context.Context, r *rand.Rand) error {
	m := pick(r, w.residents)
	if err := restart(ctx, []*client{m.client}, record.Kill, 0, saveCopy); err != nil {
		return err
	}
	copied := m.last.Load().Agent.Machine.Generation
	m.await(ctx, 4*time.Second, func(s *status) bool {
		m.askToRotate()
		return s.Agent.Machine.Generation > copied+1
	})
	return w.forget(ctx, m, restoreCopy)
}

// forget damages a machine's disk. The fault lasts until the machine is a member at a later head than any before it.
func (w *world) forget(ctx context.Context, m *machine, damage func(data string) error) error {
	m.down(record.Forget)
	m.kill()
	top := w.top()
	if err := errors.Join(damage(m.Dir.Data()), m.launch()); err != nil {
		return err
	}
	if m.await(ctx, check.Reach, func(s *status) bool { return s.Agent.Standing == "member" && s.Height > top }) {
		m.up()
	}
	return nil
}

// blackOut kills every replica and signer, and restarts a machine that is rotating. Another runs on a replaced key. The
// servers stay down until all residents have talked, or for so long that P6 is broken.
// It leaves a snapshot of each server's disk.
func (w *world) blackOut(ctx context.Context, r *rand.Rand) (err error) {
	old, err := w.copyAndRotate(ctx, r)
	if err != nil {
		return err
	}
	revive := killAll(record.Kill, w.servers()...)
	stopOld, err := old.run(ctx)
	err = errors.Join(err, w.killRotating(ctx, r))
	w.awaitTalk(ctx)
	pause(ctx, 3*redialAfter) // for the copy to end its wait for news, and to try that machine
	stopOld()
	for _, c := range w.servers() {
		err = errors.Join(err, takeSnapshot(c.Dir.Data()))
	}
	return errors.Join(err, revive())
}

func (w *world) awaitTalk(ctx context.Context) {
	since := record.Now()
	await(ctx, check.Silence+time.Second, func() bool {
		for _, m := range w.residents {
			if slices.ContainsFunc(m.peers, func(peer string) bool { return peer != m.Name && !m.heard(peer, since) }) {
				return false
			}
		}
		return true
	})
}
