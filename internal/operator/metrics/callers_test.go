package metrics

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/operator/control"
)

func newTestServer() *http.Server {
	return NewServer(func(context.Context) (control.Status, error) { return control.Status{Role: "agent"}, nil })
}

func TestSilentCallersKeepNoScraperOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := newTestServer()
	server.ReadTimeout = 0 // so that only making room ends a connection
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	dial := func(from byte) net.Conn {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}).Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}

	early, closed := dial(2), make(chan struct{}, 100)
	for range cap(closed) {
		conn := dial(1)
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			closed <- struct{}{}
		}()
	}
	for range cap(closed) + 1 - maxConnections {
		edgetest.Next(t, closed)
	}
	for _, scraper := range []net.Conn{early, dial(1)} {
		_, _ = io.WriteString(scraper, "GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(scraper), nil)
		if err != nil || reply.StatusCode != http.StatusOK {
			t.Fatalf("from %s: %v, %v", scraper.LocalAddr(), reply, err)
		}
		reply.Body.Close()
	}
}

// An unread takes no answer until the test ends.
type unread struct {
	*httptest.ResponseRecorder
	writing chan<- struct{}
	ended   <-chan struct{}
}

func (u unread) Write([]byte) (int, error) {
	select {
	case u.writing <- struct{}{}:
	case <-u.ended:
	}
	<-u.ended
	return 0, net.ErrClosed
}

func TestCallersThatReadNothingKeepNoScraperOut(t *testing.T) {
	handler, writing := newTestServer().Handler, make(chan struct{})
	for range 2 * maxGathers {
		go handler.ServeHTTP(unread{httptest.NewRecorder(), writing, t.Context().Done()}, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		edgetest.Next(t, writing)
	}
	reply := httptest.NewRecorder()
	if handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil)); reply.Code != http.StatusOK {
		t.Fatalf("%d: %s", reply.Code, reply.Body)
	}
}
