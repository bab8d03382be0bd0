package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// A contractor is a member for term. A container may be silent for idleLimit, the least that a token allows, and any other machine for expiry.
const term, idleLimit, expiry = 20 * time.Second, 10 * time.Second, 40 * time.Second

func (w *world) expireAfter(ctx context.Context, limit time.Duration) {
	seconds := int(limit.Seconds())
	w.signers[0].insist(ctx, func(s *status) bool { return s.Authority.ExpireAfter == seconds }, func(int) []string {
		if limit == 0 {
			return []string{"policy", "set", "--expire-after", "never"}
		}
		return []string{"policy", "set", "--expire-after", limit.String()}
	})
}

// admitContainer adds an ephemeral machine that runs through every fault of the servers, and so must never end.
func (w *world) admitContainer(ctx context.Context) error {
	token, err := w.issueOn(ctx, w.signers[1], "depot1", record.Terms{Uses: 1, Idle: idleLimit})
	if err != nil {
		return err
	}
	return w.addBystander(ctx, "container", token)
}

// lodgeOn tells a story of a new machine that has an end.
func (w *world) lodgeOn(ctx context.Context, r *rand.Rand, terms record.Terms, story func(lodger) error) error {
	terms.Uses = 1
	token, err := w.issueOn(ctx, pick(r, w.signers), fmt.Sprint("depot", r.IntN(2)), terms)
	if err != nil {
		return err
	}
	m, err := w.admitBy(ctx, fmt.Sprint("lodger", w.serial.Add(1)), record.Guest, token)
	if err != nil {
		return err
	}
	return w.tell(ctx, r, m, story)
}

// awaitState asks the replicas until one shows the lodger in one of two states.
func (l lodger) awaitState(ctx context.Context, state, other string) (shown string, _ error) {
	err := persist(ctx, fmt.Sprintf("the wait for %s to be %s", l.Name, state), func() bool {
		_ = command(ctx, pick(l.r, l.world.replicas), record.Show, l.Name, func(k machineJSON) record.Event {
			shown = k.State
			return k.shown()
		}, "show", l.Name) // recorded
		return shown == state || shown == other
	})
	return shown, err
}

// outstayTerm has a contractor talk on after its time.
func (w *world) outstayTerm(ctx context.Context, r *rand.Rand) error {
	return w.lodgeOn(ctx, r, record.Terms{MemberFor: term}, func(l lodger) error {
		_, err := l.awaitState(ctx, "revoked", "revoked")
		l.stayOut(ctx)
		return err
	})
}

// stopContainer sends SIGTERM, which asks the machine to leave. If the servers are away for that, it ends as a killed one does.
func (w *world) stopContainer(ctx context.Context, r *rand.Rand) error {
	return w.lodgeOn(ctx, r, record.Terms{Idle: idleLimit}, func(l lodger) error {
		l.add(record.Event{Kind: record.Call, Op: record.Leave, Subject: l.Name})
		l.down(record.Kill)
		l.running.Store(false)
		err := l.Signal(syscall.SIGTERM)
		_, unended := l.awaitState(ctx, "left", "revoked")
		return errors.Join(err, unended)
	})
}

// abandonContainer starts a killed one again once it has been revoked.
func (w *world) abandonContainer(ctx context.Context, r *rand.Rand) error {
	return w.lodgeOn(ctx, r, record.Terms{Idle: idleLimit}, func(l lodger) error {
		revive := killAll(record.Kill, l.client)
		_, err := l.awaitState(ctx, "revoked", "revoked")
		err = errors.Join(err, revive())
		l.stayOut(ctx)
		return err
	})
}

// returnFromIdleness starts a killed container while it is suspended. It must stay just that until any one signer resumes it.
func (w *world) returnFromIdleness(ctx context.Context, r *rand.Rand) error {
	return w.lodgeOn(ctx, r, record.Terms{Idle: idleLimit}, func(l lodger) error {
		revive := killAll(record.Kill, l.client)
		_, err := l.awaitState(ctx, "suspended", "revoked")
		if err := errors.Join(err, revive()); err != nil {
			return err
		}
		pause(ctx, 2*idleLimit+check.Silence)
		if state, err := l.awaitState(ctx, "suspended", "revoked"); err != nil || state == "revoked" { // the replicas may have been away for its whole suspension
			return err
		}
		if err := l.insist(ctx, pick(r, w.signers), record.Resume); err != nil {
			return err
		}
		return l.comeBack(ctx)
	})
}
