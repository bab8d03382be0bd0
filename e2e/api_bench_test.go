package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/history"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// An apiClient keeps connections to one signer's API.
type apiClient struct {
	*http.Client
	url, bearer string
}

func (c apiClient) open(method, path, body string) (io.ReadCloser, error) {
	request, err := http.NewRequest(method, c.url+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.bearer)
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		said, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s: %s", response.Status, said)
	}
	return response.Body, nil
}

func (c apiClient) read(method, path, body string) ([]byte, error) {
	answer, err := c.open(method, path, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

func (c apiClient) revoke(machine string) error {
	said, err := c.read(http.MethodPost, "/revocations?timeout=60", fmt.Sprintf(`{"machines": [%q], "reason": "ticket for %[1]s"}`, machine))
	if err == nil && (!bytes.Contains(said, []byte(`"receipt"`)) || bytes.Contains(said, []byte("already_gone"))) {
		return fmt.Errorf("the answer is %s", said)
	}
	return err
}

// An apiBench is a grown network whose signers serve the API and have budgets of 256.
// The first signer reaches the replicas through taps, which note when it sends.
type apiBench struct {
	signers []*localnet.Node
	clients []apiClient
	sent    chan time.Time
	// victims are the machines that are still in.
	victims []history.Machine
}

func newAPIBench(b *testing.B, machines int) *apiBench {
	n, past := grownNetworkOf(b, machines, machines*3/2)
	a := &apiBench{signers: n.Nodes()[len(past.Replicas):], sent: make(chan time.Time, 1), victims: past.Machines[10:]}
	run := func(node *localnet.Node, args ...string) { harness.Must(node.Run(b.Context(), "", args...))(b) }
	proposed, _ := localnet.Ask[control.Review](b.Context(), a.signers[0], "policy", "set", "--budget", "256", "--yes") // it exits with 7
	for _, approver := range a.signers[1 : 1+proposed.Missing] {
		run(approver, "approve", "--yes", proposed.ID)
	}
	for i, signer := range a.signers {
		flags := []string{"--api", signer.At(7414)}
		for _, replica := range past.Head.Authority().Coordinators {
			if i == 0 {
				flags = append(flags, "--coordinator", a.tap(b, replica))
			}
		}
		signer.Kill()
		harness.Must(0, signer.Start(flags...))(b)
		harness.Must(0, signer.AwaitReady(b.Context()))(b)
		made := harness.Must(localnet.Ask[struct {
			API    control.API
			Bearer string
		}](b.Context(), signer, "permit", "create", "mdm", "--may", "read,revoke", "--revocations-per-day", "10000"))(b)
		pinned := x509.NewCertPool()
		pinned.AppendCertsFromPEM([]byte(made.API.Certificate))
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pinned}, MaxIdleConnsPerHost: 64}
		a.clients = append(a.clients, apiClient{&http.Client{Transport: transport}, made.API.URL, made.Bearer})
	}
	return a
}

// tap relays connections to a replica, and returns the flag's value that leads through it.
func (a *apiBench) tap(b *testing.B, replica trust.Coordinator) string {
	listener := harness.Must(net.Listen("tcp", "127.0.0.1:0"))(b)
	b.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", replica.Address); err == nil {
				go func() { _, _ = io.Copy(near, far); near.Close() }()
				go func() { _, _ = io.Copy(io.MultiWriter(a, far), near); far.Close() }()
			}
		}
	}()
	return fmt.Sprintf("%s=%s", listener.Addr(), replica.Key)
}

// Write notes the first bytes that could hold a denial.
func (a *apiBench) Write(data []byte) (int, error) {
	if len(data) > len(trust.Signature{})+len(trust.PublicKey{}) {
		select {
		case a.sent <- time.Now():
		default:
		}
	}
	return len(data), nil
}

func (a *apiBench) victim() *trust.Credential {
	k := &a.victims[0].Credential
	a.victims = a.victims[1:]
	return k
}

func reportTimes(b *testing.B, what string, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, what+"-median-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, what+"-max-ms")
}

// timeSingles revokes machines one at a time on the first signer, with the network at rest.
func (a *apiBench) timeSingles(b *testing.B, revoke func(*trust.Credential) error) {
	var left, answered []time.Duration
	for range 15 {
		time.Sleep(200 * time.Millisecond)
		select {
		case <-a.sent:
		default:
		}
		began := time.Now()
		harness.Must(0, revoke(a.victim()))(b)
		left, answered = append(left, (<-a.sent).Sub(began)), append(answered, time.Since(began))
	}
	reportTimes(b, "denial", left)
	reportTimes(b, "answer", answered)
}

// timeFollower measures from a block's date, which the leader sets before the block is sealed.
func (a *apiBench) timeFollower(b *testing.B) {
	height := harness.Must(a.signers[1].Client().Status(b.Context()))(b).Height
	stream := harness.Must(a.clients[1].open(http.MethodGet, fmt.Sprint("/events?follow=true&kind=revoke&after=", height), ""))(b)
	defer stream.Close()
	lines := bufio.NewReader(stream)
	var took []time.Duration
	for range 15 {
		time.Sleep(200 * time.Millisecond)
		var revoking errgroup.Group
		victim := a.victim()
		revoking.Go(func() error { return a.clients[0].revoke(victim.Identity.String()) })
		var event control.Event
		harness.Must(0, json.Unmarshal(harness.Must(lines.ReadBytes('\n'))(b), &event))(b)
		took = append(took, time.Since(event.Time))
		if err := revoking.Wait(); err != nil || event.Identity != victim.Identity {
			b.Fatalf("the event is %+v: %v", event, err)
		}
	}
	reportTimes(b, "event", took)
}

// timeBurst has eight callers for each signer revoke one machine after another by name, each with a reason of its own.
func (a *apiBench) timeBurst(b *testing.B) {
	var callers errgroup.Group
	total, began := min(3000, len(a.victims)), time.Now()
	queues := make([]chan string, len(a.clients))
	for i, left := len(queues)-1, total; i >= 0; i-- { // the first signer has less budget left
		share := min(left, total*256/3000)
		queues[i], left = make(chan string, share), left-share
		for range share {
			queues[i] <- a.victim().Name
		}
		close(queues[i])
	}
	for caller := range 8 * len(queues) {
		callers.Go(func() (err error) {
			for machine := range queues[caller/8] {
				err = errors.Join(err, a.clients[caller/8].revoke(machine))
			}
			return err
		})
	}
	harness.Must(0, callers.Wait())(b)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/time.Since(began).Seconds(), "revocations/s")
}

func timeEvents(b *testing.B, read func() ([]byte, error)) {
	began := time.Now()
	events := bytes.Count(harness.Must(read())(b), []byte("\n"))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(events)/time.Since(began).Seconds(), "events/s")
}

// BenchmarkAPI times revocations and events. Each part spends budget, so run it with -benchtime 1x.
// $COMMAND may name another release of the binary, to time its `revoke` against the same signers.
func BenchmarkAPI(b *testing.B) {
	for _, machines := range []int{400, 40000, 400000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			a := newAPIBench(b, machines)
			first, dir := a.clients[0], string(a.signers[0].Dir)
			harness.Must(first.read(http.MethodGet, "/permit", ""))(b) // opens the connection
			b.Run("by-identity", func(b *testing.B) {
				a.timeSingles(b, func(k *trust.Credential) error { return first.revoke(k.Identity.String()) })
			})
			b.Run("by-name", func(b *testing.B) { a.timeSingles(b, func(k *trust.Credential) error { return first.revoke(k.Name) }) })
			b.Run("command", func(b *testing.B) {
				a.timeSingles(b, func(k *trust.Credential) error {
					return exec.Command(cmp.Or(os.Getenv("COMMAND"), harness.Binary), "revoke", "--yes", "--dir", dir, k.Name).Run()
				})
			})
			b.Run("follower", a.timeFollower)
			b.Run("burst", a.timeBurst)
			b.Run("catch-up", func(b *testing.B) {
				timeEvents(b, func() ([]byte, error) { return first.read(http.MethodGet, "/events", "") })
			})
			b.Run("catch-up-by-command", func(b *testing.B) {
				timeEvents(b, exec.Command(harness.Binary, "log", "--after", "0", "--json", "--dir", dir).Output)
			})
		})
	}
}
