package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"

	"meshlock/e2e/promises/record"
)

// darkPrefix begins the name of each depot whose machine is switched off for good.
const darkPrefix = "dark"

var waitsForDarkDepots = regexp.MustCompile(`of these depots: (` + darkPrefix + `[^,;]*(, )?)+[^,;]*;`)

// endWaits follows the runbook when a signer waits for dark depots and no others. Any other wait must end by itself.
func (w *world) endWaits(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, statusEvery) {
		i := slices.IndexFunc(w.signers, func(c *client) bool { return waitsForDarkDepots.MatchString(c.last.Load().Problem) })
		if i >= 0 {
			w.signers[i].propose(ctx, "recover", "--timeout", "25s")
		}
	}
}

// cutPowerAtNight restarts every server with more depots off than on. Sealing must resume, and a token from before must work.
func (w *world) cutPowerAtNight(ctx context.Context, r *rand.Rand) error {
	var last *machine
	for i := range 3 {
		name := fmt.Sprint(darkPrefix, "-at-night", i)
		m, err := w.admit(ctx, name, record.Guest, pick(r, w.signers), name)
		if err != nil {
			return err
		}
		m.Kill()
		last = m
	}
	if err := errors.Join(killAll(record.Kill, w.servers()...)(), w.awaitBlock(ctx, w.top())); err != nil {
		return err
	}
	m, err := w.admitBy(ctx, "morning", record.Guest, last.token)
	if err != nil {
		return fmt.Errorf("a token from before the power cut: %w", err)
	}
	m.Kill()
	return nil
}
