package lab

import (
	"context"
	"fmt"
	"sync"
	"time"

	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/servers"
	"meshlock/internal/lab/worker"
)

const (
	settleTime = 10 * time.Second
	// promised is how long an update may take to be saved, and then to spread.
	promised = 60 * time.Second
	// The most machines that prove themselves after settling.
	touchedSample, handedOverSample = 5000, 1000
)

// begin starts the meters and sets time 0, far enough ahead for the steps that precede it.
func (c *conductor) begin(ctx context.Context) error {
	if err := each(c.workers, func(w *remote.Peer) error { return worker.Begin.Do(ctx, w, remote.None{}) }); err != nil {
		return err
	}
	if _, err := c.meter(ctx); err != nil {
		return err
	}
	c.setup.Seconds = c.clock.Since(c.began).Seconds()
	c.logf("ready")
	c.zero = c.clock.Now().Add(transferLead + 10*time.Millisecond)
	return nil
}

// settle waits out the load and the faults, then for the work under way, and
// then for the last saved update to spread.
func (c *conductor) settle(ctx context.Context) error {
	c.clock.SleepUntil(ctx, c.zero.Add(c.scenario.Duration.Duration()))
	c.logf("the load has stopped")
	quiet := c.zero.Add(max(c.scenario.Duration.Duration(), c.lastFaultEnds))
	c.clock.SleepUntil(ctx, quiet.Add(settleTime))
	idle := make(chan struct{})
	go func() {
		c.pending.Wait()
		close(idle)
	}()
	select {
	case <-idle:
	case <-ctx.Done():
	case <-time.After(promised - c.clock.Since(quiet)):
		c.logf("giving up on work that is still unfinished")
	}
	for {
		c.noteSaved(c.sealedHeight(ctx))
		c.mu.Lock()
		last := c.saved
		c.mu.Unlock()
		stragglers, err := c.survey(ctx, last.height)
		if err != nil || stragglers.Behind == 0 || c.clock.Now() > spreadBy(quiet, last.at) {
			return err
		}
		c.logf("%d machines are still below height %d", stragglers.Behind, last.height)
		remote.Sleep(ctx, time.Second)
	}
}

// spreadBy is when the lab stops waiting for an update. One that was saved too late gets
// no time of its own, or a fleet that saves a trickle of them would keep the run going.
func spreadBy(quiet, saved record.Time) record.Time {
	return min(saved, quiet.Add(promised)).Add(promised)
}

func (c *conductor) survey(ctx context.Context, height uint64) (total worker.Stragglers, err error) {
	var mu sync.Mutex
	err = each(c.workers, func(w *remote.Peer) error {
		found, err := worker.Survey.Call(ctx, w, height)
		mu.Lock()
		defer mu.Unlock()
		total.Behind += found.Behind
		total.Unconnected += found.Unconnected
		return err
	})
	return total, err
}

// wrapUp makes the exchanges that follow settling, and gathers the record.
func (c *conductor) wrapUp(ctx context.Context) error {
	if err := c.proveRecovered(ctx); err != nil {
		return err
	}
	if doubt, err := c.compareClocks(ctx, false); err != nil {
		return err
	} else if doubt > 0 {
		c.logf("the hosts' clocks still agree within %v", doubt)
	}
	err := each(c.workers, func(w *remote.Peer) error {
		turnedAway, err := worker.Finish.Call(ctx, w, remote.None{})
		c.warnOfFiles(fmt.Sprint("worker ", w.Worker), turnedAway)
		return err
	})
	if err != nil {
		return err
	}
	c.warnOfFiles("the relays in front of the replicas", netem.TurnedAway())
	if err := c.recordLog(ctx); err != nil || c.options.Hosts == 0 {
		return err
	}
	c.logf("fetching the hosts' records")
	return eachAtMost(32, c.hosts, func(host *remote.Peer) error {
		return each([]string{record.Dir, servers.LogsFolder, worker.ProfilesFolder}, func(folder string) error {
			return host.Fetch(ctx, folder, c.options.Out)
		})
	})
}

func (c *conductor) warnOfFiles(who string, turnedAway int) {
	if turnedAway > 0 {
		c.logf("%s ran short of open files and turned %d streams away, which counts against the product", who, turnedAway)
	}
}

// proveRecovered has the machines that a fault or a hand-over touched each complete an exchange.
func (c *conductor) proveRecovered(ctx context.Context) error {
	const perSecond = 2000
	random := c.random("settling")
	machines := sampleOf(random, c.fleet.members(func(m *machine) bool { return m.touched }), touchedSample)
	handedOver := c.fleet.members(func(m *machine) bool { return c.signers.isRemoved(m.voucher) })
	machines = append(machines, sampleOf(random, handedOver, handedOverSample)...)
	if len(machines) > 0 {
		c.logf("%d machines show that they can talk", len(machines))
	}
	start := c.clock.Now()
	var talks []worker.Talk
	for i, m := range machines {
		talks = append(talks, c.talk(record.Settle, m, c.fleet.partner(random, m), start.Add(time.Duration(i)*time.Second/perSecond)))
	}
	return each(talks, func(talk worker.Talk) error {
		c.clock.SleepUntil(ctx, talk.Due)
		return worker.Exchange.Do(ctx, c.workers[c.fleet.machines[talk.From].worker], talk)
	})
}
