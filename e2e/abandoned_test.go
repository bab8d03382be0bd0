package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// pauseAt stands between the commands and a node, and freezes the node just before a route's request reaches it.
// The channel gets a value once that command's hang-up has been passed on too.
func pauseAt(t *testing.T, node *localnet.Node, route string) <-chan error {
	hungUp := make(chan error, 1)
	dir := harness.Must(os.Open(string(node.Dir)))(t) // its own path may be too long for a socket's address
	t.Cleanup(func() { dir.Close() })
	socket, moved := fmt.Sprintf("/proc/self/fd/%d/control.sock", dir.Fd()), fmt.Sprintf("/proc/self/fd/%d/moved.sock", dir.Fd())
	harness.Must(0, os.Rename(socket, moved))(t)
	listener := harness.Must(net.Listen("unix", socket))(t)
	t.Cleanup(func() { listener.Close() })
	relay := func(command net.Conn) {
		defer command.Close()
		start := make([]byte, 512)
		n, _ := command.Read(start)
		daemon, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: moved})
		if err != nil {
			return
		}
		defer daemon.Close()
		pauses := bytes.Contains(start[:n], []byte(route+" "))
		if pauses {
			err = freezePeer(daemon)
		}
		go func() {
			_, _ = io.Copy(daemon, io.MultiReader(bytes.NewReader(start[:n]), command))
			// Close would wait for any child that another test is starting, which has a copy of the socket.
			err := errors.Join(err, daemon.CloseWrite(), daemon.CloseRead())
			if pauses {
				hungUp <- err
			}
		}()
		_, _ = io.Copy(command, daemon)
	}
	go func() {
		for command, err := listener.Accept(); err == nil; command, err = listener.Accept() {
			go relay(command)
		}
	}()
	return hungUp
}

// freezePeer stops the child at a socket's other end, and waits until all its threads have stopped.
func freezePeer(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	failure := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err := errors.Join(failure, err); err != nil {
		return err
	}
	return errors.Join(unix.Kill(int(peer.Pid), unix.SIGSTOP), unix.Waitid(unix.P_PID, int(peer.Pid), nil, unix.WSTOPPED|unix.WNOWAIT, nil))
}

func TestANodeThatIsPausedBetweenTwoCallsDoesNotActOnACommandThatFailed(t *testing.T) {
	t.Parallel()
	// Each case returns its command, and a way to tell whether the node has acted on it.
	for route, prepare := range map[string]func(*shop, *localnet.Node) ([]string, func() bool){
		control.DisableRoute.Path: func(s *shop, node *localnet.Node) ([]string, func() bool) {
			secret := harness.Must(filepath.Glob(filepath.Join(s.network.Secrets(), "*")))(s.t)[0]
			return []string{"disable", "--secret-file", secret}, func() bool { return harness.Must(node.Client().Status(s.t.Context()))(s.t).LockOff }
		},
		control.DiscardRoute.Path: func(s *shop, node *localnet.Node) ([]string, func() bool) {
			made, _ := localnet.Ask[struct{ ID string }](s.t.Context(), node, "policy", "set", "--yes", "--budget", "3") // it lacks an approval
			return []string{"proposal", "discard", made.ID}, func() bool { return strings.Contains(s.run(node, "log"), "discard-approval") }
		},
	} {
		t.Run(filepath.Base(route), func(t *testing.T) {
			t.Parallel()
			s := &shop{t: t, network: harness.Network(t, 1, 4)}
			node := s.network.Signers[0]
			command, acted := prepare(s, node)
			hungUp := pauseAt(t, node, route)
			_, err := node.Run(harness.Context(t), "", append(command, "--yes", "--timeout", "3s")...)
			select {
			case failure := <-hungUp:
				harness.Must(0, errors.Join(failure, node.Signal(syscall.SIGCONT)))(t)
			case <-harness.Context(t).Done():
				t.Fatalf("the command never made its request: %v", err)
			}
			if failure, _ := errors.AsType[*localnet.Failure](err); failure == nil || failure.Code != 5 || !strings.Contains(failure.Stderr, " may ") {
				t.Fatalf("the command does not say that the node may still act: %v", err)
			}
			for giveUp := time.Now().Add(5 * time.Second); !acted() && time.Now().Before(giveUp); {
				time.Sleep(100 * time.Millisecond)
			}
			if acted() {
				t.Error("the node has acted after the command failed")
			}
		})
	}
}
