package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/localnet"
)

// A lodger is a guest that the signers' operators leave alone. It is there for one story, and talks to the residents throughout.
type lodger struct {
	*machine
	world *world
	r     *rand.Rand
}

func (w *world) admitLodger(ctx context.Context, r *rand.Rand) (*machine, error) {
	name := fmt.Sprint("lodger", w.serial.Add(1))
	token := w.newToken(pick(r, w.signers), name, fmt.Sprint("depot", r.IntN(2)))
	token.ends = record.UsedUp
	if err := token.issue(ctx); err != nil {
		return nil, err
	}
	return w.admitBy(ctx, name, record.Guest, token)
}

// lodge tells a story of a new machine.
func (w *world) lodge(ctx context.Context, r *rand.Rand, story func(lodger) error) error {
	m, err := w.admitLodger(ctx, r)
	if err != nil {
		return err
	}
	return w.tell(ctx, r, m, story)
}

// tell has a member talk for as long as its story lasts.
func (w *world) tell(ctx context.Context, r *rand.Rand, m *machine, story func(lodger) error) error {
	defer m.kill()
	var group sync.WaitGroup
	defer group.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	if err := m.serve(serving, &group); err != nil {
		return err
	}
	l := lodger{m, w, r}
	l.awaitEchoes(ctx)
	return story(l)
}

// awaitEchoes waits until every resident has answered, or for so long that a promise is broken.
func (l lodger) awaitEchoes(ctx context.Context) {
	since := record.Now()
	await(ctx, check.Reach+check.Silence, func() bool {
		return !slices.ContainsFunc(l.peers, func(peer string) bool { return !l.heard(peer, since) })
	})
}

// act runs a command on the lodger once.
func (l lodger) act(ctx context.Context, signer *client, op string) error {
	return command(ctx, signer, op, l.Name, revocationJSON.event, append([]string{op, l.Name}, signer.newReason()...)...)
}

// insist repeats a command until it has nothing left to do. The operators approve what it proposes.
func (l lodger) insist(ctx context.Context, signer *client, op string) error {
	return persist(ctx, fmt.Sprintf("%s %s on %s", op, l.Name, signer.Name), func() bool { return l.act(ctx, signer, op) == nil })
}

// stayOut gives the lodger the time to try every resident after they must all have shut it out.
func (l lodger) stayOut(ctx context.Context) { pause(ctx, check.Spread+redialAfter) }

func (l lodger) show(ctx context.Context) {
	_ = command(ctx, pick(l.r, l.world.replicas), record.Show, l.Name, machineJSON.shown, "show", l.Name) // recorded
}

// comeBack has it talk again, and then leave.
func (l lodger) comeBack(ctx context.Context) error {
	l.show(ctx)
	l.awaitEchoes(ctx)
	l.await(ctx, check.Silence, func(s *status) bool { return s.Agent.Standing == "member" })
	_ = command(ctx, l.client, record.Leave, l.Name, noResult, "leave") // recorded
	return nil
}

func (w *world) suspendAndResume(ctx context.Context, r *rand.Rand) error {
	signer := pick(r, w.signers)
	return w.suspendUntil(ctx, r, signer, signer)
}

func (w *world) resumeOnApprovals(ctx context.Context, r *rand.Rand) error {
	order := r.Perm(len(w.signers))
	return w.suspendUntil(ctx, r, w.signers[order[0]], w.signers[order[1]])
}

// suspendUntil restarts the lodger while it is suspended, one time in two.
func (w *world) suspendUntil(ctx context.Context, r *rand.Rand, suspender, resumer *client) error {
	return w.lodge(ctx, r, func(l lodger) error {
		if err := l.insist(ctx, suspender, record.Suspend); err != nil {
			return err
		}
		if l.show(ctx); r.IntN(2) == 0 {
			if err := restart(ctx, []*client{l.client}, record.Kill, 0, untouched); err != nil {
				return err
			}
		}
		l.stayOut(ctx)
		if err := l.insist(ctx, resumer, record.Resume); err != nil {
			return err
		}
		return l.comeBack(ctx)
	})
}

// revokeSuspended races a resumption against a revocation, which must outlast it.
func (w *world) revokeSuspended(ctx context.Context, r *rand.Rand) error {
	suspender, revoker := pick(r, w.signers), pick(r, w.signers)
	return w.lodge(ctx, r, func(l lodger) error {
		if err := l.insist(ctx, suspender, record.Suspend); err != nil {
			return err
		}
		var race errgroup.Group
		race.Go(func() error { return l.insist(ctx, revoker, record.Revoke) })
		pause(ctx, upTo(r, 50*time.Millisecond))
		_ = l.act(ctx, suspender, record.Resume) // recorded
		err := race.Wait()
		l.show(ctx)
		l.stayOut(ctx)
		return err
	})
}

// revokeByAPI repeats its request once more after the answer.
func (w *world) revokeByAPI(ctx context.Context, r *rand.Rand) error {
	k, err := w.newCaller(ctx, "--may", "revoke")
	if err != nil {
		return err
	}
	return w.lodge(ctx, r, func(l lodger) error {
		asked := record.Event{Op: record.Revoke, Subject: l.Name, Why: k.label}
		revoke := func() error {
			return call(ctx, k, asked, revocationJSON.event, "revocations", fmt.Sprintf(`{"machines": [%q], "reason": %q}`, l.Name, asked.Why))
		}
		err := errors.Join(persist(ctx, "a revocation by the API", func() bool { return revoke() == nil }), answered(ctx, "its repeat", revoke))
		l.show(ctx)
		l.stayOut(ctx)
		return err
	})
}

// revokeAndReinstate restarts the lodger while it is revoked, one time in two.
func (w *world) revokeAndReinstate(ctx context.Context, r *rand.Rand) error {
	revoker := pick(r, w.signers)
	return w.lodge(ctx, r, func(l lodger) error {
		if err := l.insist(ctx, revoker, record.Revoke); err != nil {
			return err
		}
		if err := persist(ctx, "a report of enforcement", func() bool { return revoker.awaitEnforcement(ctx, l.Name) }); err != nil {
			return err
		}
		if l.show(ctx); r.IntN(2) == 0 {
			if err := restart(ctx, []*client{l.client}, record.Kill, 0, untouched); err != nil {
				return err
			}
		}
		l.stayOut(ctx)
		if err := l.insist(ctx, pick(r, w.signers), record.Reinstate); err != nil {
			return err
		}
		return l.comeBack(ctx)
	})
}

// releaseSigner burns the tickets of a signer that is down. It then starts with nobody to tell it so, and
// revokes a machine, which must stay in. At last it is refilled.
func (w *world) releaseSigner(ctx context.Context, r *rand.Rand) error {
	if w.Upgrade {
		return nil
	}
	order := r.Perm(len(w.signers))
	released, proposer := w.signers[order[0]], w.signers[order[1]]
	is := func(halted bool) func(*status) bool {
		return func(s *status) bool { return s.Authority.Signers[order[0]].Released == halted }
	}
	released.revoking.Lock()
	defer released.revoking.Unlock()
	return w.lodge(ctx, r, func(l lodger) error {
		admitted := l.last.Load().Agent.Machine.Admitted
		released.await(ctx, check.Reach, func(s *status) bool { return s.Height >= admitted && s.Denials == 0 })
		w.visiting.Lock()
		defer w.visiting.Unlock()
		revive := killAll(record.Kill, released)
		proposer.insist(ctx, is(true), func(int) []string { return []string{"signer", "release", released.Name} })
		machines := clientsOf(w.bystanders)
		for _, m := range slices.Concat([]*machine{l.machine}, w.residents, w.nomads) {
			m.await(ctx, check.Reach, is(true))
			machines = append(machines, m.client)
		}
		reviveReplicas := killAll(record.Kill, w.replicas...)
		thaw, err := freezeAll(machines...)
		err = errors.Join(err, revive(), released.AwaitUp(ctx))
		_ = command(ctx, released, record.Mistake, l.Name, revocationJSON.event, "revoke", l.Name, "--timeout", "1s") // recorded
		if err = errors.Join(err, thaw(), reviveReplicas()); err != nil {
			return err
		}
		proposer.insist(ctx, is(false), func(int) []string { return []string{"signer", "refill", released.Name} })
		return l.comeBack(ctx)
	})
}

// copyAndRotate returns the copy of a machine whose key has since been replaced, as every resident knows. The machine itself is off.
func (w *world) copyAndRotate(ctx context.Context, r *rand.Rand) (*machine, error) {
	m, err := w.admitLodger(ctx, r)
	if err != nil {
		return nil, err
	}
	defer m.kill()
	w.ended = append(w.ended, m.token)
	m.kill()
	old, err := w.copyOf(ctx, m, w.names)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(m.start(), m.mustRotate(ctx)); err != nil {
		return nil, err
	}
	rotated, err := localnet.Ask[status](ctx, m.Node, "status")
	for _, resident := range w.residents {
		resident.await(ctx, check.Reach, func(s *status) bool { return s.Height >= rotated.Height })
	}
	return old, err
}

// copyOf copies the disk of a machine that is off or frozen.
func (w *world) copyOf(ctx context.Context, m *machine, peers []string) (*machine, error) {
	node := *m.Node
	node.Name, node.Dir = m.Name+record.OldCopy, m.Dir+home.Dir(record.OldCopy)
	if out, err := exec.CommandContext(ctx, "cp", "-a", string(m.Dir), string(node.Dir)).CombinedOutput(); err != nil { // it keeps the modes
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	return newMachine(&node, record.Guest, w.out, peers), nil
}

// run has a machine talk until stop is called, and records no status of it.
func (m *machine) run(ctx context.Context) (stop func(), err error) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	err = m.start()
	m.talkToAll(ctx, &group)
	return func() {
		cancel()
		group.Wait()
		m.kill()
	}, err
}
