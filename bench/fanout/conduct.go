package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/child"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

const (
	// settle is the quiet time before the load, and after it.
	settle = time.Second
	// overtime is how long a run may take beyond its load.
	overtime = 5 * time.Minute
)

// A conductor plays one scenario through etcd.
type conductor struct {
	plan             *Plan
	clock            *remote.Clock
	listener         net.Listener
	arrivals         chan *remote.Peer
	children         []*child.Process
	members, workers []process
	signers          []*signer
}

type process struct {
	*child.Process
	peer *remote.Peer
}

// runEtcd fails unless every machine has verified and stored every update.
func runEtcd(ctx context.Context, sys system, s *scenario.Scenario, dir string) (r result, err error) {
	lane, err := layout.ReserveLane(uint(s.Seed))
	if err != nil {
		return r, err
	}
	defer lane.Release()
	ctx, stop := context.WithTimeout(ctx, s.Duration.Duration()+overtime)
	defer stop()
	c := &conductor{clock: remote.NewClock(), arrivals: make(chan *remote.Peer)}
	if c.plan, err = newPlan(sys, s, lane, dir); err != nil {
		return r, err
	}
	if c.listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return r, err
	}
	defer c.close()
	go remote.Accept(ctx, c.listener, c.arrivals)
	if err := c.build(ctx); err != nil {
		return r, err
	}
	zero, membersBefore, workersBefore := c.clock.Now().Add(settle), cpuOf(c.members), cpuOf(c.workers)
	updates, err := c.play(ctx, zero, s.Events)
	if err != nil {
		return r, err
	}
	remote.Sleep(ctx, settle)
	r.Enforced, err = c.sample(ctx, zero, updates)
	r.ServerCPUSeconds = (cpuOf(c.members) - membersBefore).Seconds()
	r.MachineCPUMS = (cpuOf(c.workers) - workersBefore).Seconds() * 1000 / float64(s.Fleet.Machines)
	return r, err
}

func (c *conductor) close() {
	_ = c.listener.Close()
	for _, p := range c.children {
		p.Kill()
	}
}

// build starts everything, from the members down.
func (c *conductor) build(ctx context.Context) (err error) {
	if err := c.startFronts(ctx); err != nil {
		return err
	}
	if c.members, err = c.spawn(ctx, remote.RoleReplica, scenario.Replicas); err != nil {
		return err
	}
	if c.workers, err = c.spawn(ctx, remote.RoleWorker, len(c.plan.Workers)); err != nil {
		return err
	}
	if err := orderAll(ctx, c.members, startMember, c.plan); err != nil {
		return err
	}
	if err := orderAll(ctx, c.workers, startProxies, c.plan); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return orderAll(ctx, c.workers, startMachines, remote.None{}) })
	c.signers = make([]*signer, c.plan.Scenario.Fleet.Signers)
	for i := range c.signers {
		group.Go(func() (err error) {
			c.signers[i], err = newSigner(ctx, c.plan, i)
			return err
		})
	}
	return group.Wait()
}

// startFronts puts each member in a site of its own, as the lab does a replica.
func (c *conductor) startFronts(ctx context.Context) error {
	if !c.plan.serversAreApart() {
		return nil
	}
	delays, signerDelays := netem.ServerDelays(&c.plan.Scenario), map[netip.Addr]time.Duration{}
	for i, delay := range delays[scenario.Replicas:] {
		signerDelays[netem.SignerAddress(i)] = delay
	}
	for i, member := range c.plan.Members {
		// Members all dial from one address, so each is given the delay of the nearer of the other two.
		nearer := min(delays[(i+1)%scenario.Replicas], delays[(i+2)%scenario.Replicas])
		for address, client := range map[netip.AddrPort]func(net.Conn) (time.Duration, bool){
			member.Peers: func(net.Conn) (time.Duration, bool) { return delays[i] + nearer, true },
			member.Clients: func(conn net.Conn) (time.Duration, bool) {
				delay, isSigner := signerDelays[sockets.AddrPort(conn.RemoteAddr()).Addr()]
				return delays[i] + delay, isSigner
			},
		} {
			front, err := netem.NewFront(netem.FrontConfig{
				Public: address.String(), Hidden: c.plan.listenerOf(address).String(), Client: client, Loss: c.plan.Scenario.Network.Loss,
			})
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = front.Close() })
		}
	}
	return nil
}

// spawn starts this program so many times in a role.
func (c *conductor) spawn(ctx context.Context, role remote.Role, count int) (started []process, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for i := range count {
		p, err := child.Start(child.Spec{
			Path: self, Args: []string{"-conductor", c.listener.Addr().String(), "-role", string(role), "-number", strconv.Itoa(i)},
			Log: filepath.Join(c.plan.Dir, fmt.Sprintf("%s-%d.log", role, i)),
		})
		if err != nil {
			return nil, err
		}
		c.children = append(c.children, p)
		select {
		case peer := <-c.arrivals:
			started = append(started, process{p, peer})
		case <-p.Ended():
			return nil, fmt.Errorf("%s %d ended by itself: %s", role, i, p.Outcome())
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return started, nil
}

// play submits each update at its time, injects the faults, and returns the number of updates.
func (c *conductor) play(ctx context.Context, zero record.Time, events []scenario.Event) (updates int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	at := func(t time.Duration, do func() error) {
		group.Go(func() error {
			c.clock.SleepUntil(ctx, zero.Add(t))
			return do()
		})
	}
	submit := func(t time.Duration, prefix string, number, count int) {
		updates += count
		at(t, func() error { return c.signers[number%len(c.signers)].submit(ctx, prefix, number, count) })
	}
	for number, t := range revocations(&c.plan.Scenario) {
		submit(t, revocationPrefix, number, 1)
	}
	for number, count := range routineBatches(&c.plan.Scenario) {
		if count > 0 {
			submit(time.Duration(number+1)*batchEvery, routinePrefix, number, count)
		}
	}
	for _, event := range events {
		at(event.At.Duration(), func() error { return c.freeze(ctx, event) })
	}
	return updates, group.Wait()
}

// freeze acts out one of the two events that the cases have.
func (c *conductor) freeze(ctx context.Context, event scenario.Event) error {
	if event.Do == scenario.FreezeMachines {
		if err := orderAll(ctx, c.workers, freezeProxies, true); err != nil {
			return err
		}
		remote.Sleep(ctx, event.For.Duration())
		return orderAll(ctx, c.workers, freezeProxies, false)
	}
	leader, err := c.signers[0].leader(ctx)
	if err != nil {
		return err
	}
	c.members[leader].Freeze()
	remote.Sleep(ctx, event.For.Duration())
	c.members[leader].Thaw()
	return nil
}

// sample takes one sample for each revocation and machine. As in the lab, a clock starts when its revocation was due.
func (c *conductor) sample(ctx context.Context, zero record.Time, updates int) (report.Latency, error) {
	var samples []record.Time
	due := revocations(&c.plan.Scenario)
	for _, worker := range c.workers {
		machines, err := collect.Call(ctx, worker.peer, updates)
		if err != nil {
			return report.Latency{}, err
		}
		for _, enforced := range machines {
			for number, at := range enforced {
				samples = append(samples, at-zero.Add(due[number]))
			}
		}
	}
	slices.Sort(samples)
	at := func(percent int) float64 { return float64(samples[(len(samples)*percent-1)/100]) / 1000 }
	return report.Latency{Count: int64(len(samples)), P50: at(50), P99: at(99), Max: at(100)}, nil
}

func orderAll[Args any](ctx context.Context, processes []process, order remote.Order[Args, remote.None], args Args) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		group.Go(func() error { return order.Do(ctx, p.peer, args) })
	}
	return group.Wait()
}

func cpuOf(processes []process) (total time.Duration) {
	for _, p := range processes {
		total += p.Usage().CPU
	}
	return total
}
