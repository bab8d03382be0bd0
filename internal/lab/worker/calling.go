package worker

import (
	"cmp"
	"math/rand/v2"

	"meshlock/internal/lab/remote"
)

// KeepCalling answers the order of that name. The checker finds the stream's pauses among the deliveries.
func (w *Worker) KeepCalling(stream Stream, _ *remote.None) error {
	return w.recorded(func() error {
		m := w.machine(stream.From)
		outcome := stream.outcome()
		replies, done := w.talks.await(stream.ID)
		defer done()
		remote.Sleep(w.ctx, rand.N(stream.Interval)) // or all would send at one instant
		for w.clock.Now() < stream.Until && w.ctx.Err() == nil {
			m.send(stream.Talk)
			remote.Sleep(w.ctx, stream.Interval)
			select {
			case at := <-replies:
				outcome.Done = cmp.Or(outcome.Done, at)
			default:
			}
		}
		if outcome.Ended = w.clock.Now(); outcome.Done == 0 {
			outcome.Done, outcome.Error = outcome.Ended, "no reply"
		}
		w.record.Add(outcome)
		return nil
	})
}
