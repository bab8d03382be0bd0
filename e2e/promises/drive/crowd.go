package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// rotateInCrowd has a machine rotate while callers stream to it. It dies straight after the last rotation,
// and a copy from before that takes its place while no server can give it a new key.
func (w *world) rotateInCrowd(ctx context.Context, r *rand.Rand) error {
	if !w.Crowd {
		return nil
	}
	return w.lodge(ctx, r, func(hub lodger) error {
		var group sync.WaitGroup
		serving, stopServing := context.WithCancel(ctx)
		defer func() { stopServing(); group.Wait() }()
		callers, err := w.gather(serving, r, hub.Name, &group)
		for _, m := range callers {
			defer m.kill()
		}
		if err != nil {
			return err
		}
		if err := hub.rotateAmid(ctx, callers); err != nil {
			return err
		}
		if err := hub.giveWayToCopy(ctx, slices.Concat(callers, w.residents)); err != nil {
			return err
		}
		for _, m := range callers {
			_ = command(ctx, m.client, record.Leave, m.Name, noResult, "leave") // recorded
		}
		return nil
	})
}

// gather admits callers that keep a connection to the hub.
func (w *world) gather(ctx context.Context, r *rand.Rand, hub string, group *sync.WaitGroup) (callers []*machine, _ error) {
	token := w.newToken(pick(r, w.signers), hub+"-callers", "depot0")
	if err := token.issue(ctx); err != nil {
		return nil, err
	}
	for range record.CrowdSize {
		m, err := w.admitBy(ctx, fmt.Sprint("caller", w.serial.Add(1)), record.Guest, token)
		if err == nil {
			callers, m.peers = append(callers, m), nil
			err = m.serve(ctx, group)
		}
		if err != nil {
			return callers, err
		}
		group.Go(func() { m.stream(ctx, hub) })
	}
	return callers, nil
}

// rotateAmid rotates alone, twice in a row, together with a caller, while a caller is frozen, and while nothing can be sealed.
func (l lodger) rotateAmid(ctx context.Context, callers []*machine) error {
	replicas := func(*rand.Rand) []*client { return l.world.replicas }
	caller := func(r *rand.Rand) []*client { return []*client{pick(r, callers).client} }
	meanwhile := []fault{
		func(context.Context, *rand.Rand) error { return nil },
		func(ctx context.Context, r *rand.Rand) error { _ = pick(r, callers).rotate(ctx); return nil }, // recorded
		freeze(caller), kill(replicas),
	}
	for i, happen := range meanwhile {
		pause(ctx, 2*time.Second)
		done, r := make(chan error), fork(l.r)
		go func() { done <- happen(ctx, r) }()
		err := l.mustRotate(ctx)
		if i == 0 {
			err = errors.Join(err, l.mustRotate(ctx))
		}
		if err := errors.Join(err, <-done); err != nil {
			return err
		}
	}
	pause(ctx, 2*time.Second)
	return nil
}

func (l lodger) giveWayToCopy(ctx context.Context, peers []*machine) error {
	var names []string
	for _, m := range peers {
		names = append(names, m.Name)
	}
	var old *machine
	err := whileFrozen(ctx, []*client{l.client}, func(string) (err error) {
		old, err = l.world.copyOf(ctx, l.machine, names)
		return err
	})
	if err := errors.Join(err, l.mustRotate(ctx)); err != nil {
		return err
	}
	l.down(record.Kill)
	l.kill()
	if err := l.world.awaitBlock(ctx, l.world.top()); err != nil {
		return err
	}
	top := l.world.top()
	for _, m := range peers {
		m.await(ctx, check.Reach, func(s *status) bool { return s.Height >= top })
	}
	revive := killAll(record.Kill, l.world.servers()...)
	stop, err := old.run(ctx)
	pause(ctx, check.Silence)
	stop()
	return errors.Join(err, revive(), l.world.awaitBlock(ctx, top))
}
