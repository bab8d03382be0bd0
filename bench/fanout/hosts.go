package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/bench/tkalog"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

// spread is the command line of a run on several hosts.
type spread struct {
	hosts                   int
	listen, conductor, role string
	address                 netip.Addr
}

// The orders that a host takes.
const (
	startMember = remote.Order[Part, []byte]("Host.StartMember")
	startWorker = remote.Order[Part, remote.None]("Host.StartWorker")
	meter       = remote.Order[remote.None, Usage]("Host.Meter")
	samples     = remote.Order[remote.None, [][]int64]("Host.Samples")
)

// A Part is what one host plays: a member, or a share of the machines.
type Part struct {
	Members      string
	Member       int
	Share        assignment
	Certificates [scenario.Replicas][]byte
}

// Usage is what a member has used so far.
type Usage struct{ CPUSeconds, PeakMB float64 }

// A Host runs one member or one worker.
type Host struct {
	session *remote.Session
	options options
	child   []process
}

func (s spread) lend(o options) error {
	session := remote.NewSession(context.Background(), remote.Hello{Role: remote.Role(s.role), Address: s.address}, o.dir)
	return session.Serve(s.conductor, "Host", &Host{session: session, options: o})
}

func (h *Host) start(part Part, arguments ...string) (err error) {
	h.options.members = part.Members
	h.child, err = h.options.startAll(h.session.Context(), [][]string{arguments})
	return err
}

// StartMember returns the member's certificate once the cluster is ready.
func (h *Host) StartMember(part Part, certificate *[]byte) (err error) {
	if err = h.start(part, "-member", strconv.Itoa(part.Member)); err == nil {
		*certificate, err = os.ReadFile(h.options.certificatePath(part.Member))
	}
	return err
}

// StartWorker returns once the host's machines watch.
func (h *Host) StartWorker(part Part, _ *remote.None) error {
	if err := h.options.trust(part); err != nil {
		return err
	}
	share, _ := json.Marshal(part.Share) // plain data
	return h.start(part, "-worker", string(share), "-processors", strconv.Itoa(runtime.NumCPU()))
}

// Meter returns what the host's member has used.
func (h *Host) Meter(_ remote.None, used *Usage) error {
	used.CPUSeconds, used.PeakMB = usage(h.child)
	return nil
}

// Samples returns when each machine verified each update, by this host's clock.
func (h *Host) Samples(_ remote.None, verified *[][]int64) (err error) {
	*verified, err = collect(h.child)
	return err
}

// trust puts the members' certificates where they would be on one host.
func (o options) trust(part Part) (err error) {
	for i, certificate := range part.Certificates {
		path := o.certificatePath(i)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, certificate, 0o600))
	}
	return err
}

func (s spread) gather(ctx context.Context) (members, workers []*remote.Peer, err error) {
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	arrivals := make(chan *remote.Peer)
	go remote.Accept(ctx, listener, arrivals)
	for range s.hosts {
		select {
		case <-ctx.Done():
			return nil, nil, fmt.Errorf("only %d of %d hosts came", len(members)+len(workers), s.hosts)
		case host := <-arrivals:
			if host.Role == remote.RoleReplica {
				members = append(members, host)
			} else {
				workers = append(workers, host)
			}
		}
	}
	if len(members) != scenario.Replicas || len(workers) == 0 {
		return nil, nil, errors.New("three hosts must have the role replica, and the rest machines")
	}
	return members, workers, nil
}

func (s spread) conduct(ctx context.Context, o options, machines int, log *tkalog.Log, updates []update) (*result, error) {
	members, workers, err := s.gather(ctx)
	if err != nil {
		return nil, err
	}
	part, err := startMembers(ctx, members)
	if err != nil {
		return nil, err
	}
	o.members = part.Members
	err = errors.Join(o.trust(part), onEach(workers, func(i int, host *remote.Peer) error {
		own := part
		own.Share = assignment{machines * i / len(workers), machines * (i + 1) / len(workers), len(updates), log.Genesis}
		return startWorker.Do(ctx, host, own)
	}))
	if err != nil {
		return nil, err
	}
	time.Sleep(connectionsSettle)

	r := &result{Machines: machines}
	before, err := meterAll(ctx, members)
	if err != nil {
		return nil, err
	}
	if r.Ack, err = o.submit(ctx, log, updates); err != nil {
		return nil, err
	}
	time.Sleep(lastFanOut)
	after, err := meterAll(ctx, members)
	if err != nil {
		return nil, err
	}
	r.Coordinator.CPUSeconds, r.Coordinator.MaxRSSMB = after.CPUSeconds-before.CPUSeconds, after.PeakMB
	verified, err := collectAll(ctx, workers)
	r.measure(verified, updates)
	return r, err
}

func startMembers(ctx context.Context, members []*remote.Peer) (Part, error) {
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.Address.String())
	}
	part := Part{Members: strings.Join(addresses, ",")}
	err := onEach(members, func(i int, host *remote.Peer) (err error) {
		part.Certificates[i], err = startMember.Call(ctx, host, Part{Members: part.Members, Member: i})
		return err
	})
	return part, err
}

func meterAll(ctx context.Context, members []*remote.Peer) (total Usage, err error) {
	for _, member := range members {
		used, err := meter.Call(ctx, member, remote.None{})
		if err != nil {
			return total, err
		}
		total = Usage{total.CPUSeconds + used.CPUSeconds, max(total.PeakMB, used.PeakMB)}
	}
	return total, nil
}

// collectAll is collect over the hosts, with each one's times put on this host's clock.
func collectAll(ctx context.Context, workers []*remote.Peer) (all [][]int64, err error) {
	for _, host := range workers {
		machines, err := samples.Call(ctx, host, remote.None{})
		if err != nil {
			return nil, err
		}
		offset, err := host.Offset(ctx, remote.NewClock())
		if err != nil {
			return nil, err
		}
		for _, verified := range machines {
			for i := range verified {
				verified[i] -= offset.Ahead.Microseconds()
			}
		}
		all = append(all, machines...)
	}
	return all, nil
}

func onEach(hosts []*remote.Peer, f func(int, *remote.Peer) error) error {
	var group errgroup.Group
	for i, host := range hosts {
		group.Go(func() error { return f(i, host) })
	}
	return group.Wait()
}
