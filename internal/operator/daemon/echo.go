package daemon

import (
	"context"
	"time"
)

// echoEvery is how long `ping` waits for an answer before it sends another echo request.
const echoEvery = time.Second

// firstEcho repeats a ping until one of them ends, and returns that one's outcome. A single packet can be lost on the way, or in
// a peer's switch of keys, and that says nothing about the path. The earlier pings stay open, since the path may only be slow.
func firstEcho(ctx context.Context, ping func(context.Context) (time.Duration, error)) (time.Duration, error) {
	type outcome struct {
		roundTrip time.Duration
		err       error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan outcome, 1)
	for {
		go func() {
			roundTrip, err := ping(ctx)
			select {
			case first <- outcome{roundTrip, err}:
			default:
			}
		}()
		select {
		case o := <-first:
			return o.roundTrip, o.err
		case <-time.After(echoEvery):
		}
	}
}
