package api

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A stranger gets one request on each connection, so bounding its connections bounds its work.
// Until a source has shown a permit, each of its connections takes a unit from its own allowance and from a shared one.
// After that, a good caller may be behind any of them, so none is refused: it displaces the oldest that has shown no permit.
var (
	perSource    = limit{burst: 128, perSecond: 5}
	allStrangers = limit{burst: 256, perSecond: 50}
	// A stranger must leave as much of the shared allowance as it has lately tried to take, so the quietest go first.
	lately = limit{burst: 128, perSecond: 1.0 / 60}
)

const (
	// maxConnections leaves the signer its file descriptors. Strangers alone cannot reach it, since theirs time out.
	maxConnections = 2048
	// maxUnproved bounds the open connections without a permit from a source that has shown one.
	maxUnproved = 128
	// maxSources is the size at which the table of sources is pruned.
	maxSources = 4096
	// knownFor is how long a source is sure to be remembered after it has shown a permit.
	knownFor = 7 * 24 * time.Hour
)

type limit struct{ burst, perSecond float64 }

// An allowance is how much of a limit is in use. The zero value has all of it left.
type allowance struct {
	used float64
	at   time.Time
}

func (a *allowance) hasRoom(l limit, now time.Time) bool {
	a.used, a.at = max(0, a.used-now.Sub(a.at).Seconds()*l.perSecond), now
	return a.used+1 <= l.burst
}

// A source is an IPv4 address, or an IPv6 network of 64 bits.
type source struct {
	allowance
	// tries counts its connections of late, refused or not.
	tries allowance
	// welcomed is when it last showed a permit, or zero.
	welcomed time.Time
	// unproved are its open connections that have yet to show a permit, oldest first.
	unproved []*visitor
}

// A door is a listener that closes connections over the limits, before any TLS handshake.
type door struct {
	net.Listener

	mu        sync.Mutex
	open      int
	strangers allowance
	sources   map[netip.Prefix]*source
}

func newDoor(listener net.Listener) *door {
	return &door{Listener: listener, sources: map[netip.Prefix]*source{}}
}

// A visitor is a connection that the door has let in.
type visitor struct {
	net.Conn
	// welcome follows each request that has shown a permit.
	welcome, leave func()
}

func (v *visitor) Close() error {
	v.leave()
	return v.Conn.Close()
}

func (d *door) Accept() (net.Conn, error) {
	for {
		conn, err := d.Listener.Accept()
		if err != nil {
			return nil, err
		}
		v, displaced := d.admit(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), time.Now())
		if displaced != nil {
			displaced.Close()
		}
		if v != nil {
			v.Conn = conn
			return v, nil
		}
		conn.Close()
	}
}

// admit returns no visitor for a connection that is over a limit. The caller closes the one that is displaced, if any.
func (d *door) admit(address netip.Addr, now time.Time) (v, displaced *visitor) {
	network, _ := address.Prefix(min(64, address.BitLen())) // the length fits the address
	d.mu.Lock()
	defer d.mu.Unlock()
	from, listed := d.sources[network]
	if !listed {
		from = new(source)
	}
	if !listed && len(d.sources) < maxSources { // even one that is refused, so that its tries count
		d.sources[network], listed = from, true
	}
	stranger := from.welcomed.IsZero()
	counts := from.tries.hasRoom(lately, now)
	share := limit{allStrangers.burst - from.tries.used, allStrangers.perSecond}
	if counts {
		from.tries.used++
	}
	if d.open >= maxConnections || stranger && (!from.hasRoom(perSource, now) || !d.strangers.hasRoom(share, now)) {
		return nil, nil
	}
	if !listed {
		d.prune(now)
		d.sources[network] = from
	}
	d.open++
	if stranger {
		from.used++
		d.strangers.used++
	} else if len(from.unproved) >= maxUnproved {
		displaced = from.unproved[0]
	}
	v = new(visitor)
	from.unproved = append(from.unproved, v)
	settle := func() { from.unproved = slices.DeleteFunc(from.unproved, func(u *visitor) bool { return u == v }) }
	v.leave = d.once(func() {
		settle()
		d.open--
	})
	v.welcome = d.once(func() {
		settle()
		from.welcomed = now
		if stranger {
			d.strangers.used--
		}
	})
	return v, displaced
}

// once returns a function that makes a change under the lock, the first time that it is called.
func (d *door) once(change func()) func() {
	return sync.OnceFunc(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		change()
	})
}

// prune forgets the sources that have all their allowance, and have shown no permit of late.
func (d *door) prune(now time.Time) {
	if len(d.sources) < maxSources {
		return
	}
	maps.DeleteFunc(d.sources, func(_ netip.Prefix, s *source) bool {
		return now.Sub(s.at).Seconds()*perSource.perSecond >= s.used && now.Sub(s.welcomed) > knownFor
	})
}
