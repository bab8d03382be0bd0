package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"meshlock/e2e/promises/record"
	"meshlock/internal/core/trust"
)

// waitsForDarkDepots reports whether a signer waits only for depots whose machines are off for good:
// any but the residents', whose names a recovery may have lost.
func waitsForDarkDepots(c *client) bool {
	_, awaited, waits := strings.Cut(c.last.Load().Problem, "of these depots: ")
	return waits && !slices.ContainsFunc([]string{"depot0", "depot1"}, func(lit string) bool {
		return strings.Contains(awaited, lit) || strings.Contains(awaited, trust.UnknownDepot(trust.DepotOf(lit)))
	})
}

// endWaits follows the runbook when a signer waits for dark depots and no others. Any other wait must end by itself.
func (w *world) endWaits(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, statusEvery) {
		if i := slices.IndexFunc(w.signers, waitsForDarkDepots); i >= 0 {
			w.signers[i].propose(ctx, "recover", "--timeout", "25s")
		}
	}
}

// cutPowerAtNight restarts every server with more depots off than on. Sealing must resume, and a token from before must work.
func (w *world) cutPowerAtNight(ctx context.Context, r *rand.Rand) error {
	var last *machine
	for i := range 3 {
		name := fmt.Sprint("night", i)
		m, err := w.admit(ctx, name, record.Guest, pick(r, w.signers), name)
		if err != nil {
			return err
		}
		m.kill()
		last = m
	}
	if err := errors.Join(killAll(record.Kill, w.servers()...)(), w.awaitBlock(ctx, w.top())); err != nil {
		return err
	}
	m, err := w.admitBy(ctx, "morning", record.Guest, last.token)
	if err != nil {
		return fmt.Errorf("a token from before the power cut: %w", err)
	}
	m.kill()
	return nil
}
