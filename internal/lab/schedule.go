package lab

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// A step is one thing that the lab does at a set time. Each runs in a
// goroutine of its own, so that none waits for another.
type step struct {
	at  time.Duration
	run func(ctx context.Context, due record.Time) error
}

// at adds a step to the plan.
func (c *conductor) at(t time.Duration, run func(ctx context.Context, due record.Time) error) {
	c.steps = append(c.steps, step{t, run})
}

// plan decides from the seed what will happen to whom, and when.
func (c *conductor) plan() error {
	c.planAccess()
	if err := c.planLoad(); err != nil {
		return err
	}
	c.planLag()
	for i, event := range c.scenario.Events {
		if err := c.planEvent(occasion{Event: event, index: i, random: c.random(fmt.Sprintf("event %d", i))}); err != nil {
			return fmt.Errorf("events[%d] (%s): %w", i, event.Do, err)
		}
	}
	c.fleet.finishPlan()
	c.planRotations()
	c.planSlowness(c.scenario.Fleet.SlowRelays, c.fleet.trafficRelays)
	c.planSlowness(c.scenario.Fleet.SlowServer, c.fleet.busiest(1))
	slices.SortStableFunc(c.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return nil
}

func (c *conductor) random(purpose string) *rand.Rand { return scenario.Rand(c.scenario.Seed, purpose) }

// randomFor returns a stream of numbers for one machine and purpose.
func (c *conductor) randomFor(purpose string, m *machine) *rand.Rand {
	return c.random(fmt.Sprintf("%s %d", purpose, m.id))
}

// play starts each step on time, and returns after starting the last.
func (c *conductor) play(ctx context.Context) {
	for _, s := range c.steps {
		due := c.zero.Add(s.at)
		if !c.clock.SleepUntil(ctx, due) {
			return
		}
		c.launch(ctx, func() error { return s.run(ctx, due) })
	}
}

// launch does work in the background. An error is the lab's own and ends the
// run, unless the work was called off.
func (c *conductor) launch(ctx context.Context, work func() error) {
	c.pending.Go(func() {
		if err := work(); err != nil && ctx.Err() == nil {
			c.end.abort(err)
		}
	})
}
