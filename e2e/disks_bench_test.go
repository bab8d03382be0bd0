package e2e

import (
	"context"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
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
