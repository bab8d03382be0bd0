package host

import (
	"io"
	"net"
	"testing"
	"time"

	"meshlock/internal/protocol/node"
)

// A lateWriter stands for one direction of a long path.
type lateWriter struct {
	io.Writer
	delay time.Duration
}

func (w lateWriter) Write(p []byte) (int, error) {
	time.Sleep(w.delay)
	return w.Writer.Write(p)
}

func TestBothEndsOfALinkKnowItsRoundTrip(t *testing.T) {
	const delay = 50 * time.Millisecond
	server, client := newServer(t, Limits{}), newClient(t)
	path, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer path.Close()
	began := time.Now()
	client.do(func() { client.Dial(path.Addr().String(), server.key(), client) })
	near, err := path.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far := plainClient(t, server, "127.0.0.1")
	carry := func(to, from net.Conn) { _, _ = io.Copy(lateWriter{to, delay}, from) }
	go carry(far, near)
	go carry(near, far)
	for _, link := range []node.Link{<-client.opened, <-server.opened} {
		if took := link.RoundTrip(); took < 2*delay || took > time.Since(began) {
			t.Errorf("a round trip of %v, on a path that takes %v each way", took, delay)
		}
	}
}
