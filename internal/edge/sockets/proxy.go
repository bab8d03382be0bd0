package sockets

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// ErrProxy is in the error of a dial that failed both directly and through a proxy.
var ErrProxy = errors.New("the proxy")

// Proxied is a Network whose streams can also go through an HTTP proxy. A proxy may refuse some ports, and is no way
// to a neighbour. So a dial tries both ways: the direct one first for a private address, and the proxy first for any other.
type Proxied struct {
	Network
	proxyFor func(*url.URL) (*url.URL, error)
}

// WithProxy adds the proxy that HTTPS_PROXY names, for the addresses that NO_PROXY does not.
func WithProxy(network Network) Network { return withProxy(network, httpproxy.FromEnvironment()) }

func withProxy(network Network, config *httpproxy.Config) Network {
	if config.HTTPSProxy == "" {
		return network
	}
	if !isPlainURL(config.HTTPSProxy) {
		return Proxied{network, func(*url.URL) (*url.URL, error) { return nil, errProxySetting }}
	}
	return Proxied{network, config.ProxyFunc()}
}

var errProxySetting = errors.New("HTTPS_PROXY is not a valid URL; in a password write # as %23, / as %2F, ? as %3F and % as %25")

// isPlainURL reports whether a setting's host is surely a host, and no part of a password. Only then may it be looked up or quoted.
func isPlainURL(setting string) bool {
	if !strings.Contains(setting, "://") {
		setting = "http://" + setting
	}
	_, rest, _ := strings.Cut(setting, "://")
	parsed, err := url.Parse(setting)
	return err == nil && parsed.Host != "" && !strings.ContainsAny(rest[:strings.LastIndexByte(rest, '@')+1], "/?#")
}

// Dial implements Network.
func (p Proxied) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	proxy, unusable := p.proxyFor(&url.URL{Scheme: "https", Host: address})
	if proxy == nil {
		conn, err := p.Network.Dial(ctx, source, address)
		if err != nil && unusable != nil {
			err = fmt.Errorf("%w; and through %w: %w", err, ErrProxy, unusable)
		}
		return conn, err
	}
	var directErr, proxyErr error
	ways := []dialFunc{
		func(ctx context.Context) (conn net.Conn, _ error) {
			conn, proxyErr = p.through(ctx, source, proxy, address)
			return conn, proxyErr
		},
		func(ctx context.Context) (conn net.Conn, _ error) {
			conn, directErr = p.Network.Dial(ctx, source, address)
			return conn, directErr
		},
	}
	if target, _ := netip.ParseAddrPort(address); target.Addr().IsPrivate() {
		slices.Reverse(ways)
	}
	conn, err := dialAny(ctx, ways, func(ctx context.Context, way dialFunc) (net.Conn, error) { return way(ctx) })
	if err != nil { // the proxy's error is not wrapped, because its refusal says nothing about the address
		return nil, fmt.Errorf("%w; and through %w at %s: %s", directErr, ErrProxy, proxy.Host, proxyErr.Error())
	}
	return conn, nil
}

type dialFunc = func(context.Context) (net.Conn, error)

var proxyPorts = map[string]string{"http": "80", "https": "443"}

func (p Proxied) through(ctx context.Context, source netip.Addr, proxy *url.URL, address string) (net.Conn, error) {
	port, supported := proxyPorts[proxy.Scheme]
	if !supported {
		return nil, errors.New("HTTPS_PROXY must begin with http:// or https://")
	}
	socket, err := p.Network.Dial(ctx, source, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
	if err != nil {
		return nil, err
	}
	conn := socket
	if proxy.Scheme == "https" {
		conn = tls.Client(socket, &tls.Config{ServerName: proxy.Hostname()})
	}
	stopWatching := context.AfterFunc(ctx, func() { socket.Close() })
	conn, err = connect(conn, proxy.User, address)
	if !stopWatching() {
		return nil, fmt.Errorf("no answer to CONNECT: %w", ctx.Err())
	}
	if err != nil {
		socket.Close()
	}
	return conn, err
}

// maxProxyAnswer bounds the status line and the headers.
const maxProxyAnswer = 16 << 10

func connect(conn net.Conn, user *url.Userinfo, address string) (net.Conn, error) {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {"meshlock"}}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(io.LimitReader(conn, maxProxyAnswer))
	answer, err := http.ReadResponse(reader, request) //nolint:bodyclose // the body is the stream itself
	if err != nil {
		return nil, err
	}
	if answer.StatusCode/100 != 2 {
		return nil, fmt.Errorf("it answered CONNECT with %d %s", answer.StatusCode, http.StatusText(answer.StatusCode))
	}
	early, _ := reader.Peek(reader.Buffered()) // those bytes are there
	tunnel := &proxiedConn{Conn: conn, early: slices.Clone(early), remote: conn.RemoteAddr()}
	if target, err := netip.ParseAddrPort(address); err == nil {
		tunnel.remote = net.TCPAddrFromAddrPort(target)
	}
	return tunnel, nil
}

// A proxiedConn gives the dialled address as its remote one, unless that was a name.
type proxiedConn struct {
	net.Conn
	// early came together with the proxy's answer, and has not been read.
	early  []byte
	remote net.Addr
}

func (c *proxiedConn) RemoteAddr() net.Addr { return c.remote }

func (c *proxiedConn) Read(p []byte) (int, error) {
	if len(c.early) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.early)
	c.early = c.early[n:]
	return n, nil
}
