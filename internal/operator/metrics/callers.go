package metrics

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"meshlock/internal/edge/sockets"
)

const maxConnections = 16

// callers bounds a server's connections without making a new one wait, so slow
// callers cannot keep a scraper out.
type callers struct {
	mu   sync.Mutex
	open []net.Conn // the one that has gone longest without a request first
}

// track is a server's ConnState.
func (c *callers) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := slices.Index(c.open, conn)
	if at >= 0 {
		c.open = slices.Delete(c.open, at, at+1)
	}
	if state == http.StateNew || at >= 0 && (state == http.StateActive || state == http.StateIdle) {
		c.open = append(c.open, conn)
	}
	if len(c.open) > maxConnections {
		c.makeRoom()
	}
}

// makeRoom closes the stalest connection of the address that holds the most.
func (c *callers) makeRoom() {
	source := func(conn net.Conn) netip.Addr { return sockets.AddrPort(conn.RemoteAddr()).Addr() }
	held := map[netip.Addr]int{}
	for _, conn := range c.open {
		held[source(conn)]++
	}
	victim := slices.MaxFunc(c.open, func(a, b net.Conn) int { return held[source(a)] - held[source(b)] })
	victim.Close()
	c.open = slices.DeleteFunc(c.open, func(conn net.Conn) bool { return conn == victim })
}
