package e2e

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// binaryVariable names another build of meshlock, to time in place of this one.
const binaryVariable = "E2E_BENCH_BINARY"

// BenchmarkRevokeOnBadDisks times `meshlock revoke`, from its start until the last byte of the revoked
// machine reaches its peer. Each fault alternates with a twin that has the same load and healthy disks.
func BenchmarkRevokeOnBadDisks(b *testing.B) {
	const slow = 500 * time.Millisecond
	for _, c := range []struct {
		name        string
		fault, load func(*theft)
	}{
		{"machine-hung", func(s *theft) { s.disk(s.till).Hang() }, func(s *theft) { s.admit(1) }},
		{"machine-full", func(s *theft) { s.disk(s.till).Fail(syscall.ENOSPC) }, func(s *theft) { s.admit(3000) }},
		{"signer-30ms", func(s *theft) { s.disk(s.Signers[0]).Slow(30 * time.Millisecond) }, twentyUpdatesASecond},
		{"signer-500ms", func(s *theft) { s.disk(s.Signers[0]).Slow(slow) }, twentyUpdatesASecond},
		{"relays-failing", func(s *theft) { s.disk(s.roots[0]).Fail(syscall.EROFS); s.disk(s.roots[1]).Fail(syscall.EROFS) }, leaveOnlyTheRelays},
		{"no-replicas-machine-500ms", func(s *theft) { s.disk(s.till).Slow(slow) }, killReplicas},
		{"leader-500ms", func(s *theft) { s.disk(s.leader()).Slow(slow) }, func(*theft) {}},
	} {
		b.Run(c.name, func(b *testing.B) {
			took := map[string][]time.Duration{}
			for b.Loop() {
				took["healthy"] = append(took["healthy"], timeRevocation(b, c.load))
				took["faulty"] = append(took["faulty"], timeRevocation(b, c.fault, c.load))
			}
			b.ReportMetric(0, "ns/op")
			for disks, samples := range took {
				slices.Sort(samples)
				b.ReportMetric(float64(samples[len(samples)/2].Milliseconds()), disks+"-median-ms")
				b.ReportMetric(float64(slices.Max(samples).Milliseconds()), disks+"-max-ms")
			}
		})
	}
}

func twentyUpdatesASecond(s *theft) {
	for _, signer := range s.Signers[1:3] {
		go keepAdmitting(s.ctx, signer.Client(), s.status(signer).Network, nowhere)
	}
	time.Sleep(8 * time.Second) // for a backlog to grow
}

// leaveOnlyTheRelays hides the till among others, since a signer tells random machines
// itself, and waits until the till has closed the link by which it joined.
func leaveOnlyTheRelays(s *theft) {
	s.admit(300)
	time.Sleep(10 * time.Second)
}

func killReplicas(s *theft) {
	for _, replica := range s.Replicas {
		replica.Kill()
	}
}

// timeRevocation gives up after 20 s, and then returns about that.
func timeRevocation(b *testing.B, steps ...func(*theft)) time.Duration {
	const settling, silence, patience = 2 * time.Second, time.Second, 20 * time.Second
	s := newTheft(b, os.Getenv(binaryVariable))
	defer s.Stop()
	ctx, cancel := context.WithCancel(harness.Context(b))
	defer cancel()
	s.ctx = ctx
	time.Sleep(settling)
	for _, step := range steps {
		step(s)
	}
	time.Sleep(settling)
	if time.Since(*s.arrived.Load()) > silence {
		b.Fatal("the transfer stopped before the revocation")
	}
	began := time.Now()
	s.revoke()
	for time.Since(*s.arrived.Load()) < silence && time.Since(began) < patience {
		time.Sleep(silence / 10)
	}
	return s.arrived.Load().Sub(began)
}

// BenchmarkRotateOnSlowDisks has two machines rotate over and over for 30 s, with syncs as slow as on a
// disk of 20 operations a second. Each pings the other, and the longest wait for an answer is reported.
func BenchmarkRotateOnSlowDisks(b *testing.B) {
	s := newTheft(b, os.Getenv(binaryVariable))
	pair := []*localnet.Node{s.roots[0], s.join("kiosk", "station")}
	harness.Must(0, harness.Settle(s.ctx, s.Network))(b)
	var rotations atomic.Int64
	var longest [2]time.Duration
	for b.Loop() {
		var group sync.WaitGroup
		end := time.Now().Add(30 * time.Second)
		for i, node := range pair {
			s.disk(node).Slow(600 * time.Millisecond)
			group.Go(func() {
				for ; time.Now().Before(end); time.Sleep(rand.N(2 * time.Second)) {
					if _, err := control.RotateRoute.Call(s.ctx, node.Client(), control.None{}); err != nil {
						b.Error(err)
					}
					rotations.Add(1)
				}
			})
			group.Go(func() { longest[i] = max(longest[i], longestSilence(s.ctx, node, pair[1-i].Name, end)) })
		}
		group.Wait()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(rotations.Load())/float64(b.N), "rotations")
	b.ReportMetric(float64(max(longest[0], longest[1]).Milliseconds()), "longest-silence-ms")
}

// longestSilence starts a ping every 50 ms, so that one which is lost holds up no other.
func longestSilence(ctx context.Context, from *localnet.Node, to string, end time.Time) (longest time.Duration) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	var answered atomic.Pointer[time.Time]
	answered.Store(new(time.Now()))
	for client := from.Client(); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		longest = max(longest, time.Since(*answered.Load()))
		go func() {
			if _, err := control.PingRoute.Call(ctx, client, to); err == nil {
				answered.Store(new(time.Now()))
			}
		}()
	}
	return longest
}
