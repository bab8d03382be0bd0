package drive

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	crypto "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"meshlock/e2e/promises/record"
	"meshlock/internal/protocol/wire"
)

// Stranger opens a link with a new key, as anyone may. What it reads and writes is frames.
func Stranger(ctx context.Context, raw net.Conn) (net.Conn, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := new(x509.Certificate)
	der, err := x509.CreateCertificate(crypto.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{"meshlock/2"}, //nolint:gosec // a stranger trusts nobody, and has nothing to lose
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
	})
	return &chunked{Conn: conn, in: bufio.NewReader(conn)}, conn.HandshakeContext(ctx)
}

// pry keeps asking nodes for the log, the roster and a member's name, with a key that no log lists.
func pry(ctx context.Context, r *rand.Rand, nodes []*client, member string) error {
	for ; ctx.Err() == nil; pause(ctx, lineEvery) {
		c, began := pick(r, nodes), record.Now()
		if private, err := overhear(ctx, c.Listen(), member, wire.PullMode(r.IntN(3))); err == nil {
			c.add(record.Event{Kind: record.Overheard, Began: began, Problem: private})
		}
	}
	return nil
}

// overhear listens for a second, and names the first private thing that came. An error means that there was no link.
func overhear(ctx context.Context, address, member string, mode wire.PullMode) (private string, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { raw.Close() })
	link, err := Stranger(ctx, raw)
	if err != nil {
		return "", err
	}
	for _, m := range []wire.Message{&wire.Have{Follow: 1}, &wire.Lookup{Name: member}, &wire.AskSources{}, &wire.Pull{Mode: mode}, &wire.PullRun{}} {
		_, _ = link.Write(wire.Encode(m)) // it may have been closed, which tells nothing
	}
	var heard bytes.Buffer
	for in := bufio.NewReader(io.TeeReader(link, &heard)); ; {
		m, err := wire.Read(in)
		switch m.(type) {
		case *wire.Blocks, *wire.Pages, *wire.Run, *wire.Changed, *wire.Sources:
			return fmt.Sprintf("%T", m), nil
		}
		if bytes.Contains(heard.Bytes(), []byte(member)) {
			return "a machine's name", nil
		} else if err != nil && !errors.Is(err, wire.ErrUnknownKind) {
			return "", nil
		}
	}
}
