package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/net/proxy"

	"meshlock/internal/operator/localnet"
)

const (
	sampleBytes = 256 << 10
	// The source sends a chunk at each tick, so that a transfer is steady and
	// leaves a small host's processors to the rest.
	chunkBytes = 4 << 10
	chunkEvery = time.Millisecond
)

var chunk = bytes.Repeat([]byte("meshlock"), chunkBytes/len("meshlock"))

// A source is an ordinary TCP server that sends for ever to whoever connects.
type source struct{ listener net.Listener }

func newSource() (*source, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go stream(conn)
		}
	}()
	return &source{listener}, nil
}

func stream(conn net.Conn) {
	defer conn.Close()
	for range time.Tick(chunkEvery) {
		if _, err := conn.Write(chunk); err != nil {
			return
		}
	}
}

func (s *source) address() string { return s.listener.Addr().String() }
func (s *source) close()          { s.listener.Close() }

// download connects to the server as any program would: through a machine's SOCKS5 proxy.
func (d *demo) download(ctx context.Context, from *localnet.Node) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", from.At(socksPort), nil, proxy.Direct)
	if err != nil {
		return nil, err
	}
	conn, err := dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", fmt.Sprintf("%s:%d", d.machines[d.server].MeshIP, streamPort))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn, nil
}

func (d *demo) fetch(ctx context.Context, from *localnet.Node) error {
	conn, err := d.download(ctx, from)
	if err != nil {
		return err
	}
	defer conn.Close()
	return readSample(conn)
}

func readSample(conn net.Conn) error {
	sample := make([]byte, sampleBytes)
	if _, err := io.ReadFull(conn, sample); err != nil {
		return err
	}
	if !bytes.Equal(sample, bytes.Repeat(chunk, sampleBytes/chunkBytes)) {
		return errors.New("the bytes arrived changed")
	}
	return nil
}
