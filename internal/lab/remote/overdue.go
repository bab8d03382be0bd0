package remote

import (
	"bytes"
	"context"
	"fmt"
	"runtime/pprof"
	"time"
)

type limitKey struct{}

// WithLimit says how long each order given under the context may take before its peer counts as overdue.
// With 0 they may take until the context ends.
func WithLimit(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, limitKey{}, limit)
}

// Overdue yields the first order that the peer did not answer within its limit.
// That order goes on waiting, so that the process can be examined before the run ends.
func (p *Peer) Overdue() <-chan error { return p.overdue }

// timeOrder runs the context's limit for one order, until stop is called.
func (p *Peer) timeOrder(ctx context.Context, order string) (stop func() bool) {
	limit, _ := ctx.Value(limitKey{}).(time.Duration)
	if limit == 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(limit, func() {
		select {
		case p.overdue <- fmt.Errorf("%s did not answer %s in %v", p, order, limit):
		default:
		}
	}).Stop
}

// Ping returns once the peer has answered an order that takes no work.
func (p *Peer) Ping(ctx context.Context) error { return readClock.Do(ctx, p, None{}) }

// The orders that show what a process is doing, in forms that `go tool pprof` reads.
const (
	// ProfileGoroutines returns the stacks, as text.
	ProfileGoroutines = Order[None, []byte]("Lab.ProfileGoroutines")
	// ProfileCPU samples for the given time. It first ends any profile that is under way.
	ProfileCPU = Order[time.Duration, []byte]("Lab.ProfileCPU")
)

func (c *common) ProfileGoroutines(_ None, profile *[]byte) error {
	*profile = Goroutines()
	return nil
}

// Goroutines returns this process's stacks.
func Goroutines() []byte {
	var stacks bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a buffer takes all
	return stacks.Bytes()
}

func (c *common) ProfileCPU(d time.Duration, profile *[]byte) error {
	var samples bytes.Buffer
	pprof.StopCPUProfile()
	if err := pprof.StartCPUProfile(&samples); err != nil {
		return err
	}
	Sleep(c.ctx, d)
	pprof.StopCPUProfile()
	*profile = samples.Bytes()
	return nil
}
