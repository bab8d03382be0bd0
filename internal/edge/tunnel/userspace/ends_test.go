package userspace_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/edgetest"
)

// sendWhole returns once the data and their end have been acknowledged.
func sendWhole(t *testing.T, conn *net.TCPConn, data []byte) {
	t.Helper()
	must(conn.Write(data))
	_ = conn.CloseWrite()
	edgetest.Eventually(t, "every byte is acknowledged", func() bool {
		var left int
		_ = must(conn.SyscallConn()).Control(func(fd uintptr) { left = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) })
		return left == 0
	})
}

func TestWhatWasSentWholeReachesAPausedReader(t *testing.T) {
	t.Parallel()
	const pause = 8 * time.Second // Linux would keep a closed socket's bytes for less
	want := bytes.Repeat([]byte("whole"), 120_000)
	type ends struct {
		*path
		sender, reader *net.TCPConn
	}
	var runs sync.WaitGroup
	for name, send := range map[string]func(ends){
		"the reader has closed its half": func(e ends) {
			_ = e.reader.CloseWrite()
			sendWhole(e.t, e.sender, want)
		},
		"the sender's socket is gone": func(e ends) {
			sendWhole(e.t, e.sender, want)
			abort(e.sender)
		},
		"the reader writes to a closed sender": func(e ends) {
			sendWhole(e.t, e.sender, want)
			e.sender.Close()
			for range 10 {
				_, _ = e.reader.Write([]byte("still here"))
				time.Sleep(50 * time.Millisecond)
			}
		},
	} {
		for _, way := range []string{"download", "upload"} {
			runs.Go(func() {
				t.Run(name+"/"+way, func(t *testing.T) {
					e := ends{path: newPath(t, 100, never)}
					if e.reader, e.sender = e.connect(); way == "upload" {
						e.reader, e.sender = e.sender, e.reader
					}
					send(e)
					time.Sleep(pause)
					_ = e.reader.SetDeadline(time.Now().Add(edgetest.Patience))
					if got, err := io.ReadAll(e.reader); err != nil || !bytes.Equal(got, want) {
						t.Fatalf("got %d of %d bytes: %v", len(got), len(want), err)
					}
					e.reader.Close()
					e.near.awaitSessions(t, 0)
					e.far.awaitSessions(t, 0)
				})
			})
		}
	}
	runs.Wait()
}

func TestWhatWasSentWholeOutlivesItsSendersHost(t *testing.T) {
	t.Parallel()
	p := newPath(t, 100, never).from(newMachine(t, 3, 100, 250*time.Millisecond))
	// With a small local buffer, most of the bytes still wait in the mesh connection when that fails.
	_ = must(p.forward.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, 64<<10)
	})
	client, service := p.connect()
	want := bytes.Repeat([]byte("whole"), 80_000)
	sendWhole(t, service, want)
	abort(service)
	p.far.awaitSessions(t, 0)
	p.far.RemovePeer(p.near.Peer.Address)
	time.Sleep(4 * time.Second) // for the keep-alives to fail
	_ = client.SetDeadline(time.Now().Add(edgetest.Patience))
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(want), err)
	}
}

func TestAWriterThatNeverReadsLearnsThatTheOtherEndHasClosed(t *testing.T) {
	t.Parallel()
	p := newPath(t, 100, never)
	client, service := p.connect()
	sendWhole(t, service, make([]byte, 600_000))
	service.Close()
	var err error
	for chunk := make([]byte, 4096); err == nil; {
		_, err = client.Write(chunk)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the upload hangs")
	}
}

func TestASOCKSClientThatIsResetDuringTheDialIsNoEnd(t *testing.T) {
	p, socks := newPath(t, 100, never), listen(t)
	asked, aborted := make(chan bool), make(chan bool)
	p.near.stack.ServeSOCKS(socks, func(context.Context, string) (netip.Addr, error) {
		asked <- true
		<-aborted
		return server, nil
	})
	service := must(p.far.stack.Listen(80))
	client := dial(t, socks).(*net.TCPConn)
	must(client.Write([]byte("\x05\x01\x00" + "\x05\x01\x00\x03\x03far\x00\x50" + "the first part")))
	edgetest.Next(t, asked)
	abort(client)
	close(aborted)
	expectReset(t, must(service.Accept()))
}
