package kernel

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/tailscale/wireguard-go/ipc"

	"meshlock/internal/edge/tunnel"
)

// ServeStatus answers `wg show` for an interface, on a socket in
// /run/wireguard that only this user can open. It refuses `wg set`.
func ServeStatus(name string, t *tunnel.Tunnel) (io.Closer, error) {
	file, err := ipc.UAPIOpen(name)
	if err != nil {
		return nil, fmt.Errorf("cannot open the socket for wg(8): %w", err)
	}
	defer file.Close()
	listener, err := net.FileListener(file)
	if err != nil {
		return nil, fmt.Errorf("cannot open the socket for wg(8): %w", err)
	}
	if unix, ok := listener.(*net.UnixListener); ok {
		unix.SetUnlinkOnClose(true)
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				time.Sleep(100 * time.Millisecond)
				continue
			}
			go answer(conn, t)
		}
	}()
	return listener, nil
}

// answer serves one request: lines that end with an empty one. Nothing of a
// request reaches WireGuard.
func answer(conn net.Conn, t *tunnel.Tunnel) {
	defer conn.Close()
	if conn.SetDeadline(time.Now().Add(5*time.Second)) != nil {
		return
	}
	lines := bufio.NewScanner(io.LimitReader(conn, 1<<20))
	if !lines.Scan() {
		return
	}
	operation := lines.Text()
	for lines.Scan() && lines.Text() != "" {
	}
	if operation != "get=1" {
		fmt.Fprintf(conn, "errno=%d\n\n", -int(syscall.EPERM))
	} else if status, err := t.Status(); err != nil {
		fmt.Fprintf(conn, "errno=%d\n\n", -int(syscall.EIO))
	} else {
		fmt.Fprintf(conn, "%serrno=0\n\n", status)
	}
}
