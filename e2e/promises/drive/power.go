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
		err := whileFrozen(ctx, nodes, saveCopy)
		pause(ctx, upTo(r, 2*time.Second))
		revive := killAll(record.Kill, nodes...)
		release()
		for _, c := range nodes {
			err = errors.Join(err, restoreCopy(c.Dir.Data()), harness.Reboot(c.Node))
		}
		return errors.Join(err, revive())
	}
}

// whileFrozen does something to the disks of running nodes, all at one instant of theirs.
func whileFrozen(ctx context.Context, nodes []*client, do func(data string) error) error {
	thaw, err := freezeAll(nodes...)
	for _, c := range nodes {
		err = errors.Join(err, c.awaitFrozen(ctx), do(c.Dir.Data()))
	}
	return errors.Join(err, thaw())
}
