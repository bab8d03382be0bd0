package sockets

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// headStart is how long a look-up, or a dial to one of a name's addresses, has before the next best thing is tried.
	headStart = 300 * time.Millisecond
	// lookupLimit outlasts a resolver that goes through three name servers twice.
	lookupLimit = time.Minute
	// recallFor is how long Recall goes by a look-up, even one that failed, before it starts another.
	recallFor = 2 * time.Second
)

// A directory looks names up on its own time, and remembers the answers. So a resolver that is slower than a
// dial's patience delays only the first, and one that is down delays none. The key on a link proves who answered.
type directory struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)
	mu     sync.Mutex
	names  map[string]*entry
}

type entry struct {
	addresses []netip.Addr // of the last look-up that gave any
	err       error
	// answered is closed when the look-up that began at asked has ended. It is nil while none is under way.
	answered chan struct{}
	asked    time.Time
}

var system = &directory{names: map[string]*entry{}, lookUp: func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}}

// Resolve returns the addresses of a host, which the caller must not change. They are the last known if the resolver is slow or fails.
func Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	return system.resolve(ctx, host)
}

// Recall is Resolve for a caller that cannot wait, and will ask again. It returns nothing until a look-up has worked.
func Recall(host string) []netip.Addr { return system.recall(host) }

func (d *directory) recall(host string) (addresses []netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, ip := range d.askLocked(host, recallFor).addresses {
		addresses = append(addresses, UnmapIP(ip))
	}
	return addresses
}

// askLocked starts a look-up, unless one is under way or the last began less than pause ago.
func (d *directory) askLocked(host string, pause time.Duration) *entry {
	e := d.names[host]
	if e == nil {
		e = new(entry)
		d.names[host] = e
	}
	if e.answered == nil && time.Since(e.asked) >= pause {
		e.answered, e.asked = make(chan struct{}), time.Now()
		go d.refresh(host, e)
	}
	return e
}

func (d *directory) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	d.mu.Lock()
	e := d.askLocked(host, 0)
	answered := e.answered
	var slow <-chan time.Time
	if e.addresses != nil {
		slow = time.After(headStart - time.Since(e.asked))
	}
	d.mu.Unlock()
	select {
	case <-answered:
	case <-slow:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no answer yet", UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if e.addresses == nil {
		return nil, e.err
	}
	return e.addresses, nil
}

func (d *directory) refresh(host string, e *entry) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	addresses, err := d.lookUp(ctx, host)
	d.mu.Lock()
	defer d.mu.Unlock()
	if e.err = err; err == nil {
		e.addresses = addresses
	}
	close(e.answered)
	e.answered = nil
}

// dialAny returns the first stream that opens. Each address is tried when the one before has failed, or had its head start.
func dialAny[Address any](ctx context.Context, addresses []Address, dial func(context.Context, Address) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	var failures []error
	for started := 0; len(failures) < len(addresses); {
		var next <-chan time.Time
		if started < len(addresses) {
			go func(address Address) {
				conn, err := dial(ctx, address)
				select {
				case results <- result{conn, err}:
				case <-returned:
					if err == nil {
						conn.Close()
					}
				}
			}(addresses[started])
			started, next = started+1, time.After(headStart)
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			failures = append(failures, r.err)
		}
	}
	if len(failures) == 0 {
		return nil, errors.New("the name has no address")
	}
	return nil, failures[0]
}
