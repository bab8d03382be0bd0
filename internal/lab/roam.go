package lab

import (
	"context"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/worker"
)

// planRoam gives handhelds new addresses.
func (c *conductor) planRoam(o occasion) {
	movers := sampleOf(o.random, c.fleet.handhelds, o.Count)
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Machines = idsOf(movers)
		c.fleet.update(func(m *machine) { m.touched = true }, movers...)
		return c.byWorker(movers, func(w *remote.Peer, ids []record.MachineID) error { return worker.Roam.Do(ctx, w, ids) })
	})
}
