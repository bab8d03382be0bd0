package main

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

// settle is the quiet time before the first denial, and after the last.
const settle = time.Second

// Figures have the meanings that the lab's report gives them.
type Figures struct {
	Enforced report.Latency `json:"enforced_ms"`
	Excess   report.Latency `json:"excess_ms"`
	// Missing counts the samples that were not taken, because every copy was lost.
	Missing int `json:"missing"`
}

func revocations(s *scenario.Scenario) []time.Duration {
	return s.Arrivals("revocations", s.Load.Revocations)
}

// signerDelay is the delay of the signer whose turn a denial is.
func signerDelay(s *scenario.Scenario, delays []time.Duration, denial int) time.Duration {
	return delays[scenario.Replicas+denial%s.Fleet.Signers]
}

// conduct waits for the processes, plays the signers, and sums up.
func conduct(ctx context.Context, s *scenario.Scenario, listener net.Listener, count int) (figures Figures, err error) {
	processes, arriving := make([]*remote.Peer, count), make(chan *remote.Peer)
	go remote.Accept(ctx, listener, arriving)
	for i := range processes {
		select {
		case processes[i] = <-arriving:
			defer processes[i].Close()
		case <-ctx.Done():
			return figures, ctx.Err()
		}
	}
	clock := remote.NewClock()
	plan, err := startAll(ctx, s, clock, processes)
	if err != nil {
		return figures, err
	}
	submitted, err := sign(ctx, plan, clock)
	if err != nil {
		return figures, err
	}
	var enforced, excess []time.Duration
	siteDelays, serverDelays := network(s).Delays(), netem.ServerDelays(s)
	for _, process := range processes {
		samples, err := collect.Call(ctx, process, remote.None{})
		if err != nil {
			return figures, err
		}
		for _, sample := range samples {
			took := time.Duration(sample.At-submitted[sample.Denial]) * time.Microsecond
			enforced = append(enforced, took)
			excess = append(excess, took-siteDelays[sample.Site]-signerDelay(s, serverDelays, sample.Denial))
		}
	}
	return Figures{summary(enforced), summary(excess), len(submitted)*plan.machines() - len(enforced)}, nil
}

func startAll(ctx context.Context, s *scenario.Scenario, clock *remote.Clock, processes []*remote.Peer) (*Plan, error) {
	slices.SortFunc(processes, func(a, b *remote.Peer) int { return a.Address.Compare(b.Address) })
	var addresses []netip.Addr
	for _, process := range processes {
		addresses = append(addresses, process.Address)
	}
	plan, err := newPlan(s, addresses)
	if err != nil {
		return nil, err
	}
	for i, process := range processes {
		offset, err := process.Offset(ctx, clock)
		if err != nil {
			return nil, err
		}
		if err := process.ShiftClock(ctx, -offset.Ahead); err != nil {
			return nil, err
		}
		if err := start.Do(ctx, process, Part{plan, i}); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// sign sends each denial at its time, and returns those times.
func sign(ctx context.Context, plan *Plan, clock *remote.Clock) (submitted []record.Time, err error) {
	socket, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	s, first := &plan.Scenario, plan.routes()[signer]
	delays, zero := netem.ServerDelays(s), clock.Now().Add(settle)
	for denial, at := range revocations(s) {
		if !clock.SleepUntil(ctx, zero.Add(at)) {
			return nil, ctx.Err()
		}
		submitted = append(submitted, clock.Now())
		body := make([]byte, bodySize)
		binary.LittleEndian.PutUint32(body, uint32(denial))
		datagram := slices.Concat(body, ed25519.Sign(key, body))
		time.AfterFunc(signerDelay(s, delays, denial), func() { sendAll(socket, datagram, first) })
	}
	remote.Sleep(ctx, settle+slices.Max(delays)+3*slices.Max(network(s).Delays()))
	return submitted, ctx.Err()
}

func summary(samples []time.Duration) report.Latency {
	if len(samples) == 0 {
		return report.Latency{}
	}
	slices.Sort(samples)
	at := func(percent int) float64 { return float64(samples[(len(samples)-1)*percent/100].Microseconds()) / 1000 }
	return report.Latency{Count: int64(len(samples)), P50: at(50), P99: at(99), Max: at(100)}
}
