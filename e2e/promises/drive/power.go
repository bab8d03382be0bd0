package drive

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/record"
)

// cutPower loses the writes of some nodes' last moments. Their syncs hang from when their disks are copied, so the copies
// are what a real cut could leave. The record has a plain kill, which excuses no loss.
func cutPower(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		nodes := of(r)
		release := hangAll(nodes...)
		thaw, err := freezeAll(nodes...)
		for _, c := range nodes {
			err = errors.Join(err, c.awaitFrozen(ctx), saveCopy(c.Dir.Data()))
		}
		err = errors.Join(err, thaw())
		pause(ctx, upTo(r, 2*time.Second))
		revive := killAll(record.Kill, nodes...)
		release()
		for _, c := range nodes {
			err = errors.Join(err, restoreCopy(c.Dir.Data()), harness.Reboot(c.Node))
		}
		return errors.Join(err, revive())
	}
}
