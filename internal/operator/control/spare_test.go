package control

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/home"
)

// withoutSocket starts a server in a directory where it cannot make its socket.
func withoutSocket(t *testing.T) (dir string, s *Server, unlock func()) {
	dir, s = t.TempDir(), serve(slog.New(slog.DiscardHandler))
	unlock, err := home.Dir(dir).Lock()
	if err != nil || os.MkdirAll(filepath.Join(dir, socketName, "in the way"), 0o700) != nil || s.Listen(dir) == nil {
		t.Fatalf("the socket was not blocked: %v", err)
	}
	t.Cleanup(s.Close)
	return dir, s, unlock
}

func TestCommandsReachAProcessThatCannotMakeItsSocket(t *testing.T) {
	dir, s, unlock := withoutSocket(t)
	defer unlock()
	for range 2 {
		if got, err := echo.Call(t.Context(), Dial(dir), "x"); got != "x" || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
		if err := os.RemoveAll(filepath.Join(dir, socketName)); err != nil || s.Listen(dir) != nil {
			t.Fatalf("once the disk is mended: %v", err)
		}
	}
}

func TestNoCommandGoesToASpareSocketWhoseProcessLacksTheLock(t *testing.T) {
	dir, _, unlock := withoutSocket(t)
	unlock()
	if _, err := echo.Call(t.Context(), Dial(dir), "x"); !Is(err, Unavailable) {
		t.Errorf("got %v", err)
	}
}

func TestTheSpareSocketAnswersOnlyACallerThatCanEnterTheDirectory(t *testing.T) {
	_, s, unlock := withoutSocket(t)
	defer unlock()
	other, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	for _, rights := range [][]byte{nil, unix.UnixRights(int(other.Fd()))} {
		conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: s.spare.Addr().String(), Net: "unix"})
		if err != nil {
			t.Fatal(err)
		}
		request := fmt.Appendf([]byte{0}, "POST %s HTTP/1.0\r\nContent-Length: 3\r\n\r\n\"x\"", echo.Path)
		if _, _, err := conn.WriteMsgUnix(request, rights, nil); err != nil {
			t.Fatal(err)
		}
		if reply, _ := io.ReadAll(conn); len(reply) > 0 {
			t.Errorf("it was told %q", reply)
		}
		conn.Close()
	}
}

func TestNothingThatLiesInSharedMemoryBarsTheSpareSocket(t *testing.T) {
	dir, first, unlock := withoutSocket(t)
	defer unlock()
	used := first.spare.Addr().String()
	first.Close()
	var lock unix.Stat_t
	if err := unix.Stat(home.Dir(dir).LockPath(), &lock); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{used, sparePrefix(&lock) + "0.sock"} { // no user can unlink these
		if err := os.MkdirAll(filepath.Join(name, "in the way"), 0o700); err != nil {
			t.Fatal(err)
		}
		defer os.RemoveAll(name)
	}
	second := serve(slog.New(slog.DiscardHandler))
	defer second.Close()
	if second.Listen(dir) == nil {
		t.Fatal("the socket was not blocked")
	}
	if got, err := echo.Call(t.Context(), Dial(dir), "x"); got != "x" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
