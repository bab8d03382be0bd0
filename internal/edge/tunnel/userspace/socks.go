package userspace

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// The numbers of RFC 1928.
const (
	socksVersion = 5

	methodNone         = 0
	methodUnacceptable = 0xff
	commandConnect     = 1
	addressIPv4        = 1
	addressName        = 3
	addressIPv6        = 4
)

// A socksReply is the outcome of a request. Any but succeeded is an error.
type socksReply byte

const (
	succeeded          socksReply = 0
	networkUnreachable socksReply = 3
	hostUnreachable    socksReply = 4
	connectionRefused  socksReply = 5
	commandUnsupported socksReply = 7
	addressUnsupported socksReply = 8
)

func (socksReply) Error() string { return "SOCKS request refused" }

// Resolve finds the mesh address of a machine's name.
type Resolve func(ctx context.Context, name string) (netip.Addr, error)

// ServeSOCKS runs a SOCKS5 proxy into the mesh, in the background, until the
// listener or the Stack is closed. It offers CONNECT alone, reaches nothing
// but the mesh, and never asks DNS. Without resolve it takes only addresses.
func (s *Stack) ServeSOCKS(listener net.Listener, resolve Resolve) {
	s.serve(listener, func(c *session) {
		client := c.client.stream
		defer c.client.finish()                                 // so that a refusal is read
		_ = client.SetDeadline(time.Now().Add(2 * dialTimeout)) // a broken client fails its next read
		server, err := s.connectSOCKS(c, resolve)
		outcome := succeeded
		if err != nil && !errors.As(err, &outcome) {
			return
		}
		_, err = c.client.Write([]byte{socksVersion, byte(outcome), 0, addressIPv4, 0, 0, 0, 0, 0, 0})
		switch {
		case server == nil:
		case err != nil:
			newSide(server).reset()
		default:
			_ = client.SetDeadline(time.Time{})
			c.join(server)
		}
	})
}

func (s *Stack) connectSOCKS(c *session, resolve Resolve) (net.Conn, error) {
	if err := greet(c.client); err != nil {
		return nil, err
	}
	host, port, err := readRequest(c.client)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	address, err := netip.ParseAddr(host)
	if err != nil && resolve != nil {
		address, err = resolve(ctx, host)
	}
	if err != nil {
		return nil, hostUnreachable
	}
	if address = address.Unmap(); !trust.MeshPrefix.Contains(address) {
		return nil, networkUnreachable
	}
	server, err := s.dialFor(ctx, c, netip.AddrPortFrom(address, port))
	switch {
	case err == nil:
		return server, nil
	case ctx.Err() != nil:
		return nil, hostUnreachable
	default:
		return nil, connectionRefused
	}
}

var errNotSOCKS = errors.New("not a SOCKS5 client that can do without a password")

func greet(client io.ReadWriter) error {
	if version, err := readBytes(client, 1); err != nil || version[0] != socksVersion {
		return errNotSOCKS
	}
	methods, err := readCounted(client)
	if err != nil {
		return err
	}
	if !slices.Contains(methods, methodNone) {
		_, _ = client.Write([]byte{socksVersion, methodUnacceptable})
		return errNotSOCKS
	}
	_, err = client.Write([]byte{socksVersion, methodNone})
	return err
}

func readRequest(client io.Reader) (host string, port uint16, err error) {
	head, err := readBytes(client, 4) // version, command, reserved, type of address
	if err != nil || head[0] != socksVersion {
		return "", 0, errNotSOCKS
	}
	if host, err = readHost(client, head[3]); err != nil {
		return "", 0, err
	}
	tail, err := readBytes(client, 2)
	if err == nil && head[1] != commandConnect {
		err = commandUnsupported
	}
	return host, binary.BigEndian.Uint16(tail), err
}

func readHost(client io.Reader, kind byte) (string, error) {
	size := net.IPv4len
	switch kind {
	case addressIPv4:
	case addressIPv6:
		size = net.IPv6len
	case addressName:
		name, err := readCounted(client)
		return string(name), err
	default:
		return "", addressUnsupported
	}
	ip, err := readBytes(client, size)
	return net.IP(ip).String(), err
}

func readCounted(r io.Reader) ([]byte, error) {
	count, err := readBytes(r, 1)
	if err != nil {
		return nil, err
	}
	return readBytes(r, int(count[0]))
}

func readBytes(r io.Reader, n int) ([]byte, error) {
	data := make([]byte, n)
	_, err := io.ReadFull(r, data)
	return data, err
}
