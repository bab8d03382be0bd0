package sockets

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http/httpproxy"
)

// A site has a proxy at proxy:3128, and opens no socket.
type site struct {
	Network
	open bool
	// answer is what the proxy says to the user "depot" with the password "s3cret".
	answer string
}

func (s site) Dial(_ context.Context, _ netip.Addr, address string) (net.Conn, error) {
	if address != "proxy:3128" && !s.open {
		return nil, syscall.EHOSTUNREACH
	}
	near, far := net.Pipe()
	go func() {
		says := "direct\n"
		if address == "proxy:3128" {
			says = "HTTP/1.1 407 Who?\r\n\r\n"
			request, err := http.ReadRequest(bufio.NewReader(far))
			if err == nil && request.Method == http.MethodConnect && request.Header.Get("Proxy-Authorization") == "Basic ZGVwb3Q6czNjcmV0" {
				says = strings.ReplaceAll(s.answer, "TARGET", request.RequestURI)
			}
		}
		_, _ = io.WriteString(far, says)
	}()
	return near, nil
}

func TestADialTakesTheProxyOrTheDirectWayAndNamesWhatFailed(t *testing.T) {
	const proxy, public, private = "http://depot:s3cret@proxy:3128", "203.0.113.9:443", "192.168.1.2:7411"
	const joins, forbids = "HTTP/1.1 200 OK\r\n\r\nproxied to TARGET\n", "HTTP/1.1 403 No\r\n\r\n"
	for name, c := range map[string]struct {
		site                          site
		proxy, noProxy, address, want string
	}{
		"a public address":      {site{open: true, answer: joins}, proxy, "", public, "proxied to " + public},
		"a name":                {site{answer: joins}, proxy, "", "core.example:7410", "proxied to core.example:7410"},
		"IPv6":                  {site{answer: joins}, proxy, "", "[2001:db8::1]:443", "proxied to [2001:db8::1]:443"},
		"a neighbour":           {site{open: true, answer: joins}, proxy, "", private, "direct"},
		"a private one far off": {site{answer: joins}, proxy, "", private, "proxied to " + private},
		"NO_PROXY":              {site{open: true, answer: joins}, proxy, "203.0.113.0/24", public, "direct"},
		"loopback":              {site{open: true, answer: joins}, proxy, "", "127.0.0.1:7410", "direct"},
		"a forbidden port":      {site{open: true, answer: forbids}, proxy, "", public, "direct"},
		"a hung proxy":          {site{open: true}, proxy, "", public, "direct"},
		"no way":                {site{answer: forbids}, proxy, "", public, "no route to host; and through the proxy at proxy:3128: it answered CONNECT with 403"},
		"only a hung proxy":     {site{}, proxy, "", public, "no answer to CONNECT"},
		"a wrong password":      {site{answer: joins}, "depot:s3cret2@proxy:3128", "", public, "407 Proxy Authentication Required"},
		"endless headers":       {site{answer: "HTTP/1.1 200 OK\r\n" + strings.Repeat("A: b\r\n", 9000)}, proxy, "", public, "through the proxy"},
		"an unescaped #":        {site{}, "http://depot:W@s3cret#@proxy:3128", "", public, "%23"},
		"an unescaped /":        {site{}, "http://s3cret:4711/0@proxy:3128", "", public, "%2F"},
		"an unescaped ?":        {site{}, "depot:W@s3cret?@proxy:3128", "", public, "%3F"},
		"an unescaped %":        {site{}, "http://depot:s3cret%@proxy:3128", "", public, "%25"},
		"an unescaped @":        {site{answer: joins}, "http://depot:W@s3cret@proxy:3128/", "", public, "407"},
		"another scheme":        {site{}, "socks5://proxy:3128", "", public, "must begin with http://"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				var got string
				conn, err := withProxy(c.site, &httpproxy.Config{HTTPSProxy: c.proxy, NoProxy: c.noProxy}).Dial(ctx, netip.Addr{}, c.address)
				if err == nil {
					cancel() // the stream outlives its dial
					got, _ = bufio.NewReader(conn).ReadString('\n')
					conn.Close()
				} else if errors.Is(err, ErrProxy) && errors.Is(err, syscall.EHOSTUNREACH) {
					got = err.Error()
				}
				if !strings.Contains(got, c.want) || strings.Contains(got, "s3cret") {
					t.Errorf("got %q, %v; want %q", got, err, c.want)
				}
				if c.want == "proxied to "+public && conn.RemoteAddr().String() != public {
					t.Errorf("the remote address is %v", conn.RemoteAddr())
				}
			})
		})
	}
}
