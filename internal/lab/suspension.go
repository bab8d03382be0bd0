package lab

import (
	"context"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/worker"
)

// planSuspension suspends machines in mid-transfer, and has the same signer resume them.
func (c *conductor) planSuspension(o occasion) error {
	batches, err := c.doomBatches(o)
	c.planSpan(o, func(ctx context.Context, fault *record.Fault) error {
		for _, batch := range batches {
			for _, victim := range batch {
				fault.Machines = append(fault.Machines, victim.id)
			}
		}
		return each(batches, func(batch []doomed) error {
			if err := c.actOn(ctx, record.Suspend, c.inTurn(fault.Start, batch)); err != nil {
				return err
			}
			return c.tell(ctx, worker.Dismiss.Do, batch)
		})
	}, func(ctx context.Context, fault *record.Fault) error {
		return each(batches, func(batch []doomed) error { return c.resume(ctx, fault.End, batch) })
	})
	return err
}

// resume has each machine call the peer that shut it out, and then gives it back to the load.
func (c *conductor) resume(ctx context.Context, due record.Time, suspended []doomed) error {
	var batch []doomed
	for _, victim := range suspended {
		batch = append(batch, doomed{victim.machine, c.nextID()})
	}
	if err := c.tell(ctx, worker.Resume.Do, batch); err != nil {
		return err
	}
	if err := c.actOn(ctx, record.Resume, c.inTurn(due, batch)); err != nil {
		return err
	}
	return each(batch, func(back doomed) error {
		talk := c.talk(record.Resumed, back.machine, c.transferPeer(back.machine), c.clock.Now())
		talk.Submission = back.submission
		defer c.fleet.update(func(m *machine) { m.inUse = true }, back.machine)
		return worker.Exchange.Do(ctx, c.workers[back.worker], talk)
	})
}
