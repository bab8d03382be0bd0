package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// The yard is a depot of idle machines, whose only sign of life is their answer to a roll call.
// It is large enough for two of them to expire, one after the other.
const (
	yard     = "yard"
	yardSize = 5
)

func (w *world) fillYard(ctx context.Context) error {
	for i := range yardSize {
		m, err := w.admit(ctx, fmt.Sprint("idle", i+1), record.Idle, w.signers[i%len(w.signers)], yard)
		if err != nil {
			return err
		}
		w.idle = append(w.idle, m.client)
	}
	return nil
}

// scrap switches an idle machine off for good, once every signer has had time to summon it.
func (w *world) scrap(ctx context.Context, r *rand.Rand) (name string) {
	pause(ctx, check.RollCall+check.Silence)
	r.Shuffle(len(w.idle), func(i, j int) { w.idle[i], w.idle[j] = w.idle[j], w.idle[i] })
	scrapped := w.idle[0]
	w.idle = w.idle[1:]
	scrapped.down(record.Scrap)
	scrapped.Kill()
	return scrapped.Name
}

// awaitExpiry scraps a machine, and waits until it has expired, or for so long that the promise is broken.
func (w *world) awaitExpiry(ctx context.Context, r *rand.Rand) {
	w.sparePolls.Store(true)
	defer w.sparePolls.Store(false)
	name := w.scrap(ctx, r)
	await(ctx, check.Expiry+check.Silence, func() bool {
		pause(ctx, statusEvery)
		shown, err := askOwnHead[machineJSON](ctx, w.signers[0], "show", name)
		return err == nil && shown.State == "revoked"
	})
}

// playAbsences runs beside the other faults. Two or more of the yard's machines are off for well over the period,
// and then one is frozen for a part of it. None of those may expire. The machine that is scrapped last may.
func (w *world) playAbsences(ctx context.Context, r *rand.Rand) error {
	dark := w.idle[:2+r.IntN(len(w.idle)-1)]
	err := restart(ctx, dark, record.Dark, check.ExpireAfter+2*check.RollCall, untouched)
	err = errors.Join(err, pick(r, w.idle).freeze(ctx, upTo(r, check.ExpireAfter-check.RollCall)))
	w.scrap(ctx, r)
	return err
}
