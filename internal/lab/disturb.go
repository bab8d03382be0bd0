package lab

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/worker"
)

const (
	// callerInterval is how often each caller of a disturbed server sends, and so the resolution of gap_ms.
	callerInterval = 100 * time.Millisecond
	// The callers go on for callersStay after the event, and a millisecond more for each of them. That
	// covers a rotation's offers, its way to the last leaf, and a pause that is long enough to break P6.
	callersStay = 12 * time.Second
)

// planDisturbance rotates or restarts the busiest peers while callers stream to them.
func (c *conductor) planDisturbance(o occasion) {
	servers := sync.OnceValue(func() []*machine { return c.fleet.busiest(o.Count) }) // once the plan is whole
	c.at(o.At.Duration()-transferLead, func(ctx context.Context, due record.Time) error {
		until := due.Add(transferLead + callersStay + time.Duration(o.Callers)*time.Millisecond)
		for _, server := range servers() {
			for _, caller := range c.fleet.callersOf(o.random, server, o.Callers) {
				stream := worker.Stream{Talk: c.talk(record.Disturbed, caller, server, due), Interval: callerInterval, Until: until}
				c.launch(ctx, func() error { return worker.KeepCalling.Do(ctx, c.workers[caller.worker], stream) })
			}
		}
		return nil
	})
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		fault.Machines = idsOf(servers())
		return each(servers(), func(server *machine) error { return c.disturb(ctx, o.How, server, fault.Start) })
	})
}

func (c *conductor) disturb(ctx context.Context, how string, server *machine, due record.Time) error {
	if how == scenario.HowRotate {
		order := worker.Rotation{Machine: server.id, Submission: c.nextID(), Due: due}
		saved, err := c.rotate(ctx, server, order)
		if saved {
			c.firstExchange(ctx, server, order.Submission)
		}
		return err
	}
	c.fleet.update(func(m *machine) { m.touched = true }, server)
	if err := worker.Crash.Do(ctx, c.workers[server.worker], worker.PowerCut{Machine: server.id}); err != nil {
		return err
	}
	return c.boot(ctx, []*machine{server})
}

// busiest returns the most popular peers among those that stay members.
func (f *fleet) busiest(count int) (servers []*machine) {
	for _, id := range f.peers.order {
		if m := f.machines[id]; !m.reserved && !m.relaying.IsValid() && len(servers) < count {
			servers = append(servers, m)
		}
	}
	return servers
}

// callersOf picks different running founders that stay members and may call a server, or all if there are fewer.
func (f *fleet) callersOf(random *rand.Rand, server *machine, count int) []*machine {
	able := f.members(func(m *machine) bool {
		return m != server && int(m.id) < f.founders && !m.reserved && m.running() && f.canDial(m, server) && f.access.mayCall(m, server)
	})
	return sampleOf(random, able, count)
}
