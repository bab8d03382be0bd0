package lab

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/servers"
)

// gatherTimeout is how long the conductor waits for the next host to dial it.
const gatherTimeout = 30 * time.Minute

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A stage is where the run's processes arrive.
type stage struct {
	listener net.Listener
	arrivals chan *remote.Peer
	// lane and localHost are those of a run on one host.
	lane      *layout.Lane
	localHost sync.WaitGroup
	// late are the hosts of Options.Late that have arrived.
	late []*remote.Peer
}

// openStage listens for hosts, and starts the only one if the run has no others.
// The stage must be closed after ctx has ended, even if there is an error.
func (c *conductor) openStage(ctx context.Context) (s *stage, err error) {
	s = &stage{arrivals: make(chan *remote.Peer)}
	address := c.options.Listen
	if c.options.Hosts == 0 {
		address = "127.0.0.1:0"
		if s.lane, err = layout.ReserveLane(uint(c.scenario.Seed) + uint(c.scenario.Fleet.Machines)/100); err != nil {
			return s, err
		}
	}
	if s.listener, err = net.Listen("tcp", address); err != nil {
		return s, err
	}
	go remote.Accept(ctx, s.listener, s.arrivals)
	if c.options.Hosts == 0 {
		s.localHost.Go(func() {
			c.end.abort(servers.Run(ctx, servers.Config{
				Conductor: s.listener.Addr().String(), Role: remote.RoleAll, Address: localhost,
				Dir: c.options.Out, Meshlock: c.options.Meshlock, Meshlab: c.options.Meshlab, Gauges: c.options.Gauges,
			}))
		})
	}
	return s, nil
}

func (s *stage) close() {
	s.localHost.Wait()
	if s.listener != nil {
		_ = s.listener.Close()
	}
	if s.lane != nil {
		s.lane.Release()
	}
}

// gather waits for count hosts or workers. From then on, one that is lost or stuck ends the run.
func (c *conductor) gather(ctx context.Context, s *stage, count int, workers bool) (peers []*remote.Peer, err error) {
	timeout := gatherTimeout
	if workers {
		timeout = setUpPatience * c.options.Patience
	}
	for len(peers) < count {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(timeout):
			return nil, fmt.Errorf("a process that was expected did not reach %s in %v", s.listener.Addr(), timeout)
		case p := <-s.arrivals:
			if (p.Role == remote.RoleWorker) != workers {
				return nil, fmt.Errorf("%s was not expected: more hosts were started than the conductor was told", p)
			}
			peers = append(peers, p)
			go c.watch(ctx, p)
		}
	}
	return peers, nil
}

func (c *conductor) startWorkers(ctx context.Context, s *stage) error {
	err := each(indexes(c.layout.Workers), func(i int) error {
		return servers.StartWorker.Do(ctx, c.hosts[c.layout.Workers[i].Host], servers.WorkerSpec{Number: i})
	})
	if err != nil {
		return err
	}
	if c.workers, err = c.gather(ctx, s, len(c.layout.Workers), true); err != nil {
		return err
	}
	slices.SortFunc(c.workers, func(a, b *remote.Peer) int { return a.Worker - b.Worker })
	return nil
}

// compareClocks returns the furthest that a worker's clock may be from the
// conductor's. With correct, it first sets each as well as it can.
func (c *conductor) compareClocks(ctx context.Context, correct bool) (time.Duration, error) {
	if c.options.Hosts == 0 {
		return 0, nil // one host has one clock
	}
	doubts := make([]time.Duration, len(c.workers))
	err := eachAtMost(16, c.workers, func(w *remote.Peer) error {
		offset, err := w.Offset(ctx, c.clock)
		if err != nil {
			return err
		}
		doubts[w.Worker] = offset.Error
		if correct {
			return w.ShiftClock(ctx, -offset.Ahead)
		}
		doubts[w.Worker] += offset.Ahead.Abs()
		return nil
	})
	return slices.Max(doubts), err
}

func indexes[T any](items []T) (all []int) {
	for i := range items {
		all = append(all, i)
	}
	return all
}
