package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

const (
	probeEvery = 400 * time.Millisecond
	// dnsPort is one that no cut touches. The guardedPorts are served on those from behindGuarded.
	dnsPort, behindGuarded = 7430, 7431
)

func (m *machine) behind(port int) string {
	return m.At(uint16(behindGuarded + port - guardedPorts[0]))
}

// exposeGuarded gives a machine that has yet to start its guardedPorts and its DNS server.
func (m *machine) exposeGuarded() {
	m.flags = append(m.flags, "--dns", m.At(dnsPort))
	for _, port := range guardedPorts {
		m.flags = append(m.flags, "--expose", fmt.Sprint(port, "=", m.behind(port)))
	}
}

// serveGuarded has a machine listen on the guardedPorts, and call those of its peers, until the context ends.
func (m *machine) serveGuarded(ctx context.Context, group *sync.WaitGroup, peers []*machine) error {
	for _, port := range guardedPorts {
		listener, err := net.Listen("tcp", m.behind(port))
		if err != nil {
			return err
		}
		group.Go(func() { accept(ctx, listener, func(conn net.Conn) { m.exchangeLines(ctx, conn, record.Passed, port) }) })
		for _, peer := range peers {
			if peer != m {
				group.Go(func() { m.probe(ctx, peer, port) })
			}
		}
	}
	return nil
}

// probe dials a port every second, whatever the rules say. Some connections are kept for long enough to meet several changes.
func (m *machine) probe(ctx context.Context, peer *machine, port int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for n := 0; ctx.Err() == nil; n++ {
		life := 2 * redialAfter
		if n%10 == 0 {
			life = 3 * check.Spread
		}
		calls.Go(func() { m.callGuarded(ctx, peer, port, life) })
		pause(ctx, redialAfter)
	}
}

func (m *machine) callGuarded(ctx context.Context, peer *machine, port int, life time.Duration) {
	e := record.Event{Kind: record.Ended, Began: record.Now(), Subject: peer.Name, Port: port, State: record.Unopened}
	wanted, cancel := context.WithTimeout(ctx, life)
	defer cancel()
	if conn, err := m.dial(wanted, peer.meshIP, fmt.Sprint(port)); err == nil {
		m.exchangeLines(wanted, conn, record.Pushed, port)
		e.State = record.Closed
		if wanted.Err() == nil {
			e.State = record.Reset
		}
	}
	if ctx.Err() == nil {
		m.add(e)
	}
}

// exchangeLines writes lines unasked and records the peer's, until the connection breaks or the context ends.
func (m *machine) exchangeLines(ctx context.Context, conn net.Conn, kind record.Kind, port int) {
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	writing.Go(func() {
		for ; ctx.Err() == nil; pause(ctx, probeEvery) {
			writeLine(conn, m.Name, record.Now())
		}
	})
	readLines(conn, func(from string, sent record.Time) {
		m.add(record.Event{Kind: kind, Subject: from, Began: sent, Port: port})
	})
}

// lookUpNames keeps asking a machine's DNS server for names that stay, that move, and that come and go.
func (w *world) lookUpNames(ctx context.Context, r *rand.Rand, m *machine) {
	resolver := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, m.At(dnsPort))
	}}
	for ; ctx.Err() == nil; pause(ctx, lineEvery) {
		names := []string{pick(r, aliases), pick(r, aliases), pick(r, w.probed()).Name, fmt.Sprint("lodger", int(w.serial.Load())-r.IntN(4))}
		if revoked := pick(r, w.signers).revoked.Load(); revoked != nil {
			names = append(names, *revoked)
		}
		e := record.Event{Kind: record.Resolved, Began: record.Now(), Subject: pick(r, names)}
		found, err := resolver.LookupNetIP(ctx, "ip4", e.Subject+".mesh.internal.")
		if failure, failed := errors.AsType[*net.DNSError](err); failed && failure.IsNotFound {
			e.State = record.NoSuchName
		} else if err != nil {
			e.State, e.Problem = record.TryAgain, err.Error()
		} else {
			e.MeshIP = found[0].Unmap().String()
		}
		if ctx.Err() == nil {
			m.add(e)
		}
	}
}
