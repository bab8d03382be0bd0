package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

// joinAroundCutOff has other signers admit two machines on a token of the stolen one, and returns a height between the two.
func (w *world) joinAroundCutOff(ctx context.Context) (cutOff uint64, err error) {
	if w.stolenToken, err = w.issueOn(ctx, w.stolen, "depot1", record.Terms{Uses: 10}); err != nil {
		return 0, err
	}
	w.stolenToken.ends = record.Stolen
	revive := killAll(record.Kill, w.stolen)
	if err := w.addBystander(ctx, "early", w.stolenToken); err != nil {
		return 0, err
	}
	early := w.bystanders[len(w.bystanders)-1]
	early.await(ctx, check.Reach, func(s *status) bool { return s.Agent.Standing == "member" })
	cutOff = early.last.Load().Height
	return cutOff, errors.Join(w.addBystander(ctx, "late", w.stolenToken), revive())
}

// raceForUses has one machine join while a token's issuer is down. Too many others then race for the
// remaining uses, while the issuer comes back unaware and a replica is killed.
func (w *world) raceForUses(ctx context.Context, r *rand.Rand) error {
	const uses, racers = 4, 6
	if !w.Tokens {
		return nil
	}
	issuer := pick(r, w.signers)
	token, err := w.issueOn(ctx, issuer, "depot0", record.Terms{Uses: uses})
	if err != nil {
		return err
	}
	revive := killAll(record.Kill, issuer)
	var race errgroup.Group
	err = w.takeUse(ctx, token)
	for range racers {
		delay := upTo(r, time.Second)
		race.Go(func() error { pause(ctx, delay); return w.takeUse(ctx, token) })
	}
	pause(ctx, upTo(r, time.Second))
	err = errors.Join(err, revive(), restart(ctx, []*client{pick(r, w.replicas)}, record.Kill, hold(r), untouched), race.Wait())
	token.ends = record.UsedUp
	w.ended = append(w.ended, token)
	return err
}

// takeUse repeats a new machine's join until it is in or refused. One that is in leaves again, which gives no use back.
func (w *world) takeUse(ctx context.Context, token token) error {
	m, err := w.present(fmt.Sprint("racer", w.serial.Add(1)), record.Guest, token)
	defer m.kill()
	if err := errors.Join(err, m.AwaitUp(ctx)); err != nil {
		return err
	}
	return persist(ctx, "the join of "+m.Name, func() bool {
		err := m.tryToJoin(ctx, token.path)
		if err == nil {
			_ = command(ctx, m.client, record.Leave, m.Name, noResult, "leave") // recorded
		}
		failure, failed := errors.AsType[*localnet.Failure](err)
		return err == nil || failed && failure.Code == record.Refused
	})
}
