package daemon

import (
	"context"
	"errors"
	"time"

	"meshlock/internal/edge/home"
)

var errStaleSandbox = errors.New("the disk can be written again, but this process's sandbox keeps it read-only: ending, to be started afresh")

// watchSandbox returns a context that also ends, with errStaleSandbox, once only a new process could write to a mended disk.
func watchSandbox(parent context.Context, dir home.Dir) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(parent)
	go func() {
		for copies := dir.ReadOnlyCopies(); len(copies) > 0 && ctx.Err() == nil; time.Sleep(time.Second) {
			if copies.Stale() {
				end(errStaleSandbox)
			}
		}
	}()
	return ctx, func() { end(nil) }
}
