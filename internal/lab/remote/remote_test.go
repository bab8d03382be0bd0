package remote

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type Doubler struct{}

func (Doubler) Double(n int, twice *int) error {
	*twice = 2 * n
	return nil
}

// connect returns both ends of a session, and what Serve will return.
func connect(t *testing.T) (*Peer, *Session, <-chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	peers, served := make(chan *Peer), make(chan error, 1)
	go Accept(t.Context(), listener, peers)
	session := NewSession(t.Context(), Hello{Role: RoleWorker, Worker: 3}, t.TempDir())
	go func() { served <- session.Serve(listener.Addr().String(), "Doubler", Doubler{}) }()
	return <-peers, session, served
}

func TestAProcessServesUntilTheConductorHangsUp(t *testing.T) {
	peer, _, served := connect(t)
	if got, err := Order[int, int]("Doubler.Double").Call(t.Context(), peer, 21); got != 42 || err != nil || peer.Worker != 3 {
		t.Errorf("worker %d gave %d, %v", peer.Worker, got, err)
	}
	go func() { _ = peer.Wait(t.Context()) }() // an order that never returns must not keep it alive
	peer.Close()
	if err := <-served; err != nil {
		t.Error(err)
	}
}

func TestTheConductorHearsWhyAProcessFailed(t *testing.T) {
	peer, session, _ := connect(t)
	session.Fail(errors.New("out of cheese"))
	if err := peer.Wait(t.Context()); err == nil || !strings.Contains(err.Error(), "out of cheese") {
		t.Errorf("got %v", err)
	}
}

func TestAnOffsetIsFoundWithinItsStatedError(t *testing.T) {
	peer, session, _ := connect(t)
	ours := &Clock{born: session.Clock.born}
	const ahead, rounding = -90 * time.Minute, 2 * time.Microsecond
	if err := peer.ShiftClock(t.Context(), ahead); err != nil {
		t.Fatal(err)
	}
	offset, err := peer.Offset(t.Context(), ours)
	if err != nil || (offset.Ahead-ahead).Abs() > offset.Error+rounding {
		t.Errorf("got %+v, %v, want %v", offset, err, ahead)
	}
}

func TestFilesTravelWholeAndStayInTheirFolder(t *testing.T) {
	peer, session, _ := connect(t)
	from, back := t.TempDir(), t.TempDir()
	files := map[string][]byte{"empty": {}, "exact": bytes.Repeat([]byte{1}, pieceSize), "long": bytes.Repeat([]byte{1, 2, 3}, pieceSize/2)}
	for name, data := range files {
		if err := os.WriteFile(filepath.Join(from, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(peer.Send(t.Context(), from, "a/b"), peer.Fetch(t.Context(), "a", back), peer.Fetch(t.Context(), "absent", back)); err != nil {
		t.Fatal(err)
	}
	for name, want := range files {
		if got, err := os.ReadFile(filepath.Join(back, "a/b", name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s came back as %d bytes, %v", name, len(got), err)
		}
	}
	outside, _ := filepath.Rel(session.Dir, from)
	if peer.Send(t.Context(), from, "../escaped") == nil || peer.Fetch(t.Context(), outside, back) == nil {
		t.Error("a path outside the session's folder was accepted")
	}
}
