package drive

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/net/proxy"

	"meshlock/e2e/promises/record"
)

const (
	echoPort  = "7"
	lineEvery = 100 * time.Millisecond
	// A connection is kept across rotations and revocations, and then dialled anew.
	connectionLife = 4 * time.Second
	// After redialAfter without an echo another is tried beside it, so that the client adds little to a silence.
	redialAfter = time.Second
	// A stream outlasts the retransmissions after a short fault.
	streamEvery, streamPatience = 500 * time.Millisecond, 15 * time.Second
)

// serveEchoes records and returns each line that a peer sends. A line is the
// sender's name and the time just before it was written.
func (m *machine) serveEchoes(ctx context.Context, listener net.Listener) {
	accept(ctx, listener, func(conn net.Conn) {
		readLines(conn, func(from string, sent record.Time) {
			m.add(record.Event{Kind: record.Delivered, Subject: from, Began: sent})
			writeLine(conn, m.Name, sent)
		})
	})
}

// accept serves each connection until the context ends.
func accept(ctx context.Context, listener net.Listener, serve func(net.Conn)) {
	var serving sync.WaitGroup
	defer serving.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		serving.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			serve(conn)
		})
	}
}

// talk keeps sending lines to a peer, without waiting for their echoes.
func (m *machine) talk(ctx context.Context, peer string) {
	var conversations sync.WaitGroup
	defer conversations.Wait()
	for ; ctx.Err() == nil; pause(ctx, lineEvery) {
		latest, ended := context.WithCancel(ctx)
		conversations.Go(func() { defer ended(); m.converse(ctx, peer) })
		for answered := true; answered && latest.Err() == nil; {
			since := record.Now()
			pause(latest, redialAfter)
			answered = m.heard(peer, since)
		}
	}
}

func (m *machine) dial(ctx context.Context, peer, port string) (net.Conn, error) {
	socks, err := proxy.SOCKS5("tcp", m.socks, nil, nil)
	if err != nil {
		return nil, err
	}
	return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", net.JoinHostPort(peer, port))
}

// stream keeps one connection to a peer for as long as it lasts, and then opens another.
func (m *machine) stream(ctx context.Context, peer string) {
	for ; ctx.Err() == nil; pause(ctx, redialAfter) {
		conn, err := m.dial(ctx, peer, echoPort)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		for echoes := bufio.NewReader(conn); err == nil; pause(ctx, streamEvery) {
			e := record.Event{Kind: record.Streamed, Subject: peer, Began: record.Now()}
			writeLine(conn, m.Name, e.Began)
			_ = conn.SetReadDeadline(time.Now().Add(streamPatience)) // a closed connection fails the read too
			if _, err = echoes.ReadString('\n'); err != nil {
				e.Problem = err.Error()
			}
			if ctx.Err() == nil {
				m.add(e)
			}
		}
		stop()
		conn.Close()
	}
}

func (m *machine) converse(ctx context.Context, peer string) {
	ctx, cancel := context.WithTimeout(ctx, connectionLife)
	defer cancel()
	m.add(record.Event{Kind: record.Sent, Subject: peer})
	conn, err := m.dial(ctx, peer, echoPort)
	if err != nil {
		return
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	defer conn.Close()
	reading.Go(func() {
		defer cancel()
		readLines(conn, func(from string, sent record.Time) {
			m.add(record.Event{Kind: record.Echoed, Subject: from, Began: sent})
			m.echoed.Store(from, sent)
		})
	})
	for ; ctx.Err() == nil; pause(ctx, lineEvery) {
		if m.role == record.Guest {
			m.add(record.Event{Kind: record.Sent, Subject: peer})
		}
		writeLine(conn, m.Name, record.Now())
	}
}

// noteStalls records each short sleep that overruns by far. That excuses nothing, but tells a starved host from a broken mesh.
func (m *machine) noteStalls(ctx context.Context) {
	for ctx.Err() == nil {
		due := record.Now().Add(lineEvery)
		if pause(ctx, lineEvery); record.Now().Since(due) > 2*lineEvery {
			m.add(record.Event{Kind: record.Stalled, Began: due})
		}
	}
}

// heard reports whether a line that was sent after a time has come back from a peer.
func (m *machine) heard(peer string, after record.Time) bool {
	sent, found := m.echoed.Load(peer)
	return found && sent.(record.Time) > after
}

// writeLine leaves a failure for the reader to find.
func writeLine(conn net.Conn, name string, sent record.Time) { fmt.Fprintln(conn, name, int64(sent)) }

func readLines(conn net.Conn, each func(name string, sent record.Time)) {
	for lines := bufio.NewReader(conn); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		var name string
		var sent int64
		if _, err := fmt.Sscan(line, &name, &sent); err == nil {
			each(name, record.Time(sent))
		}
	}
}
