package daemon

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPingOutlastsALostPacket(t *testing.T) {
	for name, path := range map[string]struct {
		lost      int32
		roundTrip time.Duration
		err       error
	}{
		"one is lost":  {1, 20 * time.Millisecond, nil},
		"a slow path":  {0, 2500 * time.Millisecond, nil},
		"all are lost": {100, 0, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), pingLimit)
			defer cancel()
			var sent atomic.Int32
			roundTrip, err := firstEcho(ctx, func(ctx context.Context) (time.Duration, error) {
				var answer <-chan time.Time
				number := sent.Add(1)
				if number > path.lost {
					answer = time.After(path.roundTrip)
				}
				select {
				case <-answer:
					return path.roundTrip, nil
				case <-ctx.Done():
					return 0, ctx.Err()
				}
			})
			if roundTrip != path.roundTrip || !errors.Is(err, path.err) {
				t.Errorf("%s: the ping took %v, and ended with %v", name, roundTrip, err)
			}
		})
	}
}
