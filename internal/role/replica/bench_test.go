package replica_test

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer"
)

// A rig is 3 replicas and 12 signers in this process, with TLS over loopback
// and a store each in the temporary directory.
type rig struct {
	b        *testing.B
	network  *trusttest.Network
	machines []*trusttest.Machine
	position trust.Position // of the revoking signer
}

func newRig(b *testing.B, machines int) *rig {
	r := &rig{b: b, network: trusttest.New(1, 12, func(a *trust.Authority) {
		for i := range a.Coordinators {
			free := trusttest.Must(net.Listen("tcp", fmt.Sprintf("127.0.44.%d:0", i+1)))
			a.Coordinators[i].Address = free.Addr().String()
			free.Close()
		}
	})}
	r.machines = r.network.Enrol(0, "depot", machines)
	for i, key := range r.network.Replicas {
		db := r.store()
		r.run(host.Config{Key: key, Listen: r.coordinators()[i].Address}, func(env node.Env) {
			trusttest.Must(replica.Start(env, replica.Config{Key: key.Public(), DB: db, Genesis: r.network.Genesis}))
		})
	}
	for _, keys := range r.network.Signers {
		db := r.store()
		r.run(host.Config{Key: keys.Sealing}, func(env node.Env) {
			trusttest.Must(signer.Start(env, signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: db, Genesis: r.network.Genesis})).EndWait()
		})
	}
	return r
}

func (r *rig) coordinators() []trust.Coordinator { return r.network.State.Authority().Coordinators }

func (r *rig) store() kv.Store {
	db := trusttest.Must(kv.Open(r.b.TempDir()))
	r.b.Cleanup(func() { db.Close() })
	return seed(r.network, db)
}

func (r *rig) run(config host.Config, start func(node.Env)) *host.Host {
	h := trusttest.Must(host.New(config))
	r.b.Cleanup(h.Stop)
	return trusttest.Must(h, h.Do(func() { start(h) }))
}

// submitter returns a function that submits an update, from any goroutine.
func (r *rig) submitter(key trust.PrivateKey) func(u trust.Update, saved func()) {
	var c *client.Client
	head := func() *trust.State { return r.network.State }
	h := r.run(host.Config{Key: key}, func(env node.Env) {
		c = client.New(env, client.Config{Coordinators: r.coordinators(), State: head, Verifier: &trust.Verifier{}, Standing: true})
	})
	return func(u trust.Update, saved func()) {
		h.Post(func() { c.Submit(&u, func(_ client.Receipt, err error) { trusttest.Must(0, err); saved() }) })
	}
}

func (r *rig) revocation(m *trusttest.Machine) trust.Update {
	u := r.network.Revoke(1, m)
	u.Approvals = r.network.Approve(trust.RevokeStatement(r.network.ID, u.Targets))
	u.Sign(r.network.ID, 1, r.position, r.network.Signers[1].Signing)
	r.position = u.Position()
	return u
}

func timed(submit func(trust.Update, func()), u trust.Update) time.Duration {
	start, saved := time.Now(), make(chan struct{})
	submit(u, func() { close(saved) })
	<-saved
	return time.Since(start)
}

func report(b *testing.B, name string, samples []time.Duration) {
	slices.Sort(samples)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(samples[len(samples)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

// A watcher follows a replica as a machine would, and notes when blocks come.
type watcher chan time.Time

func (watcher) Opened(node.Link)        {}
func (watcher) Closed(node.Link, error) {}

func (w watcher) Received(link node.Link, message wire.Message) {
	switch message.(type) {
	case *wire.Blocks:
		w <- time.Now()
	case *wire.Have:
		node.Send(link, &wire.Ping{})
	}
}

// BenchmarkLoneRevocation times a revocation on an idle cluster: until it has
// left every replica for the machines, and until its receipt.
func BenchmarkLoneRevocation(b *testing.B) {
	r := newRig(b, b.N+2)
	submit, pushes := r.submitter(r.network.Signers[1].Sealing), make(watcher, 16)
	timed(submit, r.revocation(r.machines[0]))
	time.Sleep(time.Second) // for every replica to hold that block
	r.run(host.Config{Key: r.machines[1].Identity}, func(env node.Env) {
		for _, c := range r.coordinators() {
			node.Send(env.Dial(c.Address, c.Key, pushes), &wire.Have{SyncSummary: wire.SyncSummary{Height: r.network.State.Height() + 1}, Follow: 1})
		}
	})
	time.Sleep(time.Second)
	var receipts, first, last []time.Duration
	b.ResetTimer()
	for _, m := range r.machines[2:] {
		u := r.revocation(m)
		start := time.Now()
		receipts = append(receipts, timed(submit, u))
		first = append(first, (<-pushes).Sub(start))
		<-pushes
		last = append(last, (<-pushes).Sub(start))
		time.Sleep(20 * time.Millisecond)
	}
	report(b, "receipt", receipts)
	report(b, "first-push", first)
	report(b, "last-push", last)
}

// BenchmarkBurst offers 20,000 rotations, each with its own signature, at a fixed
// rate or all at once, and a revocation every 100 ms meanwhile. Run it with
// -benchtime 1x.
func BenchmarkBurst(b *testing.B) {
	for _, rate := range []int{5000, 1_000_000} {
		b.Run(fmt.Sprint(rate, "-a-second"), func(b *testing.B) {
			for range b.N {
				burst(b, 20_000, time.Second/time.Duration(rate))
			}
		})
	}
}

func burst(b *testing.B, count int, interval time.Duration) {
	r := newRig(b, count+1000)
	rotations, victims := make([]trust.Update, count), r.machines[count:]
	for i := range rotations {
		rotations[i] = r.network.Rotate(r.machines[i])
	}
	revoke := r.submitter(r.network.Signers[1].Sealing)
	var submitters []func(trust.Update, func())
	for _, m := range r.machines[:12] {
		submitters = append(submitters, r.submitter(m.Identity))
	}
	timed(revoke, r.revocation(victims[0]))

	var waiting sync.WaitGroup
	waiting.Add(count)
	latencies, start, finished := make([]time.Duration, count), time.Now(), make(chan time.Duration, 1)
	go func() {
		for i, u := range rotations {
			due := start.Add(time.Duration(i) * interval)
			time.Sleep(time.Until(due))
			submitters[i%len(submitters)](u, func() { latencies[i] = time.Since(due); waiting.Done() })
		}
		waiting.Wait()
		finished <- time.Since(start)
	}()
	var revocations []time.Duration
	for i := 1; len(finished) == 0 && i < len(victims); i++ {
		time.Sleep(100 * time.Millisecond)
		revocations = append(revocations, timed(revoke, r.revocation(victims[i])))
	}
	b.ReportMetric(float64(count)/(<-finished).Seconds(), "updates/s")
	report(b, "rotation", latencies)
	report(b, "revocation", revocations)
}
